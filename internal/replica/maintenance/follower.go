package maintenance

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
)

const activityEndpoint rpc.Endpoint[activityRequest, activity] = "/maintenance/activity"

const minPollInterval = 2 * time.Second

// The statements that a replica repeats.
const (
	vacuumSQL  = "VACUUM"
	analyzeSQL = "ANALYZE"
)

// runsQuery returns a lastRun for each table and statement. $1 is whether autovacuum counts and a table without a run is
// included.
const runsQuery = `
	SELECT pg_class.oid, nspname, relname, statement, coalesce(run_time, 'epoch')
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace, LATERAL (VALUES
		('` + vacuumSQL + `', pg_stat_get_last_vacuum_time(pg_class.oid), pg_stat_get_last_autovacuum_time(pg_class.oid)),
		('` + analyzeSQL + `', pg_stat_get_last_analyze_time(pg_class.oid), pg_stat_get_last_autoanalyze_time(pg_class.oid))
	) AS runs (statement, manual_time, automatic_time), greatest(manual_time, CASE WHEN $1 THEN automatic_time END) AS run_time
	WHERE relkind IN ('r', 'p', 'm') AND relpersistence = 'p' AND ($1 OR run_time IS NOT NULL) AND ` + catalog.UserSchemaCondition

type activityRequest struct {
	MeasuresUnfrozenBytes bool `json:"measures_unfrozen_bytes"`
}

// activity is what a replica needs to know of the primary.
type activity struct {
	// Time is the server's.
	Time    time.Time `json:"time"`
	NextXID uint64    `json:"next_xid"`
	// Runs are those that a session started.
	Runs          []lastRun `json:"runs"`
	UnfrozenBytes int64     `json:"unfrozen_bytes"`
}

// work is VACUUM or ANALYZE of one table.
type work struct {
	Table     change.TableName `json:"table"`
	Statement string           `json:"statement"`
}

type lastRun struct {
	Work work      `json:"work"`
	OID  uint32    `json:"oid"`
	Time time.Time `json:"time"`
}

// Follower keeps a streaming replica ready to take over. It repeats the VACUUM and ANALYZE that sessions run on the
// primary, which the log does not carry, analyzes after DDL, freezes what the initial copy has not, and warms the cache for a cutover.
type Follower struct {
	env  *host.Environment
	pool *pgxpool.Pool
	// conditions is empty while Run is not running.
	conditions host.Watched[[]readiness.Condition]
}

// NewFollower registers the endpoints of the primary and of a replica.
func NewFollower(env *host.Environment) (*Follower, error) {
	pool, err := postgres.NewPool(env.GetDatabase(), "maintenance planner", 1)
	if err != nil {
		return nil, err
	}
	f := &Follower{env: env, pool: pool}
	activityEndpoint.Handle(env.Server, func(ctx context.Context, request activityRequest) (activity, error) {
		result, err := readActivity(ctx, pool, false)
		if err == nil && request.MeasuresUnfrozenBytes {
			_, result.UnfrozenBytes, err = listUnfrozenTables(ctx, pool)
		}
		return result, err
	})
	hotPagesEndpoint.Handle(env.Server, f.sendHotPages)
	WarmEndpoint.Handle(env.Server, f.warmCache)
	return f, nil
}

// CloseConnections follows each change of the copy's role. The follower connects again on demand.
func (f *Follower) CloseConnections() { f.pool.Reset() }

// ListConditions implements readiness.Source.
func (f *Follower) ListConditions() []readiness.Condition {
	conditions, _ := f.conditions.Get()
	return conditions
}

func readActivity(ctx context.Context, querier postgres.Querier, includesAll bool) (result activity, err error) {
	var next lastRun
	rows, _ := querier.Query(ctx, runsQuery, includesAll)
	destinations := []any{&next.OID, &next.Work.Table.Schema, &next.Work.Table.Table, &next.Work.Statement, &next.Time}
	_, err = pgx.ForEachRow(rows, destinations, func() error {
		result.Runs = append(result.Runs, next)
		return nil
	})
	if err == nil {
		err = querier.QueryRow(ctx, "SELECT now(), pg_snapshot_xmax(pg_current_snapshot())::text::bigint").Scan(
			&result.Time, &result.NextXID)
	}
	if err != nil {
		return result, fmt.Errorf("read the times of VACUUM and ANALYZE: %w", err)
	}
	return result, nil
}

