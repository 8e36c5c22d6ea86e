package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// A row of 20 kB is large in the log and small in the WAL, so 1,000 of them make a large transaction quickly.
const largeSchemaSQL = `
	CREATE TABLE invoice (id int PRIMARY KEY, code int UNIQUE, note text);
	CREATE TABLE payment (LIKE invoice INCLUDING ALL);
	INSERT INTO invoice SELECT n, n, '' FROM generate_series(1, 3000) n;
	INSERT INTO payment SELECT * FROM invoice`

// largeTransaction is open on the source.
type largeTransaction struct {
	cluster *testCluster
	conn    *pgx.Conn
	table   string
}

func startLargeCluster(t *testing.T, targetCount int) *testCluster {
	c := newTestCluster(t, targetCount, largeSchemaSQL, pgtest.WithSetting("logical_decoding_work_mem", "64kB"))
	c.startMigration()
	c.waitForCheckpoint(control.StateStreaming)
	return c
}

func (c *testCluster) beginLargeTransaction(table string) *largeTransaction {
	open := &largeTransaction{cluster: c, conn: pgtest.Connect(c.t, c.source.DSN()), table: table}
	open.execute("BEGIN")
	return open
}

func (l *largeTransaction) execute(sql string) {
	_, err := l.conn.Exec(l.cluster.t.Context(), sql)
	require.NoError(l.cluster.t, err)
}

// updateRows writes 1,400 rows from firstID on, and flushes their WAL.
func (l *largeTransaction) updateRows(firstID int) {
	l.execute(fmt.Sprintf("UPDATE %s SET note = repeat(md5(random()::text), 625) WHERE id BETWEEN %d AND %[2]d + 1399", l.table, firstID))
	l.cluster.waitForCheckpoint(control.StateStreaming)
}

// readWriterXID returns the open transaction that has written the table on target, or "".
func (l *largeTransaction) readWriterXID(target *testSite) string {
	return pgtest.QueryValue[string](l.cluster.t, target.DSN(), `
		SELECT coalesce(min(backend_xid::text), '') FROM pg_stat_activity JOIN pg_locks USING (pid)
		WHERE relation = $1::text::regclass AND mode = 'RowExclusiveLock' AND state = 'idle in transaction'`, l.table)
}

// waitForWriters returns the transaction of each target, once all have one or, unless isExpected, none has.
func (l *largeTransaction) waitForWriters(isExpected bool) (xids []string) {
	for _, target := range l.cluster.targets {
		xid := l.readWriterXID(target)
		for deadline := time.Now().Add(waitTimeout); (xid != "") != isExpected; xid = l.readWriterXID(target) {
			require.True(l.cluster.t, time.Now().Before(deadline), "the open transaction on %s is %q", target.env.Node.Site, xid)
			time.Sleep(20 * time.Millisecond)
		}
		xids = append(xids, xid)
	}
	return xids
}

// commitAs requires that the row with id was written by the transaction of each target in expectedXIDs.
func (l *largeTransaction) commitAs(expectedXIDs []string, id int) {
	l.execute("COMMIT")
	l.cluster.requireExactReplication()
	for index, target := range l.cluster.targets {
		require.Equal(l.cluster.t, expectedXIDs[index],
			pgtest.QueryValue[string](l.cluster.t, target.DSN(), "SELECT xmin::text FROM "+l.table+" WHERE id = $1", id))
	}
}

func TestLargeTransactionsAreWrittenBeforeTheyCommit(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 2)

	t.Log("two at once, beside short transactions that pass rows and unique values to them, and DDL")
	first, second := c.beginLargeTransaction("invoice"), c.beginLargeTransaction("payment")
	pgtest.Exec(t, c.source.DSN(), "UPDATE invoice SET code = -1 WHERE id = 3000; INSERT INTO invoice VALUES (0, 0, '')")
	first.execute("UPDATE invoice SET code = 3000 WHERE id = 0; DELETE FROM invoice WHERE id = 2999")
	first.updateRows(1)
	second.updateRows(1)
	firstXIDs, secondXIDs := first.waitForWriters(true), second.waitForWriters(true)
	pgtest.Exec(t, c.source.DSN(), "CREATE TABLE other (id int PRIMARY KEY); UPDATE invoice SET note = 'short' WHERE id = 2998")
	c.requireExactReplication()
	second.execute("ALTER TABLE payment ADD amount int; UPDATE payment SET amount = id WHERE id > 2900")
	second.commitAs(secondXIDs, 1)
	first.commitAs(firstXIDs, 1)

	t.Log("a rollback")
	aborted := c.beginLargeTransaction("invoice")
	aborted.updateRows(1)
	aborted.waitForWriters(true)
	aborted.execute("ROLLBACK")
	aborted.waitForWriters(false)
	c.requireExactReplication()

	t.Log("a rollback to a savepoint keeps the work if it is short, and otherwise starts it again")
	partial := c.beginLargeTransaction("invoice")
	partial.updateRows(1)
	xids := partial.waitForWriters(true)
	partial.execute("SAVEPOINT short; UPDATE invoice SET note = md5(id::text) WHERE id > 1400")
	c.waitForCheckpoint(control.StateStreaming)
	partial.execute("ROLLBACK TO short; SAVEPOINT long")
	partial.updateRows(1401)
	require.Equal(t, xids, partial.waitForWriters(true))
	partial.execute("ROLLBACK TO long")
	c.waitForCheckpoint(control.StateStreaming)
	partial.waitForWriters(false)
	partial.updateRows(1501)
	partial.commitAs(partial.waitForWriters(true), 1)
}

func TestLargeTransactionSurvivesFaultsBeforeItsCommit(t *testing.T) {
	t.Parallel()
	c := startLargeCluster(t, 1)
	target := c.targets[0]
	var open *largeTransaction
	for name, injectFault := range map[string]func(){
		"a cutover attempt": func() {
			c.UpdateTopology(func(state *topology.State) {
				state.Cutover = topology.Cutover{Phase: topology.CutoverPreparing, TargetSite: target.env.Node.Site, Attempt: 1}
			})
			require.Eventually(t, func() bool { return open.readWriterXID(target) == "" }, 30*time.Second, 20*time.Millisecond)
			c.UpdateTopology(func(state *topology.State) { state.Cutover = topology.Cutover{Attempt: 1} })
		},
		"a lock request on the replica": func() {
			pgtest.Exec(t, target.DSN(), "BEGIN; SET LOCAL lock_timeout = '1min'; LOCK invoice IN SHARE MODE; COMMIT")
		},
		"a crash of the replica": func() { target.Crash(t) },
		"a restart of the log store": func() {
			c.stopLogStore()
			c.stopLogStore = hosttest.Start(t, c.logStore.Run)
		},
	} {
		t.Log(name)
		open = c.beginLargeTransaction("invoice")
		open.updateRows(1)
		open.waitForWriters(true)
		injectFault()
		open.updateRows(1401)
		c.requireExactReplication()
		open.execute("COMMIT")
		c.requireExactReplication()
	}

	t.Log("a crash of the source")
	lost := c.beginLargeTransaction("invoice")
	lost.updateRows(1)
	lost.waitForWriters(true)
	c.source.Crash(t)
	require.Eventually(t, func() bool { return lost.readWriterXID(target) == "" }, waitTimeout, 50*time.Millisecond)
	c.requireExactReplication()
}
