package replica_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	randomDDLStepCount = 600
	randomDDLSchemaSQL = `
		CREATE TYPE kind AS ENUM ('label0', 'label1');
		CREATE TABLE table0 (id int PRIMARY KEY, column0 int, column1 int, body text);
		CREATE TABLE table1 (id int NOT NULL, column0 int, kind kind DEFAULT 'label0', body text, PRIMARY KEY (id, kind));
		CREATE TABLE table2 (id int NOT NULL, column0 int, column1 int, body text);
		CREATE TABLE table3 (id int PRIMARY KEY, column0 int UNIQUE, body text);
		INSERT INTO table0 SELECT n, n, n, repeat('x', 200) FROM generate_series(1, 600) AS n;
		INSERT INTO table1 (id, column0, body) SELECT id, id, body FROM table0;
		INSERT INTO table2 SELECT * FROM table0 WHERE id <= 100;
		INSERT INTO table3 SELECT id, id, body FROM table0;
		ALTER TABLE table0 ADD FOREIGN KEY (column0) REFERENCES table3 (column0); ANALYZE`
)

// In these statements, each placeholder is a random name or number. One that the source rejects is discarded.
var (
	randomPlaceholderPattern = regexp.MustCompile(`\$(table|column|constraint|index|label|number)`)
	randomRowStatements      = []string{
		"INSERT INTO $table (id, $column) VALUES (600 + $number, $number)",
		"UPDATE $table SET $column = $number WHERE id = $number",
		"UPDATE $table SET body = '$number' WHERE id % 50 = $number % 50",
		"UPDATE $table SET id = 600 + $number WHERE id = $number",
		"DELETE FROM $table WHERE id = $number",
	}
	randomSchemaChanges = []string{
		"ALTER TABLE $table ADD $column int DEFAULT $number",
		"ALTER TABLE $table ADD $column int NOT NULL DEFAULT $number REFERENCES $table",
		"ALTER TABLE $table DROP $column CASCADE",
		"ALTER TABLE $table RENAME $column TO $column",
		"ALTER TABLE $table ALTER $column TYPE bigint",
		"ALTER TABLE $table ALTER $column SET NOT NULL",
		"ALTER TABLE $table ALTER $column DROP NOT NULL",
		"ALTER TABLE $table RENAME TO $table",
		"ALTER TABLE $table ADD PRIMARY KEY (id)",
		"ALTER TABLE $table DROP CONSTRAINT $table_pkey CASCADE",
		"ALTER TABLE $table ADD CONSTRAINT $constraint UNIQUE (id, $column)",
		"ALTER TABLE $table ADD CONSTRAINT $constraint CHECK ($column > $number - 550) NOT VALID",
		"ALTER TABLE $table ADD CONSTRAINT $constraint FOREIGN KEY ($column) REFERENCES $table",
		"ALTER TABLE $table ADD FOREIGN KEY ($column) REFERENCES $table ON DELETE CASCADE",
		"ALTER TABLE $table ADD CONSTRAINT $constraint FOREIGN KEY ($column) REFERENCES $table NOT VALID",
		"ALTER TABLE $table VALIDATE CONSTRAINT $constraint",
		"ALTER TABLE $table RENAME CONSTRAINT $constraint TO $constraint",
		"ALTER TABLE $table DROP CONSTRAINT IF EXISTS $constraint",
		"ALTER TABLE $table REPLICA IDENTITY FULL",
		"ALTER TABLE $table REPLICA IDENTITY DEFAULT",
		"CREATE UNIQUE INDEX $index ON $table (id)",
		"CREATE INDEX $index ON $table ($column)",
		"DROP INDEX $index",
		"ALTER TYPE kind RENAME VALUE '$label' TO '$label'",
		"ALTER TYPE kind ADD VALUE '$label'",
		"CREATE TABLE $table AS SELECT * FROM $table",
		"CREATE OR REPLACE VIEW batch AS SELECT $number AS number",
	}
)

func formatRandomStatement(random *rand.Rand, templates []string) string {
	template := templates[random.IntN(len(templates))]
	return randomPlaceholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		switch kind := placeholder[1:]; kind {
		case "number":
			return fmt.Sprint(1 + random.IntN(600))
		case "table":
			return fmt.Sprint(kind, random.IntN(5))
		default:
			return fmt.Sprint(kind, random.IntN(3))
		}
	})
}

func (c *testCluster) requireEqualSchemas() {
	c.t.Helper()
	require.Equal(c.t, c.dumpSchema(c.source), c.dumpSchema(c.targets[0]))
}

func TestCopyConvergesUnderRandomDDL(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, randomDDLSchemaSQL)
			cluster.useShortRounds()
			cluster.setCopyRate(100_000)
			cluster.startMigration()
			target := cluster.targets[0]
			target.waitForCopiedRows(t, 100)
			random, conn := rand.New(rand.NewPCG(seed, 0)), pgtest.Connect(t, cluster.source.DSN())
			for step := range randomDDLStepCount {
				templates := randomRowStatements
				if step%3 == 0 {
					templates = randomSchemaChanges
				}
				statement := formatRandomStatement(random, templates)
				_, err := conn.Exec(t.Context(), statement)
				require.True(t, err == nil || postgres.GetSQLState(err) != "", "%s: %v", statement, err)
				if err == nil && step%3 == 0 {
					t.Log(statement)
					// The pause only spreads the statements over the rounds of the copy.
					time.Sleep(80 * time.Millisecond)
				}
			}
			cluster.setCopyRate(0)
			target.waitForState(t, control.StateStreaming)
			cluster.requireExactReplication()
			cluster.requireEqualSchemas()
		})
	}
}

