package logstore

import (
	"context"
	"errors"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// recoverPrimary makes sure that the primary holds the log through end, because it is the donor of the
// resync that follows.
func (l *leader) recoverPrimary(ctx context.Context, database databaseState, end segment.Point) error {
	if err := l.checkCutoverDecided(ctx, end); err != nil {
		return err
	}
	return l.recoveryHandler.Recover(ctx, l.describeRecovery(database, end))
}

// includeFollowers returns the end of the log, given that of the reachable stores. A follower may have read more of
// this epoch from a store that is now unreachable.
func (l *leader) includeFollowers(database databaseState, end segment.Point) segment.Point {
	if follower := l.getState().furthestFollower; follower.Position > database.row.AppliedPosition {
		return protocol.SelectLater(end, follower)
	}
	return end
}

func (l *leader) describeRecovery(database databaseState, end segment.Point) recovery.Request {
	if end.Epoch < database.getEpoch() {
		end = database.anchor.Point // The cutover to this site proved that it holds every earlier epoch.
	}
	diverged := l.getState().diverged
	known, _ := l.env.Topology.Get()
	epochStart, _ := known.FindEpochStart(database.getEpoch())
	return recovery.Request{
		Slot: l.slotName, SpoolDirectory: l.spoolDirectory, Epoch: database.getEpoch(),
		Anchor: database.anchor.Anchor, End: end, EpochStartPosition: epochStart.GetStartPosition(l.env.Node.Shard),
		HasDivergedFollower: diverged.Generation >= max(database.anchor.Generation, 1),
		ReadLog: func(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error {
			return l.readSiteLog(
				ctx, segment.Range{Generation: end.Generation, After: after, Through: end.Position}, handle,
			)
		},
		SaveAbandoned: func(ctx context.Context, after change.Position) error {
			return l.saveAbandonedChanges(ctx, after, end.Position)
		},
		ListReplicaAgents: l.listReplicaAgents,
		ReportWait:        func(reason error) { l.state.Update(func(state *storeState) { state.lastError = reason }) },
	}
}

// checkCutoverDecided refuses a new generation while an attempt may still commit, because the target
// would leave the final position to resync.
func (l *leader) checkCutoverDecided(ctx context.Context, end segment.Point) error {
	return l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
		state, err := fence.Read(ctx, querier)
		known, _ := l.env.Topology.Get()
		if state.Mode == fence.ModeClosed || (end.IsFinal && known.Cutover.Phase == topology.CutoverPreparing) {
			return errors.New("the slot is lost; a new generation waits for the decision of the cutover in progress")
		}
		return err
	})
}

// readSiteLog passes the fragments of a range to handle, from whichever store of the site has appended them.
func (s *Service) readSiteLog(
	ctx context.Context, remaining segment.Range, handle func(*change.Transaction) error,
) error {
	var decoder segment.Decoder
	for remaining.After < remaining.Through {
		stores := s.describeStores(ctx, append([]config.Node{s.env.Node}, s.peers...), noTimeout)
		after := segment.Point{Generation: remaining.Generation, Position: remaining.After}
		index := slices.IndexFunc(stores, func(store rpc.Result[protocol.Description]) bool {
			return store.Response.HasNext(after)
		})
		if index < 0 {
			return segment.ErrNotStored
		}
		request := protocol.FollowRequest{After: after, Through: remaining.Through, IncludesUnserved: true}
		err := protocol.ReceiveBlocks(ctx, s.env.Client, stores[index].Node, request, func(block segment.Block) error {
			fragments, err := decoder.DecodeBlock(block)
			for _, fragment := range fragments {
				if err := handle(fragment); err != nil {
					return err
				}
			}
			remaining.After = block.End.Position
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
