package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	proofSchemaSQL = `SET search_path = public; CREATE UNIQUE INDEX ON item (id); CREATE UNLOGGED TABLE staging (id int);
		CREATE FUNCTION make_asynchronous() RETURNS text LANGUAGE sql RETURN set_config('synchronous_commit', 'off', true);
		CREATE FUNCTION hide_warnings() RETURNS text LANGUAGE sql RETURN set_config('client_min_messages', 'error', true);
		CREATE FUNCTION insert_item(id int) RETURNS text LANGUAGE sql
			AS 'INSERT INTO item VALUES (id) ON CONFLICT DO NOTHING; SELECT hide_warnings() || make_asynchronous()';
		CREATE FUNCTION insert_unseen(id int) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN insert_item(id); END';
		CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM item);
		CREATE FUNCTION has_items() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN (count_items() > 0); END';
		CREATE FUNCTION insert_if_missing(new_id int) RETURNS text LANGUAGE sql
			RETURN CASE WHEN NOT EXISTS (SELECT FROM item WHERE id = new_id) THEN insert_item(new_id) END;
		CREATE FUNCTION execute_sql(statement text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE statement; END';
		CREATE PROCEDURE commit_item(id int) LANGUAGE plpgsql AS 'BEGIN PERFORM insert_item(id); COMMIT; END';
		CREATE FUNCTION change_commit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM make_asynchronous(); RETURN NULL; END'`
	deferredTriggerSQL = `CREATE CONSTRAINT TRIGGER change_commit AFTER INSERT ON public.item INITIALLY DEFERRED
		FOR EACH ROW EXECUTE FUNCTION public.change_commit()`
	insertItemSQL = "INSERT INTO item VALUES ($id)"
	// The session of this sender has already sent emptyWriteSQL, after which the gateway guards each lone write.
	repeatedSenderName = "simple, after a write"
	emptyWriteSQL      = "DELETE FROM staging WHERE false"
)

// transactionSender runs statements on connection.
type transactionSender func(ctx context.Context, connection *pgconn.PgConn, statements []string) error

var transactionSenders = map[string]transactionSender{
	"simple": sendEach(sendQuery), repeatedSenderName: sendEach(sendQuery),
	"extended": sendEach(func(ctx context.Context, connection *pgconn.PgConn, sql string) error {
		return connection.ExecParams(ctx, sql, nil, nil, nil, nil).Read().Err
	}),
	"one string": func(ctx context.Context, connection *pgconn.PgConn, statements []string) error {
		return connection.Exec(ctx, strings.Join(statements, ";")).Close()
	},
	"one batch": func(ctx context.Context, connection *pgconn.PgConn, statements []string) error {
		var batch pgconn.Batch
		for _, sql := range statements {
			batch.ExecParams(sql, nil, nil, nil, nil)
		}
		return connection.ExecBatch(ctx, &batch).Close()
	},
	"pipeline": func(ctx context.Context, connection *pgconn.PgConn, statements []string) error {
		pipeline := connection.StartPipeline(ctx)
		for _, sql := range statements {
			pipeline.SendQueryParams(sql, nil, nil, nil, nil)
			pipeline.SendPipelineSync()
		}
		// Close would replace a fatal error with its own.
		defer func() { _ = pipeline.Close() }()
		err := pipeline.Flush()
		for result := any(true); err == nil && result != nil; {
			result, err = pipeline.GetResults()
			if rows, isRows := result.(*pgconn.ResultReader); isRows && err == nil {
				_, err = rows.Close()
			}
		}
		return err
	},
}

func sendQuery(ctx context.Context, connection *pgconn.PgConn, sql string) error {
	return connection.Exec(ctx, sql).Close()
}

func sendEach(send func(context.Context, *pgconn.PgConn, string) error) transactionSender {
	return func(ctx context.Context, connection *pgconn.PgConn, statements []string) (err error) {
		for index := 0; err == nil && index < len(statements); index++ {
			err = send(ctx, connection, statements[index])
		}
		return err
	}
}

// listStatements splits script, and replaces $id in it.
func listStatements(script string, id int) []string {
	return strings.Split(strings.ReplaceAll(script, "$id", fmt.Sprint(id)), ";")
}

// startMigrationWithStandby returns a gateway to a fenced primary with a synchronous standby, and a connection of its agent.
func startMigrationWithStandby(t *testing.T, options ...func(*config.Gateway)) (*fixture, *pgx.Conn) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("max_connections", "200"), pgtest.WithSetting("autovacuum", "off"))
	f := newFixture(t, server, server.GetFailoverDSN(server.StartStandby(t)), server.DSN())
	agent := f.installFence(sourceSite, control.StatePrimary)
	executeSQL(t, agent, proofSchemaSQL)
	f.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	for _, option := range options {
		option(&f.Config.Gateway)
	}
	f.startService()
	return f, agent
}

