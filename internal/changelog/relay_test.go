package changelog_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/logstore"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/faultproxy"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/rollforward"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/logtest"
)

// relayCluster has one store.
type relayCluster struct {
	*logtest.Cluster
	store     *logstore.Service
	stopStore func()
}

func (c *relayCluster) startStore() {
	node, _ := c.Config.FindNode(logtest.FirstStore)
	env, err := host.NewEnvironment(c.Config, node, c.Environments[logtest.FirstStore].Logger)
	require.NoError(c.T, err)
	env.Topology = c.Topology
	c.store, err = logstore.New(env, rollforward.New(env))
	require.NoError(c.T, err)
	c.stopStore = c.ServeNode(env, c.store.Run)
}

type testReplica struct {
	*logtest.Follower
	client *changelog.Client
	// fromStore and fromRelay carry what the replica receives.
	fromStore, fromRelay *faultproxy.Link
	isBlocked            host.Watched[bool]
}

// startRelayedReplicas returns three replicas, of which the last two read from the first.
func startRelayedReplicas(t *testing.T) (*relayCluster, []*testReplica) {
	cluster := &relayCluster{Cluster: logtest.NewCluster(t, hosttest.Site{Name: "a", DSN: logtest.StartDatabase(t, control.StatePrimary).DSN()},
		hosttest.Site{Name: "b"}, hosttest.Site{Name: "c"}, hosttest.Site{Name: "d"})}
	cluster.startStore()
	start := cluster.GetHead().Position
	var replicas []*testReplica
	for _, name := range []string{"b-0", "c-0", "d-0"} {
		replicas = append(replicas, cluster.startReplica(name, start))
	}
	cluster.waitForRoute(replicas[1:], true)
	return cluster, replicas
}

func (c *relayCluster) startReplica(name string, start change.Position) *testReplica {
	replica := &testReplica{fromStore: faultproxy.NewLink(), fromRelay: faultproxy.NewLink()}
	routes := map[string]string{}
	for target, link := range map[string]*faultproxy.Link{logtest.FirstStore: replica.fromStore, "b-0": replica.fromRelay} {
		node, _ := c.Config.FindNode(target)
		listener, err := new(net.ListenConfig).Listen(c.Ctx, "tcp", "127.0.0.1:0")
		require.NoError(c.T, err)
		routes[node.Address] = listener.Addr().String()
		selectLinks := func(net.Addr) (_, _ *faultproxy.Link) { return faultproxy.NewLink(), link }
		go faultproxy.Proxy{TargetAddress: node.Address, SelectLinks: selectLinks}.Serve(c.Ctx, listener)
	}
	node, _ := c.Config.FindNode(name)
	require.NoError(c.T, os.MkdirAll(node.DataDirectory, 0o700))
	env, err := host.NewEnvironment(c.Config, node, c.Environments[name].Logger)
	require.NoError(c.T, err)
	env.Topology, env.Client = c.Topology, rpc.NewClient(env.Identity, rpc.NewDialer(routes))
	replica.client = changelog.NewClient(env)
	replica.client.RegisterRetainedLog()
	c.ServeNode(env, replica.client.Run)
	replica.Follower = c.StartFollowerWith(replica.followUnlessBlocked, 1, start)
	return replica
}

func (r *testReplica) followUnlessBlocked(
	ctx context.Context, after change.Position, generation uint64, handler func([]*change.Transaction) error,
) error {
	return r.client.FollowAndRetain(ctx, after, generation, func(batch []*change.Transaction) error {
		if _, err := r.isBlocked.WaitUntil(ctx, func(isBlocked bool) bool { return !isBlocked }); err != nil {
			return err
		}
		defer r.client.Acknowledge(changelog.ConsumerApplier, batch[len(batch)-1].EndPosition())
		return handler(batch)
	})
}

func (r *testReplica) setBlocked(isBlocked bool) {
	r.isBlocked.Update(func(value *bool) { *value = isBlocked })
}

// waitForRoute logs markers, because a replica leaves a store only after a block.
func (c *relayCluster) waitForRoute(replicas []*testReplica, isRelayed bool) {
	for _, replica := range replicas {
		c.WaitUntil("the replica has changed its route", func() bool {
			isExpectedRoute := replica.client.HasRoute(isRelayed)
			replica.RequireRowsAfter(0)
			return isExpectedRoute
		})
	}
}

// insertLargeRows adds mebibyteCount MiB to the compressed log.
func (c *relayCluster) insertLargeRows(mebibyteCount int) {
	conn, value := pgtest.Connect(c.T, c.GetPrimaryDSN()), make([]byte, 1<<19)
	for range 2 * mebibyteCount {
		_, _ = rand.Read(value)
		c.RowCount++
		_, err := conn.Exec(c.Ctx, "INSERT INTO item VALUES ($1, $2)", c.RowCount,
			base64.StdEncoding.EncodeToString(value))
		require.NoError(c.T, err)
	}
}

