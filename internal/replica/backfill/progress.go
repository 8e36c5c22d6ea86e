package backfill

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// Phase is what an initial copy is doing.
type Phase string

// Phases. The log is also applied in PhaseRows. PhaseLog follows an interruption, DDL and the last row.
const (
	// PhaseWaiting lasts until the commits that precede the start position are visible on the primary.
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
	// BytesPerSecond is the mean rate since this process began the copy, or since its last pause.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// RemainingSeconds estimates the time until the last row is loaded. It is 0 while unknown.
	RemainingSeconds int64 `json:"remaining_seconds"`
}

type progressTracker struct {
	mutex       sync.Mutex
	progress    Progress
	remaining   remainingTime
	fetchedRows prometheus.Counter
}

func (t *progressTracker) registerMetrics(registry prometheus.Registerer) {
	addGauge := func(name, help string, getValue func(Progress) int64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(getValue(t.getProgress()))
		}))
	}
	t.fetchedRows = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "lagproof_copy_fetched_rows_total",
		Help: "Rows that the initial copy has read by key, because an update moved them out of the remaining pages.",
	})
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
	if loadedBytes := t.remaining.total.measuredBytes; loadedBytes > 0 {
		progress.BytesPerSecond = max(int64(loadedBytes/time.Since(t.remaining.startTime).Seconds()), 1)
		progress.RemainingSeconds = int64(
			t.remaining.estimateSeconds(progress.TotalBytes-progress.CopiedBytes, progress.TotalBytes))
	}
	return progress
}

func (t *progressTracker) setPhase(phase Phase) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if phase == PhaseWaiting {
		t.progress = Progress{}
	}
	if phase == PhaseWaiting || phase == PhasePaused {
		t.remaining = remainingTime{}
	}
	t.progress.Phase = phase
}

// beginRound recomputes the progress from the durable state of every table.
func (t *progressTracker) beginRound(tables copyState) {
	progress := Progress{Phase: PhaseRows, TableCount: len(tables)}
	for _, table := range tables {
		if table.getPhase() == tableSettled {
			progress.CompletedTableCount++
		}
		progress.CopiedRowCount += table.rowCount
		progress.CopiedBytes += table.estimateLoadedBytes()
		progress.TotalBytes += table.source.SizeBytes
		progress.QueuedKeyCount += table.queuedKeyCount
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress = progress
	if t.remaining.startTime.IsZero() {
		t.remaining.startTime = time.Now()
	}
	// DDL can have dropped or rewritten a table.
	t.remaining.tables = map[uint32]tableCost{}
}

// addChunk records a loaded chunk, before which its table had previousBytes.
func (t *progressTracker) addChunk(loaded *chunk, previousBytes int64) {
	table, loadedBytes := loaded.table, loaded.table.estimateLoadedBytes()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.CopiedRowCount += loaded.rowCount
	t.progress.CopiedBytes += loadedBytes - previousBytes
	t.remaining.recordChunk(table.definition.OID, time.Since(loaded.startTime), loadedBytes-previousBytes,
		table.source.SizeBytes-loadedBytes)
}

func (t *progressTracker) addCompletedTables(tableCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress.CompletedTableCount += tableCount
}

// hasUnsettledTable is true unless the latest round has found or left every table settled.
func (t *progressTracker) hasUnsettledTable() bool {
	progress := t.getProgress()
	return progress.TableCount == 0 || progress.CompletedTableCount < progress.TableCount
}

// estimateLoadedBytes returns the share of the primary's stored size that the loaded ranges stand for.
func (t *tableState) estimateLoadedBytes() int64 {
	if t.getPhase() >= tableScanned {
		return t.source.SizeBytes
	}
	return int64(float64(t.source.SizeBytes) * float64(t.loaded.CountCovered(snapshot.Range{End: t.end})) / float64(t.end))
}
