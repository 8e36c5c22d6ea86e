package rollforward

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// maxAnchorAge exceeds the time for which a log store can log transactions without writing the anchor.
const maxAnchorAge = time.Minute

// evidence is what can be learned about the primary without fencing it or decoding its WAL.
type evidence struct {
	mayBeBehind bool
	// isBehind is set if no further check could clear the primary.
	isBehind bool
	// canDecode is set if the slot still covers the anchor.
	canDecode bool
	// switchLSN is where the primary left the anchor's timeline, or zero if it did not.
	switchLSN change.LSN
}

func (r *recovery) collectEvidence(ctx context.Context) (found evidence, err error) {
	if r.HasDivergedFollower {
		return evidence{mayBeBehind: true, isBehind: true}, nil
	}
	// Without an anchor, the log belongs to an earlier installation.
	if r.Anchor.WriteTime.IsZero() || r.End.Position <= r.Anchor.Position {
		return found, nil
	}
	var hasRestarted bool
	var timeline int32
	var flushedLSN uint64
	err = r.connection.QueryRow(ctx,
		"SELECT pg_postmaster_start_time() <> $1, "+postgres.TimelineSQL+", pg_current_wal_flush_lsn() - '0/0'",
		r.Anchor.ServerStartTime).Scan(&hasRestarted, &timeline, &flushedLSN)
	if err != nil {
		return found, err
	}
	slot, err := capture.ReadSlot(ctx, r.connection, r.Slot)
	if err != nil && !errors.Is(err, capture.ErrContinuity) {
		return found, err
	}
	found.canDecode = err == nil && slot.CommitLSN <= r.Anchor.Cursor.CommitLSN

	end := r.End.Cursor
	if timeline > r.Anchor.Timeline {
		found.switchLSN, err = readSwitchLSN(ctx, r.Database, r.Anchor.Timeline, timeline)
		found.isBehind = end.CommitLSN >= found.switchLSN
		found.mayBeBehind = found.isBehind
		return found, err
	}
	found.isBehind = end.CommitLSN >= change.LSN(flushedLSN) ||
		(hasRestarted && time.UnixMicro(end.CommitMicroseconds).Sub(r.Anchor.WriteTime) > maxAnchorAge)
	found.mayBeBehind = found.isBehind || found.canDecode
	return found, nil
}

// readSwitchLSN returns the end of the WAL that currentTimeline inherited from earlierTimeline.
func readSwitchLSN(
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
	return 0, fmt.Errorf("timeline %d does not descend from timeline %d", currentTimeline, earlierTimeline)
}
