package digestindex

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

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
}

// checkpointList is the part of the checkpoints that is in memory.
type checkpointList struct {
	// unstored lists the checkpoints after storedPosition. Its elements are never modified.
	unstored                         []digest.Checkpoint
	storedPosition, releasedPosition change.Position
}

func (l *checkpointList) getUnstoredAfter(position change.Position) []digest.Checkpoint {
	index, _ := slices.BinarySearchFunc(l.unstored, position+1, func(checkpoint digest.Checkpoint, target change.Position) int {
		return cmp.Compare(checkpoint.Position, target)
	})
	return l.unstored[index:]
}

func (l *checkpointList) markStored(position change.Position) {
	l.unstored, l.storedPosition = l.getUnstoredAfter(position), position
}

// NeedsSeal reports whether the cursor is at a checkpoint that has not been sealed.
func (x *Index) NeedsSeal() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.state.Cursor.IsCheckpoint && x.state.Cursor.Position > x.state.SealedPosition
}

// Seal records a checkpoint at the cursor, for which NeedsSeal is true. fingerprints were read in the
// last observed snapshot. The checkpoint is listed at once and is stored by the next flush; after a
// crash the feed seals it again.
func (x *Index) Seal(fingerprints []catalog.Fingerprint) (digest.Checkpoint, error) {
	var sealed storedCheckpoint
	err := x.updateResolved(func() error {
		if err := context.Cause(x.store.ctx); err != nil {
			return err
		}
		x.endSegmentLocked()
		reasons := x.compareCatalogLocked(fingerprints)
		sealed = storedCheckpoint{Checkpoint: x.summarizeLocked(reasons), NextSegment: x.state.Segment, CatalogReasons: reasons}
		x.state.SealedPosition = sealed.Position
		x.active.checkpoints = append(x.active.checkpoints, sealed)
		x.checkpoints.Update(func(list *checkpointList) { list.unstored = append(list.unstored, sealed.Checkpoint) })
		return nil
	})
	return sealed.Checkpoint, err
}

// compareCatalogLocked returns the tables whose fingerprint prevents their comparison. The fingerprints
// are later than the checkpoint, so an equal one proves that the table had no silent change before it.
func (x *Index) compareCatalogLocked(fingerprints []catalog.Fingerprint) []tableReason {
	var reasons []tableReason
	unlistedTables := maps.Clone(x.tables)
	for _, fingerprint := range fingerprints {
		t := x.tablesByName[fingerprint.Name]
		if t != nil {
			delete(unlistedTables, t.ID)
		}
		if t != nil && t.AdoptsFileNode && t.hasSameRows(fingerprint) {
			x.markDirtyLocked(t)
			t.FileNode, t.AdoptsFileNode = fingerprint.FileNode, false
		}
		hasChanged := t == nil && fingerprint.IsPublished || t != nil && !t.hasSameRows(fingerprint)
		if hasChanged {
			sendSignal(x.catalogSignal)
		}
		switch {
		case !fingerprint.IsPublished:
			reasons = append(reasons, tableReason{fingerprint.Name, "publication lagproof does not send all its changes"})
		case hasChanged:
			reasons = append(reasons, tableReason{fingerprint.Name, "it was created, altered or rewritten and must be scrubbed"})
		case !fingerprint.IsFenced:
			reasons = append(reasons, tableReason{fingerprint.Name, "its fence trigger is missing or disabled"})
		}
	}
	for _, t := range unlistedTables {
		reasons = append(reasons, tableReason{t.Catalog.Name, "it was dropped or renamed"})
		sendSignal(x.catalogSignal)
	}
	return reasons
}

func (x *Index) summarizeLocked(catalogReasons []tableReason) digest.Checkpoint {
	cursor, now := x.state.Cursor, time.Now()
	checkpoint := digest.Checkpoint{
		Position: cursor.Position, IsConsistent: cursor.IsConsistent, IsFinal: cursor.IsFinal, SealedAt: now, ScrubbedAt: now,
		DigestVersion: version.Digest, IsCatalogStale: !x.state.hasCurrentCatalog() || x.observed == nil || len(x.state.InvisibleXIDs) > 0,
	}
	var schemaSum, lineageSum hashtree.Sum
	var firstPending *table
	for _, t := range x.tables {
		checkpoint.Root = checkpoint.Root.Add(t.Root)
		schemaSum = schemaSum.Add(hashtree.NewSum(t.SchemaDigest, 1))
		if t.LineageDigest != (rowhash.Digest{}) {
			lineageSum = lineageSum.Add(hashtree.NewSum(t.LineageDigest, 1))
		}
		if t.ScrubbedAt.Before(checkpoint.ScrubbedAt) {
			checkpoint.ScrubbedAt = t.ScrubbedAt
		}
		if (firstPending == nil || t.ID < firstPending.ID) && t.getPendingReason() != "" {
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
		checkpoint.PendingReason = fmt.Sprintf("table %s: %s", firstPending.Catalog.Name, firstPending.getPendingReason())
	default:
		checkpoint.IsComplete = true
	}
	return checkpoint
}

// ListCheckpoints waits for a retained checkpoint after the given position and returns up to limit of them, in order.
func (x *Index) ListCheckpoints(ctx context.Context, after change.Position, limit int) ([]digest.Checkpoint, error) {
	for {
		list, changed := x.checkpoints.Get()
		checkpoints, err := x.collectCheckpoints(list, max(after, list.releasedPosition), limit)
		if err != nil || len(checkpoints) > 0 {
			return checkpoints, err
		}
		select {
		case <-changed:
		case <-x.store.ctx.Done():
			return nil, context.Cause(x.store.ctx)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (x *Index) collectCheckpoints(list checkpointList, after change.Position, limit int) ([]digest.Checkpoint, error) {
	var checkpoints []digest.Checkpoint
	err := x.store.use(func() error {
		if after >= list.storedPosition {
			return nil
		}
		stored, err := readCheckpoints(x.store.db, after, limit)
		for _, checkpoint := range stored {
			checkpoints, after = append(checkpoints, checkpoint.Checkpoint), checkpoint.Position
		}
		return x.store.fail(err)
	})
	if err != nil {
		return nil, err
	}
	unstored := list.getUnstoredAfter(after)
	return append(checkpoints, unstored[:max(0, min(len(unstored), limit-len(checkpoints)))]...), nil
}

func readCheckpoints(reader pebble.Reader, after change.Position, limit int) ([]storedCheckpoint, error) {
	var checkpoints []storedCheckpoint
	err := scanRange(reader, getCheckpointKey(after+1), []byte{prefixCheckpoint + 1}, func(_, value []byte) error {
		if len(checkpoints) >= limit {
			return errStopScan
		}
		checkpoints = append(checkpoints, storedCheckpoint{})
		return decodeRecord(value, &checkpoints[len(checkpoints)-1])
	})
	return checkpoints, err
}

// Release discards the checkpoints up to and including position. Open views stay valid.
func (x *Index) Release(position change.Position) {
	x.checkpoints.Update(func(list *checkpointList) { list.releasedPosition = max(list.releasedPosition, position) })
}
