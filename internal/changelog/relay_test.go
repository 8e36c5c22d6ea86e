package changelog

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
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/faultproxy"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

type testReplica struct {
	*testFollower
	client *Client
	// fromStore and fromRelay carry what the replica receives.
	fromStore, fromRelay *faultproxy.Link
	isBlocked            host.Watched[bool]
}

// startRelayedReplicas returns three replicas, of which the last two read from the first.
func startRelayedReplicas(t *testing.T) (*testCluster, []*testReplica) {
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: startDatabase(t, control.StatePrimary).DSN()},
		hosttest.Site{Name: "b"}, hosttest.Site{Name: "c"}, hosttest.Site{Name: "d"})
	cluster.startStore(firstStore)
	start := cluster.getHead().Position
	var replicas []*testReplica
	for _, name := range []string{"b-0", "c-0", "d-0"} {
		replicas = append(replicas, cluster.startReplica(name, start))
	}
	cluster.waitForRoute(replicas[1:], true)
	return cluster, replicas
}

func (c *testCluster) startReplica(name string, start change.Position) *testReplica {
	replica := &testReplica{fromStore: faultproxy.NewLink(), fromRelay: faultproxy.NewLink()}
	routes := map[string]string{}
	for target, link := range map[string]*faultproxy.Link{firstStore: replica.fromStore, "b-0": replica.fromRelay} {
		node, _ := c.Config.FindNode(target)
		listener, err := new(net.ListenConfig).Listen(c.ctx, "tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		routes[node.Address] = listener.Addr().String()
		selectLinks := func(net.Addr) (_, _ *faultproxy.Link) { return faultproxy.NewLink(), link }
		go faultproxy.Proxy{TargetAddress: node.Address, SelectLinks: selectLinks}.Serve(c.ctx, listener)
	}
	node, _ := c.Config.FindNode(name)
	require.NoError(c.t, os.MkdirAll(node.DataDirectory, 0o700))
	env, err := host.NewEnvironment(c.Config, node, c.Environments[name].Logger)
	require.NoError(c.t, err)
	env.Topology, env.Client = c.Topology, rpc.NewClient(env.Identity, rpc.NewDialer(routes))
	replica.client = NewClient(env)
	replica.client.RegisterRetainedLog()
	listener := hosttest.Listen(c.t, node.Address)
	hosttest.Start(c.t, func(ctx context.Context) error { return env.Server.Serve(ctx, listener) })
	hosttest.Start(c.t, replica.client.Run)
	replica.testFollower = c.startFollowerWith(replica.followUnlessBlocked, 1, start)
	return replica
}

func (r *testReplica) followUnlessBlocked(
	ctx context.Context, after change.Position, generation uint64, handler func([]*change.Transaction) error,
) error {
	return r.client.FollowAndRetain(ctx, after, generation, func(batch []*change.Transaction) error {
		if _, err := r.isBlocked.WaitUntil(ctx, func(isBlocked bool) bool { return !isBlocked }); err != nil {
			return err
		}
		defer r.client.Acknowledge(ConsumerApplier, batch[len(batch)-1].EndPosition())
		return handler(batch)
	})
}

func (r *testReplica) setBlocked(isBlocked bool) {
	r.isBlocked.Update(func(value *bool) { *value = isBlocked })
}

// waitForRoute logs markers, because a replica leaves a store only after a block.
func (c *testCluster) waitForRoute(replicas []*testReplica, isRelayed bool) {
	for _, replica := range replicas {
		c.waitUntil("the replica has changed its route", func() bool {
			current := replica.client.readAhead.Load()
			isExpectedRoute := current != nil && current.router.isRelayed() == isRelayed
			replica.requireRowsAfter(0)
			return isExpectedRoute
		})
	}
}

// insertLargeRows adds mebibyteCount MiB to the compressed log.
func (c *testCluster) insertLargeRows(mebibyteCount int) {
	conn, value := pgtest.Connect(c.t, c.getPrimaryDSN()), make([]byte, 1<<19)
	for range 2 * mebibyteCount {
		_, _ = rand.Read(value)
		c.rowCount++
		_, err := conn.Exec(c.ctx, "INSERT INTO item VALUES ($1, $2)", c.rowCount,
			base64.StdEncoding.EncodeToString(value))
		require.NoError(c.t, err)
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
	end, logSize := cluster.logMarker(change.MarkerBarrier), cluster.stores[firstStore].log.GetSize()
	var sentByteCount int64
	for _, replica := range replicas {
		buffer := replica.client.findBuffer(1)
		cluster.waitUntil("the log is buffered", func() bool { return buffer.getStatus().storedRange.Through >= end })
		sentByteCount += replica.fromStore.GetByteCount()
	}
	require.InEpsilon(t, logSize, sentByteCount, 0.2)
	for _, replica := range replicas {
		replica.setBlocked(false)
		replica.requireRowsAfter(0)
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
				replica.requireRowsAfter(0)
				require.Greater(t, replica.fromStore.GetByteCount(), int64(2<<20))
			}
			setConditions(faultproxy.Conditions{}, faultproxy.Conditions{})
			cluster.waitForRoute(replicas[1:], true)
			cluster.insertRows(1000)
			for _, replica := range replicas {
				replica.requireRowsAfter(0)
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
	for range 4 * stageQueueSize {
		end = cluster.logMarker(change.MarkerBarrier)
	}
	buffer := replicas[0].client.findBuffer(1)
	cluster.waitUntil("the log is buffered", func() bool { return buffer.getStatus().storedRange.Through == end })
	cluster.stopStores()

	state, _ := cluster.Topology.Get()
	survivor := follower{Client: replicas[1].client, after: segment.Point{Generation: 1}}
	survivor.deliver = func(context.Context, segment.Block) error { return nil }
	cluster.waitUntil("the survivors provide the whole log", func() bool {
		_ = survivor.fetchFromSurvivor(cluster.ctx, state.Sites, "a", end)
		log := ReadSurvivingLog(cluster.ctx, cluster.Config, survivor.env.Client, state, hosttest.ShardName)
		return survivor.after.Position == end && log.FindEnd(1, 0) == end
	})
}

func TestReadAheadResumesAfterItsBufferWasFull(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	setSizeLimit := func(sizeLimit int64) {
		for _, replica := range replicas[:2] {
			buffer := replica.client.findBuffer(1)
			buffer.updateState(func() { buffer.sizeLimit = sizeLimit })
		}
	}
	setSizeLimit(0)
	cluster.insertRows(1000)
	replicas[2].requireRowsAfter(0)
	time.Sleep(2 * fullBufferTimeout)
	setSizeLimit(bufferMemorySize)
	for _, replica := range replicas {
		replica.requireRowsAfter(0)
	}
}

func TestRelayRefusesAReplicaWithAnotherHistory(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	replicas[0].requireRowsAfter(0)
	after, _ := replicas[0].client.readAhead.Load().router.tail.Get()
	after.Cursor.XID++
	err := replicas[0].client.handleRelayFollow(cluster.ctx, relayFollowRequest{Epoch: 1, After: after}, nil)
	require.Equal(t, codeDiverged, rpc.GetCode(err))
}

func TestRelayedReplicasResyncAfterTheBufferedRestOfAGeneration(t *testing.T) {
	t.Parallel()
	cluster, replicas := startRelayedReplicas(t)
	replicas[0].setBlocked(true)
	for range 2 * stageQueueSize {
		cluster.insertRows(100)
		replicas[1].requireRowsAfter(0)
	}
	cluster.stopStores()
	cluster.waitUntil("the slot is dropped", func() bool {
		return pgtest.QueryValue[bool](t, cluster.getPrimaryDSN(),
			"SELECT count(pg_drop_replication_slot(slot_name)) > 0 FROM pg_replication_slots WHERE NOT active")
	})
	cluster.startStore(firstStore)
	for _, index := range []int{2, 1, 0} {
		replicas[index].setBlocked(false)
		require.EqualValues(t, 2, replicas[index].requireResync().Generation)
		record, _ := replicas[index].record.Get()
		require.Len(t, record.ids, cluster.rowCount)
	}
}
