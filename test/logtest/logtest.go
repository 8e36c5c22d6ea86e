// Package logtest has the databases, writers and followers for tests of the change log.
package logtest

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	testTimeout = 45 * time.Second
	FirstStore  = "a-0"
	SecondStore = "a-0-standby"
)

// Cluster has the nodes of a shard's log, none of which is running, and a client of the first store's node.
type Cluster struct {
	*hosttest.Cluster
	T      testing.TB
	Ctx    context.Context
	Client *changelog.Client
	// RowCount rows with the ids 1 to RowCount have been inserted, in that order.
	RowCount int
}

// ServeNode serves the endpoints of env at its node's address, and calls run, until stop is called.
func (c *Cluster) ServeNode(env *host.Environment, run func(context.Context) error) (stop func()) {
	listener := hosttest.Listen(c.T, env.Node.Address)
	stopServer := hosttest.Start(c.T, func(ctx context.Context) error { return env.Server.Serve(ctx, listener) })
	stopService := hosttest.Start(c.T, run)
	return func() {
		stopServer()
		stopService()
	}
}

func StartDatabase(t testing.TB, state control.State, options ...pgtest.Option) *pgtest.Server {
	server := pgtest.Start(t, options...)
	InstallSchema(t, server.DSN(), state)
	return server
}

func InstallSchema(t testing.TB, dsn string, state control.State) {
	pgtest.Exec(t, dsn, control.GetInstallSQL(state)+fence.BuildInstallSQL(fence.Options{IsPrimary: true})+";"+
		ddl.BuildInstallSQL()+`;
		CREATE TABLE item (id bigint PRIMARY KEY, name text);
		SELECT lagproof.fence_table('item');
		CREATE PUBLICATION lagproof FOR TABLE lagproof.marker, lagproof.position, TABLES IN SCHEMA public`)
}

func NewCluster(t testing.TB, sites ...hosttest.Site) *Cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	cluster := &Cluster{Cluster: hosttest.NewCluster(t, sites...), T: t, Ctx: ctx}
	for index := range cluster.Config.Nodes {
		port, err := loopback.ReservePort(ctx)
		require.NoError(t, err)
		cluster.Config.Nodes[index].Address = port.Address()
		t.Cleanup(port.Release)
	}
	cluster.Client = changelog.NewClient(cluster.Environments[FirstStore])
	cluster.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	return cluster
}

func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.T.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(c.T, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *Cluster) GetHead() changelog.Head {
	c.T.Helper()
	head, err := c.Client.GetHead(c.Ctx)
	require.NoError(c.T, err)
	return head
}

func (c *Cluster) GetPrimaryDSN() string {
	state, _ := c.Topology.Get()
	return c.Config.Shards[0].Copies[state.PrimarySite]
}

// InsertRows commits one transaction with the next count ids.
func (c *Cluster) InsertRows(count int) {
	pgtest.Exec(
		c.T, c.GetPrimaryDSN(),
		"INSERT INTO item SELECT n, sha512(n::text::bytea) FROM generate_series($1::int + 1, $1 + $2) n", c.RowCount,
		count,
	)
	c.RowCount += count
}

func (c *Cluster) EmitMarker(kind change.MarkerKind, payload any) (token string) {
	encodedPayload, err := json.Marshal(payload)
	require.NoError(c.T, err)
	marker := control.NewMarker(kind, encodedPayload)
	require.NoError(c.T, control.EmitMarker(c.Ctx, pgtest.Connect(c.T, c.GetPrimaryDSN()), marker))
	return marker.Token
}

func (c *Cluster) LogMarker(kind change.MarkerKind) change.Position {
	c.T.Helper()
	position, err := c.Client.WaitForMarker(c.Ctx, c.EmitMarker(kind, nil))
	require.NoError(c.T, err)
	return position
}

// FollowerRecord is what a Follower has received.
type FollowerRecord struct {
	Position change.Position
	Ids      []int
	Epochs   []uint64 // of each row
	Err      error
}

type Follower struct {
	cluster *Cluster
	Record  host.Watched[FollowerRecord]
}

func (c *Cluster) StartFollower(generation uint64, after change.Position) *Follower {
	return c.StartFollowerWith(c.Client.Follow, generation, after)
}

type followFunc func(context.Context, change.Position, uint64, func([]*change.Transaction) error) error

func (c *Cluster) StartFollowerWith(follow followFunc, generation uint64, after change.Position) *Follower {
	follower := &Follower{cluster: c}
	follower.Record.Update(func(record *FollowerRecord) { record.Position = after })
	hosttest.Start(c.T, func(ctx context.Context) error {
		err := follow(ctx, after, generation, func(batch []*change.Transaction) (err error) {
			follower.Record.Update(func(record *FollowerRecord) { err = record.addBatch(batch) })
			return err
		})
		follower.Record.Update(func(record *FollowerRecord) { record.Err = err })
		return nil
	})
	return follower
}

func (r *FollowerRecord) addBatch(batch []*change.Transaction) error {
	for _, fragment := range batch {
		if fragment.StartPosition != r.Position {
			return fmt.Errorf("received the fragment after position %d; expected position %d",
				fragment.StartPosition, r.Position)
		}
		r.Position = fragment.EndPosition()
		for _, row := range fragment.Changes {
			if row.Operation == change.OperationInsert && row.Relation.Name.Table == "item" {
				id, _ := strconv.Atoi(string(row.New.AppendValues(nil)[0].Data))
				r.Ids, r.Epochs = append(r.Ids, id), append(r.Epochs, fragment.Epoch)
			}
		}
	}
	return nil
}

// RequireRowsAfter checks that the follower receives exactly the inserted rows after skippedID, in order.
func (f *Follower) RequireRowsAfter(skippedID int) FollowerRecord {
	t := f.cluster.T
	t.Helper()
	end := f.cluster.LogMarker(change.MarkerBarrier)
	record, err := f.Record.WaitUntil(f.cluster.Ctx, func(record FollowerRecord) bool {
		return record.Position >= end || record.Err != nil
	})
	require.NoError(t, err)
	require.NoError(t, record.Err)
	require.Equal(t, f.cluster.RowCount-skippedID, len(record.Ids))
	for index, id := range record.Ids {
		require.Equal(t, skippedID+index+1, id)
	}
	return record
}

func (f *Follower) RequireResync() *changelog.ResyncError {
	t := f.cluster.T
	t.Helper()
	record, err := f.Record.WaitUntil(f.cluster.Ctx, func(record FollowerRecord) bool { return record.Err != nil })
	require.NoError(t, err)
	var resync *changelog.ResyncError
	require.ErrorAs(t, record.Err, &resync)
	return resync
}
