package cutover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// uncheckedConditions are the preconditions of a cutover that need the primary.
var uncheckedConditions = []string{
	"roles, passwords and database settings that changed since the target last received them",
	"schema objects other than tables, such as functions, views, indexes and grants",
	"server settings, locale and collation versions",
	"the last changes of large objects and unlogged tables, which follow outside the log",
	"the rows of materialized views, which the log does not carry",
	"other consumers' replication slots, and clients that bypass the gateways",
}

// PromotionPreview says what a promotion keeps, and what prevents it.
type PromotionPreview struct {
	LostSite   string         `json:"lost_site"`
	TargetSite string         `json:"target_site"`
	Shards     []ShardPreview `json:"shards"`
	Blockers   []string       `json:"blockers"`
	Warnings   []string       `json:"warnings"`
	// Unchecked names the preconditions of a cutover that cannot be evaluated without the primary.
	Unchecked []string `json:"unchecked"`
}

// ShardPreview describes the survivors of one shard. Every transaction after FinalPosition is lost.
type ShardPreview struct {
	Name string `json:"name"`
	topology.ShardPromotion
	// CommitTime is that of the latest transaction that a survivor has applied on the way to FinalPosition.
	CommitTime time.Time       `json:"commit_time,omitzero"`
	Copies     []SurvivingCopy `json:"copies"`
	// Sequences does not yet account for the values that rows hold.
	Sequences []fence.SequenceAdvance `json:"sequences"`
}

// SurvivingCopy is the position of one survivor. It is exact only in control.StateStreaming.
type SurvivingCopy struct {
	Site     string          `json:"site"`
	State    control.State   `json:"state"`
	Position change.Position `json:"position"`
}

// shardPlanner collects the findings about one shard.
type shardPlanner struct {
	configuration      *config.Config
	targetSite         string
	preview            ShardPreview
	blockers, warnings []readiness.Condition
}

func (o *Operator) previewPromotion(
	ctx context.Context, state topology.State, options PromotionOptions,
) PromotionPreview {
	planners := make([]shardPlanner, len(o.Config.Shards))
	var tasks sync.WaitGroup
	for index, shard := range o.Config.Shards {
		planners[index] = shardPlanner{
			configuration: o.Config, targetSite: options.TargetSite, preview: ShardPreview{Name: shard.Name},
		}
		tasks.Go(func() { o.inspectShard(ctx, state, options, &planners[index]) })
	}
	tasks.Wait()
	preview := PromotionPreview{
		LostSite: state.PrimarySite, TargetSite: options.TargetSite, Unchecked: uncheckedConditions,
	}
	var blockers, warnings []readiness.Condition
	if state.Controls.IsPaused {
		blockers = append(blockers, readiness.Condition{
			Message: "the migration is paused, so no survivor can catch up; run lagproof resume",
		})
	}
	for _, planner := range planners {
		preview.Shards = append(preview.Shards, planner.preview)
		blockers, warnings = append(blockers, planner.blockers...), append(warnings, planner.warnings...)
	}
	preview.Blockers, preview.Warnings = readiness.FormatLines(blockers), readiness.FormatLines(warnings)
	return preview
}

func (o *Operator) inspectShard(
	ctx context.Context, state topology.State, options PromotionOptions, planner *shardPlanner,
) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	shard := planner.preview.Name
	agents := slices.DeleteFunc(o.Config.SelectNodes(config.RoleAgent, shard, ""), func(agent config.Node) bool {
		return agent.Site == state.PrimarySite || !state.IsRunningAt(agent.Site)
	})
	var log changelog.SurvivingLog
	var reachableNode string
	var isDatabaseReachable bool
	var probeError error
	var probes sync.WaitGroup
	probes.Go(func() { log = changelog.ReadSurvivingLog(ctx, o.Config, o.Client, state, shard) })
	probes.Go(func() { reachableNode = findReachablePrimaryNode(ctx, o.Config, o.Client, shard, state.PrimarySite) })
	probes.Go(func() { isDatabaseReachable, probeError = o.canReachDatabase(ctx, shard, state.PrimarySite) })
	survivorStates := survivorEndpoint.CallAll(ctx, o.Client, agents, survivorRequest{
		state.PrimarySite, options.TargetSite, options.SequenceMargin,
	})
	probes.Wait()
	isReachedBySurvivor := slices.ContainsFunc(survivorStates, func(survivor rpc.Result[survivorState]) bool {
		return survivor.Response.ReachablePrimaryNode != ""
	})
	if isDatabaseReachable || reachableNode != "" || isReachedBySurvivor {
		planner.addBlocker(state.PrimarySite,
			"the primary is reachable; use lagproof cutover, which loses nothing, "+
				"or stop every database of the site first")
	} else if probeError != nil {
		planner.addBlocker(state.PrimarySite,
			"this host cannot check whether the primary is reachable; correct its connection string or certificates: %v",
			probeError)
	}
	for _, table := range state.GetUnfencedTables(state.PrimarySite, shard) {
		planner.addWarning(state.PrimarySite, "table %s has no fence, so it accepts writes if this database runs again; "+
			"keep the clients away from it", table)
	}
	planner.planShard(log, survivorStates)
}

