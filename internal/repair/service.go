// Package repair replaces the rows that the verifier found to differ, while replication continues.
//
// A batch of rows is exact as of one checkpoint marker. The replica first sets a breakpoint for that
// marker. The primary's agent then emits it and checks each row against its own digest index at the
// marker's position. The replica's applier stops at the marker while the proven rows are written.
//
// The primary's agent directs every repair, also that of the primary itself from a replica.
//
// A repair of a replica briefly reads up to 256 rows of the primary FOR SHARE. A table with many differing rows is
// copied range by range on four connections. Storage damage is followed by a reindex, unless only a value is wrong in a
// row that has not been written since the first scrub.
//
// In a resync, a row provably was not written in the gap if the gap's complete WAL lacks it, or if its xmin precedes
// the gap. The proof of a write holds for a whole table (journal/decisions/resync-evidence.md), and is missing if:
//
//   - the gap's WAL is unavailable;
//   - the table was truncated or rewritten, its columns or key changed, or the primary's digest index was lost;
//   - the WAL does not name the deleted keys, and the table's row count is wrong.
//
// With the gap's WAL, the primary reads a whole table only if the gap removed rows whose keys the WAL does not name, or
// if a table without a key is updated meanwhile. Replicas that miss the same changes share those reads, and a restart,
// a failover or a further gap with WAL keeps their progress.
package repair

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/hasher"
	"lagproof.dev/lagproof/internal/verify/scrub"
)

const (
	component = "repair"
	// quarantineReason marks the rows that a repair overwrote or deleted.
	quarantineReason apply.Reason = "repair"
)

// Service is the repair service of one agent.
type Service struct {
	env          *host.Environment
	logClient    *changelog.Client
	verification *verify.Service
	replica      *replica.Service
	hasher       *hasher.Service
	scrub        *scrub.Service
	governor     *throttle.Governor

	// targets is keyed by site, and does not change.
	targets map[string]*target
	storage storageRepairs
	// writerPool serves the endpoints of a replica.
	writerPool *pgxpool.Pool
	audit      *auditOutbox
	// permits has one element for each large repair in the cluster. One agent's is used.
	permits chan struct{}
	status  host.Watched[Status]

	// sharedCopies maps a change.TableName to its running *sharedCopy.
	sharedCopies sync.Map

	stagedMutex sync.Mutex
	// staged has the oldest batch first.
	staged []*stagedBatch

	rowCounter, byteCounter *prometheus.CounterVec
}

// target holds what the passes that write one copy share.
type target struct {
	// passLock has one element while a pass runs.
	passLock chan struct{}
	limiter  *throttle.Limiter
	// claimTimeout is how long the applier waits at a marker. It grows while that is too short.
	claimTimeout host.Watched[time.Duration]
	// rangeCopies maps a change.TableName to the *rangeCopy of its last ledger.DivergedTable.
	rangeCopies sync.Map
	// reindexPositions maps a change.TableName to a checkpoint that the replica sealed before the last rebuild of its indexes.
	reindexPositions sync.Map
	// soloEndTime is when the copy may take part in a sharedCopy again.
	soloEndTime host.Watched[time.Time]
}

// Status describes the repairs that this agent has directed since it started.
type Status struct {
	RepairedRowCount int64  `json:"repaired_row_count"`
	LastError        string `json:"last_error,omitempty"`
}

// New registers the endpoints.
func New(env *host.Environment, logClient *changelog.Client, verification *verify.Service,
	replicaService *replica.Service, hasherService *hasher.Service,
	scrubService *scrub.Service, governor *throttle.Governor) (*Service, error) {
	outbox, err := openAuditOutbox(env)
	if err != nil {
		return nil, err
	}
	// One more connection stages the next batch.
	writerPool, err := apply.NewPool(env.GetStageDatabase(stage.Repair), component, maxWriters+1)
	if err != nil {
		return nil, err
	}
	factory := promauto.With(env.Metrics)
	service := &Service{
		env: env, logClient: logClient, verification: verification, replica: replicaService, hasher: hasherService,
		scrub: scrubService, governor: governor,
		targets: map[string]*target{}, storage: storageRepairs{env: env}, writerPool: writerPool,
		audit: outbox, permits: make(chan struct{}, env.Config.Repair.MaxConcurrency),
		rowCounter: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lagproof_repair_rows_total", Help: "Keys that repair has rewritten, by the site written.",
		}, []string{"target_site"}),
		byteCounter: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lagproof_repair_bytes_total",
			Help: "Compressed bytes of rows that repair has moved, by the site written.",
		}, []string{"target_site"}),
	}
	getRate := func() int64 {
		state, _ := env.Topology.Get()
		return cmp.Or(state.Controls.RepairRate, int64(env.Config.Repair.Rate))
	}
	for _, site := range env.Config.GetSiteNames() {
		service.targets[site] = &target{passLock: make(chan struct{}, 1), limiter: throttle.NewLimiter(getRate)}
	}
	verify.HandleOnPrimary(verification, RunEndpoint, func(verifier *verify.Verifier, ctx context.Context, request Request) (Result, error) {
		return service.runRequest(ctx, verifier, request)
	})
	stageEndpoint.Handle(env.Server, service.stageBatch)
	commitEndpoint.Handle(env.Server, service.commitBatch)
	fetchEndpoint.Handle(env.Server, service.fetchBatch)
	replica.ProvenTablesEndpoint.Handle(env.Server, service.listProvenTables)
	dropDeadPagesEndpoint.Handle(env.Server, service.handleDropDeadPages)
	permitEndpoint.Handle(env.Server, service.grantPermit)
	QuarantineEndpoint.Handle(env.Server, service.listQuarantine)
	verify.HandleOnPrimary(verification, RestoreEndpoint, func(_ *verify.Verifier, ctx context.Context, request RestoreRequest) (int64, error) {
		return service.restoreRows(ctx, request)
	})
	return service, nil
}

// Run repairs replicas automatically whenever this copy is the primary, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { host.RunWithRetry(ctx, s.env.Logger, "audit repairs", s.audit.flushPeriodically) })
	group.Go(func() { host.RunWithRetry(ctx, s.env.Logger, "restore a damaged table", s.unblockApplier) })
	host.RunWithRetry(ctx, s.env.Logger, "repair replicas", s.repairAutomatically)
	group.Wait()
	s.expireStaged(0)
	s.writerPool.Close()
	return nil
}

// GetStatus returns the current status without blocking.
func (s *Service) GetStatus() Status {
	status, _ := s.status.Get()
	return status
}
