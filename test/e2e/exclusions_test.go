package e2e

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/test/harness"
)

func TestChangedExclusionsGiveNoReport(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL:  "CREATE TABLE invoice (id int PRIMARY KEY); CREATE TABLE payment AS SELECT 1 AS id",
		Settings: []string{"schema.exclude=[public.payment]"},
	})
	var verified struct {
		Shards []struct {
			Position int `json:"position"`
		} `json:"shards"`
	}
	cluster.Verify().RequireExit(t, harness.ExitSuccess).DecodeJSON(t, &verified)
	reportArguments := []string{"report", "--position", strconv.Itoa(verified.Shards[0].Position)}
	original, err := os.ReadFile(cluster.ConfigPath)
	require.NoError(t, err)
	restartWith := func(configuration string) {
		require.NoError(t, os.WriteFile(cluster.ConfigPath, []byte(configuration), 0o600))
		cluster.InjectFault("kill", "onprem-0", "--only", "process")
		cluster.InjectFault("start", "onprem-0")
	}

	restartWith(strings.Replace(string(original), "public.payment", "public.invoice", 1))
	var result harness.Result
	harness.WaitUntil(t, "the agent answers", func() bool {
		result = cluster.Run(reportArguments...)
		return result.Stdout != "" || strings.Contains(result.Stderr, "schema.exclude")
	})
	require.Contains(t, result.RequireExit(t, harness.ExitRefused).Stderr, "schema.exclude has changed since start")

	restartWith(string(original))
	cluster.WaitForMatch()
	require.Contains(t, cluster.MustRun("report").Stdout, "public.payment")
}
