package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestValidationOfLargeTableReadsNoRowOnTheReplica(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 1, `
		CREATE TABLE depot (id int PRIMARY KEY);
		CREATE TABLE item (id int PRIMARY KEY, depot_id int, padding char(900) DEFAULT '') PARTITION BY RANGE (id);
		CREATE TABLE old_item PARTITION OF item FOR VALUES FROM (0) TO (5000) WITH (fillfactor = 10);
		CREATE TABLE new_item PARTITION OF item DEFAULT;
		INSERT INTO depot VALUES (1);
		INSERT INTO item SELECT generate_series(1, 5100), 1`)
	cluster.startMigration()
	cluster.requireExactReplication()
	target := cluster.targets[0]
	// Any scan for one of the constraints would fail at this row, which is written again below.
	pgtest.Exec(t, target.DSN(), `SET lagproof.bypass_fence = on; BEGIN READ WRITE;
		UPDATE item SET depot_id = -1 WHERE id = 6; UPDATE item SET depot_id = NULL WHERE id = 7; COMMIT`)
	for _, statement := range []string{
		`ALTER TABLE item ADD CONSTRAINT "Has, depot" CHECK (depot_id IS NOT NULL) NOT VALID`,
		`ALTER TABLE item VALIDATE CONSTRAINT "Has, depot" /* migration 7 */`,
		"ALTER TABLE old_item ADD CONSTRAINT known_depot FOREIGN KEY (depot_id) REFERENCES depot NOT VALID",
		"alter table only public.old_item validate constraint KNOWN_DEPOT;",
		"ALTER TABLE old_item ADD CONSTRAINT unchecked CHECK (id > 1) NOT VALID",
		"UPDATE item SET depot_id = 1 WHERE id IN (6, 7)",
		"ALTER TABLE item ALTER depot_id SET NOT NULL",
	} {
		pgtest.Exec(t, cluster.source.DSN(), statement)
	}
	cluster.requireExactReplication()
	require.Zero(t, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM lagproof.ddl_failure"))
	const constraintsSQL = `SELECT array_agg(concat_ws(' ', conrelid::regclass, conname, convalidated) ORDER BY conrelid::regclass::text, conname)
		FROM pg_constraint WHERE connamespace = 'public'::regnamespace`
	require.Equal(t, pgtest.QueryValue[[]string](t, cluster.source.DSN(), constraintsSQL),
		pgtest.QueryValue[[]string](t, target.DSN(), constraintsSQL))
}
