package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

func TestMigrationContinuesAcrossAWraparoundOfTransactionIDs(t *testing.T) {
	t.Parallel()
	const xidEpochSQL = "SELECT pg_current_xact_id()::text::bigint >> 32"
	source, target := pgtest.StartBeforeWraparound(t, 30_000).DSN(), pgtest.Start(t).DSN()
	pgtest.Exec(t, source, `CREATE TABLE invoice (id integer PRIMARY KEY, amount integer); CREATE TABLE note (amount integer);
		INSERT INTO invoice SELECT n, 0 FROM generate_series(0, 999) n`)
	directory := newOperatorDirectory(t)
	directory.startCommand("run", "--durability", "single_disk", "--source", source, "--target", target)
	directory.waitForMatch()
	require.Equal(t, 2, pgtest.QueryValue[int](t, source, xidEpochSQL))

	longTransaction := pgtest.Connect(t, source)
	_, err := longTransaction.Exec(t.Context(), "BEGIN; INSERT INTO note VALUES (-1)")
	require.NoError(t, err)
	pgtest.Exec(t, source, `DO $$ BEGIN FOR step IN 1..31000 LOOP
		UPDATE invoice SET amount = step WHERE id = step % 1000; COMMIT; END LOOP; END $$`)
	_, err = longTransaction.Exec(t.Context(), "ALTER TABLE invoice ADD currency text DEFAULT 'EUR'; COMMIT")
	require.NoError(t, err)
	require.Equal(t, 3, pgtest.QueryValue[int](t, source, xidEpochSQL))

	harness.WaitUntil(t, "a scrub is complete", func() bool {
		return directory.runCommand(t.Context(), "scrub").ExitStatus == harness.ExitSuccess
	})
	directory.waitForMatch()
	require.NoError(t, oracle.CompareTables(t.Context(), source, target))
}
