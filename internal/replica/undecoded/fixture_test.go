package undecoded

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/oracle"
)

const (
	testTimeout = 2 * time.Minute
	rolesSQL    = `
		CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE ROLE "Audit Team"; CREATE ROLE archive; GRANT ALL ON SCHEMA public TO clerk;
		CREATE ROLE migrator LOGIN PASSWORD 'secret' IN ROLE clerk, "Audit Team", archive, pg_read_all_stats;
		GRANT CREATE ON DATABASE postgres TO migrator;`
)

type copyFixture struct {
	*pgtest.Server
	service *Service
	stop    func()
}

// pairFixture is a primary and a replica, between which only this package replicates.
type pairFixture struct {
	t                testing.TB
	cluster          *hosttest.Cluster
	primary, replica copyFixture
	// third is a replica that is no target of a cutover. It exists only with pairOptions.hasThirdCopy.
	third copyFixture
}

type pairOptions struct {
	// schemaSQL runs on both copies, and dataSQL on the primary.
	schemaSQL, dataSQL             string
	primaryOptions, replicaOptions []pgtest.Option
	// usesMigrator gives the agents a role that is no superuser.
	usesMigrator bool
	hasThirdCopy bool
}

func startPair(t testing.TB, options pairOptions) *pairFixture {
	pair := &pairFixture{t: t}
	pair.primary.Server, pair.replica.Server = pgtest.Start(t, options.primaryOptions...), pgtest.Start(t, options.replicaOptions...)
	copies := []*copyFixture{&pair.primary, &pair.replica}
	if options.hasThirdCopy {
		pair.third.Server, copies = pgtest.Start(t), append(copies, &pair.third)
	}
	var sites []hosttest.Site
	for index, server := range copies {
		site := hosttest.Site{Name: []string{"old", "new", "third"}[index], DSN: server.DSN()}
		setupSQL := rolesSQL + options.schemaSQL
		if options.usesMigrator {
			site.DSN = server.GetRoleDSN("migrator", "secret")
			setupSQL += "; GRANT SET ON PARAMETER session_replication_role TO migrator"
		}
		pgtest.Exec(t, server.DSN(), setupSQL)
		sites = append(sites, site)
	}
	pgtest.Exec(t, pair.primary.DSN(), "SELECT;"+options.dataSQL)
	pair.cluster = hosttest.NewCluster(t, sites...)
	for index, site := range sites {
		connection := pgtest.Connect(t, site.DSN)
		state := []control.State{control.StatePrimary, control.StateStreaming}[min(index, 1)]
		script := control.GetInstallSQL(state) + fence.BuildInstallSQL(fence.Options{IsPrimary: index == 0}) + ddl.BuildInstallSQL()
		_, err := connection.Exec(t.Context(), dialect.GetVersion(connection.PgConn()).Adapt(script)+
			control.BuildIdentitySQL(pair.cluster.Environments[site.Name+"-0"].GetOwnCopyIdentity())+"; CREATE PUBLICATION lagproof")
		require.NoError(t, err)
	}
	pair.cluster.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	for index, site := range sites {
		copies[index].service = pair.newService(site.Name + "-0")
		copies[index].start(t)
	}
	return pair
}

func (p *pairFixture) newService(nodeName string) *Service {
	environment := p.cluster.Environments[nodeName]
	pool, err := postgres.NewPool(environment.GetDatabase(), "test", 3)
	require.NoError(p.t, err)
	p.t.Cleanup(pool.Close)
	service, err := New(environment, pool, func(context.Context, int) error { return nil })
	require.NoError(p.t, err)
	return service
}

func (c *copyFixture) start(t testing.TB) {
	c.stop = hosttest.Start(t, func(ctx context.Context) error {
		c.service.Run(ctx)
		return nil
	})
}

// pause keeps the service from running until the returned function is called.
func (c *copyFixture) pause() (resume func()) {
	resumed := make(chan struct{})
	c.service.tasks <- func(context.Context) { <-resumed }
	return func() { close(resumed) }
}

