package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

func TestReadEndpointServesNoPrimaryThatIsBeingRolledForward(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	f := newFixture(t, server, server.CreateDatabase(t), server.DSN())
	withReadTimeout(time.Second)(&f.Config.Gateway)
	agent := f.installFence(targetSite, control.StatePrimary)
	f.UpdateTopology(func(state *topology.State) { state.PrimarySite = targetSite })
	f.startService()
	reader := pgtest.Connect(t, f.getReadDSN(""))
	executeSQL(t, reader, "TABLE item")

	executeSQL(t, agent, "UPDATE lagproof.fence SET mode = 'held'")
	time.Sleep(control.StateMaxAge)
	require.ErrorContains(t, trySQL(reader, "TABLE item"), "may lack logged transactions")
	executeSQL(t, agent, "UPDATE lagproof.fence SET mode = 'open'")
	time.Sleep(control.StateMaxAge)
	executeSQL(t, reader, "TABLE item")
}
