package stage

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
)

var (
	workerSecondsDescription = prometheus.NewDesc("lagproof_stage_seconds_total",
		"Time of the stage's goroutines, by activity.", []string{"stage", "site", "activity"}, nil)
	backendSecondsDescription = prometheus.NewDesc("lagproof_stage_backend_seconds_total",
		"Sampled time of the stage's active PostgreSQL backends, by wait event.",
		[]string{"stage", "activity", "wait_event"}, nil)
)

// Account is one use of a stage's time.
type Account struct {
	Stage Name `json:"stage"`
	// Site is that of StartSiteWorker.
	Site     string   `json:"site,omitempty"`
	Activity Activity `json:"activity"`
	// IsBackend distinguishes the time of PostgreSQL's backends from that of workers.
	IsBackend bool `json:"is_backend,omitempty"`
	// WaitEvent is "TYPE:EVENT" for a backend that waits.
	WaitEvent string `json:"wait_event,omitempty"`
}

// Recorder sums the time of a node's stages. It is a prometheus.Collector.
type Recorder struct {
	mutex       sync.Mutex
	totals      map[Account]time.Duration
	workers     map[*Worker]struct{}
	backends    map[*pgconn.PgConn]backend
	lockHolders map[Name]LockHolder
}

type recorderContextKey struct{}

// NewRecorder returns a Recorder without any time.
func NewRecorder() *Recorder {
	return &Recorder{
		totals: map[Account]time.Duration{}, workers: map[*Worker]struct{}{}, backends: map[*pgconn.PgConn]backend{},
		lockHolders: map[Name]LockHolder{},
	}
}

// WithRecorder returns a context whose workers and backends report to recorder.
func WithRecorder(ctx context.Context, recorder *Recorder) context.Context {
	return context.WithValue(ctx, recorderContextKey{}, recorder)
}

func getRecorder(ctx context.Context) *Recorder {
	recorder, _ := ctx.Value(recorderContextKey{}).(*Recorder)
	return recorder
}

// GetTotals returns the time of each account since the creation of the Recorder.
func (r *Recorder) GetTotals() map[Account]time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for worker := range r.workers {
		worker.moveDurations(r.totals)
	}
	return maps.Clone(r.totals)
}

// Describe implements prometheus.Collector.
func (r *Recorder) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- workerSecondsDescription
	descriptions <- backendSecondsDescription
}

// Collect implements prometheus.Collector.
func (r *Recorder) Collect(metrics chan<- prometheus.Metric) {
	for account, total := range r.GetTotals() {
		description := workerSecondsDescription
		labels := []string{string(account.Stage), account.Site, account.Activity.String()}
		if account.IsBackend {
			description = backendSecondsDescription
			labels = []string{string(account.Stage), account.Activity.String(), account.WaitEvent}
		}
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, total.Seconds(), labels...)
	}
}
