package rollforward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// loggedLSNSequence is NULL in a schema that its agent has not upgraded yet.
const loggedLSNSequence = "to_regclass('lagproof.logged_lsn')"

// maxAnchorAge exceeds the time for which a log store can log transactions without writing the anchor.
const maxAnchorAge = 15 * time.Second

// RecordLoggedLSN stores in the primary that it holds every transaction that committed before loggedLSN. The caller may
// log those once the WAL through recordEndLSN survives a failover.
func RecordLoggedLSN(ctx context.Context, querier postgres.Querier) (loggedLSN, recordEndLSN change.LSN, err error) {
	err = querier.QueryRow(ctx, `
		SELECT coalesce(logged_lsn, 0), CASE WHEN logged_lsn IS NULL THEN 0 ELSE (pg_current_wal_insert_lsn() - '0/0')::int8 END
		FROM setval(`+loggedLSNSequence+`, (pg_current_wal_insert_lsn() - '0/0')::int8) AS logged_lsn,
			setval(to_regclass('lagproof.logged_xid'), pg_current_xact_id()::text::int8) AS logged_xid`,
	).Scan((*uint64)(&loggedLSN), (*uint64)(&recordEndLSN))
	if err != nil {
		return 0, 0, fmt.Errorf("write lagproof.logged_lsn: %w", err)
	}
	return loggedLSN, recordEndLSN, nil
}

// ResetLoggedLSN must precede the first anchor of a slot, because the old value can belong to another server's WAL.
func ResetLoggedLSN(ctx context.Context, querier postgres.Querier) error {
	_, err := querier.Exec(ctx, "SELECT setval("+loggedLSNSequence+", 0)")
	return err
}

// evidence is what can be learned about the primary without fencing it or decoding its WAL. The zero value proves
// nothing.
type evidence struct {
	// isSameRun is set if the server that wrote the anchor is still running, and had started when End committed.
	isSameRun bool
	// loggedLSN is the value of RecordLoggedLSN that the primary holds.
	loggedLSN change.LSN
	// predatesUpgrade is set if the primary has no such value, because its state is that of an earlier release.
	predatesUpgrade bool
	// canDecode is set if the slot still covers the anchor.
	canDecode bool
	// switchLSN is where the primary left the anchor's timeline, or zero if it did not.
	switchLSN change.LSN
	// replayLSN is the end of the WAL that this run of the server replayed, if the anchor is of an earlier run. The
	// primary holds no logged transaction from there on.
	replayLSN change.LSN
	// flushLSN is the present end of the WAL.
	flushLSN change.LSN
}

func (r *recovery) collectEvidence(ctx context.Context) (found evidence, err error) {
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
			`+postgres.TimelineSQL+`, pg_sequence_last_value(`+loggedLSNSequence+`), (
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
	found.switchLSN, err = ReadSwitchLSN(ctx, r.Database, r.Anchor.Timeline, timeline)
	return found, err
}

// isFirstRunOfBaseBackup reports whether the latest recovery began with a backup_label, so that no other run has extended
// the WAL that it replayed. A recovery renames that file, and has a new checkpointer even if the postmaster survived.
func (r *recovery) isFirstRunOfBaseBackup(ctx context.Context) (isFirstRun bool, err error) {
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
func (r *recovery) proveContinuity(ctx context.Context, prefersSlot bool) error {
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
func (r *recovery) decodeEnd(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := capture.NewStream(capture.Options{
		Database: r.Database, Slot: r.Slot, SpoolDirectory: r.SpoolDirectory, After: r.End.Cursor,
		OnContinuity: func() { cancel(errStopReading) },
	}).Run(ctx, func([]*change.Transaction) error { return nil })
	if errors.Is(context.Cause(ctx), errStopReading) {
		return capture.DisconnectReader(context.WithoutCancel(ctx), r.connection, r.Slot)
	}
	return err
}

// ErrUnrelatedTimeline reports that a timeline does not descend from another.
var ErrUnrelatedTimeline = errors.New("does not descend from timeline")

// ReadSwitchLSN returns the end of the WAL that currentTimeline inherited from earlierTimeline.
func ReadSwitchLSN(
	ctx context.Context, database postgres.Database, earlierTimeline, currentTimeline int32,
) (change.LSN, error) {
	config, err := postgres.ParseConfig(database, component)
	if err != nil {
		return 0, err
	}
	config.RuntimeParams["replication"] = "database"
	connection, err := pgconn.ConnectConfig(ctx, &config.Config)
	if err != nil {
		return 0, err
	}
	defer postgres.Close(connection)
	history, err := pglogrepl.TimelineHistory(ctx, connection, currentTimeline)
	if err != nil {
		return 0, fmt.Errorf("read the history of timeline %d: %w", currentTimeline, err)
	}
	for line := range strings.Lines(string(history.Content)) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] == strconv.Itoa(int(earlierTimeline)) {
			return pglogrepl.ParseLSN(fields[1])
		}
	}
	return 0, fmt.Errorf("timeline %d %w %d", currentTimeline, ErrUnrelatedTimeline, earlierTimeline)
}
