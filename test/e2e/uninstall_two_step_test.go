package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestLaterUninstallDoesNotUnfenceAReplicaThatLagged(t *testing.T) {
	t.Parallel()
	for _, allowFlag := range []string{"--allow-unverified=false", "--allow-unverified"} {
		t.Run(allowFlag, func(t *testing.T) { checkLaterUninstallIsRefused(t, allowFlag) })
	}
}

func checkLaterUninstallIsRefused(t *testing.T, allowFlag string) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: uninstallSchemaSQL})
	cluster.InjectFault("kill", "cloud-b-0", "--only", "process")
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), noteInsertSQL)
	cluster.Run("uninstall", "--timeout", "1s", allowFlag).RequireExit(t, harness.ExitFailure)
	cluster.InjectFault("start", "cloud-b-0")

	require.Contains(t, cluster.Run("uninstall", "--unfence-replicas").RequireExit(t, harness.ExitRefused).Stderr,
		"not every copy matched")
	require.Contains(t, listLagproofObjects(t, cluster.GetDSN(0, "cloud-b")), "schema")
	harness.WaitUntil(t, "uninstall succeeds", func() bool {
		return cluster.Run("uninstall", "--unfence-replicas", "--allow-unverified").ExitStatus == harness.ExitSuccess
	})
}
