package topology

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
)

// Promotion is the plan of a cutover attempt whose source is lost. It is immutable.
type Promotion struct {
	Shards map[string]ShardPromotion `json:"shards"`
	// SequenceMargin is the least number of values that each sequence skips, if it has twice as many left.
	SequenceMargin int64 `json:"sequence_margin"`
	// AllowsUnverified permits a target that no other survivor confirms.
	AllowsUnverified bool `json:"allows_unverified,omitempty"`
}

// ShardPromotion says where the surviving log of one shard ends, and where the next epoch continues it.
// A copy at FinalPosition of Generation is also exactly at StartPosition of NextGeneration.
type ShardPromotion struct {
	Generation     uint64          `json:"generation"`
	FinalPosition  change.Position `json:"final_position"`
	NextGeneration uint64          `json:"next_generation"`
	StartPosition  change.Position `json:"start_position"`
	// ResyncSites are the survivors that cannot reach FinalPosition through the log.
	ResyncSites []string `json:"resync_sites,omitempty"`
}

// IsPromoting reports whether a promotion has begun and is undecided.
func (s State) IsPromoting() bool {
	return s.Cutover.IsPromotion && s.Cutover.Phase == CutoverPreparing && s.Promotion != nil
}

// FindPromotion returns the committed promotion that ended generation in shard.
func (s State) FindPromotion(shard string, generation uint64) (EpochStart, bool) {
	for _, start := range s.EpochStarts {
		if start.Promotion != nil && start.Promotion.Shards[shard].Generation == generation {
			return start, true
		}
	}
	return EpochStart{}, false
}

// GetStartPosition returns the position that the epoch's first change follows.
func (e EpochStart) GetStartPosition(shard string) change.Position {
	if e.Promotion != nil {
		return e.Promotion.Shards[shard].StartPosition
	}
	return e.FinalPositions[shard]
}

// AddSite makes site take part in the migration.
func (s *State) AddSite(site string) {
	s.LostSites, s.RemovedSites = deleteSite(s.LostSites, site), deleteSite(s.RemovedSites, site)
	if !slices.Contains(s.Sites, site) {
		s.Sites = append(s.Sites, site)
	}
}

// RemoveSite takes site out of the migration until AddSite.
func (s *State) RemoveSite(site string) {
	s.Sites, s.LostSites = deleteSite(s.Sites, site), deleteSite(s.LostSites, site)
}

func deleteSite(sites []string, site string) []string {
	return slices.DeleteFunc(slices.Clone(sites), func(name string) bool { return name == site })
}
