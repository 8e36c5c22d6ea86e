package logstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/migrations"
)

// errNoStartPoint reports that neither the anchor nor the local log belongs to the copy's current epoch.
var errNoStartPoint = errors.New("the log has no point to continue from")

// leader is a store while it holds the lease.
type leader struct {
	*Service
	lease         *lease
	replicatedLSN change.LSN
	// abortEndLSN is the end of the last abort marker that was found behind withheld transactions.
	abortEndLSN change.LSN
	// isPrimary is the state of the copy when the current pipeline began.
	isPrimary bool
}

// databaseState is what the leader reads from its copy before it opens the slot.
type databaseState struct {
	row    control.PositionRow
	anchor anchor
	slot   change.Cursor // zero if the slot is missing or invalidated
	// mayHaveLostWAL is set if the server has no synchronous standby and restarted after the anchor was written.
	mayHaveLostWAL bool
	// These are read only on a primary.
	fence            fence.State
	isStartConfirmed bool
}

// getEpoch returns the epoch of a primary. The original source does not record epoch 1.
func (d databaseState) getEpoch() uint64 { return max(d.row.Epoch, 1) }

// getFirstEpoch returns the earliest epoch whose epoch_start marker the copy's slot may contribute to the log.
func (d databaseState) getFirstEpoch() uint64 {
	if d.row.State == control.StatePrimary {
		return d.getEpoch()
	}
	return d.row.Epoch + 1
}

// captureLog extends the log until an error occurs that another store, or a later attempt, may not have.
func (l *leader) captureLog(ctx context.Context) error {
	for {
		database, end, peers, err := l.readSiteState(ctx)
		if err != nil {
			return err
		}
		if err := l.queryLogEnd(ctx, database, peers); err != nil {
			return err
		}
		// If the other store continued another history while this one was away, this records the divergence.
		if err := l.checkHistory(database.anchor.Point); err != nil && rpc.GetCode(err) != protocol.CodeDiverged {
			return err
		}
		start, err := chooseStart(database, end)
		if err == nil {
			err = l.checkDivergence(start.Generation)
		}
		l.isPrimary = database.row.State == control.StatePrimary
		if err == nil && l.isPrimary {
			err = l.checkPrimary(ctx, database, l.includeFollowers(database, end))
		}
		if err == nil {
			err = l.runPipeline(ctx, start, database.getFirstEpoch())
			if errors.Is(err, capture.ErrContinuity) {
				var readError error // The anchor and the log have advanced meanwhile.
				if database, end, peers, readError = l.readSiteState(ctx); readError != nil {
					return readError
				}
			}
		}
		switch {
		case errors.Is(err, errReplayWithheld):
		case errors.Is(err, errNoStartPoint), errors.Is(err, capture.ErrContinuity):
			if err := l.requireLogEnd(ctx, database, peers); err != nil {
				return err
			}
			if err := l.restartLog(ctx, database, end, err); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

// readSiteState also returns the furthest tail of the reachable stores.
func (l *leader) readSiteState(
	ctx context.Context,
) (database databaseState, end segment.Point, peers []rpc.Result[protocol.Description], err error) {
	if database, err = l.readDatabaseState(ctx); err != nil {
		return database, end, nil, err
	}
	// The other store may be ahead of a primary that returned with an old disk together with this store.
	end, timeout := l.log.GetTail(), peerTimeout
	if database.mayHaveLostWAL {
		timeout = noTimeout // The call still fails if the store is unreachable.
	}
	peers = l.describeStores(ctx, l.peers, timeout)
	for _, peer := range peers {
		end = protocol.SelectLater(end, peer.Response.Tail)
	}
	return database, end, peers, nil
}

func (l *leader) readDatabaseState(ctx context.Context) (database databaseState, err error) {
	err = l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) (err error) {
		if err := requireUpgradedSchema(ctx, l.lease.connection.PgConn()); err != nil {
			return err
		}
		var hasPublication bool
		if err := querier.QueryRow(
			ctx, "SELECT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)", control.PublicationName,
		).Scan(&hasPublication); err != nil {
			return err
		} else if !hasPublication {
			return fmt.Errorf("publication %s does not exist", control.PublicationName)
		}
		if database.row, err = control.ReadPosition(ctx, querier); err != nil {
			return err
		}
		if database.anchor, err = readAnchor(ctx, querier); err != nil {
			return err
		}
		if database.row.State == control.StatePrimary {
			if database.fence, err = fence.Read(ctx, querier); err != nil {
				return err
			}
			if database.isStartConfirmed, err = fence.IsStartConfirmed(ctx, querier); err != nil {
				return err
			}
		}
		err = querier.QueryRow(ctx, "SELECT "+control.FormatMayHaveLostWAL("$1"),
			database.anchor.ServerStartTime).Scan(&database.mayHaveLostWAL)
		if err != nil {
			return err
		}
		if err := capture.DisconnectReader(ctx, querier, l.slotName); err != nil {
			return err
		}
		if database.slot, err = capture.ReadSlot(ctx, querier, l.slotName); errors.Is(err, capture.ErrContinuity) {
			return nil
		}
		return err
	})
	return database, err
}

// requireUpgradedSchema fails if schema lagproof is installed and lacks a migration of this release.
func requireUpgradedSchema(ctx context.Context, connection *pgconn.PgConn) error {
	installation, err := migrations.Load(ctx, connection)
	if err != nil || len(installation.Names) == 0 {
		return err
	}
	for _, name := range migrations.ListNames() {
		if !slices.Contains(installation.Names, name) {
			return fmt.Errorf("capture waits until this site's agent has upgraded schema lagproof, which lacks migration %s; "+
				"start that agent with this release", name)
		}
	}
	return nil
}

// chooseStart selects where to read the slot, given the furthest tail of the reachable stores.
func chooseStart(database databaseState, tail segment.Point) (anchor, error) {
	stored := database.anchor
	isPrimary := database.row.State == control.StatePrimary
	isCurrent := func(point segment.Point) bool {
		return isPrimary && point.Epoch == database.getEpoch() && point.Cursor.CommitLSN != 0
	}
	// A stale store still prefers its own tail while the slot can continue it, which leaves no gap.
	canContinueTail := tail.Position >= stored.Position || tail.Cursor.CommitLSN >= database.slot.CommitLSN
	switch {
	case isCurrent(tail) && tail.Generation >= stored.Generation && canContinueTail:
		return newAnchor(tail), nil
	case isCurrent(stored.Point) || stored.isAwaitingEpoch():
		return stored, nil
	default:
		return anchor{}, errNoStartPoint
	}
}
