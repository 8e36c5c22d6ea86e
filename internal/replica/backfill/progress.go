package backfill

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Phase is what an initial copy is doing.
type Phase string

// Phases. PhaseRows and PhaseLog alternate.
const (
	// PhaseWaiting lasts until the transactions that were open on the primary at the start have ended.
	PhaseWaiting Phase = "waiting_for_transactions"
	PhaseSchema  Phase = "restoring_schema"
	PhaseRows    Phase = "copying_rows"
	PhaseLog     Phase = "applying_log"
	PhasePaused  Phase = "paused"
	PhaseIndexes Phase = "building_indexes"
)

// Progress describes an initial copy. Byte counts are estimates of the primary's stored size, without indexes.
type Progress struct {
	Phase               Phase `json:"phase"`
	TableCount          int   `json:"table_count"`
	CompletedTableCount int   `json:"completed_table_count"`
	CopiedRowCount      int64 `json:"copied_row_count"`
	CopiedBytes         int64 `json:"copied_bytes"`
	TotalBytes          int64 `json:"total_bytes"`
	// QueuedKeyCount is the number of rows that must be read again after a key update.
	QueuedKeyCount int64 `json:"queued_key_count"`
	// BytesPerSecond is the mean rate since this process began or resumed the copy.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// RemainingSeconds estimates the time until the last row is loaded. It is 0 while unknown.
	RemainingSeconds int64 `json:"remaining_seconds"`
}

type progressTracker struct {
	mutex    sync.Mutex
	progress Progress
	// startTime and startBytes are the origin of the rate.
	startTime  time.Time
	startBytes int64
}

func (t *progressTracker) registerMetrics(registry prometheus.Registerer) {
	addGauge := func(name, help string, getValue func(Progress) int64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(getValue(t.getProgress()))
		}))
	}
	addGauge("lagproof_copy_loaded_bytes", "Estimated stored size of the rows that the initial copy has loaded.",
		func(progress Progress) int64 { return progress.CopiedBytes })
	addGauge("lagproof_copy_source_bytes", "Stored size of the tables that the initial copy loads.",
		func(progress Progress) int64 { return progress.TotalBytes })
}

func (t *progressTracker) getProgress() Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.progress
	progress.Phase = cmp.Or(progress.Phase, PhaseWaiting)
	progress.CopiedBytes = min(progress.CopiedBytes, progress.TotalBytes)
	if progress.CopiedBytes > t.startBytes {
		progress.BytesPerSecond = max(
			int64(float64(progress.CopiedBytes-t.startBytes)/time.Since(t.startTime).Seconds()), 1,
		)
		progress.RemainingSeconds = (progress.TotalBytes - progress.CopiedBytes) / progress.BytesPerSecond
	}
	return progress
}

func (t *progressTracker) setPhase(phase Phase) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if phase == PhaseWaiting {
		t.progress, t.startTime = Progress{}, time.Time{}
	}
	t.progress.Phase = phase
}

// beginRound recomputes the progress from the durable state of every table.
func (t *progressTracker) beginRound(tables []*tableLoad) {
	progress := Progress{Phase: PhaseRows, TableCount: len(tables)}
	for _, table := range tables {
		var rowCount int64
		for _, loaded := range table.chunks {
			rowCount += loaded.rowCount
		}
		copiedBytes := table.source.estimateSize(rowCount)
		if table.isConsolidated() {
			progress.CompletedTableCount++
			copiedBytes = table.source.SizeBytes
		}
		progress.CopiedRowCount += rowCount
		progress.CopiedBytes += copiedBytes
		progress.TotalBytes += table.source.SizeBytes
		progress.QueuedKeyCount += table.queuedKeyCount
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress = progress
	if t.startTime.IsZero() {
		t.startTime, t.startBytes = time.Now(), progress.CopiedBytes
	}
}

func (t *progressTracker) addRows(table *tableLoad, rowCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.CopiedRowCount += rowCount
	t.progress.CopiedBytes += table.source.estimateSize(rowCount)
}

func (t sourceTable) estimateSize(rowCount int64) int64 {
	return int64(float64(t.SizeBytes) * min(float64(rowCount)/float64(max(t.EstimatedRowCount, 1)), 1))
}
