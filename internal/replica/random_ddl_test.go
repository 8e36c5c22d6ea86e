package replica_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const alteredSchemaSQL = `
	CREATE TABLE ledger (id int PRIMARY KEY, revision int DEFAULT 0); INSERT INTO ledger SELECT generate_series(1, 50);
	CREATE TABLE entry (ledger_id int REFERENCES ledger);
	ALTER TABLE ledger ADD c0 text DEFAULT 'open', ADD c1 text DEFAULT now(); UPDATE ledger SET c0 = id WHERE id % 2 = 0;
	CREATE TABLE counter AS SELECT 0 AS last_number;
	CREATE FUNCTION take_number() RETURNS int LANGUAGE sql
		AS 'UPDATE public.counter SET last_number = last_number + 1 RETURNING last_number';
	CREATE TABLE booking (id int); INSERT INTO booking VALUES (1); CREATE TABLE history (previous booking)`

// randomDDLStatements take two random column names, $a and $b.
var randomDDLStatements = []string{
	"ALTER TABLE ledger ADD $a text DEFAULT '$b'",
	"ALTER TABLE ledger ADD IF NOT EXISTS $a text DEFAULT now()",
	"ALTER TABLE ledger ADD $a text DEFAULT take_number()",
	"ALTER TABLE ledger DROP $a, ADD $a text DEFAULT now()",
	"ALTER TABLE ledger RENAME $a TO $b",
	"ALTER TABLE ledger RENAME $a TO $b; ALTER TABLE ledger ADD $a text DEFAULT 'new'",
	"ALTER TABLE ledger DROP $a",
	"ALTER TABLE ledger ALTER $a TYPE text USING $a || '.'",
	"UPDATE ledger SET $a = id WHERE id % 3 = 0",
	"CREATE UNIQUE INDEX CONCURRENTLY ON ledger (id, $a)",
	"ALTER TABLE booking ADD $a int",
	"ALTER TABLE booking DROP $a",
}

var restrictKeyPattern = regexp.MustCompile(`(?m)^\\(un)?restrict .*`)

func (c *testCluster) dumpSchema(site *testSite) string {
	output, err := exec.CommandContext(c.t.Context(), c.Config.Schema.PgDump,
		"--schema-only", "--schema=public", "--dbname", site.DSN()).CombinedOutput()
	require.NoError(c.t, err, string(output))
	return restrictKeyPattern.ReplaceAllString(string(output), "")
}

func TestRandomDDLBesideWritersLeavesEqualCopies(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, alteredSchemaSQL)
	cluster.startMigration()
	cluster.requireExactReplication()
	var stopFunctions []func()
	for _, statement := range []string{
		"INSERT INTO history SELECT booking FROM booking; SELECT pg_sleep(0.02)",
		"UPDATE ledger SET revision = revision + 1 WHERE id = revision % 7 + 1; SELECT pg_sleep(0.02)",
	} {
		writer := pgtest.Connect(t, cluster.source.DSN())
		stopFunctions = append(stopFunctions, cluster.startWrites(func() error {
			if _, err := writer.Exec(context.Background(), statement); !isDeadlock(err) {
				return err
			}
			return nil
		}))
	}
	random, conn := rand.New(rand.NewPCG(1, 0)), pgtest.Connect(t, cluster.source.DSN())
	for range 80 {
		names := strings.NewReplacer("$a", fmt.Sprint("c", random.IntN(4)), "$b", fmt.Sprint("c", random.IntN(4)))
		statement := names.Replace(randomDDLStatements[random.IntN(len(randomDDLStatements))])
		_, err := conn.Exec(t.Context(), statement)
		if code := postgres.GetSQLState(err); code != pgerrcode.UndefinedColumn && code != pgerrcode.DuplicateColumn &&
			!isDeadlock(err) {
			require.NoError(t, err, statement)
		}
	}
	for _, stop := range stopFunctions {
		stop()
	}
	cluster.requireExactReplication()
	require.Equal(t, cluster.dumpSchema(cluster.source), cluster.dumpSchema(cluster.targets[0]))
}

func isDeadlock(err error) bool { return postgres.GetSQLState(err) == pgerrcode.DeadlockDetected }
