package changelog

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

// Head is the end of the served log.
type Head struct {
	Generation uint64          `json:"generation"`
	Epoch      uint64          `json:"epoch"`
	Position   change.Position `json:"position"`
	// CommitTime is zero before the first transaction of a generation.
	CommitTime time.Time `json:"commit_time,omitzero"`
}

func newHead(point segment.Point) Head {
	head := Head{Generation: point.Generation, Epoch: point.Epoch, Position: point.Position}
	if point.Cursor.XID != 0 {
		head.CommitTime = time.UnixMicro(point.Cursor.CommitMicroseconds)
	}
	return head
}

// Status describes one store.
type Status struct {
	Role Role   `json:"role"`
	Slot string `json:"slot"`
	Head
	// OldestPosition is the position after which the store's first segment begins.
	OldestPosition change.Position `json:"oldest_position"`
	SizeBytes      int64           `json:"size_bytes"`
	MaxSizeBytes   int64           `json:"max_size_bytes"`
	// RetentionSecondsLeft is the time until a stalled copy would fall off the log at the recent write
	// rate. It is zero if the log is not growing.
	RetentionSecondsLeft float64 `json:"retention_seconds_left,omitempty"`
	// IsMirrorStale is set on a leader that serves transactions without waiting for its mirror.
	IsMirrorStale bool `json:"is_mirror_stale"`
	// StandbyWaitSeconds is how long the next transaction has waited for the synchronous standby.
	StandbyWaitSeconds float64 `json:"standby_wait_seconds"`
	LastError          string  `json:"last_error,omitempty"`
	// LossyFailoverTime is the time of a failover in the last day that discarded WAL for which commits had waited.
	LossyFailoverTime time.Time `json:"lossy_failover_time,omitzero"`
}

// GetStatus returns the current Status.
func (s *Service) GetStatus() Status {
	state, maxSize := s.getState(), s.getSizeLimit()
	status := Status{
		Role: state.role, Slot: s.slotName, Head: newHead(state.head), OldestPosition: state.head.Position,
		SizeBytes: s.log.GetSize(), MaxSizeBytes: maxSize,
		RetentionSecondsLeft: s.retention.estimateSecondsLeft(maxSize),
		IsMirrorStale:        state.isExtending && len(s.peers) > 0 && !state.isMirrorInSync,
		LossyFailoverTime:    s.failovers.getLossyFailoverTime(),
	}
	if ranges := s.log.GetRanges(); len(ranges) > 0 {
		status.OldestPosition = ranges[0].After
	}
	if startTime := s.standbyWaitStart.Load(); startTime != nil {
		status.StandbyWaitSeconds = time.Since(*startTime).Seconds()
	}
	if state.lastError != nil {
		status.LastError = state.lastError.Error()
	}
	return status
}

func (s *Service) registerMetrics() (err error) {
	registerGauge := func(name, help string, getValue func(Status) float64) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		err = errors.Join(
			err,
			s.env.Metrics.Register(prometheus.NewGaugeFunc(options, func() float64 { return getValue(s.GetStatus()) })),
		)
	}
	indicators := map[bool]float64{true: 1}
	registerGauge("lagproof_log_position", "Last position that the log store serves.",
		func(status Status) float64 { return float64(status.Position) })
	registerGauge("lagproof_log_generation", "Generation of the change log; it increases when the slot is lost.",
		func(status Status) float64 { return float64(status.Generation) })
	registerGauge("lagproof_log_size_bytes", "Size of the log store's segments.",
		func(status Status) float64 { return float64(status.SizeBytes) })
	registerGauge("lagproof_log_max_size_bytes", "Retention cap of the log store.",
		func(status Status) float64 { return float64(status.MaxSizeBytes) })
	registerGauge("lagproof_log_leader", "1 if the log store reads the slot.",
		func(status Status) float64 { return indicators[status.Role == RoleLeader] })
	registerGauge("lagproof_log_mirror_stale", "1 if the leader serves the log without its mirror.",
		func(status Status) float64 { return indicators[status.IsMirrorStale] })
	registerGauge("lagproof_log_standby_wait_seconds", "Time that the next transaction has waited for the "+
		"synchronous standby.",
		func(status Status) float64 { return status.StandbyWaitSeconds })
	return err
}
