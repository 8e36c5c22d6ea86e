package bench

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

var hostsConfigPath = flag.String("hosts",
	"", "the `lagproof.yaml` of an empty cluster on separate hosts, which serves one benchmark; see docs/scale-test.md")

func usesSeparateHosts() bool { return *hostsConfigPath != "" }

// attachToHosts runs the psql script initSQL on the source of the cluster that -hosts names.
func attachToHosts(b *testing.B, initSQL string) *harness.Cluster {
	cluster := harness.Attach(b, *hostsConfigPath)
	sourceDSN := cluster.GetDSN(0, sourceSite)
	require.Zero(b, pgtest.QueryValue[int](b, sourceDSN, "SELECT count(*) FROM pg_stat_user_tables"),
		"the source of -hosts %s has tables; each benchmark needs empty data directories and a plan without shipments",
		*hostsConfigPath)
	scriptPath := filepath.Join(b.TempDir(), "init.sql")
	require.NoError(b, os.WriteFile(scriptPath, []byte(initSQL), 0o600))
	harness.RunProgram(b.Context(), harness.FindPostgresProgram(b, "psql"), "--no-psqlrc",
		"--set=ON_ERROR_STOP=1", "--file="+scriptPath, sourceDSN).RequireExit(
		b, 0,
	)
	return cluster
}

// startOutage keeps the replicas from applying the log. It cuts the source site's links in a local cluster.
// On separate hosts it locks each replica's table, so that no applier can read or write a row in advance.
func (f *fixture) startOutage() (endOutage func()) {
	if !usesSeparateHosts() {
		f.InjectFault("partition", sourceSite)
		return func() { f.InjectFault("heal") }
	}
	var connections []*pgx.Conn
	for _, dsn := range f.getReplicaDSNs() {
		connections = append(connections, pgtest.Connect(f.b, dsn))
	}
	executeOnReplicas := func(sql string) {
		for _, connection := range connections {
			_, err := connection.Exec(f.b.Context(), sql)
			require.NoError(f.b, err)
		}
	}
	executeOnReplicas("BEGIN; LOCK TABLE account")
	return func() { executeOnReplicas("ROLLBACK") }
}
