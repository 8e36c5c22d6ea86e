package replica_test

import (
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestReplicaRepeatsThePrimarysVacuumAndAnalyze(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, `
		CREATE TABLE stock (id int PRIMARY KEY, label text) WITH (autovacuum_enabled = off);
		INSERT INTO stock SELECT n, 'L' || n FROM generate_series(1, 1000) AS n`)
	for _, statement := range []string{
		"CREATE INDEX stock_label ON stock (lower(label)); DELETE FROM stock WHERE id > 1", "VACUUM ANALYZE stock",
	} {
		pgtest.Exec(t, cluster.source.DSN(), statement)
	}
	cluster.waitForCheckpoint(control.StateStreaming)
	waitUntilTrue(t, target.DSN(), "SELECT pg_relation_size('stock') = 8192 AND EXISTS (SELECT FROM pg_stats WHERE tablename = 'stock_label')")
}
