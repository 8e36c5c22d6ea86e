package logstore

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/changelog"
)

// GetStatus returns the current Status.
func (s *Service) GetStatus() changelog.Status {
	state, maxSize := s.getState(), s.getSizeLimit()
	status := changelog.Status{
		Role: state.role, Slot: s.slotName, Head: changelog.NewHead(state.head), OldestPosition: state.head.Position,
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
	registerGauge := func(name, help string, getValue func(changelog.Status) float64) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		err = errors.Join(
			err,
			s.env.Metrics.Register(prometheus.NewGaugeFunc(options, func() float64 { return getValue(s.GetStatus()) })),
		)
	}
	indicators := map[bool]float64{true: 1}
	registerGauge("lagproof_log_position", "Last position that the log store serves.",
		func(status changelog.Status) float64 { return float64(status.Position) })
	registerGauge("lagproof_log_generation", "Generation of the change log; it increases when the slot is lost.",
		func(status changelog.Status) float64 { return float64(status.Generation) })
	registerGauge("lagproof_log_size_bytes", "Size of the log store's segments.",
		func(status changelog.Status) float64 { return float64(status.SizeBytes) })
	registerGauge("lagproof_log_max_size_bytes", "Retention cap of the log store.",
		func(status changelog.Status) float64 { return float64(status.MaxSizeBytes) })
	registerGauge("lagproof_log_leader", "1 if the log store reads the slot.",
		func(status changelog.Status) float64 { return indicators[status.Role == changelog.RoleLeader] })
	registerGauge("lagproof_log_mirror_stale", "1 if the leader serves the log without its mirror.",
		func(status changelog.Status) float64 { return indicators[status.IsMirrorStale] })
	registerGauge("lagproof_log_standby_wait_seconds", "Time that the next transaction has waited for the "+
		"synchronous standby.",
		func(status changelog.Status) float64 { return status.StandbyWaitSeconds })
	return err
}
