package fence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestMaintenanceOfTheCommitCheckBlocksNoWriter(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		const writeSQL = "BEGIN; SET LOCAL lock_timeout = '10s';" + insertSQL
		observer, administrator := database.connect("superuser"), database.connect("superuser")
		first, second := database.connect("superuser"), database.connect("superuser")
		require.NoError(t, execute(first, writeSQL))
		for _, sql := range []string{"REINDEX TABLE lagproof.commit_check", "VACUUM FULL lagproof.commit_check_spare"} {
			result := make(chan error, 1)
			go func() { result <- execute(administrator, sql) }()
			require.Eventually(t, func() (isWaiting bool) {
				return observer.QueryRow(t.Context(), "SELECT pg_blocking_pids($1) <> '{}'",
					administrator.PgConn().PID()).Scan(&isWaiting) == nil && isWaiting
			}, time.Minute, 10*time.Millisecond, sql)
			require.NoError(t, execute(second, writeSQL+"; SET CONSTRAINTS ALL IMMEDIATE; COMMIT;"+writeSQL), sql)
			require.NoError(t, execute(first, "COMMIT"))
			require.NoError(t, <-result)
			first, second = second, first
		}

		// The spare table has the same check.
		require.NoError(t, execute(first, "COMMIT; BEGIN; LOCK lagproof.commit_check"))
		require.NoError(t, execute(second, writeSQL+"; SET CONSTRAINTS ALL IMMEDIATE"))
		require.NoError(t, execute(first, "COMMIT"))
		require.NoError(t, fence.RevokeEpoch(t.Context(), database.connectAgent(), 2, true))
		requireRefusal(t, execute(second, "COMMIT"))
		require.Equal(t, 5, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
		require.Zero(t, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM lagproof.commit_check_spare"))
	})
}
