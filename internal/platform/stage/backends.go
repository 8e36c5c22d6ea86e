package stage

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	minSampleInterval = 100 * time.Millisecond
	maxSampleInterval = 5 * time.Second
	// sampleCostRatio is the interval divided by the server's time for a sample, which grows with max_connections.
	sampleCostRatio = 200
	sampleTimeout   = 5 * time.Second
	retryInterval   = time.Second
)

// sampleSQL passes each PID to pg_stat_get_activity. With NULL, as in pg_stat_activity, the function searches the
// process array once for each backend of the server, which is quadratic.
const sampleSQL = `
	SELECT pid, coalesce(state, '') NOT LIKE 'idle%', coalesce(wait_event_type, ''), coalesce(wait_event, ''),
		clock_timestamp() - statement_timestamp()
	FROM unnest($1::int4[]) AS tracked_pid, pg_stat_get_activity(tracked_pid)
	WHERE starts_with(application_name, '` + postgres.ApplicationNamePrefix + `')`

type backend struct {
	stage Name
	pid   uint32
	// standbyAddress is empty for the primary server of the copy.
	standbyAddress string
}

type backendSample struct {
	PID                      uint32
	IsActive                 bool
	WaitEventType, WaitEvent string
	QueryDuration            time.Duration
}

// TrackBackends returns database, except that the backends of its connections count for stage.
func (r *Recorder) TrackBackends(database postgres.Database, stage Name) postgres.Database {
	if r == nil {
		return database
	}
	database.OnConnect = func(connection *pgconn.PgConn, standbyAddress string) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.backends[connection] = backend{stage: stage, pid: connection.PID(), standbyAddress: standbyAddress}
	}
	return database
}

// listBackends returns the backends of open connections, by standbyAddress and PID, and forgets the others.
func (r *Recorder) listBackends() map[string]map[uint32]Name {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	servers := map[string]map[uint32]Name{}
	for connection, tracked := range r.backends {
		select {
		case <-connection.CleanupDone():
			delete(r.backends, connection)
		default:
			if servers[tracked.standbyAddress] == nil {
				servers[tracked.standbyAddress] = map[uint32]Name{}
			}
			servers[tracked.standbyAddress][tracked.pid] = tracked.stage
		}
	}
	return servers
}

// SampleBackends samples the wait events of the tracked backends on the servers of database until ctx ends. It is
// connected only to servers that have such a backend.
func (r *Recorder) SampleBackends(ctx context.Context, database postgres.Database, logger *slog.Logger) error {
	samplers := map[string]*serverSampler{}
	defer func() {
		for _, sampler := range samplers {
			sampler.closeConnection()
		}
	}()
	for interval := minSampleInterval; ; {
		startTime := time.Now()
		// The jitter keeps the samples from following the period of a stage, such as that of the checkpoints.
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval/2 + rand.N(interval)):
		}
		weight, servers := time.Since(startTime), r.listBackends()
		maps.DeleteFunc(samplers, func(address string, sampler *serverSampler) bool {
			if servers[address] == nil {
				sampler.closeConnection()
			}
			return servers[address] == nil
		})
		interval = minSampleInterval
		for address, stages := range servers {
			if samplers[address] == nil {
				samplers[address] = &serverSampler{recorder: r, database: database, standbyAddress: address}
			}
			serverInterval, err := samplers[address].recordSample(ctx, stages, weight)
			if err != nil {
				logger.Debug("sampling the wait events failed", "standby_address", address, "error", err)
			}
			interval = max(interval, serverInterval)
		}
	}
}

type serverSampler struct {
	recorder       *Recorder
	database       postgres.Database
	standbyAddress string
	connection     *pgx.Conn
	// lastCost is the server's time for the previous sample.
	lastCost       time.Duration
	lastLockSearch time.Time
}

// recordSample adds weight to the account of each active backend in stages, and returns the time until the next sample.
func (s *serverSampler) recordSample(
	ctx context.Context, stages map[uint32]Name, weight time.Duration,
) (interval time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	samples, err := s.readSamples(ctx, stages)
	if err == nil {
		err = s.recordLockHolders(ctx, samples, stages)
	}
	if err != nil {
		s.closeConnection()
		return retryInterval, err
	}
	s.recorder.mutex.Lock()
	defer s.recorder.mutex.Unlock()
	var cost time.Duration
	for _, sample := range samples {
		cost = max(cost, sample.QueryDuration)
		if sample.IsActive {
			s.recorder.totals[sample.getAccount(stages[sample.PID])] += weight
		}
		delete(stages, sample.PID)
	}
	// A hijacked connection never reports its end.
	maps.DeleteFunc(s.recorder.backends, func(_ *pgconn.PgConn, tracked backend) bool {
		return tracked.standbyAddress == s.standbyAddress && stages[tracked.pid] != ""
	})
	// The lower of two costs ignores a sample during which the backend was preempted.
	interval, s.lastCost = min(sampleCostRatio*min(cost, s.lastCost), maxSampleInterval), cost
	return interval, nil
}

func (s *serverSampler) readSamples(ctx context.Context, stages map[uint32]Name) (_ []backendSample, err error) {
	const component = "wait events"
	if s.connection == nil && s.standbyAddress == "" {
		s.connection, err = postgres.Connect(ctx, s.database, component)
	} else if s.connection == nil {
		s.connection, err = postgres.ConnectToStandby(ctx, s.database, s.standbyAddress, component)
	}
	if err != nil {
		return nil, err
	}
	rows, _ := s.connection.Query(ctx, sampleSQL, slices.Collect(maps.Keys(stages)))
	return pgx.CollectRows(rows, pgx.RowToStructByPos[backendSample])
}

func (s *serverSampler) closeConnection() {
	if s.connection != nil {
		postgres.Close(s.connection)
		s.connection = nil
	}
}

func (s backendSample) getAccount(stage Name) Account {
	account := Account{Stage: stage, Activity: classifyWaitEvent(s.WaitEventType, s.WaitEvent), IsBackend: true}
	if s.WaitEventType != "" {
		account.WaitEvent = s.WaitEventType + ":" + s.WaitEvent
	}
	return account
}
