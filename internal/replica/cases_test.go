package replica_test

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

var (
	//go:embed testdata/cases_schema.sql
	casesSchemaSQL string
	//go:embed testdata/cases_changes.sql
	casesChangesSQL string
)

func (c *testCluster) runCaseChanges() {
	conn := pgtest.Connect(c.t, c.source.DSN())
	for transaction := range strings.SplitSeq(casesChangesSQL, "\n\n") {
		_, err := conn.Exec(c.t.Context(), transaction)
		require.NoError(c.t, err, transaction)
	}
}

func TestCasesAfterCopy(t *testing.T) {
	t.Parallel()
	for name, options := range map[string][]pgtest.Option{
		"default version": nil, "version 18": {pgtest.WithVersion(18)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, casesSchemaSQL, options...)
			cluster.startMigration()
			cluster.requireExactReplication()
			cluster.runCaseChanges()
			cluster.requireExactReplication()
		})
	}
}

func TestCasesDuringCopy(t *testing.T) {
	t.Parallel()
	for _, copiedRowCount := range []int64{0, 300, 1200, 2200} {
		t.Run(fmt.Sprint("after row ", copiedRowCount), func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 1, casesSchemaSQL)
			cluster.useShortRounds()
			if copiedRowCount == 0 {
				cluster.setCopyRate(20_000)
			}
			cluster.startMigration()
			// DDL is refused until the log has its slot.
			cluster.emitMarker(control.NewMarker(change.MarkerBarrier, nil))
			cluster.targets[0].waitForCopiedRows(t, copiedRowCount)
			cluster.setCopyRate(20_000)
			cluster.runCaseChanges()
			require.Equal(t, control.StateCopying, cluster.targets[0].service.GetStatus().State)
			cluster.setCopyRate(0)
			// The rest takes up to 20 rounds, so waitTimeout applies to each step of progress instead of to their sum.
			for _, rowCount := range []int64{1200, 2200, 2700} {
				cluster.targets[0].waitForCopiedRows(t, rowCount)
			}
			cluster.requireExactReplication()
		})
	}
}

func (c *testCluster) setCopyRate(bytesPerSecond int64) {
	c.UpdateTopology(func(state *topology.State) { state.Controls.CopyRate = bytesPerSecond })
}
