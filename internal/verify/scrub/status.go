package scrub

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// maxStatusIndexCount bounds Status.UncheckedIndexes.
const maxStatusIndexCount = 20

// UncheckedIndexesEndpoint returns every index that Status.UncheckedIndexCount counts.
const UncheckedIndexesEndpoint rpc.Endpoint[struct{}, []IndexFinding] = "/scrub/unchecked-indexes"

// Status describes the scrub of one copy.
type Status struct {
	// IsBuilding is true while a table has no complete index.
	IsBuilding bool `json:"is_building"`
	// ReadBytes of TotalBytes are covered by the current round of passes. They are equal while no pass is due.
	ReadBytes  int64 `json:"read_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	// SecondsLeft estimates the remaining time of the round. It is zero if unknown.
	SecondsLeft float64 `json:"seconds_left"`
	// ScrubbedAt is the start of the oldest complete pass. It is zero while IsBuilding, and after a failover.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
	// CorrectionCount is the number of stored rows that have differed from the index.
	CorrectionCount int64 `json:"correction_count"`
	// UnreadablePageCount is the number of heap pages that the latest passes could not read.
	UnreadablePageCount int64           `json:"unreadable_page_count"`
	LastError           string          `json:"last_error,omitempty"`
	Standbys            []StandbyStatus `json:"standbys,omitempty"`
	// Conditions say why the evidence about the copy's storage does not suffice for a cutover to it.
	Conditions []readiness.Condition `json:"conditions,omitempty"`
	// Warnings describe the damaged indexes and standbys, each with its remedy.
	Warnings []string `json:"warnings,omitempty"`
	// UncheckedIndexCount is the number of indexes without a current check or build. UncheckedIndexes has the first.
	UncheckedIndexCount int            `json:"unchecked_index_count"`
	UncheckedIndexes    []IndexFinding `json:"unchecked_indexes,omitempty"`

	// scrubbedTables have had a pass.
	scrubbedTables []digestindex.Table
	// repairedTables have had damaged rows, and have none now.
	repairedTables []digestindex.Table
}

// ListConditions implements readiness.Source.
func (s Status) ListConditions() []readiness.Condition { return s.Conditions }

var (
	notStartedCondition = readiness.Condition{
		Kind: readiness.KindScrub, IsTargetOnly: true, Message: "the scrub has not examined the server yet",
		Remedy: "wait for it",
	}
	pausedCondition = readiness.Condition{
		Kind: readiness.KindScrub, IsTargetOnly: true, Message: "the scrub is paused", Remedy: "run lagproof resume",
	}
)

// newScrubCondition returns a condition, without a message, for reads that the scrub has yet to make. An acceptance of
// it ends with the process of server.
func (s *Service) newScrubCondition(server serverStorage) readiness.Condition {
	return readiness.Condition{
		Kind: readiness.KindScrub, IsTargetOnly: true, Remedy: "wait for the scrub",
		Name: readiness.FormatName(readiness.KindScrub, s.env.Node.Site),
	}.WithValues(server.Identity, server.Identity)
}

// describeRestart permits an acceptance only with data checksums, which make the server refuse a page with changed bytes.
func (s *Service) describeRestart(server serverStorage) readiness.Condition {
	condition := s.newScrubCondition(server)
	condition.Message = "the scrub has not read every row since the server started or was promoted"
	if !server.hasChecksums {
		condition.Name, condition.ValueDigests = "", ""
	}
	return condition
}

func (s *Service) listUncheckedIndexes(context.Context, struct{}) ([]IndexFinding, error) {
	running, _ := s.scheduler.Get()
	if running == nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "the scrub is paused or has not started")
	}
	server, _ := s.server.Get()
	return running.indexChecker.listUnchecked(server), nil
}

// GetStatus returns the current status.
func (s *Service) GetStatus() Status {
	status, _ := s.status.Get()
	server, _ := s.server.Get()
	running, _ := s.scheduler.Get()
	if running == nil || server.Identity == "" {
		status.Conditions = []readiness.Condition{notStartedCondition}
		if state, _ := s.env.Topology.Get(); state.Controls.IsPaused {
			status.Conditions = []readiness.Condition{pausedCondition}
		}
		return status
	}
	status.Conditions, status.Warnings = running.indexChecker.describeIndexes(server)
	// A table without any pass blocks every cutover through the verdict.
	if slices.ContainsFunc(status.scrubbedTables, func(table digestindex.Table) bool { return !server.isTableCovered(table) }) {
		// The checks of the indexes wait for this. Known damage has no name, so that no acceptance covers it.
		hasName := func(condition readiness.Condition) bool { return condition.Name != "" }
		status.Conditions = append([]readiness.Condition{s.describeRestart(server)},
			slices.DeleteFunc(status.Conditions, hasName)...)
	}
	unchecked := running.indexChecker.listUnchecked(server)
	status.UncheckedIndexCount, status.UncheckedIndexes = len(unchecked), unchecked[:min(len(unchecked), maxStatusIndexCount)]
	for _, standby := range running.standbys {
		status.Conditions = append(status.Conditions, standby.listConditions(status.repairedTables)...)
		if described, isStandby := standby.getStatus(); isStandby {
			status.Standbys = append(status.Standbys, described)
			status.Warnings = append(status.Warnings, described.DescribeDamage()...)
		}
	}
	return status
}

// progressSample is the progress at the first observation of a round.
type progressSample struct {
	time           time.Time
	remainingBytes int64
}

// estimateSecondsLeft extrapolates the mean rate since the sample, which it resets when a round starts.
func (s *progressSample) estimateSecondsLeft(remainingBytes int64) float64 {
	if remainingBytes == 0 || remainingBytes >= s.remainingBytes {
		*s = progressSample{time: time.Now(), remainingBytes: remainingBytes}
		return 0
	}
	return time.Since(s.time).Seconds() * float64(remainingBytes) / float64(s.remainingBytes-remainingBytes)
}

func (s *scheduler) publishStatusLocked(tables []digestindex.Table) {
	var status Status
	for index, table := range tables {
		status.IsBuilding = status.IsBuilding || !table.IsBuilt
		status.TotalBytes += table.Pass.SizeBytes
		if table.Pass.Stage != digestindex.StageEnded || !s.isDueLocked(table) {
			status.ReadBytes += table.Pass.GetReadBytes()
		}
		if index == 0 || table.ScrubbedAt.Before(status.ScrubbedAt) {
			status.ScrubbedAt = table.ScrubbedAt
		}
		if !table.ScrubbedAt.IsZero() {
			status.scrubbedTables = append(status.scrubbedTables, table)
		}
		if getRepairedCount(table) > 0 {
			status.repairedTables = append(status.repairedTables, table)
		}
		status.CorrectionCount += table.CorrectionCount
		status.UnreadablePageCount += table.Pass.UnreadablePageCount
		status.LastError = max(status.LastError, s.getErrorLocked(table))
	}
	status.SecondsLeft = s.sample.estimateSecondsLeft(status.TotalBytes - status.ReadBytes)
	s.service.status.Update(func(current *Status) { *current = status })
}

// getErrorLocked omits the failure of a pass whose retry has read beyond it, because that retry can take hours.
func (s *scheduler) getErrorLocked(table digestindex.Table) (message string) {
	for kind := range jobKindCount {
		failed, hasFailed := s.failures[job{table.ID, kind}]
		if hasFailed && (kind == jobQueue || table.Pass.GetReadBytes() <= failed.readBytes) {
			message = max(message, failed.message)
		}
	}
	return message
}

func (s *Service) registerMetrics() {
	s.copyRowCount = promauto.With(s.env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "lagproof_scrub_copy_rows_total", Help: "Rows of the primary that were hashed from the reads of initial copies.",
	})
	s.readBackBytes = promauto.With(s.env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "lagproof_scrub_read_back_bytes_total", Help: "Estimated bytes that were read back while their table was still loading.",
	})
	addGauge := func(name, help string, getValue func(Status) int64) {
		promauto.With(s.env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(getValue(s.GetStatus()))
		})
	}
	addGauge("lagproof_scrub_remaining_bytes", "Bytes that the current round of scrub passes has yet to read.",
		func(status Status) int64 { return status.TotalBytes - status.ReadBytes })
	addGauge("lagproof_scrub_oldest_pass_timestamp_seconds", "Start of the oldest complete pass of a table, "+
		"or 0 if a table has none.",
		func(status Status) int64 { return max(0, status.ScrubbedAt.Unix()) })
	addGauge("lagproof_scrub_corrected_rows", "Stored rows that have differed from the digest index of the "+
		"current tables.",
		func(status Status) int64 { return status.CorrectionCount })
	addGauge("lagproof_scrub_unreadable_pages", "Heap pages that the latest passes could not read.",
		func(status Status) int64 { return status.UnreadablePageCount })
	addGauge("lagproof_scrub_damaged_objects", "Damaged indexes of the copy, and damaged tables and indexes "+
		"of its standbys.",
		func(status Status) int64 { return int64(len(status.Warnings)) })
}
