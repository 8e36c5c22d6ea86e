// Package hasher keeps the digest index of one copy up to date from that copy's own WAL, and seals it
// at each checkpoint.
//
// The primary's WAL arrives through the change log, and a replica's through a slot of its own. At a
// cutover both copies exchange one feed for the other at the same point of their WAL, so neither
// rebuilds its index. After a gap in its feed the index continues, if the server's history contains its last
// transaction. Otherwise it is deleted, and the scrub builds it again.
package hasher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	// flushInterval bounds the changes that a restart replays.
	flushInterval = 2 * time.Second
	// idleFlushInterval applies while only markers arrive.
	idleFlushInterval = 10 * time.Second
	// The feed, the catalog reader and the management of the slot use one connection each.
	maxConnectionCount = 3
)

// errRebuild reports that the feed cannot continue the index.
var errRebuild = errors.New("the digest index must be rebuilt")

// Service is the hasher of one copy.
type Service struct {
	env                            *host.Environment
	logClient                      *changelog.Client
	pool                           *pgxpool.Pool
	indexDirectory, spoolDirectory string
	slotName                       string
	metrics                        metrics

	// index is nil while none is open.
	index  host.Watched[*digestindex.Index]
	status host.Watched[Status]
	// isLoaded is true during StartFeed.
	isLoaded host.Watched[bool]
	// discardCount is the number of calls of DiscardIndex.
	discardCount host.Watched[int]
	// barriers maps the token of each awaited barrier marker to a chan struct{}.
	barriers sync.Map
	// slotMutex serializes the creation and removal of the slot.
	slotMutex sync.Mutex
}

// New returns the hasher of the node's copy.
func New(env *host.Environment, logClient *changelog.Client) (*Service, error) {
	directory, err := env.CreateDirectory("hasher")
	if err != nil {
		return nil, err
	}
	pool, err := postgres.NewPool(env.GetStageDatabase(stage.Hashing), "hasher", maxConnectionCount)
	if err != nil {
		return nil, err
	}
	service := &Service{
		env: env, logClient: logClient, pool: pool,
		indexDirectory: filepath.Join(directory, "index"), spoolDirectory: directory,
		slotName: control.GetSlotName(control.SlotHasher, env.GetOwnCopyIdentity()),
	}
	service.registerMetrics()
	PrepareSlotEndpoint.Handle(env.Server, service.prepareSlot)
	SealEndpoint.Handle(env.Server, service.sealPosition)
	return service, nil
}

// Run maintains the index while the site takes part in the migration.
func (s *Service) Run(ctx context.Context) error {
	defer s.pool.Close()
	isRunning := func(state topology.State) bool { return state.IsRunningAt(s.env.Node.Site) }
	s.runWithRetry(ctx, "maintain the digest index", func(ctx context.Context) error {
		state, err := topology.WaitUntil(ctx, s.env.Topology, func(state topology.State) bool {
			return state.Revision > 0
		})
		if err != nil {
			return err
		}
		ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, func(next topology.State) bool {
			return isRunning(next) == isRunning(state)
		})
		defer cancel()
		if isRunning(state) {
			return s.runIndex(ctx)
		}
		if err := s.removeSlotAndIndex(ctx); err != nil {
			return err
		}
		<-ctx.Done()
		return nil
	})
	return nil
}

// runWithRetry is host.RunWithRetry that also reports each error in the status.
func (s *Service) runWithRetry(ctx context.Context, operation string, attempt func(context.Context) error) {
	host.RunWithRetry(ctx, s.env.Logger, operation, func(ctx context.Context) error {
		err := attempt(ctx)
		if err != nil && ctx.Err() == nil {
			s.status.Update(func(status *Status) { status.LastError = fmt.Sprintf("%s: %v", operation, err) })
		}
		return err
	})
}

