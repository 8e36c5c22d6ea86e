// Package verdict decides whether the copies of a shard match at a checkpoint. It performs no I/O.
package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
)

// Verdict is the outcome of a comparison.
type Verdict string

// Verdicts.
const (
	// Match means that each of two or more copies sealed the position with a complete index and equal digests.
	Match Verdict = "match"
	// Mismatch means that two copies sealed the position with complete indexes and different digests.
	Mismatch Verdict = "mismatch"
	// Pending covers every other case.
	Pending Verdict = "pending"
)

// Combine returns the verdict of a whole that consists of two parts with the given verdicts.
func Combine(first, second Verdict) Verdict {
	switch {
	case first == Mismatch || second == Mismatch:
		return Mismatch
	case first == Match && second == Match:
		return Match
	default:
		return Pending
	}
}

// IsUndecidable reports whether a shard with copyCount copies has nothing to compare. Its verdict stays
// Pending until a site is added, so a caller must neither wait for another nor report a stale match.
func IsUndecidable(copyCount int) bool {
	return copyCount == 1
}

// Record holds what the copies sealed at one position.
type Record struct {
	Position    change.Position `json:"position"`
	Epoch       uint64          `json:"epoch"`
	PrimarySite string          `json:"primary_site"`
	// Sites lists every copy that a match requires, the primary included.
	Sites []string `json:"sites"`
	// Checkpoints is keyed by site, and lacks the copies that have not sealed Position.
	Checkpoints map[string]digest.Checkpoint `json:"checkpoints"`
}

// Decision is the verdict of one checkpoint.
type Decision struct {
	Position change.Position `json:"position"`
	Verdict  Verdict         `json:"verdict"`
	// Reason names the copies that prevent a match.
	Reason string `json:"reason,omitempty"`
	// OutlierSites are outside the largest group of equal copies. The primary's group wins a tie.
	OutlierSites []string `json:"outlier_sites,omitempty"`
	// RowCount is the number of rows of the primary.
	RowCount int64 `json:"row_count"`
	// ScrubbedAt is the oldest time at which a compared copy read its rows from storage.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
}

// WithOutliers returns d as a mismatch that names sites.
func (d Decision) WithOutliers(sites []string) Decision {
	d.Verdict, d.Reason, d.OutlierSites = Mismatch, "diverged: "+strings.Join(sites, ", "), sites
	return d
}

// Decide returns the verdict that the record supports.
func (r Record) Decide() Decision {
	return r.compareSites(r.Sites)
}

// DecideCopy returns the verdict of the copy at site against the primary alone.
func (r Record) DecideCopy(site string) Decision {
	if site == r.PrimarySite || r.GetPendingReason(site) != "" {
		return r.compareSites([]string{site})
	}
	return r.compareSites([]string{site, r.PrimarySite})
}

func (r Record) compareSites(sites []string) Decision {
	decision := Decision{Position: r.Position, Verdict: Pending, RowCount: r.Checkpoints[r.PrimarySite].Root.Count}
	var comparableSites, pendingReasons []string
	for _, site := range sites {
		if reason := r.GetPendingReason(site); reason != "" {
			pendingReasons = append(pendingReasons, site+": "+reason)
			continue
		}
		scrubbedAt := r.Checkpoints[site].ScrubbedAt
		if len(comparableSites) == 0 || scrubbedAt.Before(decision.ScrubbedAt) {
			decision.ScrubbedAt = scrubbedAt
		}
		comparableSites = append(comparableSites, site)
	}
	decision.OutlierSites = r.findOutliers(comparableSites)
	switch {
	case len(decision.OutlierSites) > 0:
		return decision.WithOutliers(decision.OutlierSites)
	case IsUndecidable(len(r.Sites)):
		decision.Reason = "there is nothing to compare, because " + r.Sites[0] +
			" is the only site; add another with lagproof region add"
	case len(pendingReasons) > 0:
		decision.Reason = strings.Join(pendingReasons, "; ")
	case len(comparableSites) > 0:
		decision.Verdict = Match
	}
	return decision
}

// GetPendingReason says why the copy at site cannot be compared, or returns "" if it can.
func (r Record) GetPendingReason(site string) string {
	checkpoint, isSealed := r.Checkpoints[site]
	primary, hasPrimary := r.Checkpoints[r.PrimarySite]
	switch {
	case !isSealed || checkpoint.Position != r.Position:
		return fmt.Sprintf("has not sealed position %d", r.Position)
	case !checkpoint.IsConsistent:
		return "resync is in progress"
	case hasPrimary && checkpoint.GetDigestVersion() != primary.GetDigestVersion():
		// A record can combine checkpoints from before and after an upgrade.
		return fmt.Sprintf("its digest version %d cannot be compared with the primary's version %d",
			checkpoint.GetDigestVersion(), primary.GetDigestVersion())
	case checkpoint.IsCatalogStale:
		return cmp.Or(checkpoint.PendingReason, "the catalog changed")
	case !checkpoint.IsComplete:
		return cmp.Or(checkpoint.PendingReason, "the digest index is incomplete")
	default:
		return ""
	}
}

// findOutliers returns the sites outside the largest group of equal copies. The primary's group wins a tie. Without it,
// a tie names every site.
func (r Record) findOutliers(sites []string) []string {
	var fewestOutliers []string
	isTied := false
	for index, referenceSite := range sites {
		reference := r.Checkpoints[referenceSite]
		var outliers []string
		for _, site := range sites {
			checkpoint := r.Checkpoints[site]
			if checkpoint.Root != reference.Root || checkpoint.SchemaDigest != reference.SchemaDigest {
				outliers = append(outliers, site)
			}
		}
		winsTie := referenceSite == r.PrimarySite && len(outliers) == len(fewestOutliers)
		if index == 0 || len(outliers) < len(fewestOutliers) || winsTie {
			fewestOutliers, isTied = outliers, false
		} else if len(outliers) == len(fewestOutliers) && !slices.Equal(outliers, fewestOutliers) {
			isTied = true
		}
	}
	if isTied && (!slices.Contains(sites, r.PrimarySite) || slices.Contains(fewestOutliers, r.PrimarySite)) {
		return sites
	}
	return fewestOutliers
}
