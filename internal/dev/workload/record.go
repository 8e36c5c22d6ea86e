package workload

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pgx/v5/pgconn"
)

// Outcome is what a client knows about one of its transactions.
type Outcome string

const (
	// OutcomeAcknowledged means that the server reported the commit.
	OutcomeAcknowledged Outcome = "acknowledged"
	// OutcomeRefused means that the server reported an error that rolls the transaction back.
	OutcomeRefused Outcome = "refused"
	// OutcomeUnknown means that the connection failed, so the transaction may or may not have committed.
	OutcomeUnknown Outcome = "unknown"
)

// Record describes one transaction. If it committed, scan_event has one row with its RequestID for each scan.
type Record struct {
	Shard       string    `json:"shard"`
	RequestID   int64     `json:"request_id"`
	Outcome     Outcome   `json:"outcome"`
	ChangeCount int64     `json:"changes,omitempty"`
	ScheduledAt time.Time `json:"scheduled_at"`
	SentAt      time.Time `json:"sent_at"`
	FinishedAt  time.Time `json:"finished_at"`
	Error       string    `json:"error,omitempty"`
}

func (r *Record) setResult(changeCount int64, err error) {
	r.FinishedAt, r.Outcome = time.Now(), ClassifyOutcome(err)
	if err != nil {
		r.Error = err.Error()
		return
	}
	r.ChangeCount = changeCount
}

// ClassifyOutcome returns the outcome of a transaction whose commit returned err.
func ClassifyOutcome(err error) Outcome {
	const connectionExceptionClass, completionUnknown = "08", "40003"
	var serverError *pgconn.PgError
	switch {
	case err == nil:
		return OutcomeAcknowledged
	case errors.As(err, &serverError) && serverError.Severity == "ERROR" &&
		!strings.HasPrefix(serverError.Code, connectionExceptionClass) && serverError.Code != completionUnknown:
		return OutcomeRefused
	default:
		return OutcomeUnknown
	}
}

// Summary is the result of a run.
type Summary struct {
	Seconds           float64 `json:"seconds"`
	AcknowledgedCount int64   `json:"acknowledged"`
	RefusedCount      int64   `json:"refused"`
	UnknownCount      int64   `json:"unknown"`
	// UnsentCount is the number of transactions that were due but had no free connection when the run ended.
	UnsentCount int64 `json:"unsent"`
	// ChangeCount is the number of rows that the acknowledged transactions changed.
	ChangeCount int64 `json:"changes"`
	// Latency covers the acknowledged transactions.
	Latency    Percentiles `json:"latency_milliseconds"`
	FirstError string      `json:"first_error,omitempty"`
}

// Percentiles are latencies in milliseconds, to three significant digits.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p99_9"`
	Max  float64 `json:"max"`
}

type recorder struct {
	observe func(Record)

	mutex               sync.Mutex
	summary             Summary
	latencyMicroseconds *hdrhistogram.Histogram
}

func newRecorder(observe func(Record)) *recorder {
	return &recorder{observe: observe, latencyMicroseconds: hdrhistogram.New(1, (24 * time.Hour).Microseconds(), 3)}
}

func (r *recorder) add(record Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch record.Outcome {
	case OutcomeAcknowledged:
		r.summary.AcknowledgedCount++
		r.summary.ChangeCount += record.ChangeCount
		latency := record.FinishedAt.Sub(record.ScheduledAt).Microseconds()
		_ = r.latencyMicroseconds.RecordValue(min(latency, r.latencyMicroseconds.HighestTrackableValue()))
	case OutcomeRefused:
		r.summary.RefusedCount++
	case OutcomeUnknown:
		r.summary.UnknownCount++
	}
	if r.summary.FirstError == "" {
		r.summary.FirstError = record.Error
	}
	if r.observe != nil {
		r.observe(record)
	}
}

func (r *recorder) summarize(elapsed time.Duration, rate float64) Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getMilliseconds := func(percentile float64) float64 {
		return float64(r.latencyMicroseconds.ValueAtQuantile(percentile)) / 1000
	}
	summary := r.summary
	summary.Seconds = elapsed.Seconds()
	summary.UnsentCount = max(
		0, int64(rate*summary.Seconds)-summary.AcknowledgedCount-summary.RefusedCount-summary.UnknownCount,
	)
	summary.Latency = Percentiles{
		P50: getMilliseconds(50), P90: getMilliseconds(90), P99: getMilliseconds(99), P999: getMilliseconds(99.9),
		Max: getMilliseconds(100),
	}
	return summary
}
