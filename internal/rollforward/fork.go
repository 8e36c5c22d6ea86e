package rollforward

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

var (
	errStopReading = errors.New("the reader has found what it needs")
	errLaterWrites = fmt.Errorf("%w: it has accepted other writes since", ErrDiverged)
	errForkUnknown = fmt.Errorf("%w: without its slot, its last transaction is unknown (a base backup can be "+
		"rolled forward in its first run, or after a start with standby.signal and a promotion)", ErrDiverged)
)

func isApplicationChange(row change.Change) bool {
	if row.Marker != nil {
		return row.Marker.Kind == change.MarkerDDL
	}
	return !control.IsPositionChange(row)
}

// resolveAwaitingAnchor moves an anchor without a generation, which a cutover's target has until after its epoch_start
// marker is logged, to that marker if the primary has committed it. That transaction wrote the row of lagproof.position.
func (r *attempt) resolveAwaitingAnchor(ctx context.Context, state fence.State) error {
	if r.Anchor.Generation != 0 || r.Anchor.WriteTime.IsZero() {
		return nil
	}
	var positionXID uint32
	if err := r.connection.QueryRow(ctx, "SELECT xmin FROM lagproof.position").Scan(&positionXID); err != nil {
		return err
	}
	err := r.readLog(ctx, r.EpochStartPosition, func(fragment *change.Transaction) error {
		marker := fragment.GetLastMarker()
		// A roll-forward that has begun has passed this check, and has rewritten the row.
		if marker != nil && marker.Kind == change.MarkerEpochStart &&
			(uint32(fragment.XID) == positionXID || state.Phase == phaseRollingForward) {
			r.Anchor.Point = segment.GetEndPoint(fragment)
		}
		return errStopReading
	})
	if errors.Is(err, errStopReading) || errors.Is(err, errLogIncomplete) {
		return nil
	}
	return err
}

// findFork returns the position after which the log can safely be applied, or End if no application
// change is missing.
func (r *attempt) findFork(ctx context.Context) (change.Position, error) {
	found, err := r.collectEvidence(ctx)
	switch {
	case err != nil:
		return 0, err
	case r.Anchor.Generation != r.End.Generation || r.Anchor.Epoch != r.End.Epoch:
		return 0, fmt.Errorf("%w: it predates generation %d of epoch %d", ErrDiverged, r.End.Generation, r.End.Epoch)
	case found.canDecode:
		if fork, err := r.compareWithSlot(ctx); !errors.Is(err, capture.ErrContinuity) {
			return fork, err
		}
	}
	if found.isSwitchUnknown {
		return 0, fmt.Errorf("%w: it has no slot, and refuses TIMELINE_HISTORY, so its last transaction is unknown", ErrDiverged)
	}
	var fork change.Position
	if found.switchLSN == 0 {
		fork, err = r.findForkOnAnchorTimeline(ctx, found)
	} else {
		fork, err = r.findForkAt(ctx, found.loggedLSN, found.switchLSN)
	}
	if err != nil || fork == r.End.Position {
		return fork, err
	}
	hasNoWrites, err := fence.HasAdmittedNoWriteAfterRun(ctx, r.connection, r.Anchor.ServerStartTime)
	switch {
	case err != nil || hasNoWrites:
		return fork, err
	case found.predatesUpgrade:
		return fork, r.requireNoCountedWrites(ctx, found)
	case found.switchLSN == 0:
		return fork, fmt.Errorf("%w: its fence has admitted writes since its restore", ErrDiverged)
	default:
		return fork, fmt.Errorf("%w: its fence has admitted writes since its promotion", ErrDiverged)
	}
}

// findForkOnAnchorTimeline finds the fork of a primary that has neither its slot nor a new timeline.
func (r *attempt) findForkOnAnchorTimeline(ctx context.Context, found evidence) (change.Position, error) {
	if isFirstRun, err := r.isFirstRunOfBaseBackup(ctx); err != nil {
		return 0, err
	} else if isFirstRun && found.replayLSN != 0 {
		return r.findForkAt(ctx, found.loggedLSN, found.replayLSN)
	}
	isNextMissing := false
	fork, err := r.scanLog(ctx, func(cursor change.Cursor) bool {
		isNextMissing = found.replayLSN != 0 && cursor.CommitLSN >= found.replayLSN
		return cursor.CommitLSN < found.loggedLSN
	})
	if err == nil && fork != r.End.Position && !isNextMissing {
		err = errForkUnknown
	}
	return fork, err
}

