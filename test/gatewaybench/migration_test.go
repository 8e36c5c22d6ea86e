package gatewaybench

import (
	"fmt"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const (
	updateSQL = `UPDATE account SET version = version + 1 WHERE id = :id RETURNING balance \gset`
	// distantSite is 40 ms from the primary in BenchmarkDistantPrimary.
	distantSite, oneWayDelay = "cloud-a", "20ms"
)

// commitWorkloads has each way in which the gateway confirms a transaction. A block has three round trips.
var commitWorkloads = []workload{
	{"read-prepared", "prepared", "disable", lookupSQL},
	{"read-simple", "simple", "disable", lookupSQL},
	{"write-prepared", "prepared", "disable", updateSQL},
	{"write-simple", "simple", "disable", updateSQL},
	{"block-prepared", "prepared", "disable", "BEGIN;\n" + updateSQL + "\nCOMMIT;"},
	{"block-simple", "simple", "disable", "BEGIN;\n" + updateSQL + "\nCOMMIT;"},
}

// startMigration returns a verified migration whose primary has a synchronous standby, without the gateway of site.
func startMigration(b *testing.B, mode, site string) *harness.Cluster {
	cluster := startCluster(b, mode, 1)
	cluster.MustRun("start")
	cluster.RequireMatch()
	cluster.MustRun("throttle", "--scrub", "1kB")
	require.True(b, pgtest.QueryValue[bool](b, cluster.GetDSN(0, sourceSite),
		"SELECT count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'sync'"))
	cluster.InjectFault("kill", site+gatewaySuffix)
	return cluster
}

// BenchmarkStandby compares reads and commits during a migration whose primary has a synchronous standby.
func BenchmarkStandby(b *testing.B) {
	for _, mode := range poolModes {
		b.Run(mode, func(b *testing.B) {
			cluster := startMigration(b, mode, sourceSite)
			for _, load := range commitWorkloads {
				compareOnWorkload(b, cluster, load, min(4, runtime.NumCPU()))
			}
		})
	}
}

// BenchmarkDistantPrimary is BenchmarkStandby for the gateway of another site. Its result is the latency.
func BenchmarkDistantPrimary(b *testing.B) {
	for _, mode := range poolModes {
		b.Run(mode, func(b *testing.B) {
			cluster := startMigration(b, mode, distantSite)
			cluster.InjectFault("delay", distantSite, oneWayDelay, "--direction", "both")
			for _, load := range commitWorkloads {
				for _, binaryPath := range listBinaries() {
					b.Run(fmt.Sprint(load.name, "/", filepath.Base(binaryPath)), func(b *testing.B) {
						measureProxy(b, startGateway(b, cluster, distantSite, binaryPath, runtime.NumCPU()), load)
					})
				}
			}
		})
	}
}
