package changelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// SurvivorTimeout is how long a node that may be lost has to answer.
const SurvivorTimeout = 2 * time.Second

// promotionStride exceeds the positions that an isolated primary can assign, even through dozens of generations.
const promotionStride = 100 * protocol.GenerationStride

// promotionGenerationCount is the number of generations that fit into promotionStride. A promotion skips them, because
// a replica that followed the isolated primary would otherwise seem to be ahead of the new one.
const promotionGenerationCount = uint64(promotionStride / (2 * protocol.GenerationStride))

var errNoSurvivingSource = errors.New("no surviving node holds the next change")

// survivingSource is a node that can provide part of the log of a lost primary.
type survivingSource struct {
	node     config.Node
	describe rpc.Endpoint[protocol.DescribeRequest, protocol.Description]
	follow   rpc.StreamEndpoint[protocol.FollowRequest]
	ranges   []segment.Range
}

// describeSources asks the agents of the other sites, and the log stores of lostSite, which may have outlived their
// database. The result receives each answer as it arrives, and is closed after the last one or SurvivorTimeout.
func describeSources(
	ctx context.Context, configuration *config.Config, client *rpc.Client, shard string, sites []string,
	lostSite string,
) <-chan survivingSource {
	var sources []survivingSource
	for _, store := range configuration.SelectNodes(config.RoleLogStore, shard, lostSite) {
		sources = append(sources, survivingSource{node: store, describe: protocol.DescribeEndpoint, follow: protocol.FollowEndpoint})
	}
	for _, agent := range configuration.SelectNodes(config.RoleAgent, shard, "") {
		if agent.Site != lostSite && slices.Contains(sites, agent.Site) {
			sources = append(sources, survivingSource{
				node: agent, describe: protocol.DescribeRetainedEndpoint, follow: protocol.FollowRetainedEndpoint,
			})
		}
	}
	answers := make(chan survivingSource, len(sources))
	go func() {
		defer close(answers)
		ctx, cancel := context.WithTimeout(ctx, SurvivorTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for _, source := range sources {
			calls.Go(func() {
				if described, err := source.describe.Call(ctx, client, source.node, protocol.DescribeRequest{}); err == nil {
					source.ranges = described.Ranges
					answers <- source
				}
			})
		}
		calls.Wait()
	}()
	return answers
}

// SurvivingLog is the part of a shard's log that is left without the primary's database.
type SurvivingLog []segment.Range

// ReadSurvivingLog asks the nodes that may hold part of it, for up to SurvivorTimeout.
func ReadSurvivingLog(
	ctx context.Context, configuration *config.Config, client *rpc.Client, state topology.State, shard string,
) (log SurvivingLog) {
	for source := range describeSources(ctx, configuration, client, shard, state.Sites, state.PrimarySite) {
		log = append(log, source.ranges...)
	}
	return log
}

// FindEnd returns the highest position that a copy at position can reach.
func (l SurvivingLog) FindEnd(generation uint64, position change.Position) change.Position {
	for {
		index := slices.IndexFunc(l, func(storedRange segment.Range) bool {
			return storedRange.HasNext(generation, position)
		})
		if index < 0 {
			return position
		}
		position = l[index].Through
	}
}

// PlanGeneration returns the number and start of a generation that follows the log, every one of known, and whatever
// the lost primary may have logged unseen.
func (l SurvivingLog) PlanGeneration(known []segment.Point) (generation uint64, start change.Position) {
	for _, storedRange := range l {
		known = append(known, segment.Point{Generation: storedRange.Generation, Position: storedRange.Through})
	}
	generation, start = protocol.PlanGeneration(known...)
	return generation + promotionGenerationCount, (start/promotionStride + 2) * promotionStride
}

// isDiscarded reports whether position lies in the range that a promotion skipped.
func isDiscarded(state topology.State, shard string, position change.Position) bool {
	return slices.ContainsFunc(state.EpochStarts, func(start topology.EpochStart) bool {
		return start.Promotion != nil && start.Promotion.Shards[shard].FinalPosition < position &&
			position <= start.GetStartPosition(shard)
	})
}

// fetchNext is fetchBlocks, except that the end of an epoch whose primary is lost comes from the survivors.
func (f *follower) fetchNext(ctx context.Context, state topology.State) error {
	ctx, cancel := topology.CancelUnless(ctx, f.env.Topology, func(next topology.State) bool {
		return !next.IsPromoting() && !state.IsPromoting() || next.Cutover == state.Cutover
	})
	defer cancel()
	err := f.fetchFromAnySource(ctx, state)
	if errors.Is(context.Cause(ctx), topology.ErrChanged) {
		return nil
	}
	return err
}

func (f *follower) fetchFromAnySource(ctx context.Context, state topology.State) error {
	if state.IsPromoting() && f.env.Node.Site != state.PrimarySite {
		plan := state.Promotion.Shards[f.shard]
		if f.after.Generation == plan.Generation && f.after.Position < plan.FinalPosition {
			return f.fetchFromSurvivor(ctx, state.Sites, state.PrimarySite, plan.FinalPosition)
		}
		<-ctx.Done()
		return ctx.Err()
	}
	start, isFound := state.FindPromotion(f.shard, f.after.Generation)
	if isFound && f.after.Position < start.FinalPositions[f.shard] {
		err := f.fetchFromSurvivor(ctx, state.Sites, start.PreviousSite, start.FinalPositions[f.shard])
		if !errors.Is(err, errNoSurvivingSource) {
			return err
		}
	}
	if site := f.env.Node.Site; f.shouldReadAhead && state.IsRunningAt(site) && site != state.PrimarySite {
		return f.readBuffer(ctx, state)
	}
	return f.fetchBlocks(ctx, state)
}

// fetchFromSurvivor reads from the first node that reports the next change.
func (f *follower) fetchFromSurvivor(
	ctx context.Context, sites []string, lostSite string, finalPosition change.Position,
) error {
	for source := range describeSources(ctx, f.env.Config, f.env.Client, f.shard, sites, lostSite) {
		if !(protocol.Description{Ranges: source.ranges}).HasNext(f.after) {
			continue
		}
		request := protocol.FollowRequest{After: f.after, Through: finalPosition, IncludesUnserved: true}
		return source.follow.Receive(ctx, f.env.Client, source.node, request, protocol.NewBlockParser(func(block segment.Block) error {
			return f.acceptBlock(ctx, source.node, block)
		}))
	}
	return fmt.Errorf("%w, at position %d of generation %d",
		errNoSurvivingSource, f.after.Position+1, f.after.Generation)
}
