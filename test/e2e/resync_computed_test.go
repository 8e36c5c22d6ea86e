package e2e

import (
	"fmt"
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
		CREATE TABLE rekeyed AS TABLE event; ALTER TABLE rekeyed ADD PRIMARY KEY (id); CREATE TABLE intact AS TABLE event;
		CREATE TABLE vacuumed AS TABLE event; CREATE TABLE vacuumed_twice AS TABLE event;
		CREATE TABLE changed AS TABLE event; CREATE TABLE appended AS TABLE event; CREATE TABLE replaced AS TABLE event;
		CREATE TABLE swapped AS SELECT 1 AS debit, 2 AS credit`,
		Arguments: []string{
			"--postgres-bin", pgtest.GetBinDirectory(t, 15), "--postgres-setting", "wal_keep_size=256MB",
			"--postgres-setting", "shared_buffers=16MB",
		},
	})
	flushIndexes(cluster)
	dsn := cluster.GetDSN(0, "onprem")
	clearedTables := []string{"event", "rekeyed", "vacuumed", "vacuumed_twice"}
	expectedMismatches := map[string]int{"onprem public.invoice different": 1}
	runWithoutLogStores(cluster, func() {
		dropLogSlot(t, cluster)
		for _, table := range []string{"invoice", "event", "rekeyed", "intact", "vacuumed", "vacuumed_twice"} {
			pgtest.Exec(t, dsn, "ALTER TABLE "+table+" ADD token uuid DEFAULT gen_random_uuid()")
		}
		pgtest.Exec(t, dsn, `ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY (token);
			DELETE FROM intact WHERE id <= 9; INSERT INTO intact VALUES (1000); UPDATE intact SET note = 'updated' WHERE id = 20`)
		pgtest.Exec(t, dsn, "VACUUM FULL intact, vacuumed_twice")
		// These inserts outnumber the rows of the lost page.
		pgtest.Exec(t, dsn, "INSERT INTO vacuumed SELECT generate_series(401, 700); INSERT INTO vacuumed_twice SELECT generate_series(401, 700)")
		damageWithoutRestart(t, cluster, "invoice", note)
		for _, table := range clearedTables {
			modifyWithoutRestart(t, cluster, table, "event-1.", func(content []byte) { clear(filedamage.GetPage(content, 0)) })
			expectedMismatches["onprem public."+table+" extra"] = pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM "+table)
		}
		pgtest.Exec(t, dsn, "VACUUM FULL vacuumed, vacuumed_twice")
		changeSummarizedTables(t, cluster)
	})
	clearedTables, expectedMismatches["onprem public.changed extra"] = append(clearedTables, "changed"), 401
	waitForMismatches(t, cluster, "", expectedMismatches)
	refusal := cluster.Run("repair", "--from", "cloud-a", "--revert-written", "--restore-deleted", "--timeout", "1m")
	requireStdout(t, refusal.RequireExit(t, harness.ExitRefused), "quarantine export")
	require.Equal(t, note, pgtest.QueryValue[string](t, dsn, "SELECT note FROM invoice WHERE id = 1"))
	for _, table := range clearedTables {
		require.Equal(t, expectedMismatches["onprem public."+table+" extra"], pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM "+table))
		require.Equal(t, 400, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"),
			"SELECT count(*) FROM lagproof.quarantine WHERE table_name = $1", table))
	}
	cluster.MustRun("repair", "--from", "onprem", "--timeout", "1m")
	cluster.WaitForMatch()
}

// changeSummarizedTables damages a value of table changed after its rewrite. The other tables differ from their summaries without damage.
func changeSummarizedTables(t *testing.T, cluster *harness.Cluster) {
	const addColumnSQL = " ADD token uuid DEFAULT gen_random_uuid();"
	for _, sql := range []string{
		"ALTER TABLE changed" + addColumnSQL + "ALTER TABLE appended" + addColumnSQL + "ALTER TABLE swapped" + addColumnSQL,
		"INSERT INTO changed VALUES (1000); INSERT INTO appended VALUES (1000)",
		"ALTER TABLE replaced" + addColumnSQL + "INSERT INTO replaced VALUES (1000)", "DELETE FROM replaced WHERE id = 1",
		"ALTER TABLE swapped RENAME debit TO spare; ALTER TABLE swapped RENAME credit TO debit; ALTER TABLE swapped RENAME spare TO credit",
	} {
		pgtest.Exec(t, cluster.GetDSN(0, "onprem"), sql)
	}
	damageWithoutRestart(t, cluster, "changed", "event-1.")
}