func TestLogLeavesThePrimarySiteOnceWhileAppliersAreBlocked(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	for _, replica := range replicas {
		replica.setBlocked(true)
	}
	// Without a route to the store, these two cannot fall back even if this machine stalls the relay.
	for _, replica := range replicas[1:] {
		replica.fromStore.Update(func(conditions *faultproxy.Conditions) { conditions.IsCut = true })
	}
	cluster.insertLargeRows(4)
	end, logSize := cluster.LogMarker(change.MarkerBarrier), cluster.store.GetStatus().SizeBytes
	var sentByteCount int64
	for _, replica := range replicas {
		cluster.WaitUntil("the log is buffered", func() bool { return replica.client.GetBufferedPosition() >= end })
		sentByteCount += replica.fromStore.GetByteCount()
	}
	require.InEpsilon(t, logSize, sentByteCount, 0.2)
	for _, replica := range replicas {
		replica.setBlocked(false)
		replica.RequireRowsAfter(0)
	}
}

func TestReplicasBypassAFaultyRelayAndReturnToIt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ fromStore, fromRelay faultproxy.Conditions }{
		"unreachable":            {fromRelay: faultproxy.Conditions{IsCut: true}},
		"paused":                 {fromRelay: faultproxy.Conditions{IsStalled: true}},
		"cut off from the store": {fromStore: faultproxy.Conditions{IsCut: true}},
		"delayed":                {fromStore: faultproxy.Conditions{Delay: time.Hour}},
		"slow":                   {fromStore: faultproxy.Conditions{BytesPerSecond: 20_000}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, replicas := startRelayedReplicas(t)
			setConditions := func(fromStore, fromRelay faultproxy.Conditions) {
				replicas[0].fromStore.Update(func(conditions *faultproxy.Conditions) { *conditions = fromStore })
				for _, replica := range replicas {
					replica.fromRelay.Update(func(conditions *faultproxy.Conditions) { *conditions = fromRelay })
				}
			}
			setConditions(fault.fromStore, fault.fromRelay)
			cluster.insertLargeRows(3)
			for _, replica := range replicas[1:] {
				replica.RequireRowsAfter(0)
				require.Greater(t, replica.fromStore.GetByteCount(), int64(2<<20))
			}
			setConditions(faultproxy.Conditions{}, faultproxy.Conditions{})
			cluster.waitForRoute(replicas[1:], true)
			cluster.InsertRows(1000)
			for _, replica := range replicas {
				replica.RequireRowsAfter(0)
			}
		})
	}
}

func TestReplicasReadDirectlyDuringACutover(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	cluster.UpdateTopology(func(state *topology.State) {
		state.Cutover = topology.Cutover{Phase: topology.CutoverPreparing, TargetSite: "c", Attempt: 1}
	})
	cluster.waitForRoute(replicas, false)
}

func TestPromotionRecoversBlocksThatOnlyABufferHolds(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	for _, replica := range replicas {
		replica.setBlocked(true)
	}
	var end change.Position
	for range 4 * changelog.BatchQueueSize {
		end = cluster.LogMarker(change.MarkerBarrier)
	}
	cluster.WaitUntil("the log is buffered", func() bool { return replicas[0].client.GetBufferedPosition() == end })
	cluster.stopStore()

	state, _ := cluster.Topology.Get()
	survivor := segment.Point{Generation: 1}
	cluster.WaitUntil("the survivors provide the whole log", func() bool {
		survivor = replicas[1].client.FetchFromSurvivor(cluster.Ctx, survivor, end)
		log := changelog.ReadSurvivingLog(cluster.Ctx, cluster.Config, cluster.Environments["c-0"].Client, state, hosttest.ShardName)
		return survivor.Position == end && log.FindEnd(1, 0) == end
	})
}

func TestReadAheadResumesAfterItsBufferWasFull(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	setSizeLimit := func(sizeLimit int64) {
		for _, replica := range replicas[:2] {
			replica.client.SetBufferSizeLimit(sizeLimit)
		}
	}
	setSizeLimit(0)
	cluster.InsertRows(1000)
	replicas[2].RequireRowsAfter(0)
	time.Sleep(2 * changelog.FullBufferTimeout)
	setSizeLimit(changelog.BufferMemorySize)
	for _, replica := range replicas {
		replica.RequireRowsAfter(0)
	}
}

func TestRelayRefusesAReplicaWithAnotherHistory(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	replicas[0].RequireRowsAfter(0)
	after := replicas[0].client.GetBufferedPoint()
	after.Cursor.XID++
	err := replicas[0].client.RelayAfter(cluster.Ctx, after)
	require.Equal(t, protocol.CodeDiverged, rpc.GetCode(err))
}

func TestRelayedReplicasResyncAfterTheBufferedRestOfAGeneration(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	replicas[0].setBlocked(true)
	for range 2 * changelog.BatchQueueSize {
		cluster.InsertRows(100)
		replicas[1].RequireRowsAfter(0)
	}
	cluster.stopStore()
	cluster.WaitUntil("the slot is dropped", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetPrimaryDSN(),
			"SELECT count(pg_drop_replication_slot(slot_name)) > 0 FROM pg_replication_slots WHERE NOT active")
	})
	cluster.startStore()
	for _, index := range []int{2, 1, 0} {
		replicas[index].setBlocked(false)
		require.EqualValues(t, 2, replicas[index].RequireResync().Generation)
		record, _ := replicas[index].Record.Get()
		require.Len(t, record.Ids, cluster.RowCount)
	}
}
