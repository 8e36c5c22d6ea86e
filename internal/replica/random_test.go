package replica_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	randomKeyCount  = 600
	randomSchemaSQL = `
		CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, revision int DEFAULT 0, body text);
		ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
		INSERT INTO item SELECT n, n, 0, repeat(n || ',', n % 3 * 600) FROM generate_series(1, 600, 2) AS n;
		CREATE TABLE event AS SELECT n % 20 AS kind FROM generate_series(1, 200) AS n`
	// digestQuery summarizes both tables in one snapshot.
	digestQuery = `SELECT md5(concat((SELECT string_agg(item::text, '' ORDER BY id) FROM item), (SELECT array_agg(kind ORDER BY kind) FROM event)))`
)

// randomStatements take two random keys, $a and $b. A transaction that violates a constraint is discarded.
var randomStatements = []string{
	"INSERT INTO item VALUES ($a, $b, 0, repeat('$b;', $b % 2 * 1200))",
	"DELETE FROM item WHERE id = $a AND $b % 2 = 0",
	"UPDATE item SET revision = revision + 1 WHERE id BETWEEN $a AND $a + 9",
	"UPDATE item SET body = repeat('$b:', 1200) WHERE id = $a",
	"UPDATE item SET id = $b WHERE id = $a",
	"UPDATE item SET id = $b WHERE id = (SELECT min(id) FROM item WHERE id > $a)",
	"UPDATE item SET code = $b WHERE id = $a",
	"UPDATE item SET code = -1 WHERE code = $a; UPDATE item SET code = $a WHERE code = $b; " +
		"UPDATE item SET code = $b WHERE code = -1",
	"INSERT INTO event VALUES ($a % 20)",
	"UPDATE event SET kind = $b % 20 WHERE ctid = (SELECT min(ctid) FROM event WHERE kind = $a % 20)",
	"DELETE FROM event WHERE ctid = (SELECT min(ctid) FROM event WHERE kind = $a % 20)",
}

// newRandomWriter returns a function that attempts one random transaction on the source.
func (c *testCluster) newRandomWriter(seed uint64) func() error {
	random, conn := rand.New(rand.NewPCG(seed, 0)), pgtest.Connect(c.t, c.source.DSN())
	return func() error {
		var statements []string
		for range 1 + random.IntN(3) {
			keys := strings.NewReplacer("$a", fmt.Sprint(random.IntN(randomKeyCount)),
				"$b", fmt.Sprint(random.IntN(randomKeyCount)))
			statements = append(statements, keys.Replace(randomStatements[random.IntN(len(randomStatements))]))
		}
		_, err := conn.Exec(context.Background(), strings.Join(statements, ";"))
		if postgres.GetSQLState(err) != pgerrcode.UniqueViolation {
			return err
		}
		return nil
	}
}

func (c *testCluster) startWrites(writeTransaction func() error) (stop func()) {
	return hosttest.Start(c.t, func(ctx context.Context) (err error) {
		for ; err == nil && ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			err = writeTransaction()
		}
		return err
	})
}

func (c *testCluster) setPaused(isPaused bool) {
	c.UpdateTopology(func(state *topology.State) { state.Controls.IsPaused = isPaused })
}

func TestCopyConvergesUnderRandomWritesAndRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 2, randomSchemaSQL)
			cluster.useShortRounds()
			cluster.setCopyRate(250_000)
			target, writeTransaction := cluster.targets[seed%2], cluster.newRandomWriter(seed)
			stopWrites := cluster.startWrites(writeTransaction)
			cluster.startMigration()
			target.waitForCopiedRows(t, 250)
			target.stopService()
			target.startService(t)
			target.waitForCopiedRows(t, 350)
			target.Crash(t)
			target.waitForStatus(t, func(status replica.Status) bool { return status.AppliedChangeCount > 500 })
			stopWrites()
			cluster.requireExactReplication()
		})
	}
}

func TestEverySnapshotIsAPrefixOfTheLog(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, randomSchemaSQL)
	cluster.Config.Apply.BatchSize = 30
	cluster.requirePrefixSnapshots(digestQuery, 600, cluster.newRandomWriter(7))
}
