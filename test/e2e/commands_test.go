package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/test/harness"
)

func TestCommandsReportWhatTheyCannotReach(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{InitSQL: "CREATE TABLE item (id int PRIMARY KEY)"})
	var verification harness.Verification
	cluster.Verify().RequireExit(t, harness.ExitRefused).DecodeJSON(t, &verification)
	require.Equal(t, "pending", verification.Verdict)
	require.Empty(t, cluster.ListMismatches())
	cluster.MustRun("start")
	cluster.RequireMatch()
	waitForState := func(site, expected string) {
		harness.WaitUntil(t, site+" is "+expected, func() bool {
			return cluster.GetStatus().Shards[0].GetCopy(site).State == expected
		})
	}

	cluster.InjectFault("kill", "cloud-b-0", "--only", "database")
	waitForState("cloud-b", "unreachable")
	cluster.InjectFault("start", "cloud-b-0")
	waitForState("cloud-b", "streaming")

	cluster.InjectFault("partition", "cloud-c")
	waitForState("cloud-c", "unreachable")
	require.Contains(t, cluster.MustRun("repair").Stdout, "cloud-c is unreachable and was not compared")
	cluster.InjectFault("heal")

	cluster.InjectFault("kill", "cloud-a-coordinator")
	cluster.InjectFault("kill", "cloud-b-coordinator")
	harness.WaitUntil(t, "a match without a quorum, sooner than the wait for a coordinator", func() bool {
		return cluster.Run("verify", "--timeout", "8s").ExitStatus == harness.ExitSuccess
	})

	cluster.InjectFault("kill", "onprem-0")
	for _, command := range []string{"verify", "repair", "mismatches"} {
		cluster.Run(command, "--timeout", "2s").RequireExit(t, harness.ExitRefused)
	}
}