// Run works until ctx ends. getCommitTime returns the primary's commit time of the applied position.
func (f *Follower) Run(ctx context.Context, getCommitTime func() time.Time) {
	defer f.conditions.Update(func(conditions *[]readiness.Condition) { *conditions = nil })
	host.RunWithRetry(ctx, f.env.Logger, "vacuum and analyze the replica", func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		current := &followerRun{Follower: f, queue: NewQueue(f.env), repeatedTimes: map[work]time.Time{}}
		group.Go(func() error { return current.queue.Run(ctx) })
		group.Go(func() error {
			for {
				if err := current.poll(ctx, getCommitTime()); err != nil {
					return err
				}
				if err := host.Sleep(ctx, max(minPollInterval, catalog.ReadScanInterval(ctx, f.pool))); err != nil {
					return err
				}
			}
		})
		return group.Wait()
	})
}

type followerRun struct {
	*Follower
	queue *Queue
	// repeatedTimes has the primary's time of the last run that needs no repetition.
	repeatedTimes map[work]time.Time
	freezing      freezeState
	// definitionXID precedes each DDL statement whose tables have not been examined, or is 0 before the first poll.
	definitionXID uint32
	// epoch is that of the last poll.
	epoch uint64
}

func (r *followerRun) poll(ctx context.Context, commitTime time.Time) error {
	if err := r.freezing.measureTables(ctx, r.pool); err != nil {
		return err
	}
	if err := r.analyzeAlteredTables(ctx); err != nil {
		return err
	}
	state, _ := r.env.Topology.Get()
	if state.Epoch != r.epoch {
		r.epoch, r.freezing.first = state.Epoch, activity{}
	}
	agent, _ := r.env.Config.FindAgent(r.env.Node.Shard, state.PrimarySite)
	request := activityRequest{MeasuresUnfrozenBytes: r.freezing.needsPrimarySize()}
	// Other services report a primary that is unreachable.
	if primary, err := activityEndpoint.Call(ctx, r.env.Client, agent, request); err == nil {
		r.freezing.recordPrimary(primary, request.MeasuresUnfrozenBytes)
		if err := r.repeatRuns(ctx, primary, commitTime); err != nil {
			return err
		}
	}
	r.conditions.Update(func(conditions *[]readiness.Condition) { *conditions = r.freezing.listConditions() })
	for _, oid := range r.freezing.takeTablesToFreeze() {
		r.queue.addStatement(oid, freezeSQL)
	}
	return nil
}

// isCovered reports whether a run at primaryTime needs no repetition. One from before the first poll of this primary needs
// none if the replica's own is newer, as after the initial copy. After a cutover it needs none at all, because it may be
// lagproof's own from when that server was a replica.
func (r *followerRun) isCovered(primaryTime time.Time, hasNewerRun bool) bool {
	return primaryTime.Before(r.freezing.first.Time) && (hasNewerRun || r.epoch > 1)
}

// repeatRuns queues the primary's new runs, once the replica has applied the changes that preceded them.
func (r *followerRun) repeatRuns(ctx context.Context, primary activity, commitTime time.Time) error {
	newTimes := map[work]time.Time{}
	for _, run := range primary.Runs {
		if !run.Time.Equal(r.repeatedTimes[run.Work]) && run.Time.Before(commitTime) {
			newTimes[run.Work] = run.Time
		}
	}
	if len(newTimes) == 0 {
		return nil
	}
	own, err := readActivity(ctx, r.pool, true)
	if err != nil {
		return err
	}
	for _, run := range own.Runs {
		primaryTime, isNew := newTimes[run.Work]
		if isNew && !r.isCovered(primaryTime, own.Time.Sub(run.Time) < primary.Time.Sub(primaryTime)) {
			r.queue.addStatement(run.OID, run.Work.Statement)
		}
	}
	maps.Copy(r.repeatedTimes, newTimes)
	return nil
}
