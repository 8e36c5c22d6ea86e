package repair

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/rpc"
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

// getHorizon returns a horizon that the replica of the pass passed before its resync, or the zero value.
func (p *pass) getHorizon(ctx context.Context, conn *pgx.Conn) (*walscan.Horizon, error) {
	if p.horizon != nil {
		return p.horizon, nil
	}
	start, err := p.getResyncStart(ctx, p.site)
	if err != nil {
		return nil, err
	}
	horizon, err := p.readHorizon(ctx, conn, p.peer, start.Position)
	if err == nil {
		p.horizon = &horizon
	}
	return p.horizon, err
}

func (s *Service) readHorizon(
	ctx context.Context, conn *pgx.Conn, agent config.Node, start change.Position,
) (walscan.Horizon, error) {
	var openingXID uint32
	var nextXID uint64
	if err := conn.QueryRow(ctx, openingSQL, start).Scan(&openingXID, &nextXID); err == nil {
		xid := nextXID - uint64(uint32(nextXID)-openingXID)
		return walscan.Horizon{OldestXID: max(xid, maxOpeningAge+1) - maxOpeningAge}, nil
	} else if !errors.Is(err, pgx.ErrNoRows) {
		return walscan.Horizon{}, err
	}
	saved, err := verify.HorizonEndpoint.Call(ctx, s.env.Client, agent, rpc.Empty{})
	if err != nil {
		return walscan.Horizon{}, markNetworkFailure(err)
	}
	if state, _ := s.env.Topology.Get(); saved.Epoch != state.Epoch || saved.Position > start {
		return walscan.Horizon{}, nil
	}
	return s.advanceHorizon(ctx, saved, start)
}

// advanceHorizon adds to saved the transactions of the log up to start. The log continues while the primary's agent is
// down, and only that agent saves horizons.
func (s *Service) advanceHorizon(ctx context.Context, saved verify.LogHorizon, start change.Position) (walscan.Horizon, error) {
	horizon := saved.Horizon
	// An earlier release saved no generation.
	if saved.Position < start && saved.Generation != 0 {
		err := s.logClient.Follow(ctx, saved.Position, saved.Generation, func(fragments []*change.Transaction) error {
			for _, fragment := range fragments {
				if !fragment.HasMore && fragment.EndPosition() <= start {
					horizon.AddDelivered(uint32(fragment.XID), fragment.CommitLSN)
				}
				if fragment.EndPosition() >= start {
					return errStartReached
				}
			}
			return nil
		})
		if _, isGap := errors.AsType[*changelog.ResyncError](err); !isGap && !errors.Is(err, errStartReached) {
			return horizon, err
		}
	}
	if server, err := walscan.Open(ctx, s.env.GetDatabase()); err == nil && !horizon.IsDeliveredInherited(server) {
		// The server can have assigned those IDs again.
		horizon.Delivered = walscan.DeliveredTransactions{}
	}
	return horizon, nil
}
