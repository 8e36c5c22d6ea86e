// Package verify compares the copies of a shard at every checkpoint.
//
// The service runs on every agent and serves that copy's sealed checkpoints. On the primary's agent it
// also runs a verifier for the duration of the epoch. The verifier emits checkpoint markers and
// compares each replica with the primary independently, so a slow or unreachable copy delays no
// comparison but its own. Where the roots differ it localizes the keys, and records them in the ledger.
package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/hasher"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

const markerConnectionCount = 2

// Service is the verification service of one agent.
type Service struct {
	env        *host.Environment
	logClient  *changelog.Client
	hasher     *hasher.Service
	replica    *replica.Service
	markerPool *pgxpool.Pool
	metrics    *metrics

	primaryContact contactTracker

	// activeMutex guards active, and orders each addition to its tasks before the wait for them.
	activeMutex sync.Mutex
	// active is nil unless this copy is the primary.
	active *Verifier
	// ledger is open while a verifier or an export of history runs.
	ledger *ledger.Ledger
	// idleMutex is locked while the ledger is closed or a verifier runs, so that no export starts then.
	idleMutex sync.RWMutex
	exports   sync.WaitGroup
}

// New registers the endpoints.
func New(
	env *host.Environment, logClient *changelog.Client, hasherService *hasher.Service, replicaService *replica.Service,
) (*Service, error) {
	poolConfig, err := postgres.ParsePoolConfig(env.GetDatabase(), "verify")
	if err != nil {
		return nil, err
	}
	poolConfig.MaxConns = markerConnectionCount
	// Capture waits for the synchronous standby, so the emitter of a marker need not.
	poolConfig.ConnConfig.RuntimeParams["synchronous_commit"] = "local"
	service := &Service{env: env, logClient: logClient, hasher: hasherService, replica: replicaService}
	if service.markerPool, err = pgxpool.NewWithConfig(context.Background(), poolConfig); err != nil {
		return nil, fmt.Errorf("create the marker connection pool: %w", err)
	}
	service.idleMutex.Lock()
	service.metrics = newMetrics(env.Metrics, service.GetStatus)
	service.registerEndpoints()
	return service, nil
}

// Run verifies the shard whenever this copy is its primary, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	host.RunWithRetry(ctx, s.env.Logger, "use the ledger", s.runWithLedger)
	s.markerPool.Close()
	return nil
}

// runWithLedger returns at shutdown, or when the ledger turns out to be corrupt. The open mismatches are then localized
// again.
func (s *Service) runWithLedger(ctx context.Context) error {
	directory, err := s.env.CreateDirectory("ledger")
	if err != nil {
		return err
	}
	if s.ledger, ctx, err = ledger.Open(ctx, directory, s.env.Logger); err != nil {
		return err
	}
	s.idleMutex.Unlock()
	host.RunWithRetry(ctx, s.env.Logger, "verify checkpoints", s.runVerifier)
	s.idleMutex.Lock()
	s.exports.Wait()
	return s.ledger.Close()
}

// runVerifier waits until this copy is the primary, and verifies until the epoch or the set of sites changes.
func (s *Service) runVerifier(ctx context.Context) error {
	isPrimary := func(state topology.State) bool {
		return state.Phase == topology.PhaseRunning && state.PrimarySite == s.env.Node.Site
	}
	state, err := topology.WaitUntil(ctx, s.env.Topology, isPrimary)
	if err != nil {
		return err
	}
	ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, func(current topology.State) bool {
		return isPrimary(current) && current.Epoch == state.Epoch && slices.Equal(current.Sites, state.Sites)
	})
	defer cancel()
	s.idleMutex.Lock()
	defer s.idleMutex.Unlock()
	if err := s.closeEarlierDifferences(); err != nil {
		return err
	}
	verifier := newVerifier(ctx, s, state)
	verifier.startTasks()
	s.setActive(verifier)
	<-ctx.Done()
	s.setActive(nil)
	verifier.tasks.Wait()
	return nil
}

func (s *Service) setActive(verifier *Verifier) {
	s.activeMutex.Lock()
	defer s.activeMutex.Unlock()
	s.active = verifier
}

// UseVerifier calls use with the running verifier and a context that also ends when that verifier stops.
// It returns an error with rpc.CodeUnavailable if this copy is not the primary, or ceases to be.
func (s *Service) UseVerifier(ctx context.Context, use func(context.Context, *Verifier) error) error {
	s.activeMutex.Lock()
	verifier := s.active
	if verifier != nil {
		verifier.tasks.Add(1)
		defer verifier.tasks.Done()
	}
	s.activeMutex.Unlock()
	if verifier != nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(verifier.ctx, cancel)()
		if err := use(ctx, verifier); err == nil || verifier.ctx.Err() == nil {
			return err
		}
	}
	return rpc.Errorf(rpc.CodeUnavailable, "site %s is not the primary of a running migration", s.env.Node.Site)
}

// HandleOnPrimary registers a handler that runs under UseVerifier.
func HandleOnPrimary[Request, Response any](
	service *Service, endpoint rpc.Endpoint[Request, Response],
	handle func(*Verifier, context.Context, Request) (Response, error),
) {
	endpoint.Handle(service.env.Server, func(ctx context.Context, request Request) (response Response, err error) {
		err = service.UseVerifier(ctx, func(ctx context.Context, verifier *Verifier) (err error) {
			response, err = handle(verifier, ctx, request)
			return err
		})
		return response, err
	})
}
