package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/topology"
)

// cacheDelay keeps the cache's fsync calls from competing with the commit that opens a new primary.
const cacheDelay = 500 * time.Millisecond

// Watcher is the topology.Store of a node. While it runs, Get follows the coordinator.
type Watcher struct {
	*Client
	environment   *host.Environment
	cachePath     string
	refusalReport sync.Once
}

// NewWatcher returns a store that starts from the cached state. It does not use environment.Topology.
func NewWatcher(environment *host.Environment) (*Watcher, error) {
	watcher := &Watcher{
		Client:      newSiteClient(environment),
		environment: environment,
		cachePath:   filepath.Join(environment.Node.DataDirectory, "topology.json"),
	}
	ConfiguredSitesEndpoint.Handle(environment.Server, func(context.Context, rpc.Empty) ([]string, error) {
		return environment.Config.GetSiteNames(), nil
	})
	host.KnownTopologyEndpoint.Handle(environment.Server, func(context.Context, rpc.Empty) (topology.State, error) {
		known, _ := watcher.Get()
		return known, nil
	})
	var cachedState topology.State
	if _, err := statefile.Load(watcher.cachePath, topology.FormatVersion, &cachedState); err != nil {
		environment.Logger.Warn("ignoring the topology cache", "error", err)
	} else {
		watcher.known.Advance(cachedState)
	}
	return watcher, nil
}

// newSiteClient returns a client that first tries the member in the node's own site. A coordinator
// node always does, because its cutover driver commits there while writes are paused.
func newSiteClient(environment *host.Environment) *Client {
	client := NewClient(environment.Config, environment.Client)
	index := slices.IndexFunc(client.members, func(member config.Node) bool {
		return member.Site == environment.Node.Site
	})
	client.preferredIndex.Store(int64(max(index, 0)))
	client.isPreferenceFixed = environment.Node.HasRole(config.RoleCoordinator)
	return client
}

// Run follows every member and maintains the cache until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	var group sync.WaitGroup
	for _, member := range w.members {
		group.Go(func() {
			// Status reports an unreachable member once; every node logging it would only add noise.
			host.RunWithRetry(ctx, slog.New(slog.DiscardHandler), "watch the topology", func(ctx context.Context) error {
				return w.followMember(ctx, member)
			})
		})
	}
	host.RunWithRetry(ctx, w.environment.Logger, "cache the topology", w.maintainCache)
	group.Wait()
	return nil
}

// followMember streams states from member for as long as its site takes part in the migration.
func (w *Watcher) followMember(ctx context.Context, member config.Node) error {
	hasSite := func(state topology.State) bool {
		return slices.Contains(ListMemberSites(w.environment.Config, state), member.Site)
	}
	knownState, err := topology.WaitUntil(ctx, w, hasSite)
	if err != nil {
		return err
	}
	ctx, cancel := topology.CancelUnless(ctx, w, hasSite)
	defer cancel()
	err = watchEndpoint.Receive(ctx, w.rpcClient, member, knownState, func(message []byte) error {
		var state topology.State
		if err := codec.Unmarshal(message, &state); err != nil {
			return err
		}
		w.known.Advance(state)
		return nil
	})
	if errors.Is(err, topology.ErrChanged) {
		return nil
	}
	if rpc.GetCode(err) == rpc.CodeRefused {
		w.refusalReport.Do(func() {
			w.environment.Logger.Error(
				"this node's data directory is from another migration than the coordinator's; "+
					"stop the node and empty it",
				"error", err,
			)
		})
	}
	return err
}

// maintainCache saves each state after it is published. A stale cache is safe, because every
// reader of Get already tolerates a stale state.
func (w *Watcher) maintainCache(ctx context.Context) error {
	for saved := (topology.State{}); ; {
		state, err := topology.WaitUntil(ctx, w, func(state topology.State) bool {
			return state.Supersedes(saved)
		})
		if err != nil {
			return err
		}
		if state.Cutover.Phase == topology.CutoverCommitted {
			_ = host.Sleep(ctx, cacheDelay) // The state is still saved at shutdown.
		}
		if err := statefile.Save(w.cachePath, topology.FormatVersion, state); err != nil {
			return err
		}
		saved = state
	}
}
