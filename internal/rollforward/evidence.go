package rollforward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// maxAnchorAge exceeds the time for which a log store can log transactions without writing the anchor.
const maxAnchorAge = 15 * time.Second

// evidence is what can be learned about the primary without fencing it or decoding its WAL. The zero value proves
// nothing.
type evidence struct {
	// isSameRun is set if the server that wrote the anchor is still running, and had started when End committed.
	isSameRun bool
	// loggedLSN is the value of recovery.RecordLoggedLSN that the primary holds.
	loggedLSN change.LSN
	// predatesUpgrade is set if the primary has no such value, because its state is that of an earlier release.
	predatesUpgrade bool
	// canDecode is set if the slot still covers the anchor.
	canDecode bool
	// switchLSN is where the primary left the anchor's timeline, or zero if it did not.
	switchLSN change.LSN
	// isSwitchUnknown is set if it did, and the server does not tell where.
	isSwitchUnknown bool
	// replayLSN is the end of the WAL that this run of the server replayed, if the anchor is of an earlier run. The
	// primary holds no logged transaction from there on.
	replayLSN change.LSN
	// flushLSN is the present end of the WAL.
	flushLSN change.LSN
}

// hasReplayed reports whether a promoted standby provably has the logged transaction at commitLSN, without switchLSN. Its replay
// ends at the switch unless it has crashed since, and it has loggedLSN before a store logs a transaction.
func (e evidence) hasReplayed(commitLSN change.LSN) bool {
	return commitLSN < min(e.loggedLSN, e.replayLSN)
}

func (r *attempt) collectEvidence(ctx context.Context) (found evidence, err error) {
	// The anchor of a cutover's target has no generation for its first second.
	if r.Anchor.WriteTime.IsZero() || r.Anchor.Generation != r.End.Generation && r.Anchor.Generation != 0 {
		return found, nil
	}
	var isRestoredDump, wasHeldOnAnchorTimeline bool
	var startTime time.Time
	var timeline int32
	var loggedLSN pgtype.Int8
	// A restored dump has the anchor's row from another transaction, and none of the WAL that the anchor describes.
	// A primary that was fenced on the anchor's timeline has extended it, so a later switch is not the fork.
	err = r.connection.QueryRow(ctx, `
		SELECT (xmin::text::int8 <> (anchor ->> 'xid')::int8 % 4294967296) IS TRUE, pg_postmaster_start_time(),
			`+postgres.TimelineSQL+`, pg_sequence_last_value(`+recovery.LoggedLSNSequence+`), (
				SELECT (mode = 'held' AND pg_sequence_last_value(to_regclass('lagproof.held_timeline')) <= $1) IS TRUE
				FROM lagproof.fence),
			coalesce(pg_last_wal_replay_lsn() - '0/0', 0), pg_current_wal_flush_lsn() - '0/0'
		FROM lagproof.log_anchor`, r.Anchor.Timeline,
	).Scan(&isRestoredDump, &startTime, &timeline, &loggedLSN, &wasHeldOnAnchorTimeline,
		(*uint64)(&found.replayLSN), (*uint64)(&found.flushLSN))
	if err != nil || isRestoredDump {
		return evidence{}, err
	}
	if startTime.Equal(r.Anchor.ServerStartTime) {
		found.replayLSN = 0
	}
	found.loggedLSN, found.predatesUpgrade = change.LSN(loggedLSN.Int64), !loggedLSN.Valid
	found.isSameRun = startTime.Equal(r.Anchor.ServerStartTime) &&
		time.UnixMicro(r.End.Cursor.CommitMicroseconds).After(startTime)
	slot, err := capture.ReadSlot(ctx, r.connection, r.Slot)
	if err != nil && !errors.Is(err, capture.ErrContinuity) {
		return found, err
	}
	found.canDecode = err == nil && slot.CommitLSN <= r.Anchor.Cursor.CommitLSN
	if timeline <= r.Anchor.Timeline || wasHeldOnAnchorTimeline {
		return found, nil
	}
	found.switchLSN, err = recovery.ReadSwitchLSN(ctx, r.env.GetDatabase(), r.Anchor.Timeline, timeline)
	if found.isSwitchUnknown = errors.Is(err, recovery.ErrHistoryRefused); found.isSwitchUnknown {
		return found, nil
	}
	return found, err
}

