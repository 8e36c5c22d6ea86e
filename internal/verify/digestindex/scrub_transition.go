package digestindex

import "lagproof.dev/lagproof/internal/verify/digest/rowhash"

// scrubState is what the scrub's decision about a row needs from the row's table. Its methods are pure: they
// return a transition and modify none of their arguments.
type scrubState struct {
	passNumber                       uint32
	buildOrigin                      Origin
	isBuilt, isGapOpen, storesImages bool
}

// transition is the effect of one read of storage on the entry of one key.
type transition struct {
	next row
	// isCorrection is true if storage differed from the index and no write explains the difference.
	isCorrection bool
	// isAbsentAfterGap is true if next has just received originAbsentAfterGap.
	isAbsentAfterGap bool
}

// decidePageRead handles a row that a page of a table with a key holds. changed is nil unless the feed has
// changed that key outside the snapshot of the read.
func (s scrubState) decidePageRead(previous *row, stored *storedRow, changed *changedKey) transition {
	result := transition{next: *previous}
	next := &result.next
	switch {
	case previous.hasDuplicate:
		// Only a read by key counts the duplicates.
	case changed != nil:
		// The feed has since replaced the row. A difference from the version that the snapshot should
		// see is damage that was either overwritten or is a second row with this key.
		visible := &changed.visibleRow
		next.isQueued = next.isQueued || stored.hasStaleValue && next.count > 0
		if s.isBuilt && !s.isGapOpen && visible.hasDigest() && (visible.count == 0 || visible.digest != stored.digest) {
			next.hasDuplicate, next.isQueued, result.isCorrection = true, true, true
		}
	case previous.isRead && previous.pass == s.passNumber:
		next.hasDuplicate, next.isQueued = true, true
	case stored.isKeyOnly:
		if previous.count == 0 && !s.isBuilt {
			*next = row{count: 1, origin: s.buildOrigin, isQueued: true}
		} else if previous.count == 0 {
			// The row precedes the gap, so no write explains it. A read by key supplies its digest.
			*next, result.isCorrection = row{count: 1, origin: OriginScrub, isQueued: true}, true
		}
		next.pass, next.isRead = s.passNumber, true
	default:
		result = s.decideStoredRow(previous, stored, 1)
		result.next.isRead = true
	}
	return result
}

// decideKeyRead handles all stored rows of one key. changed is as in decidePageRead.
func (s scrubState) decideKeyRead(previous *row, storedRows []storedRow, changed *changedKey) transition {
	count := int64(len(storedRows))
	var stored storedRow
	if count > 0 {
		stored = storedRows[0]
	}
	if changed == nil {
		return s.decideStoredRow(previous, &stored, count)
	}
	result := transition{next: *previous}
	next := &result.next
	if previous.hasDuplicate {
		next.count = max(0, previous.count+count-changed.visibleRow.count)
		next.pass, next.hasDuplicate = s.passNumber, next.count > 1
		// If a surplus row is the only one left, the feed has not shown its values.
		next.isQueued = next.count == 1 && (count != 1 || previous.count != 1 || next.digest == rowhash.Digest{})
		if next.count != previous.count {
			next.origin, result.isCorrection = OriginScrub, true
		}
	} else if count == 1 && changed.isUpdatedInPlace && !previous.image.HasUnknownColumn() {
		// The read has verified the generated columns that the updates may have kept.
		next.pass, next.isQueued = s.passNumber, stored.hasStaleValue
	}
	return result
}

// decideStoredRow handles a key of which storage holds count rows like stored.
func (s scrubState) decideStoredRow(previous *row, stored *storedRow, count int64) transition {
	result := transition{next: row{
		digest: stored.digest, count: count, pass: s.passNumber, origin: previous.origin, hasDuplicate: count > 1,
		image: stored.image, keepsImage: needsImage(stored.isWide, s.storesImages, previous),
	}}
	next := &result.next
	differs := next.getSum() != previous.getSum() && (previous.hasDigest() || count != 1 || stored.isUnreadable)
	isVerified := previous.count != 0 && !previous.isQueued && previous.pass == s.passNumber
	mayHaveChangedInGap := s.isGapOpen && !isVerified && !previous.hasDuplicate
	switch {
	case !s.isBuilt && previous.isAbsent():
		next.origin = s.buildOrigin
	case !differs:
	case mayHaveChangedInGap && count == 0:
		next.origin, result.isAbsentAfterGap = originAbsentAfterGap, true
	case mayHaveChangedInGap && count == 1 && stored.mayPrecedeGap:
		next.origin = OriginBuild
	case mayHaveChangedInGap && count == 1 && !stored.precedesGap && !stored.isUnreadable:
		next.origin = OriginWAL
	default:
		next.origin, result.isCorrection = OriginScrub, true
	}
	if stored.isUnreadable {
		next.origin = OriginUnreadable
	} else if stored.hasStaleValue {
		next.origin = OriginScrub
	}
	return result
}

// decideKeylessPageRead counts one occurrence of carried, which is a result of carryKeylessRow.
func decideKeylessPageRead(carried row, stored *storedRow) transition {
	result := transition{next: carried}
	result.next.readCount++
	if stored.precedesGap && carried.count <= 0 {
		result.next.origin, result.isCorrection = OriginScrub, true
	} else if stored.mayPrecedeGap && carried.count <= 0 {
		result.next.origin = OriginBuild
	}
	return result
}

// decideKeylessCount gives carried, which is a result of carryKeylessRow, the count that the pass has read.
func (s scrubState) decideKeylessCount(carried row) transition {
	result := transition{next: carried}
	next := &result.next
	next.count = max(0, carried.readCount)
	switch {
	case !s.isBuilt:
		next.origin = s.buildOrigin
	case s.isGapOpen:
		if carried.readCount < carried.count && !carried.origin.IsDamage() {
			next.origin, result.isAbsentAfterGap = originAbsentAfterGap, true
		}
	case next.count != carried.count:
		next.origin, result.isCorrection = OriginScrub, true
	}
	return result
}
