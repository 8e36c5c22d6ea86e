package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestCutoverWarmsThePagesThatThePrimaryUses(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		// The catalog pages that a cutover reads must be a small share of the buffers, or they evict the tables' pages.
		Arguments: []string{"--postgres-setting", "shared_buffers=32MB"},
		// A scrub of table call would evict every shared buffer.
		Settings: []string{"scrub.interval=1h"},
		InitSQL: `CREATE TABLE tariff (id int PRIMARY KEY, note text); CREATE TABLE call (LIKE tariff INCLUDING ALL);
			INSERT INTO tariff SELECT n, repeat('t', 400) FROM generate_series(1, 2000) AS n;
			INSERT INTO call SELECT n, repeat('c', 400) FROM generate_series(1, 160000) AS n; VACUUM ANALYZE`,
	})
	// This waits for the reads that follow the initial copy.
	cluster.MustRun("cutover", "--to", "cloud-a", "--dry-run", "--timeout", harness.Timeout.String())
	// measureHitShare returns the share of the pages of query that were in shared buffers.
	measureHitShare := func(site, query string) float64 {
		plans := pgtest.QueryValue[[]map[string]any](t, cluster.GetDSN(0, site), "EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) "+query)
		plan := plans[0]["Plan"].(map[string]any)
		hitCount, readCount := plan["Shared Hit Blocks"].(float64), plan["Shared Read Blocks"].(float64)
		return hitCount / (hitCount + readCount)
	}
	queries := []string{"SELECT max(note) FROM tariff", "SELECT max(note) FROM call WHERE id BETWEEN 1000 AND 3000"}
	evictTargetPages := func() {
		for range 4 {
			measureHitShare("cloud-a", "SELECT max(note) FROM call WHERE ctid > '(500,0)' AND ctid < '(8500,0)'")
		}
	}
	evictTargetPages()
	for _, query := range queries {
		require.Less(t, measureHitShare("cloud-a", query), 0.2, "before the cutover: %s", query)
	}
	evictTargetPages()
	for range 8 {
		measureHitShare("onprem", queries[0])
		measureHitShare("onprem", queries[1])
	}
	cluster.CutOver("cloud-a")
	for _, query := range queries {
		require.Greater(t, measureHitShare("cloud-a", query), 0.8, query)
	}
}
