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

func TestReplicaAnalyzesWhatDDLHasLeftWithoutStatistics(t *testing.T) {
	t.Parallel()
	cluster, target := startStreamingCluster(t, `
		CREATE TABLE stock (id int PRIMARY KEY, amount int, label text) WITH (autovacuum_enabled = off);
		INSERT INTO stock SELECT n, n, repeat('L', 500) FROM generate_series(1, 3000) AS n`)
	// A repeated VACUUM shows that the replica has polled before the DDL.
	pgtest.Exec(t, cluster.source.DSN(), "DELETE FROM stock WHERE id > 2500")
	pgtest.Exec(t, cluster.source.DSN(), "VACUUM stock")
	cluster.waitForCheckpoint(control.StateStreaming)
	waitUntilTrue(t, target.DSN(), "SELECT vacuum_count > 1 FROM pg_stat_user_tables WHERE relname = 'stock'")
	for _, step := range []struct{ ddl, condition string }{
		{"CREATE INDEX stock_label ON stock (lower(label))", "pg_stats WHERE tablename = 'stock_label'"},
		{"ALTER TABLE stock ALTER amount TYPE bigint", "pg_stats WHERE attname = 'amount' AND avg_width = 8"},
		{"CREATE STATISTICS pairs ON id, amount FROM stock", "pg_stats_ext WHERE n_distinct IS NOT NULL"},
	} {
		pgtest.Exec(t, cluster.source.DSN(), step.ddl)
		waitUntilTrue(t, target.DSN(), "SELECT EXISTS (SELECT FROM "+step.condition+")")
	}
}
