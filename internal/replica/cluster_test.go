package replica_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/logstore"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/rollforward"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/oracle"
)

const waitTimeout = 90 * time.Second

// standbyTimeouts keep the machine's speed from deciding which server supplies a chunk.
var standbyTimeouts = backfill.StandbyTimeouts{Replay: 10 * time.Second, Replication: 10 * time.Second}

// testCluster is a source and its targets, with everything that replicates and nothing that verifies or repairs.
type testCluster struct {
	*hosttest.Cluster
	t       testing.TB
	source  *testSite
	targets []*testSite

	logStore     *logstore.Service
	stopLogStore func()
}

type testSite struct {
	*pgtest.Server
	env         *host.Environment
	logClient   *changelog.Client
	service     *replica.Service
	stopService func()
}

// newTestCluster runs schemaSQL on the source. The test may modify Config until it calls startMigration.
func newTestCluster(t testing.TB, targetCount int, schemaSQL string, options ...pgtest.Option) *testCluster {
	var sites []*testSite
	var descriptions []hosttest.Site
	for index := range 1 + targetCount {
		sites = append(sites, &testSite{Server: pgtest.Start(t, options...)})
		descriptions = append(descriptions, hosttest.Site{Name: fmt.Sprint("site", index), DSN: sites[index].DSN()})
	}
	c := &testCluster{Cluster: hosttest.NewCluster(t, descriptions...), t: t, source: sites[0], targets: sites[1:]}
	for index, site := range sites {
		site.env = c.Environments[descriptions[index].Name+"-0"]
	}
	c.Config.Schema.PgDump = filepath.Join(c.source.Config().BinDirectory, "pg_dump")
	pgtest.Exec(t, c.source.DSN(), schemaSQL)
	return c
}

// useShortRounds makes a small database take many chunks and rounds.
func (c *testCluster) useShortRounds() {
	c.Config.Copy.Workers, c.Config.Copy.ChunkSize, c.Config.Copy.RoundDuration = 3, 32<<10, 400*time.Millisecond
	c.Config.Apply.BatchSize = 40
}

func (c *testCluster) startMigration() {
	for _, site := range append([]*testSite{c.source}, c.targets...) {
		site.logClient = changelog.NewClient(site.env)
		schemaService, err := schema.New(site.env)
		require.NoError(c.t, err)
		governor, err := throttle.NewGovernor(site.env)
		require.NoError(c.t, err)
		donor, err := backfill.NewDonor(site.env, site.logClient, governor, nil, standbyTimeouts)
		require.NoError(c.t, err)
		site.service, err = replica.New(site.env, site.logClient)
		require.NoError(c.t, err)
		hosttest.Start(c.t, site.logClient.Run)
		hosttest.Start(c.t, schemaService.Run)
		hosttest.Start(c.t, governor.Run)
		hosttest.Start(c.t, donor.Run)
		site.startService(c.t)
	}
	var err error
	c.logStore, err = logstore.New(c.source.env, rollforward.New(c.source.env))
	require.NoError(c.t, err)
	c.stopLogStore = hosttest.Start(c.t, c.logStore.Run)
	_, err = install.Endpoint.Call(c.t.Context(), c.source.env.Client, c.source.env.Node, rpc.Empty{})
	require.NoError(c.t, err)
	c.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
}

func (s *testSite) startService(t testing.TB) {
	s.stopService = hosttest.Start(t, s.service.Run)
}

func (s *testSite) waitForStatus(t testing.TB, condition func(replica.Status) bool) replica.Status {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(2 * time.Millisecond) {
		status := s.service.GetStatus()
		if condition(status) {
			return status
		}
		require.True(t, time.Now().Before(deadline), "status %+v, copy %+v", status, status.Copy)
	}
}

func (s *testSite) waitForState(t testing.TB, state control.State) {
	t.Helper()
	s.waitForStatus(t, func(status replica.Status) bool { return status.State == state })
}

// waitForCopiedRows returns once the initial copy has loaded rowCount rows or has ended.
func (s *testSite) waitForCopiedRows(t testing.TB, rowCount int64) {
	t.Helper()
	s.waitForStatus(t, func(status replica.Status) bool {
		return status.State == control.StateStreaming || status.Copy != nil && status.Copy.CopiedRowCount >= rowCount
	})
}

func (c *testCluster) emitMarker(marker change.Marker) change.Position {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	_, err := c.source.logClient.GetHead(ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, control.EmitMarker(ctx, pgtest.Connect(c.t, c.source.DSN()), marker))
	position, err := c.source.logClient.WaitForMarker(ctx, marker.Token)
	require.NoError(c.t, err)
	return position
}

// waitForCheckpoint emits a checkpoint and waits until every target has applied it in expectedState.
func (c *testCluster) waitForCheckpoint(expectedState control.State) change.Position {
	c.t.Helper()
	position := c.emitMarker(control.NewMarker(change.MarkerCheckpoint, nil))
	for _, target := range c.targets {
		target.waitForStatus(c.t, func(status replica.Status) bool {
			return status.State == expectedState && status.AppliedPosition >= position
		})
	}
	return position
}

func (c *testCluster) requireIdenticalCopies() {
	c.t.Helper()
	c.waitForCheckpoint(control.StateStreaming)
	for _, target := range c.targets {
		require.NoError(c.t, oracle.CompareTables(c.t.Context(), c.source.DSN(), target.DSN()))
	}
}

// requireExactReplication also requires that no applier had to tolerate a diverged row.
func (c *testCluster) requireExactReplication() {
	c.t.Helper()
	c.requireIdenticalCopies()
	for _, target := range c.targets {
		require.Zero(c.t, target.service.GetStatus().RowCounts.Missing)
		require.Zero(c.t, pgtest.QueryValue[int](c.t, target.DSN(), "SELECT count(*) FROM lagproof.quarantine"))
		require.Empty(c.t, pgtest.QueryValue[[]string](c.t, target.DSN(),
			"SELECT array_agg(error) FROM lagproof.ddl_failure"))
	}
}
