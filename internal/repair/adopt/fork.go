package adopt

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// forkSearchTimeout bounds the read of the log between a copy's anchor and its fork, which are seconds apart.
const forkSearchTimeout = time.Minute

// committedQuery reports for each 32-bit transaction ID of $1 whether this server has committed it. The ID of a
// later transaction becomes one of the previous XID epoch, which has no status.
const committedQuery = `
	SELECT ARRAY(
		SELECT CASE WHEN full_xid > 2
			THEN pg_xact_status(full_xid::text::xid8) IS NOT DISTINCT FROM 'committed' ELSE false END
		FROM unnest($1::bigint[]) WITH ORDINALITY AS logged (short_xid, ordinal),
			LATERAL (SELECT last_xid - ((last_xid - short_xid) & 4294967295) AS full_xid) AS widened
		ORDER BY ordinal)
	FROM (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint - 1 AS last_xid) AS server`

var errForkFound = errors.New("the log has reached the fork")

// findStart returns the generation and the position whose rows a database with an inherited schema lagproof had when it
// was copied, or the zero value if they are unknown or not in the log. A wrong result only adds rows to the resync.
func (a *adopter) findStart(ctx context.Context, conn *pgx.Conn, isPhysical bool) (control.PositionRow, error) {
	if state, _ := a.env.Topology.Get(); state.Phase != topology.PhaseRunning {
		return control.PositionRow{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, forkSearchTimeout)
	defer cancel()
	inherited, err := control.ReadPosition(ctx, conn)
	if errors.Is(err, pgx.ErrNoRows) {
		return control.PositionRow{}, nil
	} else if err != nil {
		return control.PositionRow{}, err
	}
	head, err := a.logClient.GetHead(ctx)
	if err != nil {
		return control.PositionRow{}, err
	}
	var start control.PositionRow
	switch {
	case inherited.State == control.StateStreaming && isInLog(head, inherited.Generation, inherited.AppliedPosition):
		start = control.PositionRow{Generation: inherited.Generation, AppliedPosition: inherited.AppliedPosition}
	case inherited.State == control.StatePrimary && isPhysical:
		start, err = a.findFork(ctx, conn, head)
	}
	if _, isGap := errors.AsType[*changelog.ResyncError](err); isGap {
		return control.PositionRow{}, nil
	}
	return start, err
}

// isInLog keeps a copy from claiming a position beyond head, which would make the log store abandon its generation.
func isInLog(head changelog.Head, generation uint64, position change.Position) bool {
	return generation == head.Generation && position <= head.Position
}

// findFork reads the log from the inherited anchor, which precedes the fork, to the first transaction that a physical
// copy of the primary lacks. The log is in commit order, so the copy has exactly a prefix of it.
func (a *adopter) findFork(
	ctx context.Context,
	conn *pgx.Conn,
	head changelog.Head,
) (start control.PositionRow, err error) {
	anchor, err := readAnchor(ctx, conn)
	if err != nil || !isInLog(head, anchor.Generation, anchor.Position) {
		return start, err
	}
	forkLSN, err := a.readForkLSN(ctx, conn, anchor.Timeline)
	if err != nil {
		return start, err
	}
	start = control.PositionRow{Generation: anchor.Generation, AppliedPosition: anchor.Position}
	err = a.logClient.Follow(ctx, anchor.Position, anchor.Generation, func(fragments []*change.Transaction) error {
		xids := make([]int64, len(fragments))
		for index, fragment := range fragments {
			xids[index] = int64(fragment.XID)
		}
		var isCommitted []bool
		if err := conn.QueryRow(ctx, committedQuery, xids).Scan(&isCommitted); err != nil {
			return err
		}
		for index, fragment := range fragments {
			if fragment.Epoch != anchor.Epoch || fragment.CommitLSN >= forkLSN || !isCommitted[index] {
				return errForkFound
			}
			if !fragment.HasMore {
				start.AppliedPosition = fragment.EndPosition()
			}
		}
		return nil
	})
	if !errors.Is(err, errForkFound) {
		return start, fmt.Errorf("find the position at which the copy left the primary's history: %w", err)
	}
	return start, nil
}

// readForkLSN returns where the server left timeline. A backup that started without a promotion stays on it, and
// wrote a checkpoint at the fork; after later checkpoints the result is an upper bound.
func (a *adopter) readForkLSN(ctx context.Context, conn *pgx.Conn, timeline int32) (change.LSN, error) {
	server, err := walscan.Open(ctx, a.getDatabase())
	if err != nil && !errors.Is(err, walscan.ErrUnavailable) {
		return 0, err
	} else if err == nil && server.GetSwitchLSN(timeline) != 0 {
		return server.GetSwitchLSN(timeline), nil
	}
	var checkpointLSN uint64
	err = conn.QueryRow(ctx, "SELECT checkpoint_lsn - '0/0' FROM pg_control_checkpoint()").Scan(&checkpointLSN)
	return change.LSN(checkpointLSN), err
}
