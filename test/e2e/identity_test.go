package e2e

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/test/harness"
)

func TestEditedConnectionStringReachesNoOtherCopy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{})
	var original config.Config
	editSitesConfig(t, cluster, func(configuration *config.Config) { original = *configuration })
	restartNodes := func() {
		for _, node := range []string{"cloud-b-0", "onprem-0-standby"} {
			cluster.InjectFault("kill", node, "--only", "process")
			cluster.InjectFault("start", node)
		}
	}
	editSitesConfig(t, cluster, func(configuration *config.Config) {
		copies := configuration.Shards[0].Copies
		copies["cloud-b"], copies["onprem"] = copies["cloud-a"], copies["cloud-c"]
	})
	restartNodes()
	for node, operation := range map[string]string{
		"cloud-b-0": "maintain the digest index", "onprem-0-standby": "capture the change log",
	} {
		harness.WaitUntil(t, node+" refuses the database", func() bool {
			for line := range strings.Lines(cluster.ReadLog(node)) {
				if strings.Contains(line, operation) && strings.Contains(line, "the database is another copy") {
					return true
				}
			}
			return false
		})
	}
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO shipment VALUES (-1, 'late', 'Busan', 'Durban', 'booked', 5)")
	cluster.Run("verify", "--timeout", "2s").RequireExit(t, harness.ExitRefused)
	require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"),
		"SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary"),
		"only cloud-a's own hasher has a slot there")

	require.NoError(t, statefile.WriteEncoded(cluster.ConfigPath, original.Encode))
	restartNodes()
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
}

func TestNodeRefusesTheDataDirectoryOfAnotherMigration(t *testing.T) {
	t.Parallel()
	directory := newOperatorDirectory(t)
	directory.requireExit(harness.ExitSuccess, "init", "--source", pgtest.Start(t).DSN(),
		"--target", pgtest.Start(t).DSN())
	configuration, err := config.Load(directory.configPath)
	require.NoError(t, err)
	nodeName := configuration.SelectNodes(config.RoleCoordinator, "", "")[0].Name
	stopNode := directory.startCommand("node", "--name", nodeName)
	harness.WaitUntil(t, "the node answers", func() bool {
		return directory.runCommand(t.Context(), "status").ExitStatus == harness.ExitSuccess
	})
	stopNode()

	configuration.SecretsDirectory = t.TempDir()
	require.NoError(t, pki.Generate(configuration.SecretsDirectory, configuration.Nodes))
	require.NoError(t, statefile.WriteEncoded(directory.configPath, configuration.Encode))
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	refusal := directory.runCommand(ctx, "node", "--name", nodeName).RequireExit(t, harness.ExitFailure)
	require.Contains(t, refusal.Stderr, "belongs to node "+nodeName+" of migration")
}
