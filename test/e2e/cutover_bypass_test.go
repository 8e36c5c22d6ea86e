package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestCutoverLeavesNothingThatCommitsThroughTheFence(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: promotionSchemaSQL})
	dsn := cluster.GetDSN(0, "onprem")
	pgtest.Exec(t, dsn, "CREATE SUBSCRIPTION feed CONNECTION 'host=/nonexistent' PUBLICATION feed WITH (connect = false)")
	pgtest.Exec(t, dsn, "ALTER SUBSCRIPTION feed ENABLE")
	harness.WaitUntil(t, "cutover names the subscription", func() bool {
		result := cluster.Run("cutover", "--to", "cloud-a", "--timeout", "0s").RequireExit(t, harness.ExitRefused)
		return strings.Contains(result.Stderr, "subscription feed")
	})
	pgtest.Exec(t, dsn, "ALTER SUBSCRIPTION feed DISABLE")
	cluster.CutOver("cloud-a")

	_, err := pgtest.Connect(t, dsn).Exec(t.Context(), "ALTER SUBSCRIPTION feed ENABLE")
	require.ErrorContains(t, err, "lagproof fence refused")

	t.Log("the command does not rely on an earlier observation of a database that has stopped")
	cluster.InjectFault("kill", "cloud-a-0", "--only=database")
	require.NotEqual(t, harness.ExitSuccess, cluster.Run("cutover", "--to", "cloud-a", "--timeout", "0s").ExitStatus)
}
