package apply_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestUniqueGeneratedColumnsHaveTheirDeclaredType(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	for _, column := range []string{
		"text GENERATED ALWAYS AS (name::int + 100) STORED", "numeric(3) GENERATED ALWAYS AS (name::numeric / 3) STORED",
	} {
		pgtest.Exec(t, target.options.Database.DSN, `DROP TABLE item;
			CREATE TABLE item (id int PRIMARY KEY, name text, code `+column+` UNIQUE);
			INSERT INTO item VALUES (1, '10'), (2, '20'), (9, '40')`)
		require.NoError(t, target.applyTransactions(target.options.Start.AppliedPosition,
			[]change.Change{updateItem("1", "30"), updateItem("2", "10"), insertItem("3", "40")}), column)
		require.Equal(t, "130 210 340", target.readItems(), column)
		target.options.Start.AppliedPosition += 3
	}
}

func TestFailingProbeFallsBackToLogOrder(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	// The probe is the only statement that calls this function.
	pgtest.Exec(t, target.options.Database.DSN, `INSERT INTO item VALUES (1, 'a'), (2, 'b');
		ALTER FUNCTION pg_catalog.hash_record_extended RENAME TO absent`)
	require.NoError(t, target.applyTransactions(0,
		[]change.Change{updateItem("1", "c"), updateItem("2", "a"), updateItem("1", "b")}))
	require.Equal(t, "1b 2a", target.readItems())
	require.Zero(t, target.counts.Quarantined)
}
