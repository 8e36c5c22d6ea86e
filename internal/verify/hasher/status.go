package hasher

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// Status describes the hasher of one copy.
type Status struct {
	// Feed is empty until the hasher has started to follow the copy's changes.
	Feed digestindex.Feed `json:"feed"`
	// SealedPosition is that of the latest checkpoint, which the next four fields describe.
	SealedPosition   change.Position `json:"sealed_position"`
	IsComplete       bool            `json:"is_complete"`
	PendingReason    string          `json:"pending_reason,omitempty"`
	IsPendingBriefly bool            `json:"is_pending_briefly,omitempty"`
	RowCount         int64           `json:"row_count"`
	IndexBytes       uint64          `json:"index_bytes"`
	// LastError is cleared by the next checkpoint.
	LastError string `json:"last_error,omitempty"`
}

// GetStatus returns the current status.
func (s *Service) GetStatus() Status {
	status, _ := s.status.Get()
	return status
}

type metrics struct {
	changeCount, rebuildCount, positionGapCount prometheus.Counter
	sealDuration                                prometheus.Histogram
}

func (s *Service) registerMetrics() {
	factory := promauto.With(s.env.Metrics)
	s.metrics = metrics{
		changeCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "lagproof_hasher_changes_total", Help: "Changes read from the copy's own WAL.",
		}),
		rebuildCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "lagproof_hasher_rebuilds_total",
			Help: "Deletions of the digest index after corruption or a loss of transactions that it contains.",
		}),
		positionGapCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "lagproof_hasher_position_gaps_total",
			Help: "Updates of lagproof.position that did not continue the previous one.",
		}),
		sealDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lagproof_hasher_seal_duration_seconds", Help: "Time to check the catalog and seal one checkpoint.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lagproof_hasher_sealed_position", Help: "Position of the copy's latest checkpoint.",
	},
		func() float64 { return float64(s.GetStatus().SealedPosition) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lagproof_hasher_index_bytes", Help: "Disk space of the digest index.",
	},
		func() float64 { return float64(s.GetStatus().IndexBytes) })
}
