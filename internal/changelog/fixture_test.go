package changelog

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/rollforward"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	testTimeout = 45 * time.Second
	firstStore  = "a-0"
	secondStore = "a-0-standby"
)

// testCluster runs log stores that can be stopped and started again on the same disk and address.
type testCluster struct {
	*hosttest.Cluster
	t      testing.TB
	ctx    context.Context
	client *Client
	stores map[string]*testStore
	// rowCount rows with the ids 1 to rowCount have been inserted, in that order.
	rowCount    int
	staleMirror staleMirrorDetector
}

type testStore struct {
	*Service
	stop func()
}

func startDatabase(t testing.TB, state control.State, options ...pgtest.Option) *pgtest.Server {
	server := pgtest.Start(t, options...)
	installSchema(t, server.DSN(), state)
	return server
}

func installSchema(t testing.TB, dsn string, state control.State) {
	pgtest.Exec(t, dsn, control.GetInstallSQL(state)+fence.BuildInstallSQL(fence.Options{IsPrimary: true})+";"+
		ddl.BuildInstallSQL()+`;
		CREATE TABLE item (id bigint PRIMARY KEY, name text);
		SELECT lagproof.fence_table('item');
		CREATE PUBLICATION lagproof FOR TABLE lagproof.marker, lagproof.position, TABLES IN SCHEMA public`)
}

func newTestCluster(t testing.TB, sites ...hosttest.Site) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	cluster := &testCluster{Cluster: hosttest.NewCluster(t, sites...), t: t, ctx: ctx, stores: map[string]*testStore{}}
	for index := range cluster.Config.Nodes {
		port, err := loopback.ReservePort(ctx)
		require.NoError(t, err)
		cluster.Config.Nodes[index].Address = port.Address()
		t.Cleanup(port.Release)
	}
	cluster.client = NewClient(cluster.Environments[firstStore])
	cluster.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	return cluster
}

// startMirroredSite starts site a with firstStore as its leader and secondStore in sync.
func startMirroredSite(t testing.TB, dsn string) *testCluster {
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: dsn, HasMirror: true})
	cluster.startLeaderAndMirror()
	return cluster
}

func (c *testCluster) startLeaderAndMirror() {
	c.startStore(firstStore)
	c.getHead()
	c.startStore(secondStore)
	c.waitForMirror(firstStore)
}

func (c *testCluster) startStore(name string) {
	node, _ := c.Config.FindNode(name)
	handler := slog.NewMultiHandler(c.Environments[name].Logger.Handler(), slog.NewTextHandler(&c.staleMirror, nil))
	env, err := host.NewEnvironment(c.Config, node, slog.New(handler))
	require.NoError(c.t, err)
	env.Topology = c.Topology
	service, err := New(env, rollforward.New(env))
	require.NoError(c.t, err)
	listener := hosttest.Listen(c.t, node.Address)
	stopServer := hosttest.Start(c.t, func(ctx context.Context) error { return env.Server.Serve(ctx, listener) })
	stopService := hosttest.Start(c.t, service.Run)
	c.stores[name] = &testStore{Service: service, stop: func() {
		stopServer()
		stopService()
	}}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *testCluster) waitForMirror(leaderName string) {
	c.t.Helper()
	c.waitUntil("the mirror is in sync", func() bool { return c.stores[leaderName].getState().isMirrorInSync })
}

// waitForConfirmation waits until the slot can no longer repeat anything before the leader's head.
func (c *testCluster) waitForConfirmation(leaderName string) {
	c.t.Helper()
	store := c.stores[leaderName]
	c.waitUntil("the slot is confirmed", func() bool {
		return pgtest.QueryValue[bool](c.t, c.getPrimaryDSN(),
			"SELECT confirmed_flush_lsn >= $1::text::pg_lsn FROM pg_replication_slots WHERE slot_name = $2",
			store.getState().head.Cursor.CommitLSN.String(), store.slotName)
	})
}

func (c *testCluster) getHead() Head {
	c.t.Helper()
	head, err := c.client.GetHead(c.ctx)
	require.NoError(c.t, err)
	return head
}

