package repair

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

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
	if err != nil && rpc.GetCode(err) != rpc.CodeUnsupported {
		return walscan.Horizon{}, 0, markNetworkFailure(err)
	}
	if state, _ := s.env.Topology.Get(); saved.Epoch != state.Epoch || saved.Position > start.Position {
		return walscan.Horizon{}, 0, nil
	}
	return saved.Horizon, 0, nil
}