func TestDDLOnAPartlyLoadedTable(t *testing.T) {
	t.Parallel()
	const addKeySQL = "ALTER TABLE document ADD FOREIGN KEY (zone_id) REFERENCES zone ON DELETE CASCADE"
	for name, testCase := range map[string]struct {
		statements []string
		isReloaded bool
	}{
		"column with a foreign key": {[]string{
			"ALTER TABLE document ADD origin_id int NOT NULL DEFAULT 1 REFERENCES zone",
			"UPDATE document SET body = 'signed' WHERE id = 1",
		}, true},
		"renamed label of the key": {[]string{"ALTER TYPE kind RENAME VALUE 'bill' TO 'waybill'"}, true},
		"renamed table with a deferred foreign key": {
			[]string{addKeySQL, "ALTER TABLE zone RENAME TO zone_code"}, true,
		},
		"foreign key, new label and rule": {[]string{
			addKeySQL, "ALTER TYPE kind ADD VALUE 'invoice'", "ALTER TABLE document DROP note",
			"CREATE RULE forbid_update AS ON UPDATE TO document DO INSTEAD NOTHING",
			"INSERT INTO document VALUES (1500, 'invoice', 1), (1999, 'bill', 1)",
		}, false},
	} {
		for _, isPaused := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, paused %t", name, isPaused), func(t *testing.T) {
				t.Parallel()
				cluster := newTestCluster(t, 1, `CREATE TYPE kind AS ENUM ('bill');
				CREATE TABLE zone AS SELECT 1 AS id; ALTER TABLE zone ADD PRIMARY KEY (id);
				CREATE TABLE document (id int, kind kind, zone_id int, body text, note text, PRIMARY KEY (id, kind));
				INSERT INTO document SELECT n, 'bill', 1, repeat('x', 500) FROM generate_series(2, 4000, 2) AS n;
				INSERT INTO document VALUES (1, 'bill', 1); ANALYZE`)
				cluster.useShortRounds()
				cluster.setCopyRate(50_000)
				cluster.startMigration()
				target := cluster.targets[0]
				waitUntilTrue(t, target.DSN(), "SELECT to_regclass('document') IS NOT NULL")
				const versionSQL = "SELECT xmin::text FROM document WHERE id = 2"
				waitUntilTrue(t, target.DSN(), "SELECT EXISTS ("+versionSQL+")")
				loadedVersion := pgtest.QueryValue[string](t, target.DSN(), versionSQL)
				// A round that is refused table document would load table zone before the statements are replayed.
				if isPaused {
					cluster.setPaused(true)
					target.waitForStatus(t, func(status replica.Status) bool { return status.Copy.Phase == backfill.PhasePaused })
				}
				for _, statement := range testCase.statements {
					pgtest.Exec(t, cluster.source.DSN(), statement)
				}
				cluster.setPaused(false)
				position := cluster.emitMarker(control.NewMarker(change.MarkerCheckpoint, nil))
				waitUntilTrue(t, target.DSN(), fmt.Sprint("SELECT applied_position >= ", position, " FROM lagproof.position"))
				cluster.setCopyRate(0)
				target.waitForState(t, control.StateStreaming)
				cluster.requireExactReplication()
				cluster.requireEqualSchemas()
				if isPaused {
					require.Equal(t, testCase.isReloaded, loadedVersion != pgtest.QueryValue[string](t, target.DSN(), versionSQL))
				}
			})
		}
	}
}

func TestGapIsSkippedWhileDDLContinues(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, "CREATE TABLE item (id int PRIMARY KEY)")
	// A long history makes each attempt to replay it last for several of the statements below.
	pgtest.Exec(t, cluster.source.DSN(), `DO $$ BEGIN FOR number IN 1..300 LOOP
		EXECUTE format('COMMENT ON TABLE item IS %L', number); END LOOP; END $$`)
	conn, number := pgtest.Connect(t, cluster.source.DSN()), 0
	// Each row needs the column name of its own position, and each statement that of the previous one.
	stopWrites := cluster.startWrites(func() error {
		number++
		_, err := conn.Exec(context.Background(), fmt.Sprintf(`ALTER TABLE item ADD IF NOT EXISTS name%[1]d int;
			INSERT INTO item (id, name%[1]d) VALUES (%[1]d, 1); ALTER TABLE item RENAME name%[1]d TO name%[2]d`, number, number+1))
		if postgres.GetSQLState(err) == pgerrcode.ObjectNotInPrerequisiteState {
			number, err = number-1, nil // The slot was dropped during this transaction, which must be retried.
		}
		time.Sleep(50 * time.Millisecond)
		return err
	})
	cluster.writeWithoutCapture("INSERT INTO item VALUES (0)")
	waitUntilTrue(t, target.DSN(), "SELECT generation > 1 FROM lagproof.position")
	stopWrites()
	cluster.waitForCheckpoint(control.StateResyncRequired)
	require.Zero(t, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM lagproof.ddl_failure"))
	cluster.requireEqualSchemas()
}
