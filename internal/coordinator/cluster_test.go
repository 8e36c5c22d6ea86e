package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/schema/topologybackup"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	testTimeout  = 45 * time.Second
	pollInterval = 50 * time.Millisecond
)

// testCluster has coordinator nodes node0.. in sites site0.., followed by one node that only watches.
type testCluster struct {
	// createReport, if set, answers for each agent that starts afterwards.
	createReport  func() topologybackup.Report
	t             *testing.T
	configuration *config.Config
	nodes         []*testNode
	client        *Client
	// fullDiskNode names a node whose member finds too little free space when it starts.
	fullDiskNode string
}

type testNode struct {
	watcher *Watcher
	member  *Member
	stop    func()
}

func startTestCluster(t *testing.T, coordinatorCount int) *testCluster {
	t.Helper()
	directory := t.TempDir()
	configuration := config.NewDefault()
	configuration.SourceSite, configuration.SecretsDirectory = "site0", filepath.Join(directory, "secrets")
	for index := range coordinatorCount + 1 {
		node := config.Node{
			Name: fmt.Sprint("node", index), Site: fmt.Sprint("site", index), Address: hosttest.ReserveAddress(t),
		}
		node.DataDirectory = filepath.Join(directory, node.Name)
		if index < coordinatorCount {
			node.Roles, node.EtcdPeerAddress = []config.Role{config.RoleCoordinator}, hosttest.ReserveAddress(t)
		}
		configuration.Sites = append(configuration.Sites, config.Site{Name: node.Site})
		configuration.Nodes = append(configuration.Nodes, node)
	}
	require.NoError(t, pki.Generate(configuration.SecretsDirectory, configuration.Nodes))
	identity, err := pki.Load(configuration.SecretsDirectory, pki.OperatorName)
	require.NoError(t, err)
	cluster := &testCluster{
		t: t, configuration: configuration, nodes: make([]*testNode, len(configuration.Nodes)),
		client: NewClient(configuration, rpc.NewClient(identity, rpc.NewDialer(nil))),
	}
	for index := range cluster.nodes {
		cluster.startNode(index)
	}
	cluster.waitForMembers()
	return cluster
}

func (c *testCluster) startNode(index int) {
	c.startSlowNode(index, 0)
}

// startSlowNode starts a node that accepts connections at once and answers only after responseDelay.
func (c *testCluster) startSlowNode(index int, responseDelay time.Duration) {
	environment, err := host.NewEnvironment(c.configuration, c.configuration.Nodes[index],
		slog.Default().With("test", c.t.Name()))
	require.NoError(c.t, err)
	node := &testNode{}
	node.watcher, err = NewWatcher(environment)
	require.NoError(c.t, err)
	environment.Topology = node.watcher
	if environment.Node.HasRole(config.RoleCoordinator) {
		node.member, err = NewMember(environment, topologybackup.RecoverTopology)
		require.NoError(c.t, err)
		if environment.Node.Name == c.fullDiskNode {
			node.member.minFreeBytes = math.MaxUint64
		}
	}
	if environment.Node.HasRole(config.RoleAgent) {
		createReport := c.createReport
		topologybackup.ReportEndpoint.Handle(environment.Server, func(context.Context, topology.State) (topologybackup.Report, error) {
			if createReport == nil {
				return topologybackup.Report{}, nil
			}
			return createReport(), nil
		})
	}
	listener := hosttest.Listen(c.t, environment.Node.Address)
	node.stop = hosttest.Start(c.t, func(ctx context.Context) error {
		defer environment.Client.Close()
		var group errgroup.Group
		group.Go(func() error {
			time.Sleep(responseDelay)
			return environment.Server.Serve(ctx, listener)
		})
		group.Go(func() error { return node.watcher.Run(ctx) })
		if node.member != nil {
			group.Go(func() error { return node.member.Run(ctx) })
		}
		return group.Wait()
	})
	c.nodes[index] = node
}

// waitForMembers waits until exactly the selected members are voters, on each of them.
func (c *testCluster) waitForMembers() {
	c.t.Helper()
	known, _ := c.client.Get()
	var expectedVoters []string
	for _, node := range SelectMembers(c.configuration, known.Sites) {
		expectedVoters = append(expectedVoters, node.Name)
	}
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		for _, node := range c.nodes {
			if node.member != nil && node.member.isSelected(known) {
				status := node.member.GetStatus()
				assert.True(collector, status.HasData && status.HasLeader, "%+v", status)
				assert.Equal(collector, expectedVoters, status.Voters)
			}
		}
	}, testTimeout, pollInterval)
}

// setCopyRate commits a recognizable change.
func (c *testCluster) setCopyRate(rate int64) {
	c.t.Helper()
	c.updateState(func(state *topology.State) { state.Controls.CopyRate = rate })
}

func (c *testCluster) updateState(modify func(*topology.State)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		_, err := c.client.Update(c.t.Context(), func(state *topology.State) error {
			modify(state)
			return nil
		})
		assert.NoError(collector, err)
	}, testTimeout, pollInterval)
}

// readCopyRate returns the first answer that a member gives.
func (c *testCluster) readCopyRate() int64 {
	c.t.Helper()
	var state topology.State
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		var err error
		state, err = c.client.Read(c.t.Context())
		assert.NoError(collector, err)
	}, testTimeout, pollInterval)
	return state.Controls.CopyRate
}

func (c *testCluster) waitForCopyRate(index int, rate int64) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	_, err := topology.WaitUntil(ctx, c.nodes[index].watcher, func(state topology.State) bool {
		return state.Controls.CopyRate == rate
	})
	require.NoError(c.t, err)
}

func (c *testCluster) waitForCachedCopyRate(index int, rate int64) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		var cachedState topology.State
		_, err := statefile.Load(c.nodes[index].watcher.cachePath, topology.FormatVersion, &cachedState)
		return err == nil && cachedState.Controls.CopyRate == rate
	}, testTimeout, pollInterval)
}

func (c *testCluster) wipeNode(index int) {
	c.nodes[index].stop()
	require.NoError(c.t, os.RemoveAll(c.configuration.Nodes[index].DataDirectory))
}

// saveDisk copies the disk of a running, idle node, whose etcd identity therefore stays valid.
func (c *testCluster) saveDisk(index int) (restore func()) {
	dataDirectory, savedDirectory := c.configuration.Nodes[index].DataDirectory, c.t.TempDir()
	require.Eventually(c.t, func() bool {
		return os.RemoveAll(savedDirectory) == nil && os.CopyFS(savedDirectory, os.DirFS(dataDirectory)) == nil
	}, testTimeout, pollInterval)
	return func() {
		c.wipeNode(index)
		require.NoError(c.t, os.Rename(savedDirectory, dataDirectory))
	}
}
