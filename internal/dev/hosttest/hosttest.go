// Package hosttest builds node environments inside a test process, connected by real RPC.
package hosttest

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/topology"
)

// ShardName is the only shard of a Cluster.
const ShardName = "shard0"

// Site describes one site of a Cluster. Its node is called NAME-0 and its mirror NAME-0-standby.
type Site struct {
	Name string
	DSN  string
	// HasMirror adds a second log store node.
	HasMirror bool
}

// Cluster is a set of environments with running RPC servers and no services.
// Tests may modify Config before they create services.
type Cluster struct {
	Config   *config.Config
	Topology *topology.MemoryStore
	// Environments is keyed by node name.
	Environments map[string]*host.Environment
}

// NewCluster returns a cluster in topology.PhaseIdle whose source is the first site.
func NewCluster(t testing.TB, sites ...Site) *Cluster {
	t.Helper()
	directory := t.TempDir()
	configuration := config.NewDefault()
	configuration.SourceSite = sites[0].Name
	configuration.SecretsDirectory = filepath.Join(directory, "secrets")
	configuration.Shards = []config.Shard{{Name: ShardName, Database: ShardName, Copies: map[string]string{}}}

	listeners := map[string]net.Listener{}
	addNode := func(name, site string, roles ...config.Role) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[name] = listener
		configuration.Nodes = append(configuration.Nodes, config.Node{
			Name: name, Site: site, Shard: ShardName, Roles: roles,
			Address: listener.Addr().String(), DataDirectory: filepath.Join(directory, name),
		})
	}
	for _, site := range sites {
		configuration.Sites = append(configuration.Sites, config.Site{
			Name: site.Name, Durability: config.DurabilitySingleDisk,
		})
		configuration.Shards[0].Copies[site.Name] = site.DSN
		addNode(site.Name+"-0", site.Name, config.RoleAgent, config.RoleLogStore)
		if site.HasMirror {
			addNode(site.Name+"-0-standby", site.Name, config.RoleLogStore)
		}
	}
	require.NoError(t, pki.Generate(configuration.SecretsDirectory, configuration.Nodes))

	state := topology.NewInitialState(configuration)
	state.Revision = 1
	cluster := &Cluster{
		Config: configuration, Topology: topology.NewMemoryStore(state), Environments: map[string]*host.Environment{},
	}
	for _, node := range configuration.Nodes {
		environment, err := host.NewEnvironment(configuration, node, slog.Default().With("test", t.Name()))
		require.NoError(t, err)
		environment.Topology = cluster.Topology
		cluster.Environments[node.Name] = environment
		Start(t, func(ctx context.Context) error { return environment.Server.Serve(ctx, listeners[node.Name]) })
		t.Cleanup(environment.Client.Close)
	}
	return cluster
}

// UpdateTopology changes the state that every environment sees.
func (c *Cluster) UpdateTopology(modify func(*topology.State)) {
	_, _ = c.Topology.Update(context.Background(), func(state *topology.State) error {
		modify(state)
		return nil
	})
}

// Start calls run in a goroutine and fails the test if it returns an error before it is stopped.
// The returned function, which also runs at cleanup, cancels run and waits for it.
func Start(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil && ctx.Err() == nil {
			t.Errorf("service failed: %v", err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return stop
}

// ReserveAddress returns a loopback address that no other test uses until t ends.
func ReserveAddress(t testing.TB) string {
	port, err := loopback.ReservePort(t.Context())
	require.NoError(t, err)
	t.Cleanup(port.Release)
	return port.Address()
}

// Listen opens the listener of a server that may just have stopped. It retries while address is in use, because a
// child process that a parallel test has forked holds the previous listener until its exec.
func Listen(t testing.TB, address string) net.Listener {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			require.NoError(t, err)
			return listener
		}
	}
}
