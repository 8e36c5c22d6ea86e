package digestindex

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/version"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

type storedCheckpoint struct {
	digest.Checkpoint
	// NextSegment is the first segment after the checkpoint.
	NextSegment uint64 `json:"NextSegment"`
	// CatalogReasons has the tables that are pending because of their fingerprint.
	CatalogReasons []tableReason `json:"CatalogReasons"`
}

type tableReason struct {
	Name   change.TableName `json:"Name"`
	Reason string           `json:"Reason"`
	// isDDL is true if ReconcileTables ends the reason.
	isDDL bool
}

// NeedsSeal reports whether the cursor is at a checkpoint that has not been sealed.
func (x *Index) NeedsSeal() bool {
	cursor, caller := x.GetCursor(), x.getFeedAccess()
	caller.Lock()
	defer caller.Unlock()
	return cursor.IsCheckpoint && cursor.Position > x.state.SealedPosition
}

func (x *Index) isAppliedVisible() bool {
	return readQueue(&x.queue, x.queue.visibility.isAppliedVisible)
}

// Seal records a checkpoint at the cursor, for which NeedsSeal is true. fingerprints were read in the
// last observed snapshot. The checkpoint is listed at once and is stored by the next flush; after a
// crash the feed seals it again.
func (x *Index) Seal(fingerprints []catalog.Fingerprint) (digest.Checkpoint, error) {
	var sealed storedCheckpoint
	err := x.getFeedAccess().updateResolved(func() error {
		if err := x.flushCorrectionsLocked(); err != nil {
			return err
		}
		x.trees.endSegment()
		reasons := x.catalog.compareFingerprints(fingerprints)
		summary := x.trees.summarize(reasons, x.isAppliedVisible())
		sealed = storedCheckpoint{Checkpoint: summary, NextSegment: x.state.Segment, CatalogReasons: reasons}
		x.state.SealedPosition = sealed.Position
		x.state.FollowsLoad = x.state.FollowsLoad && (summary.IsCatalogStale || len(reasons) > 0)
		x.trees.active.checkpoints = append(x.trees.active.checkpoints, sealed)
		x.checkpoints.Update(func(list *checkpointList) { list.unstored = append(list.unstored, sealed.Checkpoint) })
		return nil
	})
	return sealed.Checkpoint, err
}

// flushCorrectionsLocked makes the scrub's findings durable, because after a crash the feed could not repeat them.
func (x *Index) flushCorrectionsLocked() error {
	var correctionCount int64
	for _, t := range x.trees.tables.byID {
		correctionCount += t.CorrectionCount
	}
	if correctionCount != x.durableCorrectionCount {
		x.freezeLocked()
		<-x.flushed
		x.durableCorrectionCount = correctionCount
	}
	return context.Cause(x.store.ctx)
}

// Summarize returns what Seal would, at any cursor, and records no checkpoint.
func (x *Index) Summarize(fingerprints []catalog.Fingerprint) (summary digest.Checkpoint, err error) {
	err = x.getFeedAccess().updateResolved(func() error {
		summary = x.trees.summarize(x.catalog.compareFingerprints(fingerprints), x.isAppliedVisible())
		return context.Cause(x.store.ctx)
	})
	return summary, err
}

// summarize describes the trees at the cursor. isVisible says that the catalog was read after every applied
// transaction became visible.
func (s *treeStore) summarize(catalogReasons []tableReason, isVisible bool) digest.Checkpoint {
	cursor, now := s.state.Cursor, time.Now()
	checkpoint := digest.Checkpoint{
		Position: cursor.Position, IsConsistent: cursor.IsConsistent, IsFinal: cursor.IsFinal, SealedAt: now,
		ScrubbedAt:    now,
		DigestVersion: version.Digest, IsCatalogStale: !s.state.hasCurrentCatalog() || !isVisible,
	}
	var schemaSum, lineageSum hashtree.Sum
	var firstPending *table
	isBrief := s.state.HasCatalog && !s.state.FollowsLoad &&
		!slices.ContainsFunc(catalogReasons, func(reason tableReason) bool { return !reason.isDDL })
	for _, t := range s.tables.byID {
		checkpoint.Root = checkpoint.Root.Add(t.Root)
		schemaSum = schemaSum.Add(hashtree.NewSum(t.SchemaDigest, 1))
		if t.LineageDigest != (rowhash.Digest{}) {
			lineageSum = lineageSum.Add(hashtree.NewSum(t.LineageDigest, 1))
		}
		checkpoint.ProvesOnlyLoad = checkpoint.ProvesOnlyLoad || t.ProvesOnlyLoad
		if t.ScrubbedAt.Before(checkpoint.ScrubbedAt) {
			checkpoint.ScrubbedAt = t.ScrubbedAt
		}
		if t.getPendingReason() == "" {
			continue
		}
		isBrief = isBrief && t.isPendingBriefly()
		if firstPending == nil || t.ID < firstPending.ID {
			firstPending = t
		}
	}
	checkpoint.SchemaDigest = rowhash.HashBytes([]byte(schemaSum.String()))
	if lineageSum.Count > 0 {
		checkpoint.LineageDigest = rowhash.HashBytes([]byte(lineageSum.String())).String()
	}
	switch {
	case checkpoint.IsCatalogStale:
		checkpoint.PendingReason = "the table definitions are being read"
	case len(catalogReasons) > 0:
		checkpoint.PendingReason = fmt.Sprintf("table %s: %s", catalogReasons[0].Name, catalogReasons[0].Reason)
	case firstPending != nil:
		checkpoint.PendingReason = fmt.Sprintf("table %s: %s",
			firstPending.Catalog.Name, firstPending.getPendingReason())
	default:
		checkpoint.IsComplete = true
	}
	checkpoint.IsPendingBriefly = isBrief && !checkpoint.IsComplete
	return checkpoint
}
