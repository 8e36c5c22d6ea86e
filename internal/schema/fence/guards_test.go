package fence_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

var reopenTransition = fence.Transition{
	LockTimeout: testTimeout, GetNext: func(state fence.State) (fence.State, bool) { return state.Expire(1) },
}

func (f fixture) getAgentDatabase() postgres.Database {
	return postgres.Database{DSN: f.GetRoleDSN("lagproof", "secret")}
}

func TestWriteAllDataCannotOpenTheFence(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "GRANT pg_read_all_data, pg_write_all_data TO application")
		client := database.connect("application")
		require.NoError(t, execute(client, "SET lagproof.epoch = 1;"+insertSQL))
		for _, mode := range []fence.Mode{fence.ModeClosed, fence.ModeReplica} {
			database.setState(fence.State{Mode: mode, Epoch: 1})
			require.NoError(t, execute(client, "SELECT setval('lagproof.accepted_epoch', 1)"))
			requireRefusal(t, execute(client, insertSQL))
			requireRefusal(t, execute(database.connect("application"), insertSQL))
		}
		for _, statement := range []string{"UPDATE lagproof.fence SET mode = 'open'", "DELETE FROM lagproof.position"} {
			require.Equal(t, pgerrcode.InsufficientPrivilege, postgres.GetSQLState(execute(client, statement)), statement)
		}
	})
}

func TestChangedEpochSequenceIsCorrectedUnlessTheEpochIsRevoked(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "GRANT pg_write_all_data TO application")
		agent, client := database.connectAgent(), database.connect("application")
		writeAfterCorrection := func(value string) error {
			require.NoError(t, execute(client, "SELECT setval('lagproof.accepted_epoch', "+value+")"))
			require.NoError(t, fence.PublishEpoch(t.Context(), agent))
			return execute(client, "SET lagproof.epoch = 1;"+insertSQL)
		}
		require.NoError(t, writeAfterCorrection("7"))
		require.NoError(t, writeAfterCorrection("-1"))
		require.NoError(t, fence.RevokeEpoch(t.Context(), agent, 2, false))
		requireRefusal(t, writeAfterCorrection("7"))
		requireRefusal(t, writeAfterCorrection("-1"))
	})
}

func TestReopeningDoesNotWaitForARefusedWriter(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("application")
		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		requireRefusal(t, execute(client, "BEGIN; SAVEPOINT retry;"+insertSQL))

		t.Log("an interrupted reopening admits no session")
		require.NoError(t, execute(agent, `BEGIN; SET LOCAL lock_timeout = '5s';
			SELECT lagproof.set_fence((true, 'open', 1, 1, 'aborted', 0, 0)), lagproof.publish_epoch(); ROLLBACK`))
		requireRefusal(t, execute(database.connect("application"), "SET lagproof.epoch = 1;"+insertSQL))
		requireRefusal(t, execute(agent, insertSQL))

		require.NoError(t, database.applyTransition(reopenTransition))
		require.NoError(t, execute(client, "ROLLBACK TO retry;"+insertSQL+"; COMMIT"))
	})
}

func TestReopeningTerminatesOnlyAReaderOfTheStoppedSequences(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "GRANT pg_signal_backend TO lagproof")
		agent, reader, other := database.connectAgent(), database.connect("application"), database.connect("application")
		require.NoError(t, execute(agent, "CREATE SEQUENCE public.number; GRANT ALL ON public.number TO application"))
		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		_, err := database.stopSequences(database.newStopper())
		require.NoError(t, err)
		require.NoError(t, execute(reader, "BEGIN; TABLE pg_sequences"))
		require.NoError(t, execute(other, "BEGIN; TABLE item"))
		blockerIDs, err := fence.RunDespiteBlockers(t.Context(), database.getAgentDatabase(), agent, func() error {
			_, err := fence.Apply(t.Context(), agent, reopenTransition)
			return err
		})
		require.NoError(t, err)
		require.Equal(t, []int32{int32(reader.PgConn().PID())}, blockerIDs)
		require.NoError(t, execute(other, "INSERT INTO item VALUES (nextval('number')); COMMIT"))
	})
}

