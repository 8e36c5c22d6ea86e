package logstore

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	failoverRecordFormatVersion = 1
	// maxStandbyDelay exceeds the time for which a healthy standby lacks a commit.
	maxStandbyDelay             = time.Second
	lossyFailoverReportDuration = 24 * time.Hour
)

// failoverRecord is the stored state of a failoverMonitor.
type failoverRecord struct {
	// FlushedLSN, unless it is 0, is the end of the WAL of Timeline while the synchronous standby is absent or late.
	FlushedLSN        change.LSN `json:"flushed_lsn,omitempty"`
	Timeline          int32      `json:"timeline,omitempty"`
	LossyFailoverTime time.Time  `json:"lossy_failover_time,omitzero"`
}

// failoverMonitor detects the promotion of a standby that was absent or late. PostgreSQL acknowledges a commit whose
// wait for the standby is cancelled, and the log omits it, so no comparison of copies could show its loss.
type failoverMonitor struct {
	env    *host.Environment
	path   string
	record atomic.Pointer[failoverRecord]
	// awaitedLSN is WAL that the primary had flushed at awaitedTime.
	awaitedLSN  change.LSN
	awaitedTime time.Time
}

func newFailoverMonitor(env *host.Environment) *failoverMonitor {
	monitor := &failoverMonitor{env: env, path: filepath.Join(env.Node.DataDirectory, "failover.json")}
	var stored failoverRecord
	if _, err := statefile.Load(monitor.path, failoverRecordFormatVersion, &stored); err != nil {
		env.Logger.Warn("cannot read the record of the standby's lag", "error", err.Error())
	}
	monitor.record.Store(&stored)
	return monitor
}

// getLossyFailoverTime returns the zero time after lossyFailoverReportDuration.
func (m *failoverMonitor) getLossyFailoverTime() time.Time {
	if lossTime := m.record.Load().LossyFailoverTime; time.Since(lossTime) < lossyFailoverReportDuration {
		return lossTime
	}
	return time.Time{}
}

// observeServer must not be called concurrently. The lease and the pipeline report the errors of its queries.
func (m *failoverMonitor) observeServer(ctx context.Context, querier postgres.Querier) {
	previous := *m.record.Load()
	next := failoverRecord{LossyFailoverTime: previous.LossyFailoverTime}
	var err error
	if next.FlushedLSN, err = m.readUnreplicatedLSN(ctx, querier); err != nil || next == previous {
		return
	}
	if querier.QueryRow(ctx, "SELECT "+postgres.TimelineSQL).Scan(&next.Timeline) != nil {
		return
	}
	if previous.FlushedLSN != 0 && next.Timeline > previous.Timeline {
		switchLSN, err := recovery.ReadSwitchLSN(ctx, m.env.GetDatabase(), previous.Timeline, next.Timeline)
		if errors.Is(err, recovery.ErrHistoryRefused) {
			m.env.Logger.Warn("cannot tell whether the promoted standby, which was late, has the former primary's WAL", "error", err)
			switchLSN = previous.FlushedLSN
		} else if err != nil && !errors.Is(err, recovery.ErrUnrelatedTimeline) {
			return // The record stays, so the next call reads the history again.
		}
		if switchLSN < previous.FlushedLSN {
			next.LossyFailoverTime = time.Now()
			m.env.Logger.Error("the promoted standby lacks the end of the former primary's WAL; "+changelog.LossyFailoverEffect,
				"timeline", previous.Timeline, "first_lsn", switchLSN.String(), "last_known_lsn", previous.FlushedLSN.String(),
				"error", err)
		}
	}
	if next.FlushedLSN == 0 {
		next.Timeline = 0
	}
	if next == previous {
		return
	}
	m.record.Store(&next)
	if err := statefile.Save(m.path, failoverRecordFormatVersion, next); err != nil {
		m.env.Logger.Warn("cannot save the record of the standby's lag", "error", err.Error())
	}
}

// readUnreplicatedLSN returns the end of the primary's WAL if its synchronous standby is absent or late, and otherwise 0.
func (m *failoverMonitor) readUnreplicatedLSN(ctx context.Context, querier postgres.Querier) (change.LSN, error) {
	standbys, err := control.ReadStandbys(ctx, querier)
	if err != nil {
		return 0, err
	}
	replicatedLSN, err := standbys.GetReplicatedLSN()
	flushedLSN := standbys.GetFlushedLSN()
	// A restore or a failover can lower flushedLSN.
	if replicatedLSN >= min(m.awaitedLSN, flushedLSN) {
		m.awaitedLSN, m.awaitedTime = flushedLSN, time.Now()
	}
	if replicatedLSN == 0 || time.Since(m.awaitedTime) > maxStandbyDelay {
		return flushedLSN, err
	}
	return 0, err
}