// findForkAt is scanLog for the transactions that precede endLSN. A backup that ran as a primary before its WAL reached
// endLSN has other WAL at their LSNs, so each one that loggedLSN does not cover must also be committed here.
func (r *attempt) findForkAt(ctx context.Context, loggedLSN, endLSN change.LSN) (change.Position, error) {
	var uncoveredXIDs []int64
	fork, err := r.scanLog(ctx, func(cursor change.Cursor) bool {
		if loggedLSN <= cursor.CommitLSN && cursor.CommitLSN < endLSN {
			uncoveredXIDs = append(uncoveredXIDs, int64(cursor.XID))
		}
		return cursor.CommitLSN < endLSN
	})
	if err != nil {
		return 0, err
	}
	var areCommitted bool
	err = r.connection.QueryRow(ctx, `
		SELECT NOT EXISTS (
			SELECT FROM unnest($1::int8[]) AS xid, LATERAL (
				SELECT next_xid, (next_xid - xid) & 4294967295 AS age
				FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) AS next_xid) AS distance
			WHERE CASE WHEN age BETWEEN 1 AND least(next_xid, 2147483647)
				THEN pg_xact_status((next_xid - age)::text::xid8) <> 'committed' ELSE true END)`,
		uncoveredXIDs).Scan(&areCommitted)
	if err == nil && !areCommitted {
		err = errForkUnknown
	}
	return fork, err
}

// scanLog returns the end of the transactions for which isOnPrimary is true, or End if no application
// change follows them. It calls isOnPrimary once for each transaction, in order, until that returns false.
func (r *attempt) scanLog(ctx context.Context, isOnPrimary func(change.Cursor) bool) (change.Position, error) {
	fork, isShared, previous := r.Anchor.Position, true, r.Anchor.Cursor
	err := r.readLog(ctx, fork, func(fragment *change.Transaction) error {
		cursor := fragment.GetCursor()
		isShared, previous = isShared && (cursor == previous || isOnPrimary(cursor)), cursor
		if isShared {
			fork = fragment.EndPosition()
		} else if slices.ContainsFunc(fragment.Changes, isApplicationChange) {
			return errStopReading
		}
		return nil
	})
	if errors.Is(err, errStopReading) {
		return fork, nil
	}
	return r.End.Position, err
}

// decodedTransaction summarizes a transaction of the primary that has, or would have, a position.
type decodedTransaction struct {
	cursor               change.Cursor
	hasApplicationChange bool
}

// compareWithSlot decodes the fenced primary's WAL after the anchor in step with the log.
func (r *attempt) compareWithSlot(ctx context.Context) (fork change.Position, err error) {
	decoded := make(chan decodedTransaction, 1024)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(decoded)
		return r.decodeSlot(ctx, decoded)
	})
	hasLaterWrites := false
	group.Go(func() (err error) {
		fork, err = r.scanLog(ctx, func(cursor change.Cursor) bool {
			next := <-decoded
			hasLaterWrites = next.cursor != cursor && next.hasApplicationChange
			return next.cursor == cursor
		})
		if err != nil {
			return err
		}
		for next := range decoded {
			hasLaterWrites = hasLaterWrites || next.hasApplicationChange
		}
		return nil
	})
	if err = group.Wait(); err == nil && hasLaterWrites && fork != r.End.Position {
		err = errLaterWrites
	}
	return fork, err
}

// decodeSlot sends every transaction between the anchor and a new marker.
func (r *attempt) decodeSlot(ctx context.Context, decoded chan<- decodedTransaction) error {
	barrier := control.NewMarker(change.MarkerBarrier, nil)
	if err := control.EmitMarker(ctx, r.connection, barrier); err != nil {
		return err
	}
	var current decodedTransaction
	stream := capture.NewStream(capture.Options{
		Database: r.env.GetDatabase(), Slot: r.Slot, SpoolDirectory: r.SpoolDirectory, After: r.Anchor.Cursor,
	})
	err := stream.Run(ctx, func(batch []*change.Transaction) error {
		for _, fragment := range batch {
			if marker := fragment.GetLastMarker(); marker != nil && marker.Token == barrier.Token {
				return errStopReading
			}
			if logged := slices.DeleteFunc(fragment.Changes, control.IsPositionChange); len(logged) > 0 {
				current = decodedTransaction{
					fragment.GetCursor(),
					current.hasApplicationChange || slices.ContainsFunc(logged, isApplicationChange),
				}
			}
			if fragment.HasMore || current.cursor.XID == 0 {
				continue
			}
			if err := host.SendValue(ctx, decoded, current); err != nil {
				return err
			}
			current = decodedTransaction{}
		}
		return nil
	})
	if errors.Is(err, errStopReading) {
		return nil
	}
	return err
}
