// Package scrub reads the stored rows of one copy and merges them into its digest index. The first
// pass of a table builds the index. Later passes find damage that bypassed the WAL and correct the
// index to what storage holds, so that the damage surfaces as a mismatch.
//
// A pass reads ranges of heap pages, each in a short snapshot, and then reads by key every indexed
// row that no page had. Its progress is stored with the index, so it resumes after a restart. On the primary, the
// first pass takes most ranges from the reads of the initial copy; see copyShare.
//
// The package also checks the copy's PostgreSQL indexes, and compares its physical standbys with it.
//
// A target's first pass reads its stored pages during the load: a table that is mostly TOAST just behind the loaders, and
// any other once it is loaded. Those pages are probably cached, so that pass proves the load but not the storage. The WAL
// feed omits generated values, so the scrub checks each against its expression and against the primary's result.
//
// Only an error by which PostgreSQL reports corruption counts as damage to an index. A standby's index check is abandoned
// when it delays replay, and is made after a promotion instead.
package scrub

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/hasher"
)

// Service is the scrub of one copy.
type Service struct {
	env      *host.Environment
	hasher   *hasher.Service
	pool     *pgxpool.Pool
	governor *throttle.Governor
	// directory holds the state files, and addresses are the hosts of the copy's connection string.
	directory string
	addresses []string
	server    host.Watched[serverStorage]
	// scheduler is nil while the scrub is paused or no index is open.
	scheduler host.Watched[*scheduler]
	status    host.Watched[Status]
	// copyTime is nil until an initial copy has announced or made a read.
	copyTime                    atomic.Pointer[time.Time]
	copyRowCount, readBackBytes prometheus.Counter
}

// New returns the scrub of the node's copy.
func New(env *host.Environment, copyHasher *hasher.Service, governor *throttle.Governor) (*Service, error) {
	directory, err := env.CreateDirectory("scrub")
	if err != nil {
		return nil, err
	}
	addresses, err := postgres.ListAddresses(env.GetDatabase())
	if err != nil {
		return nil, err
	}
	pool, err := postgres.NewPool(env.GetStageDatabase(stage.Scrub), "scrub", env.Config.Scrub.Workers)
	if err != nil {
		return nil, err
	}
	service := &Service{
		env: env, hasher: copyHasher, pool: pool, governor: governor, directory: directory, addresses: addresses,
	}
	service.registerMetrics()
	RunEndpoint.Handle(env.Server, service.handleRequest)
	UncheckedIndexesEndpoint.Handle(env.Server, service.listUncheckedIndexes)
	generateEndpoint.Handle(env.Server, service.generateValues)
	return service, nil
}

// Run scrubs the copy whenever its index is open and the migration is not paused.
func (s *Service) Run(ctx context.Context) error {
	defer s.pool.Close()
	var group sync.WaitGroup
	group.Go(func() { host.RunWithRetry(ctx, s.env.Logger, "watch the server for restarts", s.watchServer) })
	host.RunWithRetry(ctx, s.env.Logger, "scrub", s.runScheduler)
	group.Wait()
	return nil
}

func (s *Service) isPrimary() bool {
	state, _ := s.env.Topology.Get()
	return state.PrimarySite == s.env.Node.Site
}

func (s *Service) runScheduler(ctx context.Context) error {
	isResumed := func(state topology.State) bool { return !state.Controls.IsPaused }
	if _, err := topology.WaitUntil(ctx, s.env.Topology, isResumed); err != nil {
		return err
	}
	index, err := s.hasher.WaitForIndex(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, isResumed)
	defer cancel()
	defer context.AfterFunc(index.Context(), cancel)()
	defer s.pool.Reset()

	running := newScheduler(ctx, s, index)
	// GetStatus must not combine the new scheduler with the tables of an earlier one.
	running.schedule(ctx)
	s.scheduler.Update(func(current **scheduler) { *current = running })
	defer s.scheduler.Update(func(current **scheduler) { *current = nil })
	running.run(ctx)
	return nil
}