func (p *pairFixture) compareCopies() error {
	if err := oracle.CompareLargeObjects(p.t.Context(), p.primary.DSN(), p.replica.DSN()); err != nil {
		return err
	}
	return oracle.CompareTables(p.t.Context(), p.primary.DSN(), p.replica.DSN())
}

func (p *pairFixture) waitUntilEqual() {
	p.t.Helper()
	require.EventuallyWithT(p.t, func(t *assert.CollectT) {
		status := p.replica.service.GetStatus()
		assert.NoError(t, p.compareCopies(), "%+v %+v", status, p.primary.service.GetStatus())
		assert.Empty(t, status.LastError)
		for _, collection := range status.Collections {
			assert.True(t, collection.IsFollowed || collection.IsAcceptedAsEmpty, collection.Name)
		}
	}, testTimeout, 100*time.Millisecond)
}

func (p *pairFixture) waitUntilHorizonIsFollowed() {
	p.waitUntilEqual()
	require.Eventually(p.t, func() bool {
		return pgtest.QueryValue[bool](p.t, p.replica.DSN(), "SELECT EXISTS (SELECT FROM lagproof.large_object_origin WHERE horizon > 0)")
	}, testTimeout, 100*time.Millisecond)
}

// runAttempt runs the steps of a cutover's pause, with beforeVote after the proof, and then aborts the attempt.
func (p *pairFixture) runAttempt(beforeVote func()) error {
	var attempt uint64
	p.cluster.UpdateTopology(func(state *topology.State) {
		attempt = state.Cutover.Attempt + 1
		require.NoError(p.t, state.BeginCutover(topology.Cutover{Attempt: attempt, TargetSite: "new"}))
	})
	defer p.cluster.UpdateTopology(func(state *topology.State) { require.NoError(p.t, state.AbortCutover(attempt, "test")) })
	sums, err := p.primary.service.Seal(p.t.Context(), attempt)
	if err == nil {
		err = p.replica.service.Prove(p.t.Context(), attempt, sums)
	}
	if err != nil {
		return err
	}
	beforeVote()
	return p.primary.service.CheckSeal(p.t.Context(), attempt)
}

// commitCutover makes the replica the primary, and runs beforeFollowing before the former primary follows it.
func (p *pairFixture) commitCutover(beforeFollowing func()) {
	const attempt = 1
	p.cluster.UpdateTopology(func(state *topology.State) {
		require.NoError(p.t, state.BeginCutover(topology.Cutover{Attempt: attempt, TargetSite: "new"}))
	})
	sums, err := p.primary.service.Seal(p.t.Context(), attempt)
	require.NoError(p.t, err)
	require.NoError(p.t, p.replica.service.Prove(p.t.Context(), attempt, sums))
	require.NoError(p.t, p.primary.service.CheckSeal(p.t.Context(), attempt))
	p.cluster.UpdateTopology(func(state *topology.State) {
		require.NoError(p.t, state.CommitCutover(attempt, map[string]change.Position{hosttest.ShardName: 1}))
	})
	p.primary, p.replica = p.replica, p.primary
	beforeFollowing()
	pgtest.Exec(p.t, p.primary.DSN(), "UPDATE lagproof.position SET state = 'primary', position = NULL; UPDATE lagproof.fence SET mode = 'open', epoch = 2")
	pgtest.Exec(p.t, p.replica.DSN(),
		"UPDATE lagproof.position SET state = 'streaming', position = applied_position; UPDATE lagproof.fence SET mode = 'replica'")
}

// requireProof requires that the copies are equal at the moment at which the proof says so.
func (p *pairFixture) requireProof() {
	p.t.Helper()
	require.NoError(p.t, p.runAttempt(func() { require.NoError(p.t, p.compareCopies()) }))
}

func (p *pairFixture) listReplacedObjects() []uint32 {
	return pgtest.QueryValue[[]uint32](p.t, p.replica.DSN(), "SELECT ARRAY(SELECT object_id FROM lagproof.replaced_large_object ORDER BY 1)")
}
