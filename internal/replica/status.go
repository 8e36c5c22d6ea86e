package replica

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/replica/backfill"
	"lagproof.dev/lagproof/internal/schema/control"
)

// copyErrorLifetime is how long an error of the initial copy is reported unless it recurs.
const copyErrorLifetime = time.Minute

// Status is what this process last knew about its copy.
type Status struct {
	// State is empty until the migration has started and the database has been read.
	State control.State `json:"state"`
	// AppliedPosition is the copy's position in control.StateStreaming. In a resync it only says where the applier is.
	AppliedPosition change.Position `json:"applied_position"`
	Generation      uint64          `json:"generation"`
	Epoch           uint64          `json:"epoch"`
	// CommitTime is the primary's commit time of the transaction at AppliedPosition.
	CommitTime time.Time `json:"commit_time,omitzero"`
	// Copy is set in control.StateCopying.
	Copy *backfill.Progress `json:"copy,omitempty"`
	// Conditions forbid a cutover to this copy.
	Conditions []readiness.Condition `json:"conditions,omitempty"`

	// The counts cover the life of this process.
	AppliedChangeCount int64           `json:"applied_change_count"`
	BatchCount         int64           `json:"batch_count"`
	FallbackCount      int64           `json:"fallback_count"`
	RowCounts          apply.RowCounts `json:"row_counts"`

	// LastError is cleared by the next commit.
	LastError     string `json:"last_error,omitempty"`
	lastErrorTime time.Time
	// DamagedTable is set while LastError points to damaged storage of that table.
	DamagedTable change.TableName `json:"damaged_table,omitzero"`
}

// ListConditions implements readiness.Source.
func (s Status) ListConditions() []readiness.Condition { return s.Conditions }

// GetStatus does not block.
func (s *Service) GetStatus() Status {
	status, _ := s.status.Get()
	status.Conditions = slices.Concat(s.follower.ListConditions(), s.builder.ListConditions())
	if status.State == control.StateCopying {
		status.Copy = new(s.copier.GetProgress())
		if time.Since(status.lastErrorTime) > copyErrorLifetime {
			status.LastError = ""
		}
	}
	return status
}

func (s *Service) publishPosition(row control.PositionRow) {
	s.status.Update(func(status *Status) { status.setPosition(row) })
}

func (s *Service) publishCommit(commit apply.Commit) {
	s.status.Update(func(status *Status) {
		status.setPosition(commit.Row)
		changeCount, _ := changelog.CountChanges(commit.Row.PreviousPosition, commit.Row.AppliedPosition)
		status.AppliedChangeCount += int64(changeCount)
		status.BatchCount++
		if commit.UsedFallback {
			status.FallbackCount++
		}
		status.RowCounts.Add(commit.Counts)
		status.LastError, status.DamagedTable = "", change.TableName{}
	})
}

func (s *Status) setPosition(row control.PositionRow) {
	s.State, s.AppliedPosition, s.Generation, s.Epoch, s.CommitTime =
		row.State, row.AppliedPosition, row.Generation, row.Epoch, row.CommitTime
}

func (s *Service) registerMetrics() {
	addCounter := func(name, help string, getValue func(Status) int64) {
		s.env.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(getValue(s.GetStatus())) }))
	}
	addCounter("lagproof_apply_changes_total", "Log positions applied.", func(status Status) int64 {
		return status.AppliedChangeCount
	})
	addCounter("lagproof_apply_batches_total", "Target transactions committed by the applier.",
		func(status Status) int64 { return status.BatchCount })
	addCounter("lagproof_apply_fallbacks_total", "Batches rolled back and written again after a conflict.",
		func(status Status) int64 { return status.FallbackCount })
	addCounter("lagproof_apply_written_rows_total", "Rows written, after coalescing.", func(status Status) int64 {
		return status.RowCounts.Written
	})
	addCounter("lagproof_apply_missing_rows_total", "Updates and deletes that found no row.",
		func(status Status) int64 { return status.RowCounts.Missing })
	addCounter("lagproof_apply_quarantined_rows_total", "Rows that the applier saved to lagproof.quarantine.",
		func(status Status) int64 { return status.RowCounts.Quarantined })
}