func TestTransactionThatCannotBeTerminatedFailsToCommitAfterARevocation(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "GRANT pg_signal_backend TO lagproof")
		first, second := database.connect("superuser"), database.connect("superuser")
		const serializableSQL = "BEGIN ISOLATION LEVEL SERIALIZABLE;" + insertSQL
		require.NoError(t, execute(first, serializableSQL))
		require.NoError(t, execute(second, serializableSQL))
		require.NoError(t, execute(first, "COMMIT"))
		require.NoError(t, execute(second, "COMMIT"))

		var writers []*pgx.Conn
		for _, setup := range []string{
			"", "SET lagproof.epoch = 1;", "SET ROLE application;", "SET CONSTRAINTS ALL IMMEDIATE;",
			"SET session_replication_role = replica;", insertSQL + "; SET CONSTRAINTS ALL IMMEDIATE;",
			"SAVEPOINT retry;" + insertSQL + "; ROLLBACK TO retry;", "SET SESSION AUTHORIZATION application;",
		} {
			writers = append(writers, database.connect("superuser"))
			require.NoError(t, execute(writers[len(writers)-1], "BEGIN;"+setup+insertSQL))
		}
		const immediateSQL = "; SET CONSTRAINTS ALL IMMEDIATE"
		for _, sql := range []string{
			insertSQL + immediateSQL, insertSQL + immediateSQL + immediateSQL + immediateSQL,
			insertSQL + "; SET CONSTRAINTS lagproof.check_commit IMMEDIATE",
			insertSQL + "; SAVEPOINT retry" + immediateSQL + "; ROLLBACK TO retry",
			insertSQL + "; SAVEPOINT retry" + immediateSQL + "; RELEASE retry",
			"DO 'BEGIN " + insertSQL + immediateSQL + "; END'",
			"SELECT lagproof.check_fence()",
		} {
			require.NoError(t, execute(first, "BEGIN;"+sql+"; DELETE FROM item WHERE false"+immediateSQL+"; COMMIT"))
			writers = append(writers, database.connect("superuser"))
			require.NoError(t, execute(writers[len(writers)-1], "BEGIN;"+sql))
		}
		require.NoError(t, fence.RevokeEpoch(t.Context(), database.connectAgent(), 2, true))
		for _, writer := range writers {
			requireRefusal(t, execute(writer, "COMMIT"))
		}
		require.Equal(t, 2+6, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
		require.Zero(t, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM lagproof.commit_check"))
	})
}

func TestCommitCheckSurvivesAChangeOfSettingsAfterTheWrite(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		var writers []*pgx.Conn
		statements := []string{
			"RESET ALL", "RESET ALL;" + insertSQL, "RESET ALL; SET CONSTRAINTS ALL IMMEDIATE",
			"RESET ALL;" + insertSQL + "; SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL IMMEDIATE",
			"SET TRANSACTION READ ONLY", "SET CONSTRAINTS ALL IMMEDIATE; SET TRANSACTION READ ONLY",
		}
		for _, sql := range statements {
			writer := database.connect("superuser")
			writers = append(writers, writer)
			require.NoError(t, execute(writer, "BEGIN;"+insertSQL+";"+sql))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := writer.Exec(ctx, "COMMIT")
			cancel()
			require.NoError(t, err, sql)
			require.NoError(t, execute(writer, "BEGIN;"+insertSQL+";"+sql))
		}
		require.NoError(t, fence.RevokeEpoch(t.Context(), database.connectAgent(), 2, true))
		for _, writer := range writers {
			requireRefusal(t, execute(writer, "COMMIT"))
		}
		require.Equal(t, len(statements)+2, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

func TestDeferredConstraintsDoNotFailAReadOnlyCommit(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		require.NoError(t, execute(database.connect("superuser"),
			"BEGIN; SET CONSTRAINTS ALL DEFERRED;"+insertSQL+"; SET TRANSACTION READ ONLY; COMMIT"))
	})
}