func (f *fixture) countConfirmations() float64 {
	families, err := f.env.Metrics.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == "lagproof_gateway_confirmations_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	require.FailNow(f.t, "the gateway does not count confirmations")
	return 0
}

// waitForOneRoundTrip repeats run until it needs no separate query. A lease can lapse on a busy machine.
func (f *fixture) waitForOneRoundTrip(t testing.TB, run func() error) {
	var err error
	waitUntil(t, func() bool {
		count := f.countConfirmations()
		err = run()
		return err != nil || f.countConfirmations() == count
	})
	require.NoError(t, err)
}

func TestReadsAndCommitsNeedNoSeparateQuery(t *testing.T) {
	forEachMode(t, 4, func(t *testing.T, option func(*config.Gateway)) {
		f, agent := startMigrationWithStandby(t, option)
		client, id, writeCount := f.connectClient().PgConn(), 0, 0
		for _, script := range []string{
			"SELECT count(*), lower('A') FROM item WHERE id IN (1, 2)", "SELECT has_items()", "BEGIN;SELECT * FROM item;COMMIT",
			insertItemSQL,
			"BEGIN;" + insertItemSQL + ";COMMIT", "DEALLOCATE ALL;" + insertItemSQL, "SELECT insert_item($id)", "CALL commit_item($id)",
		} {
			for name, send := range transactionSenders {
				t.Run(name+": "+script, func(t *testing.T) {
					f.waitForOneRoundTrip(t, func() error {
						if id++; strings.Contains(script, "$id") {
							writeCount++
						}
						return send(t.Context(), client, listStatements(script, id))
					})
				})
			}
		}
		require.Equal(t, writeCount, queryValue[int](t, agent, "SELECT count(*) FROM item"))
	})
}

// stallStandby waits for valid leases, and then keeps the standby connected without sending it anything.
func (f *fixture) stallStandby(agent *pgx.Conn) (resume func()) {
	probe := f.connectClient()
	f.waitForOneRoundTrip(f.t, func() error { return trySQL(probe, "SELECT 1") })
	senderID := queryValue[int](f.t, agent, "SELECT pid FROM pg_stat_replication")
	require.NoError(f.t, syscall.Kill(senderID, syscall.SIGSTOP))
	return func() { require.NoError(f.t, syscall.Kill(senderID, syscall.SIGCONT)) }
}

// requireNoAcknowledgement runs each script with each sender while the standby receives nothing. The scripts start under
// valid leases, just after prepare, and every wait for the standby is cancelled.
func (f *fixture) requireNoAcknowledgement(t *testing.T, agent *pgx.Conn, prepare func(), scripts ...string) {
	type attempt struct {
		name, script string
		client       *pgconn.PgConn
		result       chan error
	}
	var attempts []attempt
	for _, script := range scripts {
		for name := range transactionSenders {
			client := f.connectClient().PgConn()
			if name == repeatedSenderName {
				require.NoError(t, sendQuery(t.Context(), client, emptyWriteSQL))
			}
			attempts = append(attempts, attempt{name, script, client, make(chan error, 1)})
		}
	}
	defer f.stallStandby(agent)()
	prepare()
	for index, started := range attempts {
		go func() {
			started.result <- transactionSenders[started.name](t.Context(), started.client, listStatements(started.script, index))
		}()
	}
	for _, started := range attempts {
		waitUntil(t, func() bool {
			_ = trySQL(agent, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			return len(started.result) > 0
		})
		t.Run(started.name+": "+started.script, func(t *testing.T) {
			requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-started.result)
		})
	}
}

func TestCommitThatSkipsTheStandbyIsNotAcknowledged(t *testing.T) {
	f, agent := startMigrationWithStandby(t, setShortQueueTimeout)
	f.requireNoAcknowledgement(t, agent, func() {},
		"BEGIN;"+insertItemSQL+";SET LOCAL synchronous_commit = off;COMMIT",
		"BEGIN;"+insertItemSQL+";SELECT hide_warnings();COMMIT AND CHAIN;ROLLBACK",
		insertItemSQL+" RETURNING make_asynchronous()", insertItemSQL+" RETURNING hide_warnings()",
		"SELECT insert_item($id)", "SELECT insert_unseen($id)", "BEGIN;SELECT insert_unseen($id);COMMIT", "CALL commit_item($id)",
		"BEGIN;"+insertItemSQL+";DECLARE held CURSOR WITH HOLD FOR SELECT make_asynchronous();COMMIT",
		"BEGIN;"+insertItemSQL+";SELECT execute_sql('DECLARE held CURSOR WITH HOLD FOR SELECT make_asynchronous()');COMMIT",
	)
}

