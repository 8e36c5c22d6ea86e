package topology

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// maxEpochStartCount bounds the cutovers in State.EpochStarts. A commit needs every copy at the final position, so
// no copy is more than one epoch behind. Promotions all stay, because a lost site can return at any time.
const maxEpochStartCount = 8

// CutoverPhase is the stage of one cutover attempt.
type CutoverPhase string

// Cutover phases. Preparing changes once, to committed or aborted. It begins before the slots are
// created, so it does not imply that writes are paused.
const (
	CutoverPreparing CutoverPhase = "preparing"
	CutoverCommitted CutoverPhase = "committed"
	CutoverAborted   CutoverPhase = "aborted"
)

// ErrAlreadyDecided reports a decision on an attempt that is not preparing.
var ErrAlreadyDecided = errors.New("the cutover attempt is already decided")

// Cutover records the latest cutover attempt. Attempt is zero before the first.
type Cutover struct {
	Attempt    uint64       `json:"attempt"`
	Phase      CutoverPhase `json:"phase"`
	SourceSite string       `json:"source_site"`
	TargetSite string       `json:"target_site"`
	// IsPromotion is true if the attempt proceeds without its source.
	IsPromotion bool `json:"is_promotion,omitempty"`
	// DriverNode runs the attempt. Only it commits; any node may abort.
	DriverNode string `json:"driver_node,omitempty"`
	// MaxPause is how long writes may be paused before the attempt is aborted.
	MaxPause time.Duration `json:"max_pause_ns,omitempty"`
	// Actor, StartTime and AllowsDirectWriters are for the audit log only.
	Actor               string    `json:"actor,omitempty"`
	StartTime           time.Time `json:"start_time,omitzero"`
	AllowsDirectWriters bool      `json:"allows_direct_writers,omitempty"`
	// AbortReason is set in CutoverAborted.
	AbortReason string `json:"abort_reason,omitempty"`
	// IsAbortFinal is true if the command that requested the attempt must not make another.
	IsAbortFinal bool `json:"is_abort_final,omitempty"`
}

// EpochStart records a committed cutover.
type EpochStart struct {
	Epoch        uint64 `json:"epoch"`
	Attempt      uint64 `json:"attempt"`
	Site         string `json:"site"`
	PreviousSite string `json:"previous_site"`
	// FinalPositions maps each shard to the last position of the previous epoch.
	FinalPositions map[string]change.Position `json:"final_positions"`
	// SkippedSites were not compared there.
	SkippedSites []string `json:"skipped_sites,omitempty"`
	// Promotion is set if the previous site was lost. Whatever it logged after FinalPositions is not part of the log.
	Promotion *Promotion `json:"promotion,omitempty"`
}

// FindEpochStart returns the cutover that started epoch.
func (s State) FindEpochStart(epoch uint64) (EpochStart, bool) {
	index := slices.IndexFunc(s.EpochStarts, func(start EpochStart) bool { return start.Epoch == epoch })
	if index < 0 {
		return EpochStart{}, false
	}
	return s.EpochStarts[index], true
}

// IsPreparing reports whether attempt has begun and is undecided.
func (s State) IsPreparing(attempt uint64) bool {
	return s.Cutover.Attempt == attempt && s.Cutover.Phase == CutoverPreparing
}

// BacklogDuration is how long after a decision the primary is busy with the transactions that the pause has queued.
const BacklogDuration = 5 * time.Second

// IsDecided reports whether attempt is known to be committed or aborted.
func (s State) IsDecided(attempt uint64) bool {
	return s.Cutover.Attempt >= attempt && !s.IsPreparing(attempt)
}

// CheckChangeAllowed returns an error unless the primary site and the set of sites may change now.
func (s State) CheckChangeAllowed() error {
	switch {
	case s.Phase != PhaseRunning:
		return fmt.Errorf("the migration is %s, not running", s.Phase)
	case s.Cutover.Phase == CutoverPreparing:
		return fmt.Errorf("cutover attempt %d to site %s is in progress", s.Cutover.Attempt, s.Cutover.TargetSite)
	}
	return nil
}

// BeginCutover records attempt as preparing. It refuses a late or repeated request, whose number is not the next.
func (s *State) BeginCutover(attempt Cutover) error {
	if err := s.CheckChangeAllowed(); err != nil {
		return err
	}
	if err := s.PendingHooks.Check(); err != nil && !attempt.IsPromotion {
		return err
	}
	if attempt.Attempt != s.Cutover.Attempt+1 {
		return fmt.Errorf("cutover attempt %d does not follow attempt %d", attempt.Attempt, s.Cutover.Attempt)
	}
	if attempt.TargetSite == s.PrimarySite || !slices.Contains(s.Sites, attempt.TargetSite) {
		return fmt.Errorf("site %s is not a replica site of the migration", attempt.TargetSite)
	}
	attempt.Phase, attempt.SourceSite = CutoverPreparing, s.PrimarySite
	s.Cutover = attempt
	return nil
}

// CommitCutover makes the target site of attempt the primary of the next epoch, for every shard.
func (s *State) CommitCutover(attempt uint64, finalPositions map[string]change.Position) error {
	if !s.IsPreparing(attempt) {
		return ErrAlreadyDecided
	}
	for _, shard := range s.Shards {
		if _, isClosed := finalPositions[shard]; !isClosed {
			return fmt.Errorf("cutover attempt %d has no final position of shard %s", attempt, shard)
		}
	}
	s.Cutover.Phase, s.PrimarySite = CutoverCommitted, s.Cutover.TargetSite
	s.Epoch++
	start := EpochStart{
		Epoch: s.Epoch, Attempt: attempt, Site: s.PrimarySite, PreviousSite: s.Cutover.SourceSite,
		FinalPositions: finalPositions, SkippedSites: s.SkippedSites,
	}
	if s.Cutover.IsPromotion {
		start.Promotion, s.Promotion = s.Promotion, nil
		s.RemoveSite(start.PreviousSite)
		s.LostSites = append(s.LostSites, start.PreviousSite)
	}
	s.EpochStarts = append(slices.DeleteFunc(slices.Clone(s.EpochStarts), func(earlier EpochStart) bool {
		return earlier.Promotion == nil && earlier.Epoch+maxEpochStartCount <= s.Epoch
	}), start)
	return nil
}

// AbortCutover ends attempt and leaves the primary unchanged.
func (s *State) AbortCutover(attempt uint64, reason string) error {
	if !s.IsPreparing(attempt) {
		return ErrAlreadyDecided
	}
	s.Cutover.Phase, s.Cutover.AbortReason, s.Promotion = CutoverAborted, reason, nil
	return nil
}
