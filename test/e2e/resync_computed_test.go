package e2e

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

// findCollidingNote returns a value whose column checksum stays the same if the lowest bit of its first byte flips.
func findCollidingNote() string {
	getChecksum := func(value string) string {
		return string(append(rowhash.Image{byte(len(value))}, value...).AppendChecksums(nil))
	}
	for index := 0; ; index++ {
		if suffix := fmt.Sprintf("ote-%d.", index); getChecksum("n"+suffix) == getChecksum("o"+suffix) {
			return "n" + suffix
		}
	}
}

func TestVolatileDefaultInAGapHidesNoLaterDamage(t *testing.T) {
	t.Parallel()
	note := findCollidingNote()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE invoice (id int PRIMARY KEY, note text); INSERT INTO invoice VALUES (1, '` + note + `'), (2, 'intact');
		CREATE TABLE event AS SELECT n AS id, format('event-%s.', n) AS note FROM generate_series(1, 400) AS n;
		CREATE TABLE rekeyed AS TABLE event; ALTER TABLE rekeyed ADD PRIMARY KEY (id); CREATE TABLE vacuumed AS TABLE event;
		CREATE TABLE emptied AS SELECT * FROM event WHERE id <= 20; CREATE TABLE updated AS TABLE event;
		CREATE TABLE mentioned AS TABLE event; CREATE TABLE payment (id int PRIMARY KEY)`,
		Arguments: []string{
			"--postgres-bin", pgtest.GetBinDirectory(t, 15), "--postgres-setting", "wal_keep_size=256MB",
			"--postgres-setting", "shared_buffers=16MB",
		},
	})
	flushIndexes(cluster)
	dsn := cluster.GetDSN(0, "onprem")
	rowCounts := map[string]int{"event": 400, "rekeyed": 400, "vacuumed": 400, "emptied": 20, "updated": 400, "mentioned": 400}
	runWithoutLogStores(cluster, func() {
		for _, table := range append(slices.Collect(maps.Keys(rowCounts)), "invoice") {
			pgtest.Exec(t, dsn, "ALTER TABLE "+table+" ADD token uuid DEFAULT gen_random_uuid()")
		}
		pgtest.Exec(t, dsn, "ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY (token); ALTER TABLE payment ADD note text")
		dropLogSlot(t, cluster)
		// These inserts outnumber the rows of the lost page.
		pgtest.Exec(t, dsn, "INSERT INTO vacuumed SELECT generate_series(401, 700); UPDATE updated SET id = 0 WHERE id = 20")
		damageWithoutRestart(t, cluster, "invoice", note)
		damageWithoutRestart(t, cluster, "updated", "event-1.")
		damageWithoutRestart(t, cluster, "mentioned", "event-1.")
		for _, table := range []string{"event", "rekeyed", "vacuumed", "emptied"} {
			modifyWithoutRestart(t, cluster, table, "event-1.", func(content []byte) { clear(filedamage.GetPage(content, 0)) })
		}
		pgtest.Exec(t, dsn, "VACUUM FULL vacuumed")
	})
	primaryCounts := map[string]int{}
	for table := range rowCounts {
		primaryCounts[table] = pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM "+table)
	}
	harness.WaitUntil(t, "a mismatch of the primary names each table", func() bool {
		tables := map[string]bool{}
		for _, mismatch := range cluster.ListMismatches() {
			tables[mismatch.Site+" "+fmt.Sprint(mismatch.Table)] = true
		}
		return len(tables) == len(rowCounts)+1
	})
	cluster.Run("repair", "--timeout", "1m").RequireExit(t, harness.ExitRefused)
	cluster.Run("repair", "--from", "cloud-a", "--timeout", "1m").RequireExit(t, harness.ExitRefused)
	replicaDSN := cluster.GetDSN(0, "cloud-a")
	require.Equal(t, note, pgtest.QueryValue[string](t, replicaDSN, "SELECT note FROM invoice WHERE id = 1"))
	for table, rowCount := range rowCounts {
		require.Equal(t, rowCount, pgtest.QueryValue[int](t, replicaDSN,
			"SELECT count(*) FROM "+table+" WHERE note = format('event-%s.', id)"), table)
		require.GreaterOrEqual(t, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM "+table), primaryCounts[table], table)
	}
	cluster.MustRun("repair", "--from", "onprem", "--timeout", "1m")
	cluster.WaitForMatch()
	require.Equal(t, 1, pgtest.QueryValue[int](t, replicaDSN,
		"SELECT count(*) FROM lagproof.quarantine WHERE table_name = 'updated' AND row_values ->> 'note' = 'event-1.'"))
}
