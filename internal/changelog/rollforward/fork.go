package rollforward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
)

// statisticsDelay exceeds the time after which an idle session reports its writes, PGSTAT_IDLE_INTERVAL.
const statisticsDelay = 11 * time.Second

var (
	errStopReading = errors.New("the reader has found what it needs")
	errLaterWrites = fmt.Errorf("%w: it has accepted other writes since", ErrDiverged)
)

func isApplicationChange(row change.Change) bool {
	if row.Marker != nil {
		return row.Marker.Kind == change.MarkerDDL
	}
	return !control.IsPositionChange(row)
}

// findFork returns the position after which the log can safely be applied, or End if no application
// change is missing.
func (r *recovery) findFork(ctx context.Context, found evidence) (change.Position, error) {
	switch {
	case r.HasDivergedFollower:
		return 0, fmt.Errorf("%w: the log has continued without them", ErrDiverged)
	case r.Anchor.Generation != r.End.Generation || r.Anchor.Epoch != r.End.Epoch:
		return 0, fmt.Errorf("%w: it predates generation %d of epoch %d", ErrDiverged, r.End.Generation, r.End.Epoch)
	case found.canDecode:
		if fork, err := r.compareWithSlot(ctx); !errors.Is(err, capture.ErrContinuity) {
			return fork, err
		}
	}
	switch {
	case !found.isBehind:
		return r.End.Position, nil
	case found.switchLSN == 0:
		return 0, fmt.Errorf("%w: without its slot, its last transaction is unknown", ErrDiverged)
	}
	fork, err := r.scanLog(ctx, func(cursor capture.Cursor) bool { return cursor.CommitLSN < found.switchLSN })
	if err != nil || fork == r.End.Position {
		return fork, err
	}
	return fork, r.requireNoWritesSincePromotion(ctx, found.switchLSN)
}

// scanLog returns the end of the transactions for which isOnPrimary is true, or End if no application
// change follows them. It calls isOnPrimary once for each transaction, in order, until that returns false.
func (r *recovery) scanLog(ctx context.Context, isOnPrimary func(capture.Cursor) bool) (change.Position, error) {
	fork, isShared, previous := r.Anchor.Position, true, r.Anchor.Cursor
	err := r.readLog(ctx, fork, func(fragment *change.Transaction) error {
		cursor := capture.GetCursor(fragment)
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
	cursor               capture.Cursor
	hasApplicationChange bool
}

// compareWithSlot decodes the fenced primary's WAL after the anchor in step with the log.
func (r *recovery) compareWithSlot(ctx context.Context) (fork change.Position, err error) {
	decoded := make(chan decodedTransaction, 1024)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(decoded)
		return r.decodeSlot(ctx, decoded)
	})
	hasLaterWrites := false
	group.Go(func() (err error) {
		fork, err = r.scanLog(ctx, func(cursor capture.Cursor) bool {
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
func (r *recovery) decodeSlot(ctx context.Context, decoded chan<- decodedTransaction) error {
	barrier := control.NewMarker(change.MarkerBarrier, nil)
	if err := control.EmitMarker(ctx, r.connection, barrier); err != nil {
		return err
	}
	var current decodedTransaction
	stream := capture.NewStream(capture.Options{
		Database: r.Database, Slot: r.Slot, SpoolDirectory: r.SpoolDirectory, After: r.Anchor.Cursor,
	})
	err := stream.Run(ctx, func(batch []*change.Transaction) error {
		for _, fragment := range batch {
			if marker := fragment.GetLastMarker(); marker != nil && marker.Token == barrier.Token {
				return errStopReading
			}
			if logged := slices.DeleteFunc(fragment.Changes, control.IsPositionChange); len(logged) > 0 {
				current = decodedTransaction{
					capture.GetCursor(fragment),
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

// promotionEvidenceSQL returns whether the statistics cover the whole time since the promotion at $1, and whether there
// are signs of a write since.
//
// The statistics of a standby do not count replayed changes. A crash resets them, and its recovery then ends after $1.
// After a clean restart no recovery has run, so an earlier crash cannot be excluded. DDL leaves a row in
// lagproof.ddl_history, and TRUNCATE a new version of a row of pg_class; the anchor's row precedes the promotion.
const promotionEvidenceSQL = `
	SELECT coalesce(current_setting('track_counts')::boolean AND pg_last_wal_replay_lsn() <= $1::text::pg_lsn AND NOT EXISTS (
			SELECT FROM pg_stat_database WHERE datname = current_database() AND stats_reset > pg_postmaster_start_time()), false),
		EXISTS (SELECT FROM pg_stat_user_tables WHERE schemaname <> '` + control.SchemaName +
	`' AND n_tup_ins + n_tup_upd + n_tup_del > 0)
		OR EXISTS (SELECT FROM lagproof.ddl_history WHERE local_lsn >= $1::text::pg_lsn)
		OR EXISTS (
			SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace, lagproof.log_anchor
			WHERE ` + catalog.UserSchemaCondition +
	` AND relkind = 'r' AND age(pg_class.xmin) BETWEEN 0 AND age(log_anchor.xmin))`

// requireNoWritesSincePromotion returns nil only if the fenced primary has provably accepted no write after switchLSN.
func (r *recovery) requireNoWritesSincePromotion(ctx context.Context, switchLSN change.LSN) error {
	for _, delay := range []time.Duration{0, statisticsDelay} {
		if err := host.Sleep(ctx, delay); err != nil {
			return err
		}
		var hasCompleteStatistics, hasWrites bool
		switch err := r.connection.QueryRow(ctx, promotionEvidenceSQL, switchLSN.String()).Scan(
			&hasCompleteStatistics, &hasWrites,
		); {
		case err != nil:
			return err
		case hasWrites:
			return errLaterWrites
		case !hasCompleteStatistics:
			return fmt.Errorf(
				"%w: its statistics do not reach back to its promotion, so it may have accepted other writes",
				ErrDiverged,
			)
		}
	}
	return nil
}