func TestDuplicateOfAnUnreplicatedRowIsNotAcknowledged(t *testing.T) {
	f, agent := startMigrationWithStandby(t, setShortQueueTimeout)
	const duplicateSQL = "INSERT INTO item VALUES (-1) ON CONFLICT DO NOTHING"
	f.requireNoAcknowledgement(t, agent,
		func() { executeSQL(t, agent, "SET synchronous_commit = off; INSERT INTO item VALUES (-1)") },
		duplicateSQL, "INSERT INTO item VALUES (-1)", "SELECT insert_item(-1)", "SELECT insert_unseen(-1)", "CALL commit_item(-1)",
		"SELECT insert_if_missing(-1)",
		"BEGIN;SELECT pg_current_xact_id();"+duplicateSQL+";COMMIT", "BEGIN;INSERT INTO staging VALUES (1);"+duplicateSQL+";COMMIT",
	)
}

func TestNewDeferredTriggerCannotUndoTheGuard(t *testing.T) {
	f, agent := startMigrationWithStandby(t, setShortQueueTimeout)
	executeSQL(t, agent, ddl.BuildInstallSQL()+ddl.CreateTriggersSQL)
	f.requireNoAcknowledgement(t, agent, func() { executeSQL(t, agent, "SET synchronous_commit = off;"+deferredTriggerSQL) },
		insertItemSQL, "BEGIN;"+insertItemSQL+";COMMIT")
}

func TestFailedGuardFailsTheCommit(t *testing.T) {
	f, agent := startMigrationWithStandby(t)
	client := f.connectClient()
	executeSQL(t, agent, "CREATE TABLE script AS SELECT 'DEALLOCATE ALL' AS sql")
	executeSQL(t, agent, "CREATE FUNCTION run(sql text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'")
	for _, name := range []string{"simple", "extended"} {
		var err error
		waitUntil(t, func() bool {
			err = transactionSenders[name](t.Context(), client.PgConn(), listStatements("BEGIN;INSERT INTO staging VALUES (0);COMMIT;"+
				"BEGIN;DELETE FROM staging;INSERT INTO staging VALUES (1);SELECT run(sql) FROM script;COMMIT", 0))
			return err != nil
		})
		requireSQLState(t, pgerrcode.InvalidSQLStatementName, err)
		require.EqualValues(t, 'I', client.PgConn().TxStatus())
		require.Positive(t, queryValue[int](t, agent, "SELECT count(*) FROM staging WHERE id = 0"))
		require.NoError(t, transactionSenders[name](t.Context(), client.PgConn(), listStatements("BEGIN;DELETE FROM staging;COMMIT", 0)))
		require.Zero(t, queryValue[int](t, agent, "SELECT count(*) FROM staging"))
	}
}

// COPY excludes both proofs, and no other session flushes the WAL.
func TestAsynchronousCommitWithoutAProofReachesTheStandbyFirst(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("wal_writer_delay", "10s"), pgtest.WithSetting("autovacuum", "off"))
	pgtest.Exec(t, server.DSN(), "CREATE TABLE item (id int)")
	f := startGateway(t, server, server.GetFailoverDSN(server.StartStandby(t)), server.DSN())
	client, observer := pgtest.Connect(t, f.getDSN("synchronous_commit=off")), pgtest.Connect(t, server.DSN())
	for range 3 {
		results, err := client.PgConn().Exec(t.Context(),
			"INSERT INTO item VALUES (1); COPY item TO STDOUT; SELECT pg_current_wal_insert_lsn()").ReadAll()
		require.NoError(t, err)
		require.True(t, queryValue[bool](t, observer, "SELECT flush_lsn > $1::text::pg_lsn FROM pg_stat_replication",
			string(results[len(results)-1].Rows[0][0])))
	}
}

func TestClientOfACancelledCommitCannotReadItsRow(t *testing.T) {
	f, agent := startMigrationWithStandby(t, setShortQueueTimeout)
	writer, reader := f.connectClient(), f.connectClient()
	defer f.stallStandby(agent)()
	result := startSQL(writer, "INSERT INTO item VALUES (1)")
	f.waitForWaitEvent("SyncRep")
	executeSQL(t, agent, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	requireSQLState(t, pgerrcode.TransactionResolutionUnknown, <-result)
	requireSQLState(t, pgerrcode.TransactionResolutionUnknown, trySQL(reader, "SELECT id FROM item"))
}

func TestPromotedStandbyIsUsedOnlyAfterTheLeasesOnItsPredecessor(t *testing.T) {
	f, standby := startFixtureWithStandby(t)
	f.connectClient()
	pgtest.Exec(t, standby.DSN(), "ALTER SYSTEM RESET synchronous_standby_names")
	pgtest.Exec(t, standby.DSN(), "SELECT pg_reload_conf()")
	promotionTime := time.Now()
	pgtest.Exec(t, standby.DSN(), "SELECT pg_promote()")
	f.waitForNoServerConnections()
	executeSQL(t, f.connectClient(), "INSERT INTO item VALUES (1)")
	require.GreaterOrEqual(t, time.Since(promotionTime), upstream.StandbyLeaseDuration)
}
