package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestOnlyACommitThatIsNotYetVisibleDelaysTheCopy(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, "CREATE TABLE item (id int)")
	pgtest.Exec(t, dsn, "ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	pgtest.Exec(t, dsn, "SELECT pg_reload_conf()")
	observer := pgtest.Connect(t, dsn)
	listCommits := func(xid uint64) []uint64 {
		xids, err := listPossibleCommits(t.Context(), observer, []uint64{xid})
		require.NoError(t, err)
		return xids
	}
	// The first commits can precede the server's use of the new setting.
	for isWaiting := false; !isWaiting; {
		var xid uint64
		writer, result := pgtest.Connect(t, dsn), make(chan error, 1)
		_, err := writer.Exec(t.Context(), "BEGIN; SET LOCAL synchronous_commit = on; INSERT INTO item VALUES (1)")
		require.NoError(t, err)
		require.NoError(t, writer.QueryRow(t.Context(), "SELECT pg_current_xact_id()::text::bigint").Scan(&xid))
		require.Eventually(t, func() bool { return len(listCommits(xid)) == 0 }, time.Minute, time.Millisecond)
		go func() {
			_, err := writer.Exec(t.Context(), "COMMIT")
			result <- err
		}()
		for !isWaiting && len(result) == 0 {
			isWaiting = pgtest.QueryValue[bool](t, dsn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")
		}
		if isWaiting {
			require.Equal(t, []uint64{xid}, listCommits(xid))
			pgtest.Exec(t, dsn, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		}
		require.NoError(t, <-result)
		require.Empty(t, listCommits(xid))
	}
}
