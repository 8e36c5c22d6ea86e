// Package status combines the reports of all nodes into the view that the
// command line and the dashboard show.
package status

import (
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/observe/bottleneck"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// CopyState is the state of one copy.
type CopyState string

// Copy states. The primary's copy is also StateStreaming.
const (
	StateIdle           CopyState = "idle"
	StateCopying        CopyState = "copying"
	StateStreaming      CopyState = "streaming"
	StateResyncRequired CopyState = "resync_required"
	// StateRebuilding is a consistent copy whose digest index is incomplete.
	StateRebuilding CopyState = "rebuilding"
	// StateUnreachable is a copy whose agent the operator or the primary site cannot reach, or whose database is down.
	StateUnreachable CopyState = "unreachable"
)

// Cluster is the status of a migration.
type Cluster struct {
	Phase       topology.Phase `json:"phase"`
	Epoch       uint64         `json:"epoch"`
	PrimarySite string         `json:"primary_site"`
	// CutoverReady is true if there are no Blockers.
	CutoverReady bool `json:"cutover_ready"`
	// Blockers prevent a cutover to any site. Each names its remedy.
	Blockers []string `json:"blockers"`
	// Conditions are the typed form of Blockers and of the TargetBlockers of every site.
	Conditions []readiness.Condition `json:"conditions"`
	// AcceptedConditions hold too, but the operator has accepted their names.
	AcceptedConditions []readiness.Condition `json:"accepted_conditions,omitempty"`
	Warnings           []string              `json:"warnings"`
	// NotCovered is what the verdicts do not cover, as of the agents' last inspections.
	NotCovered []observable.Omission `json:"not_covered,omitempty"`
	// RollbackSite is the previous primary site, while it takes part in the migration.
	RollbackSite  string            `json:"rollback_site,omitempty"`
	RollbackReady bool              `json:"rollback_ready"`
	HasQuorum     bool              `json:"has_quorum"`
	Cutover       topology.Cutover  `json:"cutover,omitzero"`
	Controls      topology.Controls `json:"controls"`
	// ClientCount is the number of connections to the gateways.
	ClientCount int `json:"client_count"`
	// SilentGatewayCount is the number of gateways that did not answer, whose connections ClientCount omits.
	SilentGatewayCount int `json:"silent_gateway_count,omitempty"`
	// UnmovableCount is the number of those that keep their server connection; a cutover can end them.
	UnmovableCount int     `json:"pinned_count"`
	Sites          []Site  `json:"sites"`
	Shards         []Shard `json:"shards"`
	Nodes          []Node  `json:"nodes"`
}

// Site says whether a site can be the primary.
type Site struct {
	Name string `json:"name"`
	// SurvivesDiskLoss is true if every copy at the site has a synchronous standby or replicated storage.
	SurvivesDiskLoss bool `json:"survives_disk_loss"`
	// HasSlowLink is true if nodes of the site did not respond in time although the primary receives their messages.
	HasSlowLink bool `json:"has_slow_link"`
	// TargetBlockers prevent a cutover to this site only.
	TargetBlockers []string `json:"target_blockers"`
}

// Shard is the status of one log and its copies.
type Shard struct {
	Name  string `json:"name"`
	Epoch uint64 `json:"epoch"`
	// Generation is that of the log, or 0 if it is unknown.
	Generation         uint64          `json:"generation"`
	Position           change.Position `json:"position"`
	VerifiedPosition   change.Position `json:"verified_position"`
	VerifiedAgeSeconds float64         `json:"verified_age_seconds"`
	Verdict            verdict.Verdict `json:"verdict"`
	// RetentionSecondsLeft is the time until a stalled copy would fall off the log, or 0 if the log is not growing.
	RetentionSecondsLeft float64 `json:"retention_seconds_left"`
	// CaptureLagSeconds is the time from the last commit in the log to a later one that capture has not logged, or 0.
	// The LagSeconds of every replica includes it.
	CaptureLagSeconds float64 `json:"capture_lag_seconds"`
	// DirectWriter describes a client that bypasses the gateways.
	DirectWriter string `json:"direct_writer,omitempty"`
	Copies       []Copy `json:"copies"`
}

// Copy is the status of one shard at one site.
type Copy struct {
	Site      string    `json:"site"`
	Node      string    `json:"node"`
	IsPrimary bool      `json:"is_primary"`
	State     CopyState `json:"state"`
	// Position is nil while the copy is inconsistent or its position is unknown.
	Position   *change.Position `json:"position"`
	LagChanges uint64           `json:"lag_changes"`
	// LagSeconds is the difference between two commit times of the primary, so it needs no synchronized clocks.
	LagSeconds float64 `json:"lag_seconds"`
	// IsLagUnknown is true for a replica without a Position or in an earlier generation, and while the log may lack
	// commits of the primary. LagChanges and LagSeconds are then only lower bounds.
	IsLagUnknown bool `json:"is_lag_unknown"`
	// IsLagSecondsKnown is true if LagSeconds is measured, even if LagChanges is not.
	IsLagSecondsKnown bool `json:"is_lag_seconds_known"`
	// ExposureSeconds is set if IsLagUnknown: the copy lacks whatever the primary committed in that many seconds
	// before now. It compares the caller's clock with the primary's.
	ExposureSeconds float64 `json:"exposure_seconds,omitempty"`
	// IsBehind is true if LagSeconds exceeds cutover.max_lag.
	IsBehind bool            `json:"is_behind"`
	Verdict  verdict.Verdict `json:"verdict"`
	// DifferingRowCount is the number of rows that are known to differ and not yet repaired.
	DifferingRowCount int64 `json:"differing_rows"`
	// Reason explains a pending verdict or StateUnreachable.
	Reason string `json:"reason,omitempty"`
	// ScrubbedAt is the oldest storage read of the last complete scrub.
	ScrubbedAt    time.Time `json:"scrubbed_at,omitzero"`
	CopyProgress  *Progress `json:"copy_progress,omitempty"`
	ScrubProgress *Progress `json:"scrub_progress,omitempty"`
	// SizeBytes is that of the tables that the copy's scrub knows, without indexes.
	SizeBytes int64 `json:"size_bytes"`
	// Bottleneck is set while the copy is behind or loading, as far as it can be measured.
	Bottleneck *bottleneck.Bottleneck `json:"bottleneck,omitempty"`
	// Pipeline is set for a replica that is reachable and has begun its work.
	Pipeline []bottleneck.Step `json:"pipeline,omitempty"`
}

// Progress describes a running initial copy or scrub.
type Progress struct {
	// Step is an identifier, and Description says the same in words.
	Step           string `json:"step"`
	Description    string `json:"description"`
	CompletedBytes int64  `json:"completed_bytes"`
	TotalBytes     int64  `json:"total_bytes"`
	// RemainingSeconds is an estimate, or 0 while there is none.
	RemainingSeconds float64 `json:"remaining_seconds"`
}

// GetPercent returns the completed share, from 0 to 100.
func (p *Progress) GetPercent() int64 {
	return min(100, 100*p.CompletedBytes/max(1, p.TotalBytes))
}

// IsBehindSlowLink reports whether the link to the site of node explains its missing report.
func (c *Cluster) IsBehindSlowLink(node Node) bool {
	return node.HasTimedOut && slices.ContainsFunc(c.Sites, func(site Site) bool {
		return site.Name == node.Site && site.HasSlowLink
	})
}

// HasAnsweringNode reports whether any node returned its report.
func (c *Cluster) HasAnsweringNode() bool {
	return slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.Error == "" })
}
