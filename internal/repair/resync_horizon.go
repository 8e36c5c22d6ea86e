package repair

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica"
	"lagproof.dev/lagproof/internal/verify"
)

const (
	// openingSQL finds the transaction that made the copy the primary at position $1. Nothing updates that row later.
	openingSQL = `
		SELECT xmin, pg_snapshot_xmax(pg_current_snapshot())::text::bigint FROM lagproof.position
		WHERE state = 'primary' AND applied_position = $1 AND $1 > 0`
	// maxOpeningAge bounds how much older than that transaction one is that writes after it.
	maxOpeningAge = 1 << 20
)

var errStartReached = errors.New("the log has been read up to the start of the resync")

// readHorizon returns a horizon that the replica at site passed before start, or the zero value, and
// resyncEvidence.openingXID.
func (s *Service) readHorizon(
	ctx context.Context, conn *pgx.Conn, site string, start replica.ResyncStart,
) (_ walscan.Horizon, openingXID uint32, err error) {
	var nextXID uint64
	if err := conn.QueryRow(ctx, openingSQL, start.Position).Scan(&openingXID, &nextXID); err == nil {
		xid := nextXID - uint64(uint32(nextXID)-openingXID)
		return walscan.Horizon{
			OldestXID: max(xid, maxOpeningAge+1) - maxOpeningAge, Snapshot: snapshot.Snapshot{XMax: xid},
		}, openingXID, nil
	} else if !errors.Is(err, pgx.ErrNoRows) {
		return walscan.Horizon{}, 0, err
	}
	agent, _ := s.env.Config.FindAgent(s.env.Node.Shard, site)
	saved, err := verify.HorizonEndpoint.Call(ctx, s.env.Client, agent, rpc.Empty{})
	if err != nil {
		return walscan.Horizon{}, 0, markNetworkFailure(err)
	}
	if state, _ := s.env.Topology.Get(); saved.Epoch != state.Epoch || saved.Position > start.Position {
		return walscan.Horizon{}, 0, nil
	}
	horizon, err := s.advanceHorizon(ctx, saved, start)
	return horizon, 0, err
}

// advanceHorizon adds to saved the transactions of the log up to start. The log continues while the primary's agent is
// down, and only that agent saves horizons.
func (s *Service) advanceHorizon(
	ctx context.Context, saved verify.LogHorizon, start replica.ResyncStart,
) (walscan.Horizon, error) {
	horizon := saved.Horizon
	// An earlier release saved no generation.
	if saved.Position < start.Position && saved.Generation != 0 {
		err := s.logClient.Follow(ctx, saved.Position, saved.Generation, func(fragments []*change.Transaction) error {
			for _, fragment := range fragments {
				if !fragment.HasMore && fragment.EndPosition() <= start.Position {
					horizon.AddDelivered(uint32(fragment.XID), fragment.CommitLSN, fragment.CommitTime)
					if logged, isFound := horizon.FindLoggedSnapshot(fragment); isFound {
						horizon.SetSnapshot(logged.Snapshot, logged.Open)
					}
				}
				if fragment.EndPosition() >= start.Position {
					return errStartReached
				}
			}
			return nil
		})
		if _, isGap := errors.AsType[*changelog.ResyncError](err); !isGap && !errors.Is(err, errStartReached) {
			return horizon, err
		}
		if last := horizon.Delivered.LastTime; !last.IsZero() && start.CommitTime.Sub(last) > walscan.MaxHorizonAge {
			return walscan.Horizon{}, nil
		}
	}
	if server, err := walscan.Open(ctx, s.env.GetDatabase()); err == nil && !horizon.IsDeliveredInherited(server) {
		// The server can have assigned those IDs again.
		horizon = saved.Horizon
		horizon.Delivered = walscan.DeliveredTransactions{}
	}
	return horizon, nil
}
