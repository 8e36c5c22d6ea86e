package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	factory       promauto.Factory
	waitSeconds   prometheus.Histogram
	confirmations prometheus.Counter
	errors        *prometheus.CounterVec
}

func newMetrics(service *Service) *metrics {
	factory := promauto.With(service.env.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lagproof_gateway_clients", Help: "Open client connections."},
		func() float64 { return float64(service.countSessions()) })
	return &metrics{
		factory: factory,
		waitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "lagproof_gateway_wait_seconds",
			Help:    "Time in the queue, for transactions that could not start at once.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}),
		confirmations: factory.NewCounter(prometheus.CounterOpts{
			Name: "lagproof_gateway_confirmations_total",
			Help: "Responses that waited for a separate query of the synchronous standby's progress.",
		}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lagproof_gateway_errors_total",
			Help: "Errors that the gateway itself sent to clients.",
		}, []string{"sqlstate"}),
	}
}

// registerEndpoint registers the metrics of target and returns its transaction counter.
func (m *metrics) registerEndpoint(target *endpoint) prometheus.Counter {
	labels := prometheus.Labels{"shard": target.shard.name, "endpoint": string(target.kind)}
	addGauge := func(name, help string, getCount func(ShardStatus) int) {
		m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(getCount(target.getStatus())) })
	}
	addGauge("lagproof_gateway_active_transactions", "Transactions that are open.",
		func(status ShardStatus) int { return status.ActiveCount })
	addGauge("lagproof_gateway_waiting_transactions", "Transactions that wait for a server connection.",
		func(status ShardStatus) int { return status.WaitingCount })
	addGauge("lagproof_gateway_pinned_sessions", "Sessions with state that a cutover cannot move.",
		func(status ShardStatus) int { return status.UnmovableCount })
	return m.factory.NewCounter(prometheus.CounterOpts{
		Name: "lagproof_gateway_transactions_total", Help: "Transactions started; a pipeline counts once.",
		ConstLabels: labels,
	})
}
