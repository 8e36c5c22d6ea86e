package logstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/logtest"
)

func TestBackupBeforeTheFirstAnchorOfAnEpochIsRolledForward(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"disk", "base backup", "other epoch start"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			target := logtest.StartDatabase(t, control.StateCopying)
			pgtest.Exec(t, target.DSN(), createEventSQL)
			cluster := startSingleStore(t, logtest.StartDatabase(t, control.StatePrimary).DSN(),
				hosttest.Site{Name: "b", DSN: target.DSN()})
			cluster.startStore("b-0")
			cluster.InsertRows(3)
			cluster.prepareCutover("b")
			finalPosition := cluster.LogMarker(change.MarkerFinal)
			cluster.stores["b-0"].stop()
			cluster.UpdateTopology(func(state *topology.State) {
				require.NoError(t, state.CommitCutover(1, map[string]change.Position{hosttest.ShardName: finalPosition}))
			})
			pgtest.Exec(t, target.DSN(), fmt.Sprintf(`
				UPDATE lagproof.position SET state = 'primary', epoch = 2, generation = 1, applied_position = %d;
				SELECT lagproof.emit_marker('start', 'epoch_start', '{"epoch": 2, "generation": 1, "final_position": %[1]d}')`,
				finalPosition))
			pgtest.Exec(t, target.DSN(), insertEventSQL)
			if name == "other epoch start" {
				pgtest.Exec(t, target.DSN(), "UPDATE lagproof.position SET epoch = 2")
			}
			var restoreBackup func()
			if name == "base backup" {
				restoreBackup = saveBaseBackup(t, target)
			} else {
				restoreBackup = target.SaveDisk(t)
				pgtest.Exec(t, target.DSN(), confirmSQL)
			}
			cluster.startStore("b-0")
			cluster.logEvents()

			restoreBackup()
			if name == "other epoch start" {
				cluster.requireFencedUntilForced("it predates generation 1 of epoch 2")
			} else {
				cluster.requireRolledForward(200)
			}
		})
	}
}