func (p *shardPlanner) addBlocker(site, format string, arguments ...any) {
	p.blockers = append(p.blockers, readiness.Condition{
		Shard: p.preview.Name, Site: site, Message: fmt.Sprintf(format, arguments...),
	})
}

func (p *shardPlanner) addWarning(site, format string, arguments ...any) {
	p.warnings = append(p.warnings, readiness.Condition{
		Shard: p.preview.Name, Site: site, Message: fmt.Sprintf(format, arguments...),
	})
}

func (p *shardPlanner) hasLogStore(site string) bool {
	return len(p.configuration.SelectNodes(config.RoleLogStore, p.preview.Name, site)) > 0
}

// planShard ends the epoch at the highest position that the target can reach. It performs no I/O.
func (p *shardPlanner) planShard(log changelog.SurvivingLog, survivorStates []rpc.Result[survivorState]) {
	var target survivorState
	var points []segment.Point
	for _, result := range survivorStates {
		site, survivor := result.Node.Site, result.Response
		if errors.Is(result.Err, rpc.ErrOtherProtocol) {
			p.addBlocker(site, "its agent runs another release; finish the upgrade of every surviving node (%v)", result.Err)
			continue
		}
		if result.Err != nil {
			p.addBlocker(
				site,
				"it does not answer, and may hold later transactions; restore it, "+
					"or drop a lost site with lagproof region remove (%v)",
				result.Err,
			)
			continue
		}
		p.preview.Copies = append(p.preview.Copies, SurvivingCopy{
			Site: site, State: survivor.State, Position: survivor.Position,
		})
		if survivor.HasDeviated {
			p.addWarning(site, "it has deviated from the log by a failed DDL statement or a diverged row, "+
				"and may lack transactions before its position")
		}
		for _, table := range survivor.PreservedTables {
			p.addWarning(site, "its quarantine has preserved rows of table %s, whose damaged versions the application may "+
				"have overwritten; compare them with lagproof quarantine export", table)
		}
		points = append(points, segment.Point{Generation: survivor.Generation, Position: survivor.Position})
		if site == p.targetSite {
			target = survivor
			p.checkTarget(target)
			for _, loss := range target.UndecodedLoss {
				p.addWarning(site, "%s", loss)
			}
		}
	}
	if target.State != control.StateStreaming {
		return
	}
	plan := &p.preview.ShardPromotion
	plan.Generation, plan.FinalPosition = target.Generation, log.FindEnd(target.Generation, target.Position)
	plan.NextGeneration, plan.StartPosition = log.PlanGeneration(points)
	if !slices.ContainsFunc(survivorStates, func(result rpc.Result[survivorState]) bool {
		return result.Response.ReachableEnd >= plan.FinalPosition
	}) {
		p.addBlocker(p.targetSite, "a log store of the lost site holds position %d, but no survivor reaches it; "+
			"restore that link to keep its transactions, or stop the store to lose them", plan.FinalPosition)
	}
	for _, result := range survivorStates {
		if result.Err == nil {
			p.planSurvivor(log, result.Node.Site, result.Response)
		}
	}
}

func (p *shardPlanner) checkTarget(target survivorState) {
	if !p.hasLogStore(p.targetSite) {
		p.addBlocker(p.targetSite, "no node has role log_store; promote another site, or add one to the configuration")
		return
	}
	if target.State != control.StateStreaming {
		p.addBlocker(p.targetSite, "the copy is in state %s, so it holds no position of the log; promote another site",
			target.State)
		return
	}
	for _, name := range target.UnenforcedIndexes {
		p.addBlocker(p.targetSite, unenforcedIndexFormat, name)
	}
	p.preview.Sequences = target.Sequences
	if target.SequenceSampleTime.IsZero() && len(target.Sequences) > 0 {
		p.addWarning(
			p.targetSite, "the primary's sequences were never read, so the margin follows only the stored values",
		)
	}
	for _, advance := range target.Sequences {
		if advance.IsReduced {
			p.addWarning(p.targetSite, "sequence %s has few values left, and skips only half of them", advance.Name)
		}
	}
}

func (p *shardPlanner) planSurvivor(log changelog.SurvivingLog, site string, survivor survivorState) {
	plan, isStreaming := &p.preview.ShardPromotion, survivor.State == control.StateStreaming
	end := log.FindEnd(survivor.Generation, survivor.Position)
	switch {
	case isStreaming && survivor.Generation == plan.Generation && end == plan.FinalPosition:
		if survivor.CommitTime.After(p.preview.CommitTime) {
			p.preview.CommitTime = survivor.CommitTime
		}
		return
	case isStreaming && end > plan.FinalPosition && p.hasLogStore(site):
		p.addBlocker(site, "it holds later transactions than the surviving log can bring to %s; promote %s instead",
			p.targetSite, site)
	case isStreaming && end > plan.FinalPosition:
		p.addWarning(
			site,
			"it holds later transactions than the surviving log can bring to %s; "+
				"its resync moves their rows to its quarantine",
			p.targetSite,
		)
	default:
		p.addWarning(site, "it cannot reach the final position through the log, and resyncs afterwards")
	}
	plan.ResyncSites = append(plan.ResyncSites, site)
}
