package replica_test

import (
	"cmp"
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/test/workloadgen"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first generated workload")
	seedCount = flag.Uint64("seeds", 6, "the number of generated workloads")
)

func TestGeneratedWorkloadsShowOnlyPrefixes(t *testing.T) {
	t.Parallel()
	profiles := slices.Clone(workloadgen.NamedProfiles)
	for offset := range *seedCount {
		profiles = append(profiles, workloadgen.NewProfile(*firstSeed+offset))
	}
	for index, profile := range profiles {
		t.Run(profile.Name, func(t *testing.T) {
			t.Parallel()
			// Few rows make consecutive batches depend on each other.
			profile = profile.Shrink(40, 5, 40)
			profile.DDLInterval /= 200
			t.Log(profile)
			cluster := newTestCluster(t, 1, strings.Join(profile.ListSetUpStatements(), ";\n"))
			cluster.Config.Apply.BatchSize = []int{8, 60, 400}[index%3]
			source, client := pgtest.Connect(t, cluster.source.DSN()), profile.NewClient(0, 1)
			cluster.requirePrefixSnapshots(profile.GetDigestQuery(), 300, func() error {
				return source.PgConn().Exec(t.Context(), client.GenerateTransaction()).Close()
			})
		})
	}
}

// requirePrefixSnapshots starts the migration and drains a backlog of transactionCount transactions. With one writer,
// the source's states form a sequence. Each snapshot of the replica must show one of them, the same one for the same
// position, and never an earlier one for a later position.
func (c *testCluster) requirePrefixSnapshots(digestQuery string, transactionCount int, writeTransaction func() error) {
	t := c.t
	c.startMigration()
	target := c.targets[0]
	c.waitForCheckpoint(control.StateStreaming)
	c.setPaused(true)

	source := pgtest.Connect(t, c.source.DSN())
	var sourceDigests []string
	for range transactionCount {
		var digest string
		require.NoError(t, source.QueryRow(t.Context(), digestQuery).Scan(&digest))
		sourceDigests = append(sourceDigests, digest)
		require.NoError(t, writeTransaction())
	}
	sourceDigests = append(sourceDigests, pgtest.QueryValue[string](t, c.source.DSN(), digestQuery))
	endPosition := c.emitMarker(control.NewMarker(change.MarkerCheckpoint, nil))
	require.Equal(t, sourceDigests[0], pgtest.QueryValue[string](t, target.DSN(), digestQuery),
		"a paused applier must not write")

	reader := pgtest.Connect(t, target.DSN())
	c.setPaused(false)
	digestByPosition := map[change.Position]string{}
	for position := change.Position(0); position < endPosition; {
		var digest string
		var snapshotPosition *change.Position
		// The replay of DDL takes its locks in this order too.
		query := "SELECT (SELECT position FROM lagproof.position), (" + digestQuery + ")"
		require.NoError(t, reader.QueryRow(t.Context(), query).Scan(&snapshotPosition, &digest))
		if snapshotPosition == nil {
			// The snapshot is older than a DDL statement that has been replayed since.
			continue
		}
		position = *snapshotPosition
		require.Contains(t, sourceDigests, digest, "position %d", position)
		sourceDigests = sourceDigests[slices.Index(sourceDigests, digest):]
		require.Equal(t, cmp.Or(digestByPosition[position], digest), digest, "position %d", position)
		digestByPosition[position] = digest
	}
	require.Zero(t, pgtest.QueryValue[int](t, target.DSN(), "SELECT count(*) FROM lagproof.quarantine"))
	require.Zero(t, target.service.GetStatus().FallbackCount, "no batch of a healthy copy may violate a constraint")
	c.requireExactReplication()
}
