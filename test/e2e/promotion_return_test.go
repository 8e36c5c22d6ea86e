package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestPromotionIsRefusedIfThePrimaryReturnsBeforeItsCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: promotionSchemaSQL})
	sourceDSN, targetDSN := cluster.GetDSN(0, "onprem"), cluster.GetDSN(0, "cloud-a")
	lockHolder := pgtest.Connect(t, targetDSN)
	_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
	require.NoError(t, err)
	cluster.WriteBypassingFence(0, "cloud-a", `ALTER TABLE lagproof.fence
		ADD CHECK (phase <> 'ready' OR pg_advisory_xact_lock_shared(1) IS NOT NULL) NOT VALID`)
	cluster.InjectFault("pause", "onprem-0", "--only=database")
	results := make(chan harness.Result, 1)
	arguments := slices.Concat(promoteArguments, []string{"--config", cluster.ConfigPath})
	go func() { results <- harness.RunProgram(t.Context(), harness.GetBinaryPath(), arguments...) }()
	harness.WaitUntil(t, "the attempt waits for the lock", func() bool {
		if len(results) > 0 {
			require.FailNow(t, "promote ended before the phase ready", <-results)
		}
		return pgtest.QueryValue[bool](t, targetDSN,
			"SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'advisory' AND objid = 1)")
	})
	cluster.InjectFault("resume", "onprem-0", "--only=database")
	pgtest.Exec(t, sourceDSN, "INSERT INTO invoice (note) VALUES ('returned')")
	harness.WaitUntil(t, "the primary's nodes reach it again", func() bool {
		return pgtest.QueryValue[bool](t, sourceDSN, `SELECT (anchor ->> 'write_time')::timestamptz > now() - interval '1s'
			FROM lagproof.log_anchor`)
	})
	require.NoError(t, lockHolder.Close(t.Context()))
	require.Contains(t, (<-results).RequireExit(t, harness.ExitRefused).Stderr, "reachable")
	cluster.WaitForMatch()
	require.Equal(t, []string{"returned"}, pgtest.QueryValue[[]string](t, targetDSN, listNotesSQL))

	t.Log("a prepared transaction commits on the old primary before any of its nodes knows of the promotion")
	pgtest.Exec(t, sourceDSN, "BEGIN; INSERT INTO invoice (id, note) OVERRIDING SYSTEM VALUE VALUES (9, 'prepared'); "+
		"PREPARE TRANSACTION 'late'")
	runWithoutLogStores(cluster, func() {
		cluster.InjectFault("pause", "onprem-0", "--only=database")
		cluster.MustRun(promoteArguments...)
		cluster.InjectFault("resume", "onprem-0", "--only=database")
		pgtest.Exec(t, sourceDSN, "COMMIT PREPARED 'late'")
	})
	waitForRejoin(t, cluster)
	require.Equal(t, []string{"insert 9 prepared"}, waitForLostChanges(t, cluster))
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}
