package capture

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestSlotCreationSurvivesALargeAbortedTransaction(t *testing.T) {
	t.Parallel()
	dsn := startSource(t, pgtest.WithVersion(18), pgtest.WithSetting("logical_decoding_work_mem", "64kB")).DSN()
	beginWrite := func() (transaction pgx.Tx, xid string) {
		transaction, err := pgtest.Connect(t, dsn).Begin(t.Context())
		require.NoError(t, err)
		require.NoError(t, transaction.QueryRow(t.Context(), "SELECT pg_current_xact_id()::text").Scan(&xid))
		return transaction, xid
	}
	observer := pgtest.Connect(t, dsn)
	waitUntilAwaited := func(xid string) {
		require.Eventually(t, func() (isAwaited bool) {
			err := observer.QueryRow(t.Context(),
				"SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND transactionid::text = $1", xid).Scan(&isAwaited)
			return err == nil && isAwaited
		}, testTimeout, 5*time.Millisecond)
	}

	// A new slot waits for two generations of transactions, and decodes those that start during the second wait.
	first, firstXID := beginWrite()
	creator, result := pgtest.Connect(t, dsn), make(chan error, 1)
	go func() {
		_, err := CreateSlot(t.Context(), creator, "lagproof_new")
		result <- err
	}()
	waitUntilAwaited(firstXID)
	second, secondXID := beginWrite()
	require.NoError(t, first.Commit(t.Context()))
	waitUntilAwaited(secondXID)
	pgtest.Exec(t, dsn, `BEGIN; SAVEPOINT released; INSERT INTO item VALUES (0); RELEASE released;
		INSERT INTO item SELECT generate_series(1, 5000); ROLLBACK`)
	require.NoError(t, second.Commit(t.Context()))
	require.NoError(t, <-result)
}