func TestPreparedTransactionsAreRolledBackAsTheirOwners(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "GRANT application TO lagproof")
		require.NoError(t, execute(database.connect("superuser"), "BEGIN;"+insertSQL+"; PREPARE TRANSACTION 'foreign'"))
		client := database.connect("application")
		require.NoError(t, execute(client, "BEGIN;"+insertSQL+"; PREPARE TRANSACTION 'it''s'"))
		var statements []string
		err := fence.EndBypasses(t.Context(), database.getAgentDatabase(), func(statement string) {
			statements = append(statements, statement)
		})
		require.ErrorContains(t, err, "foreign")
		require.Len(t, statements, 1)
		require.Equal(t, pgerrcode.UndefinedObject, postgres.GetSQLState(execute(client, "COMMIT PREPARED 'it''s'")))
	})
}

func TestForcedDecisionFiresNoEventTriggerOfTheApplication(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), `
			GRANT SET ON PARAMETER session_replication_role TO lagproof;
			CREATE FUNCTION public.audit_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN `+insertSQL+`; END';
			CREATE EVENT TRIGGER audit_ddl ON ddl_command_end EXECUTE FUNCTION public.audit_ddl()`)
		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		require.NoError(t, execute(database.connect("lagproof"), "SELECT lagproof.force_decision(1, 'aborted')"))
		require.NoError(t, execute(database.connect("application"), insertSQL))
		require.Equal(t, 1, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

func TestInterruptedTransitionNeedsNoNodeToAcceptWrites(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("application")
		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		require.NoError(t, execute(agent, "BEGIN; SELECT lagproof.set_fence((true, 'open', 1, 1, 'aborted', 0, 0))"))
		requireRefusal(t, execute(client, insertSQL))
		require.NoError(t, execute(agent, "COMMIT"))
		require.NoError(t, execute(client, insertSQL))

		t.Log("force_decision publishes the epoch of a target")
		database.setState(fence.State{Mode: fence.ModeReplica, Epoch: 1})
		database.setPosition(0)
		require.NoError(t, execute(agent, "SELECT lagproof.set_fence((true, 'open', 2, 2, 'committed', 0, 0))"))
		require.Error(t, execute(agent, "SELECT lagproof.force_decision(2, 'aborted')"))
		require.Error(t, execute(agent, "SELECT lagproof.force_decision(1, 'committed')"))
		requireRefusal(t, execute(client, insertSQL))
		require.NoError(t, execute(agent, "SELECT lagproof.force_decision(2, 'committed')"))
		require.NoError(t, execute(client, "SET lagproof.epoch = 2;"+insertSQL))
	})
}

func TestSessionOfADroppedLoginRoleCanWrite(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		for _, setup := range []string{"", "SET lagproof.epoch = 1;"} {
			pgtest.Exec(t, database.DSN(), "CREATE ROLE login_role LOGIN PASSWORD 'secret' IN ROLE application")
			client := database.connect("login_role")
			require.NoError(t, execute(client, setup+"SET ROLE application"))
			pgtest.Exec(t, database.DSN(), "DROP ROLE login_role")
			require.NoError(t, execute(client, insertSQL), setup)
			require.NoError(t, execute(client, insertSQL), setup)
		}
	})
}

func TestViewRefreshThatWritesNeedsAnEarlierWriteOrTheSignalPrivilege(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), `
			CREATE FUNCTION public.insert_item() RETURNS int LANGUAGE sql AS '`+insertSQL+` RETURNING id';
			CREATE MATERIALIZED VIEW total AS SELECT public.insert_item() WITH NO DATA;
			ALTER MATERIALIZED VIEW total OWNER TO application`)
		const refreshSQL = "REFRESH MATERIALIZED VIEW total"
		client := database.connect("application")
		require.ErrorContains(t, execute(client, refreshSQL), "cannot fire deferred trigger")
		require.NoError(t, execute(client, "BEGIN; DELETE FROM item WHERE false;"+refreshSQL+"; COMMIT"))
		pgtest.Exec(t, database.DSN(), "GRANT pg_signal_backend TO lagproof")
		require.NoError(t, execute(client, refreshSQL))
	})
}
