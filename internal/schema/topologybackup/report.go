package topologybackup

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// ReportEndpoint takes the caller's topology, whose run ID a node with an empty disk lacks. It fails if the node cannot
// tell whether its database has opened in a later epoch.
const ReportEndpoint rpc.Endpoint[topology.State, Report] = "/topology/backup"

// Report is what a node and its database know.
type Report struct {
	Topology topology.State `json:"topology"`
	// Fence is zero if it was not read.
	Fence fence.State `json:"fence"`
	// IsCacheOnly is true if the node's process has never read its database, so that Topology may come from an old disk.
	IsCacheOnly bool `json:"is_cache_only,omitempty"`
}

// CollectReports advances the topology of environment with the report of each of nodes.
func CollectReports(ctx context.Context, environment *host.Environment, nodes []config.Node) []rpc.Result[Report] {
	known, _ := environment.Topology.Get()
	results := ReportEndpoint.CallAll(ctx, environment.Client, nodes, known)
	for _, result := range results {
		environment.Topology.Advance(result.Response.Topology)
	}
	return results
}

// RecoverTopology implements coordinator.RecoverFunc.
func RecoverTopology(
	ctx context.Context, environment *host.Environment, nodes []config.Node, checkAnswers func([]config.Node) error,
) error {
	reports := CollectReports(ctx, environment, nodes)
	var answeredNodes []config.Node
	for _, report := range reports {
		if report.Err == nil {
			answeredNodes = append(answeredNodes, report.Node)
		}
	}
	// A silent copy could contradict the commit.
	if err := checkAnswers(answeredNodes); err != nil {
		return err
	}
	known, _ := environment.Topology.Get()
	if known.Phase != topology.PhaseRunning {
		return nil
	}
	if committed, isRebuilt := rebuildCommit(known, reports); isRebuilt {
		environment.Logger.Info("recovered a commit from the fences", "attempt", known.Cutover.Attempt)
		environment.Topology.Advance(committed)
		known = committed
	}
	for _, report := range reports {
		// If the attempt is decided, lagproof.force_decision has contradicted the decision, which status reports.
		if copyFence := report.Response.Fence; copyFence.Epoch > known.Epoch && !known.IsDecided(copyFence.Attempt) {
			return fmt.Errorf("the fence of shard %s at site %s (%s) is ahead of epoch %d, the latest that any node "+
				"knows; start every node and database or, if their disks are lost, connect the applications to the open "+
				"copies of epoch %d and follow \"Opening a closed fence\" in docs/cutover.md",
				report.Node.Shard, report.Node.Site, copyFence, known.Epoch, copyFence.Epoch)
		}
	}
	return nil
}

// rebuildCommit returns the state that committed the preparing attempt of known, if a fence in reports has applied
// that commit and no fence contradicts it.
func rebuildCommit(known topology.State, reports []rpc.Result[Report]) (_ topology.State, isRebuilt bool) {
	attempt, isApplied := known.Cutover.Attempt, false
	finalPositions := map[string]change.Position{}
	for _, report := range reports {
		copyFence := report.Response.Fence
		if copyFence.Attempt != attempt {
			continue
		}
		switch copyFence.Phase {
		case fence.PhaseReady, fence.PhaseVoted, fence.PhaseCommitted:
			finalPositions[report.Node.Shard] = copyFence.LogEnd.Position
			isApplied = isApplied || copyFence.Phase == fence.PhaseCommitted
		case fence.PhaseClosed, fence.PhaseAborted, fence.PhaseSuperseded, fence.PhaseForced:
			return known, false
		}
	}
	if known.IsPromoting() {
		for shard, plan := range known.Promotion.Shards {
			finalPositions[shard] = plan.FinalPosition
		}
	}
	committed := known.Clone()
	committed.Revision++
	if !isApplied || committed.CommitCutover(attempt, finalPositions) != nil {
		return known, false
	}
	return committed, true
}
