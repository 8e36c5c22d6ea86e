package changelog

import (
	"context"
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/rollforward"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// recoverCutoverTarget makes a copy the primary again if it was restored to a time before the cutover to this site.
// It does nothing for any other copy. The leader then rolls it forward like any restored primary.
func (l *leader) recoverCutoverTarget(ctx context.Context) error {
	// The target records an attempt before that can commit, so the topology must be read before the fence.
	known, _ := l.env.Topology.Get()
	start, isAfterCutover := known.FindEpochStart(known.Epoch)
	if !isAfterCutover || start.Site != l.env.Node.Site {
		return nil
	}
	var state fence.State
	var row control.PositionRow
	err := l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) (err error) {
		if state, err = fence.Read(ctx, querier); err == nil {
			row, err = control.ReadPosition(ctx, querier)
		}
		return err
	})
	if errors.Is(err, fence.ErrNotInstalled) {
		return nil
	} else if err != nil || state.Mode != fence.ModeReplica || state.Attempt >= start.Attempt {
		return err
	}
	if err := l.replayCutover(ctx, known, start, row); err != nil {
		return fmt.Errorf("the primary was restored from a backup that precedes its cutover, "+
			"and is not rolled forward: %w", err)
	}
	return nil
}

func (l *leader) replayCutover(
	ctx context.Context, known topology.State, start topology.EpochStart, row control.PositionRow,
) error {
	database, end, peers, err := l.readSiteState(ctx)
	if err != nil {
		return err
	}
	siteLog := SurvivingLog(l.log.GetRanges())
	for _, peer := range peers {
		siteLog = append(siteLog, peer.Response.Ranges...)
	}
	final := segment.Point{Generation: row.Generation, Position: start.FinalPositions[l.env.Node.Shard]}
	switch {
	case row.State != control.StateStreaming:
		return fmt.Errorf("the copy is in state %s", row.State)
	case end.Epoch != start.Epoch || end.Generation != row.Generation || row.AppliedPosition > final.Position:
		return fmt.Errorf("the log stores of this site do not continue its generation %d", row.Generation)
	case siteLog.FindEnd(final.Generation, final.Position) < end.Position:
		return errors.New("no reachable log store holds every transaction since the cutover")
	}
	options := l.describeRecovery(database, end)
	options.End = final
	options.ReadLog = func(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error {
		return l.readEarlierEpochs(ctx, known, segment.Point{Generation: final.Generation, Position: after}, handle)
	}
	// The backup can have the anchor of an earlier attempt or epoch.
	final.Epoch = start.Epoch
	if err := l.lease.writeAnchor(ctx, newAnchor(final)); err != nil {
		return err
	}
	return rollforward.ReplayCutover(ctx, options, start.Epoch, start.Attempt)
}

// readEarlierEpochs passes the fragments between after and the current epoch to handle, from the log stores of the
// former primaries or from what the replicas retain.
func (s *Service) readEarlierEpochs(
	ctx context.Context, known topology.State, after segment.Point, handle func(*change.Transaction) error,
) error {
	var decoder segment.Decoder
	reader := &follower{Client: NewClient(s.env), after: after, deliver: func(_ context.Context, block segment.Block) error {
		return handleFragments(&decoder, block, handle)
	}}
	for _, start := range known.EpochStarts {
		for finalPosition := start.FinalPositions[reader.shard]; reader.after.Position < finalPosition; {
			if err := reader.fetchFromSurvivor(ctx, known.Sites, start.PreviousSite, finalPosition); err != nil {
				return err
			}
		}
	}
	return nil
}
