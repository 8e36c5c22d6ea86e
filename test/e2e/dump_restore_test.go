package e2e

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

// canRun reports whether sql succeeds on a new connection within 10 s, which exceeds a gateway's wait for a log store.
func canRun(t *testing.T, dsn, sql string) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	connection, err := pgx.Connect(ctx, dsn)
	if err == nil {
		defer postgres.Close(connection)
		_, err = connection.Exec(ctx, sql)
	}
	return err == nil
}

func TestCopyIsNotServedWhileItsDumpIsRestored(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE invoice (id serial PRIMARY KEY); INSERT INTO invoice DEFAULT VALUES",
	})
	dumpPath := filepath.Join(t.TempDir(), "dump")
	runTool := func(name, site string, arguments ...string) string {
		if site != "" {
			arguments = append(arguments, "--dbname", cluster.GetDSN(0, site))
		}
		output, err := exec.CommandContext(t.Context(), harness.FindPostgresProgram(t, name), arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
		return string(output)
	}
	// restoreRows leaves the copy as a restore does while it loads a table or builds the indexes.
	restoreRows := func(site string, nodes ...string) {
		runTool("pg_dump", site, "--format=custom", "--file", dumpPath)
		for _, node := range nodes {
			cluster.InjectFault("kill", node, "--only=process")
		}
		cluster.InjectFault("recreate", nodes[0], "--only=database")
		runTool("pg_restore", site, "--section=pre-data", "--section=data", dumpPath)
		for _, node := range nodes {
			cluster.InjectFault("start", node)
		}
	}

	restoreRows("cloud-b", "cloud-b-0")
	readDSN := cluster.GetEndpoints().Shards[0].Copies["cloud-b"].ReadGateway
	require.False(t, canRun(t, readDSN, "TABLE invoice"))
	runTool("pg_restore", "cloud-b", "--section=post-data", "--no-publications", dumpPath)
	require.False(t, canRun(t, readDSN, "TABLE invoice"))
	publicationSQL := runTool("pg_restore", "", "--section=post-data", "--file=-", dumpPath)
	for _, statement := range regexp.MustCompile(`(?m)^(CREATE|ALTER) PUBLICATION .*`).FindAllString(publicationSQL, -1) {
		cluster.WriteBypassingFence(0, "cloud-b", statement)
	}
	cluster.WaitForMatch()
	harness.WaitUntil(t, "the replica serves reads", func() bool { return canRun(t, readDSN, "TABLE invoice") })

	cluster.InjectFault("wipe", "onprem-0-standby", "--only=database")
	restoreRows("onprem", "onprem-0", "onprem-0-standby")
	require.False(t, canRun(t, cluster.GetGatewayDSN(0), "INSERT INTO invoice DEFAULT VALUES"))
	require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"), "SELECT count(*) FROM invoice"))
}
