package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestFunctionCannotConsumeTheCommitCheckOfAReadOnlyTransaction(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(),
			"CREATE FUNCTION public.validate_transaction() RETURNS void LANGUAGE sql AS 'SET CONSTRAINTS ALL IMMEDIATE'")
		writer := database.connect("superuser")
		require.NoError(t, execute(writer, "DO 'BEGIN "+insertSQL+"; SET TRANSACTION READ ONLY; COMMIT; END'"))

		require.NoError(t, execute(writer, "BEGIN;"+insertSQL+"; SET TRANSACTION READ ONLY"))
		require.ErrorContains(t, execute(writer, "SELECT public.validate_transaction()"), "read-only transaction")
		require.NoError(t, execute(writer, "ROLLBACK"))
		require.Equal(t, 1, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}
