// Package topology defines the small cluster-wide state that the coordinator stores.
package topology

import (
	"cmp"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/config"
)

// FormatVersion is the version of the stored form of State.
const FormatVersion = 1

// Phase is the stage of the whole migration.
type Phase string

// Phases.
const (
	// PhaseIdle precedes start: nothing is copied or streamed.
	PhaseIdle Phase = "idle"
	// PhaseRunning lasts from start to uninstall, across cutovers and finish.
	PhaseRunning Phase = "running"
	// PhaseStopped makes every service release its slots and connections, for uninstall.
	PhaseStopped Phase = "stopped"
)

// Controls are the operator's live settings. A zero rate means the configured rate.
type Controls struct {
	// IsPaused suspends copy, apply, scrub and repair. Capture continues, so the primary retains no WAL.
	IsPaused bool `json:"is_paused"`
	// Rates are bytes per second for each copy.
	CopyRate   int64 `json:"copy_rate"`
	ScrubRate  int64 `json:"scrub_rate"`
	RepairRate int64 `json:"repair_rate"`
}

// State is replaced as a whole by compare-and-swap. Readers must not modify its slices.
type State struct {
	// Revision increases with each update. Zero means that this process has not yet seen a stored
	// state: the other fields are then only the initial values and may be out of date.
	Revision    int64  `json:"revision"`
	Phase       Phase  `json:"phase"`
	Epoch       uint64 `json:"epoch"`
	PrimarySite string `json:"primary_site"`
	// RunID is chosen at random when the migration starts. A migration that reuses the secrets of an
	// uninstalled one has another, and their revisions are unrelated.
	RunID string `json:"run_id,omitempty"`
	// Shards are those of the configuration at start. A migration that an earlier release started has none.
	Shards []string `json:"shards,omitempty"`
	// Sites take part in replication, verdicts and log retention. They include PrimarySite.
	Sites   []string `json:"sites"`
	Cutover Cutover  `json:"cutover"`
	// Promotion is the plan of the preparing attempt, if that IsPromotion.
	Promotion *Promotion `json:"promotion,omitempty"`
	// SkippedSites are in their initial copy, and need not match for the latest attempt, which is a rollback. It is never modified.
	SkippedSites []string `json:"skipped_sites,omitempty"`
	// PendingHooks outlasts its attempt, and prevents the next one unless that is a promotion.
	PendingHooks PendingHooks `json:"pending_hooks,omitzero"`
	// LostSites were removed by a promotion. Each rejoins Sites once it has returned and is fenced.
	LostSites []string `json:"lost_sites,omitempty"`
	// RemovedSites left through region remove, which unlike finish verifies nothing. Releases up to fe3df62 recorded none.
	RemovedSites []string `json:"removed_sites,omitempty"`
	// EpochStarts lists every promotion and the latest committed cutovers, oldest first. Epoch 1 has no entry.
	EpochStarts []EpochStart `json:"epoch_starts,omitempty"`
	Controls    Controls     `json:"controls"`
	// IsStopUnverified is true if uninstall stopped the migration while not every copy matched.
	IsStopUnverified bool `json:"is_stop_unverified,omitempty"`
	// Acceptances outlast cutovers, so that a difference which was accepted does not block the rollback.
	Acceptances []Acceptance `json:"acceptances,omitempty"`
	// UnfencedCopies is replaced, never modified.
	UnfencedCopies []UnfencedCopy `json:"unfenced_copies,omitempty"`
}

// NewInitialState returns the state of a migration that has not started.
func NewInitialState(configuration *config.Config) State {
	return State{Phase: PhaseIdle, Epoch: 1, PrimarySite: configuration.SourceSite, Sites: configuration.GetSiteNames()}
}

// Clone returns a copy that shares only the immutable Shards, EpochStart.FinalPositions maps and Promotion values.
func (s State) Clone() State {
	s.Sites, s.LostSites = slices.Clone(s.Sites), slices.Clone(s.LostSites)
	s.EpochStarts = slices.Clone(s.EpochStarts)
	s.Acceptances, s.RemovedSites = slices.Clone(s.Acceptances), slices.Clone(s.RemovedSites)
	return s
}

// Supersedes reports whether s is a later state of the same migration as known. The epoch decides first, because a
// coordinator that resumed from an old disk assigns revisions again.
func (s State) Supersedes(known State) bool {
	order := cmp.Or(cmp.Compare(s.Epoch, known.Epoch), cmp.Compare(s.Revision, known.Revision))
	return s.Revision > 0 && order > 0 && (known.RunID == "" || s.RunID == known.RunID)
}

// IsRunningAt reports whether the migration is running and site takes part in it.
func (s State) IsRunningAt(site string) bool {
	return s.Phase == PhaseRunning && slices.Contains(s.Sites, site)
}

// CheckConfiguration returns an error if configuration lacks a shard of the migration, which an operation on every
// shard would then leave out.
func (s State) CheckConfiguration(configuration *config.Config) error {
	for _, shard := range s.Shards {
		if _, isFound := configuration.FindShard(shard); !isFound {
			return fmt.Errorf("the configuration lacks shard %s of the migration; use the current file", shard)
		}
	}
	return nil
}