// isFirstRunOfBaseBackup reports whether the latest recovery began with a backup_label, so that no other run has extended
// the WAL that it replayed. A recovery renames that file, and has a new checkpointer even if the postmaster survived.
func (r *attempt) isFirstRunOfBaseBackup(ctx context.Context) (isFirstRun bool, err error) {
	err = r.connection.QueryRow(ctx, `
		SELECT EXISTS (
			SELECT FROM pg_stat_activity, pg_stat_file('backup_label.old', true)
			WHERE backend_type = 'checkpointer' AND change >= date_trunc('second', backend_start))`).Scan(&isFirstRun)
	if postgres.GetSQLState(err) == pgerrcode.InsufficientPrivilege {
		return false, nil
	}
	return isFirstRun, err
}

// proveContinuity returns capture.ErrContinuity unless the primary provably holds End. If prefersSlot, only a slot
// that cannot decode End is replaced by the other evidence; decoding can take minutes.
func (r *attempt) proveContinuity(ctx context.Context, prefersSlot bool) error {
	errUnproven := fmt.Errorf("%w: the primary may lack position %d", capture.ErrContinuity, r.End.Position)
	if r.HasDivergedFollower {
		return errUnproven
	} else if r.End.Position <= r.Anchor.Position {
		return nil
	}
	found, err := r.collectEvidence(ctx)
	switch endLSN := r.End.Cursor.CommitLSN; {
	case err != nil:
		return err
	case found.isSwitchUnknown && found.canDecode:
		return r.decodeEnd(ctx)
	case found.isSwitchUnknown && found.hasReplayed(endLSN):
		return nil
	case found.isSwitchUnknown:
		return errUnproven
	case endLSN < found.switchLSN:
		if endLSN < found.loggedLSN {
			return nil
		}
		// Only a follower can know a transaction that no store has, and the switch is then the only evidence.
		if _, err = r.findForkAt(ctx, found.loggedLSN, found.switchLSN); errors.Is(err, errLogIncomplete) {
			return nil
		} else if errors.Is(err, errForkUnknown) {
			return errUnproven
		}
		return err
	case found.switchLSN != 0:
		return errUnproven
	case (found.isSameRun || endLSN < found.loggedLSN) && (!prefersSlot || !found.canDecode):
		return nil
	case found.canDecode:
		return r.decodeEnd(ctx)
	case found.predatesUpgrade && endLSN < found.flushLSN &&
		time.UnixMicro(r.End.Cursor.CommitMicroseconds).Sub(r.Anchor.WriteTime) < maxAnchorAge:
		if isFirstRun, err := r.isFirstRunOfBaseBackup(ctx); err != nil || isFirstRun && endLSN >= found.replayLSN {
			return cmp.Or(err, errUnproven)
		}
		// An earlier release recorded nothing about the transactions that followed its last anchor.
		if _, err = r.findForkAt(ctx, 0, found.flushLSN); errors.Is(err, ErrDiverged) {
			return errUnproven
		}
		return err
	default:
		return errUnproven
	}
}

// decodeEnd returns nil if the slot repeats the transaction of End.
func (r *attempt) decodeEnd(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := capture.NewStream(capture.Options{
		Database: r.env.GetDatabase(), Slot: r.Slot, SpoolDirectory: r.SpoolDirectory, After: r.End.Cursor,
		OnContinuity: func() { cancel(errStopReading) },
	}).Run(ctx, func([]*change.Transaction) error { return nil })
	if errors.Is(context.Cause(ctx), errStopReading) {
		return capture.DisconnectReader(context.WithoutCancel(ctx), r.connection, r.Slot)
	}
	return err
}
