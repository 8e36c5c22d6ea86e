package stage

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// lockHolderInterval is the least time between two searches for the holders of locks.
	lockHolderInterval = time.Second
	lockHolderLifetime = 2 * maxSampleInterval
)

// lockHolderSQL selects, of the backends that block those in $1, the one with the oldest transaction. It omits $2, the
// stage's own. pg_blocking_pids returns 0 for a prepared transaction.
const lockHolderSQL = `
	SELECT blocking_pid, CASE blocking_pid WHEN 0 THEN 'a prepared transaction' ELSE concat_ws(', ', 'backend ' || blocking_pid,
		'role ' || pg_get_userbyid(usesysid), 'application ' || nullif(application_name, '')) END
	FROM unnest($1::int4[]) AS waiting_pid, unnest(pg_blocking_pids(waiting_pid)) AS blocking_pid
	LEFT JOIN pg_stat_get_activity(blocking_pid) ON true
	WHERE blocking_pid <> ALL ($2::int4[]) ORDER BY xact_start LIMIT 1`

// LockHolder is a transaction for which a backend of a stage waits.
type LockHolder struct {
	// PID is 0 for a prepared transaction.
	PID         uint32 `json:"pid"`
	Description string `json:"description"`
	foundAt     time.Time
}

// GetLockHolders returns the last holder of each stage that has recently waited for one.
func (r *Recorder) GetLockHolders() map[Name]LockHolder {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.lockHolders, func(_ Name, holder LockHolder) bool {
		return time.Since(holder.foundAt) > lockHolderLifetime
	})
	return maps.Clone(r.lockHolders)
}

// recordLockHolders finds the holders for those of samples that wait for a lock.
func (s *serverSampler) recordLockHolders(ctx context.Context, samples []backendSample, stages map[uint32]Name) error {
	waitingPIDs := map[Name][]uint32{}
	for _, sample := range samples {
		if sample.WaitEventType == "Lock" && time.Since(s.lastLockSearch) > lockHolderInterval {
			waitingPIDs[stages[sample.PID]] = append(waitingPIDs[stages[sample.PID]], sample.PID)
		}
	}
	for stage, pids := range waitingPIDs {
		s.lastLockSearch = time.Now()
		ownPIDs := slices.DeleteFunc(slices.Collect(maps.Keys(stages)), func(pid uint32) bool { return stages[pid] != stage })
		holder := LockHolder{foundAt: time.Now()}
		rows, _ := s.connection.Query(ctx, lockHolderSQL, pids, ownPIDs)
		if _, err := pgx.ForEachRow(rows, []any{&holder.PID, &holder.Description}, func() error {
			s.recorder.mutex.Lock()
			defer s.recorder.mutex.Unlock()
			s.recorder.lockHolders[stage] = holder
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