// runIndex opens the index and maintains it until ctx ends or the index fails.
func (s *Service) runIndex(ctx context.Context) error {
	ctx, cancel, err := s.removeDiscardedIndex(ctx)
	defer cancel()
	if err != nil {
		return err
	}
	if err := statefile.CreateDirectory(s.indexDirectory); err != nil {
		return err
	}
	index, err := digestindex.Open(s.indexDirectory, s.env.Identity.DeriveKey("row digest"), s.env.Logger)
	if err == nil {
		err = s.maintainIndex(ctx, index)
		// A failure of the index reaches the operation that it interrupts only as a cancellation.
		err = errors.Join(cmp.Or(context.Cause(index.Context()), err), index.Close())
	}
	if errors.Is(err, errRebuild) || errors.Is(err, digestindex.ErrCorrupt) {
		s.metrics.rebuildCount.Inc()
		s.env.Logger.Warn("deleting the digest index, which the scrub will build again")
		return errors.Join(err, s.removeIndex())
	}
	return err
}

func (s *Service) maintainIndex(parent context.Context, index *digestindex.Index) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	defer context.AfterFunc(parent, index.StopWaitingForSpace)()
	defer context.AfterFunc(index.Context(), func() { cancel(context.Cause(index.Context())) })()

	server, err := probeServer(ctx, s.pool)
	if err != nil {
		return err
	}
	index.SetTimeline(server.timeline)
	s.index.Update(func(current **digestindex.Index) { *current = index })
	defer s.index.Update(func(current **digestindex.Index) { *current = nil })

	feed := &feed{service: s, index: index, catalog: s.newCatalogReader(server.timeline)}
	var group sync.WaitGroup
	start := func(operation string, attempt func(context.Context) error) {
		group.Go(func() { s.runWithRetry(ctx, operation, attempt) })
	}
	if err := feed.initialize(ctx); err != nil {
		return err
	}
	start("hash the changes of the copy", func(ctx context.Context) error {
		err := feed.run(ctx)
		if errors.Is(err, errRebuild) || errors.Is(err, errFailover) || errors.Is(err, errGapSkipped) {
			cancel(err)
		}
		return err
	})
	start("read the table definitions", func(ctx context.Context) error {
		return s.followCatalog(ctx, index, feed.catalog)
	})
	start("drop the unused slot", func(ctx context.Context) error { return s.dropUnusedSlot(ctx, index) })
	start("preserve the replicas' versions of damaged rows", func(ctx context.Context) error {
		return s.preserveDamagedRows(ctx, index)
	})
	start("flush the digest index", func(ctx context.Context) error { return s.flushPeriodically(ctx, index) })
	group.Wait()
	if parent.Err() != nil {
		return index.Flush()
	}
	if errors.Is(context.Cause(ctx), errRebuild) {
		return context.Cause(ctx)
	}
	return errors.Join(context.Cause(ctx), index.Flush())
}

// preserveDamagedRows does not wait for a comparison, which a replica that is cut off would delay beyond the
// application's next write. The verifier repeats a marker that fails here.
func (s *Service) preserveDamagedRows(ctx context.Context, index *digestindex.Index) error {
	keysByTable, err := index.TakeDamagedKeys(ctx)
	if err != nil {
		return err
	}
	return control.PreserveRows(ctx, s.pool, keysByTable)
}

func (s *Service) flushPeriodically(ctx context.Context, index *digestindex.Index) error {
	for lastFlushTime := time.Now(); ; {
		if err := host.Sleep(ctx, flushInterval); err != nil {
			return err
		}
		durableCursor, _ := index.GetDurableCursor()
		if !index.HasUnflushedChanges() &&
			(time.Since(lastFlushTime) < idleFlushInterval || durableCursor == index.GetCursor()) {
			continue
		}
		if err := index.Flush(); err != nil {
			return err
		}
		lastFlushTime = time.Now()
		indexBytes := index.GetDiskUsage()
		s.status.Update(func(status *Status) { status.IndexBytes = indexBytes })
	}
}

// removeIndex renames the directory first, so that a crash cannot leave part of an index.
func (s *Service) removeIndex() error {
	s.status.Update(func(status *Status) { *status = Status{} })
	removedDirectory := s.indexDirectory + ".removed"
	return errors.Join(os.RemoveAll(removedDirectory), os.Rename(s.indexDirectory, removedDirectory),
		os.RemoveAll(removedDirectory))
}

// removeSlotAndIndex releases what the hasher holds once its site has left the migration.
func (s *Service) removeSlotAndIndex(ctx context.Context) error {
	defer s.pool.Reset()
	if _, err := os.Stat(s.indexDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := s.dropSlot(ctx); err != nil {
		return err
	}
	return s.removeIndex()
}
