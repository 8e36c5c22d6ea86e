package verify

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/verify/verdict"
)

type metrics struct {
	verdicts          *prometheus.CounterVec
	verdictDelay      prometheus.Histogram
	localizationDelay prometheus.Histogram
}

func newMetrics(registry *prometheus.Registry, getStatus func() Status) *metrics {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lagproof_verify_verified_position",
		Help: "Last position at which every copy matched; 0 on a replica's agent.",
	}, func() float64 { return float64(getStatus().VerifiedPosition) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lagproof_verify_open_mismatches", Help: "Mismatches that are not repaired.",
	}, func() float64 { return float64(getStatus().OpenMismatchCount) })
	verdicts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "lagproof_verify_verdicts_total", Help: "Checkpoints decided, by verdict.",
	}, []string{"verdict"})
	verdicts.WithLabelValues(string(verdict.Match))
	verdicts.WithLabelValues(string(verdict.Mismatch))
	return &metrics{
		verdicts: verdicts,
		localizationDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "lagproof_verify_localization_delay_seconds",
			Help:    "Time from the comparison of differing roots until the keys are recorded.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 10),
		}),
		verdictDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "lagproof_verify_verdict_delay_seconds",
			Help:    "Time from the primary's seal of a checkpoint to its verdict.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 10),
		}),
	}
}

func (m *metrics) observeVerdict(decided verdict.Verdict, delay time.Duration) {
	m.verdicts.WithLabelValues(string(decided)).Inc()
	m.verdictDelay.Observe(delay.Seconds())
}
