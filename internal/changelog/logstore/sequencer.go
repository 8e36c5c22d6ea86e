package logstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/schema/control"
)

// errReplayWithheld reports that an aborted cutover attempt releases transactions that were skipped,
// so the slot must be read again from the final marker.
var errReplayWithheld = errors.New("the transactions after an aborted final marker must be decoded again")

// sequencer decides which transactions of the slot enter the log, and assigns their positions. It
// performs no I/O and depends only on the WAL, so every store reaches the same result.
//
// The log is suspended before a site's epoch_start marker and after its final marker. An abort marker
// ends the second kind of suspension, retroactively.
type sequencer struct {
	// point follows the last fragment emitted. Its Generation is zero before epoch_start.
	point segment.Point
	// firstEpoch is the earliest epoch that may start. A slot that was prepared for an earlier cutover to this site
	// can still hold that epoch, which the log already has.
	firstEpoch uint64
	// abortEndLSN lifts the suspension for every transaction that commits before it.
	abortEndLSN change.LSN
	emit        func(*change.Transaction) error

	hasWithheld bool
	// delayed is a fragment that is not yet known to be followed by a change that is logged.
	delayed *change.Transaction
}

// addFragment takes ownership of a fragment from capture.
func (s *sequencer) addFragment(fragment *change.Transaction) error {
	fragment.Changes = slices.DeleteFunc(fragment.Changes, control.IsPositionChange)
	if len(fragment.Changes) > 0 {
		if s.delayed != nil {
			if err := s.sequenceFragment(s.delayed); err != nil {
				return err
			}
		}
		s.delayed = fragment
	}
	last := s.delayed
	if fragment.HasMore || last == nil {
		return nil
	}
	s.delayed, last.HasMore, last.EndLSN = nil, false, fragment.EndLSN
	return s.sequenceFragment(last)
}

func (s *sequencer) sequenceFragment(fragment *change.Transaction) error {
	if s.point.Generation == 0 || (s.point.IsFinal && fragment.CommitLSN >= s.abortEndLSN) {
		if isResumed, err := s.resumeAt(fragment); !isResumed {
			s.hasWithheld = true
			return err
		}
		s.hasWithheld = false
	}
	fragment.Generation, fragment.Epoch, fragment.StartPosition = s.point.Generation, s.point.Epoch, s.point.Position
	s.point = segment.GetEndPoint(fragment)
	return s.emit(fragment)
}

// resumeAt reports whether the suspended log continues with fragment.
func (s *sequencer) resumeAt(fragment *change.Transaction) (bool, error) {
	switch marker := fragment.GetLastMarker(); {
	case marker == nil:
		return false, nil
	case marker.Kind == change.MarkerAbort && s.point.IsFinal:
		if s.hasWithheld {
			s.abortEndLSN = fragment.EndLSN
			return false, errReplayWithheld
		}
		return true, nil
	case marker.Kind == change.MarkerEpochStart:
		var payload change.EpochStartPayload
		// The blocks of one pipeline are consecutive, so it cannot pass from one epoch to another.
		err := json.Unmarshal(marker.Payload, &payload)
		if err != nil || payload.Generation == 0 || s.point.Generation != 0 {
			return false, fmt.Errorf("invalid epoch_start marker after epoch %d: %s", s.point.Epoch, marker.Payload)
		}
		if payload.Epoch < s.firstEpoch {
			return false, nil
		}
		s.point = segment.Point{Generation: payload.Generation, Epoch: payload.Epoch, Position: payload.FinalPosition}
		fragment.Changes = fragment.Changes[len(fragment.Changes)-1:]
		return true, nil
	default:
		return false, nil
	}
}
