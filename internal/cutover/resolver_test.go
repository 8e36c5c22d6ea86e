package cutover

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// cachedStore knows an older state than its quorum, which is unreachable while current is nil.
type cachedStore struct {
	topology.Store
	current *topology.State
}

func (s *cachedStore) Read(context.Context) (topology.State, error) {
	if s.current == nil {
		return topology.State{}, errors.New("no quorum")
	}
	return *s.current, nil
}

func TestRestartedTargetOpensOnlyIfAQuorumConfirmsItsEpoch(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	connection := pgtest.Connect(t, server.DSN())
	require.NoError(t, control.Install(t.Context(), connection, control.StateResyncRequired))
	require.NoError(t, fence.Install(t.Context(), connection, fence.Options{}))
	pgtest.Exec(t, server.DSN(), "UPDATE lagproof.fence SET epoch = 1, attempt = 1, phase = 'ready'")
	cached := topology.State{
		Phase: topology.PhaseRunning, Epoch: 2, PrimarySite: "target",
		Cutover:     topology.Cutover{Attempt: 1, Phase: topology.CutoverCommitted},
		EpochStarts: []topology.EpochStart{{Epoch: 2, Attempt: 1, Site: "target"}},
	}
	store := &cachedStore{Store: topology.NewMemoryStore(cached)}
	environment := hosttest.NewCluster(t, hosttest.Site{Name: "target", DSN: server.DSN()}).Environments["target-0"]
	environment.Topology = store
	resolver, err := NewResolver(environment)
	require.NoError(t, err)
	defer resolver.pool.Close()

	for _, current := range []*topology.State{nil, {Epoch: 3}, &cached} {
		store.current = current
		_, err := resolver.resolveFence(t.Context(), cached)
		isOpen := pgtest.QueryValue[bool](t, server.DSN(), "SELECT mode = 'open' FROM lagproof.fence")
		require.Equal(t, current == &cached, isOpen, "error: %v", err)
	}
}