func (c *testCluster) getPrimaryDSN() string {
	state, _ := c.Topology.Get()
	return c.Config.Shards[0].Copies[state.PrimarySite]
}

// insertRows commits one transaction with the next count ids.
func (c *testCluster) insertRows(count int) {
	pgtest.Exec(
		c.t, c.getPrimaryDSN(),
		"INSERT INTO item SELECT n, sha512(n::text::bytea) FROM generate_series($1::int + 1, $1 + $2) n", c.rowCount,
		count,
	)
	c.rowCount += count
}

func (c *testCluster) emitMarker(kind change.MarkerKind, payload any) (token string) {
	encodedPayload, err := json.Marshal(payload)
	require.NoError(c.t, err)
	marker := control.NewMarker(kind, encodedPayload)
	require.NoError(c.t, control.EmitMarker(c.ctx, pgtest.Connect(c.t, c.getPrimaryDSN()), marker))
	return marker.Token
}

func (c *testCluster) logMarker(kind change.MarkerKind) change.Position {
	c.t.Helper()
	position, err := c.client.WaitForMarker(c.ctx, c.emitMarker(kind, nil))
	require.NoError(c.t, err)
	return position
}

// followerRecord is what a testFollower has received.
type followerRecord struct {
	position change.Position
	ids      []int
	epochs   []uint64 // of each row
	err      error
}

type testFollower struct {
	cluster *testCluster
	record  host.Watched[followerRecord]
}

func (c *testCluster) startFollower(generation uint64, after change.Position) *testFollower {
	return c.startFollowerWith(c.client.Follow, generation, after)
}

type followFunc func(context.Context, change.Position, uint64, func([]*change.Transaction) error) error

func (c *testCluster) startFollowerWith(follow followFunc, generation uint64, after change.Position) *testFollower {
	follower := &testFollower{cluster: c}
	follower.record.Update(func(record *followerRecord) { record.position = after })
	hosttest.Start(c.t, func(ctx context.Context) error {
		err := follow(ctx, after, generation, func(batch []*change.Transaction) (err error) {
			follower.record.Update(func(record *followerRecord) { err = record.addBatch(batch) })
			return err
		})
		follower.record.Update(func(record *followerRecord) { record.err = err })
		return nil
	})
	return follower
}

func (r *followerRecord) addBatch(batch []*change.Transaction) error {
	for _, fragment := range batch {
		if fragment.StartPosition != r.position {
			return fmt.Errorf("received the fragment after position %d; expected position %d",
				fragment.StartPosition, r.position)
		}
		r.position = fragment.EndPosition()
		for _, row := range fragment.Changes {
			if row.Operation == change.OperationInsert && row.Relation.Name.Table == "item" {
				id, _ := strconv.Atoi(string(row.New.AppendValues(nil)[0].Data))
				r.ids, r.epochs = append(r.ids, id), append(r.epochs, fragment.Epoch)
			}
		}
	}
	return nil
}

// requireRowsAfter checks that the follower receives exactly the inserted rows after skippedID, in order.
func (f *testFollower) requireRowsAfter(skippedID int) followerRecord {
	t := f.cluster.t
	t.Helper()
	end := f.cluster.logMarker(change.MarkerBarrier)
	record, err := f.record.WaitUntil(f.cluster.ctx, func(record followerRecord) bool {
		return record.position >= end || record.err != nil
	})
	require.NoError(t, err)
	require.NoError(t, record.err)
	require.Equal(t, f.cluster.rowCount-skippedID, len(record.ids))
	for index, id := range record.ids {
		require.Equal(t, skippedID+index+1, id)
	}
	return record
}

func (f *testFollower) requireResync() *ResyncError {
	t := f.cluster.t
	t.Helper()
	record, err := f.record.WaitUntil(f.cluster.ctx, func(record followerRecord) bool { return record.err != nil })
	require.NoError(t, err)
	var resync *ResyncError
	require.ErrorAs(t, record.err, &resync)
	return resync
}

// staleMirrorDetector receives the log output of the stores.
type staleMirrorDetector struct{ isLogged atomic.Bool }

func (d *staleMirrorDetector) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("the log mirror is stale")) {
		d.isLogged.Store(true)
	}
	return len(line), nil
}
