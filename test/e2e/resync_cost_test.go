package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// countReadRows returns how many rows of table the server at dsn has returned to scans. It ends the other sessions of the scrub
// first, because an idle session reports its counts only after ten seconds.
func countReadRows(t *testing.T, dsn, table string) int {
	pgtest.Exec(t, dsn, "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name LIKE '%scrub%' AND state = 'idle'")
	return pgtest.QueryValue[int](t, dsn, "SELECT seq_tup_read + coalesce(idx_tup_fetch, 0) FROM pg_stat_user_tables WHERE relname = $1", table)
}

// The agent returns only after the WAL of the gap is gone, so the site's other log store must have logged its rows.
func TestFailoverWithALateAgentReadsOnlyTheRowsOfTheGap(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: gapSchema, Settings: []string{"scrub.interval=1h"}, Arguments: []string{"--postgres-bin", pgtest.GetBinDirectory(t, 15)},
	})
	flushIndexes(cluster)
	dsn := cluster.GetDSN(0, "onprem")
	for _, node := range sourceLogStores {
		cluster.InjectFault("kill", node, "--only", "process")
	}
	pgtest.Exec(t, dsn, `DELETE FROM invoice WHERE id <= 3; UPDATE invoice SET content = repeat('y', 9000) WHERE id = 970;
		INSERT INTO invoice VALUES (2000); INSERT INTO event VALUES (1, 'event-1.'), (2000, 'new');
		TRUNCATE draft; INSERT INTO draft VALUES (2), (3); CREATE TEMPORARY TABLE unrelated AS SELECT 1`)
	gapSegment := pgtest.QueryValue[string](t, dsn, switchSegmentSQL)
	cluster.InjectFault("failover", "onprem-0", "--only", "database")
	cluster.InjectFault("start", "onprem-0-standby")
	conn := pgtest.Connect(t, dsn)
	// This update keeps the value that the gap has changed.
	harness.WaitUntil(t, "the other log store has read the gap", func() bool {
		_, _ = conn.Exec(t.Context(), "UPDATE invoice SET is_paid = true WHERE id = 970")
		return strings.Contains(cluster.ReadLog("onprem-0-standby"), "with the rows that changed in the gap")
	})
	pgtest.Exec(t, dsn, "ALTER SYSTEM SET wal_keep_size = 0")
	pgtest.Exec(t, dsn, "SELECT pg_reload_conf()")
	waitForSegmentRemoval(t, cluster, gapSegment)
	initialCounts := map[string]int{}
	for _, table := range []string{"invoice", "rate", "event"} {
		initialCounts[table] = countReadRows(t, dsn, table)
	}
	cluster.InjectFault("start", "onprem-0")
	cluster.WaitForMatch()

	for table, initialCount := range initialCounts {
		require.Less(t, countReadRows(t, dsn, table)-initialCount, 500, table)
	}
	require.Empty(t, cluster.MustRun("quarantine", "export").Stdout)
	for _, site := range harness.Sites[1:] {
		require.NotContains(t, cluster.ReadLog(site+"-0"), "needs a resync")
	}
	require.NotContains(t, cluster.MustRun("verify").Stdout, "not yet read from storage")
	require.Empty(t, cluster.ListMismatches())
	cluster.RequireIdenticalCopies()
}
