package changelog

import (
	"context"
	"errors"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/rollforward"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// SequenceHistoryEndpoint, on a replica's agent, returns its samples of the primary's sequences.
const SequenceHistoryEndpoint rpc.Endpoint[rpc.Empty, fence.SequenceHistory] = "/log/sequence-history"

// retainedAccessEndpoint, on a log store, returns the latest request of schema.RetainAccessEndpoint.
const retainedAccessEndpoint rpc.Endpoint[rpc.Empty, schema.ReceivedAccess] = "/log/retained-access"

// registerAccessEndpoints makes the store keep the primary's roles in memory. If every store of the site restarts
// together with the primary, its confirmation waits for the replicas, which then supply them.
func (s *Service) registerAccessEndpoints() {
	var retained host.Watched[schema.ReceivedAccess]
	schema.RetainAccessEndpoint.Handle(s.env.Server, func(_ context.Context, latest schema.ReceivedAccess) (rpc.Empty, error) {
		retained.Update(func(value *schema.ReceivedAccess) { *value = latest })
		return rpc.Empty{}, nil
	})
	retainedAccessEndpoint.Handle(s.env.Server, func(context.Context, rpc.Empty) (schema.ReceivedAccess, error) {
		value, _ := retained.Get()
		return value, nil
	})
}

// recoverPrimary makes sure that the primary holds the log through end, because it is the donor of the
// resync that follows.
func (l *leader) recoverPrimary(ctx context.Context, database databaseState, end segment.Point) error {
	if err := l.checkCutoverDecided(ctx, end); err != nil {
		return err
	}
	if err := rollforward.Run(ctx, l.describeRecovery(database, end)); err != nil {
		return err
	}
	return l.confirmStart(ctx)
}

// includeFollowers returns the end of the log, given that of the reachable stores. A follower may have read more of
// this epoch from a store that is now unreachable.
func (l *leader) includeFollowers(database databaseState, end segment.Point) segment.Point {
	if follower := l.getState().furthestFollower; follower.Position > database.row.AppliedPosition {
		return selectLater(end, follower)
	}
	return end
}

func (l *leader) describeRecovery(database databaseState, end segment.Point) rollforward.Options {
	if end.Epoch < database.getEpoch() {
		end = database.anchor.Point // The cutover to this site proved that it holds every earlier epoch.
	}
	diverged := l.getState().diverged
	known, _ := l.env.Topology.Get()
	epochStart, _ := known.FindEpochStart(database.getEpoch())
	return rollforward.Options{
		Database: l.env.GetDatabase(), Slot: l.slotName, SpoolDirectory: l.spoolDirectory, Config: l.env.Config,
		Logger: l.env.Logger,
		Anchor: database.anchor.Anchor, End: end, EpochStartPosition: epochStart.GetStartPosition(l.env.Node.Shard),
		HasDivergedFollower: diverged.Generation >= max(database.anchor.Generation, 1),
		ReadLog: func(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error {
			return l.readSiteLog(
				ctx, segment.Range{Generation: end.Generation, After: after, Through: end.Position}, handle,
			)
		},
		ReportWait:             func(reason error) { l.state.Update(func(state *storeState) { state.lastError = reason }) },
		ReadSequenceHistory:    l.readSequenceHistory,
		ReadReceivedClustering: l.readReceivedClustering,
		ReadReceivedAccess: func(ctx context.Context) schema.ReceivedAccess {
			return l.readReceivedAccess(ctx, database.getEpoch())
		},
	}
}

// readReceivedAccess returns the latest roles of the primary of epoch among the replicas and stores that answer.
func (s *Service) readReceivedAccess(ctx context.Context, epoch uint64) schema.ReceivedAccess {
	ctx, cancel := context.WithTimeout(ctx, SurvivorTimeout)
	defer cancel()
	var storeAnswers []rpc.Result[schema.ReceivedAccess]
	var calls sync.WaitGroup
	calls.Go(func() {
		storeAnswers = retainedAccessEndpoint.CallAll(ctx, s.env.Client, append([]config.Node{s.env.Node}, s.peers...), rpc.Empty{})
	})
	replicaAnswers := schema.ReceivedAccessEndpoint.CallAll(ctx, s.env.Client, s.listReplicaAgents(), rpc.Empty{})
	calls.Wait()
	return selectLatestAccess(epoch, storeAnswers, replicaAnswers)
}

// selectLatestAccess prefers a store at an equal version. It has the primary's own export, whereas a replica may not have
// adopted a value, or may be unable to read passwords.
func selectLatestAccess(
	epoch uint64, storeAnswers, replicaAnswers []rpc.Result[schema.ReceivedAccess],
) (latest schema.ReceivedAccess) {
	for _, answer := range slices.Concat(storeAnswers, replicaAnswers) {
		if record := answer.Response.Record; record.Epoch == epoch && record.Version > latest.Record.Version {
			latest = answer.Response
		}
	}
	return latest
}

// readSequenceHistory returns the history with the latest sample among the replicas that answer.
func (s *Service) readSequenceHistory(ctx context.Context) (latest fence.SequenceHistory) {
	ctx, cancel := context.WithTimeout(ctx, SurvivorTimeout)
	defer cancel()
	for _, answer := range SequenceHistoryEndpoint.CallAll(ctx, s.env.Client, s.listReplicaAgents(), rpc.Empty{}) {
		if answer.Response.Latest.Time.After(latest.Latest.Time) {
			latest = answer.Response
		}
	}
	return latest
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
		index := slices.IndexFunc(stores, func(store rpc.Result[description]) bool {
			return store.Response.hasNext(after)
		})
		if index < 0 {
			return segment.ErrNotStored
		}
		request := followRequest{After: after, Through: remaining.Through, IncludesUnserved: true}
		err := receiveBlocks(ctx, s.env.Client, stores[index].Node, request, func(block segment.Block) error {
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
