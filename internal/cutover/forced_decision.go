package cutover

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// CopyFence is the fence of one copy, as read from its database.
type CopyFence struct {
	Shard string      `json:"shard"`
	Site  string      `json:"site"`
	Fence fence.State `json:"fence,omitzero"`
	// Error is set if the fence could not be read.
	Error    string `json:"error,omitempty"`
	database postgres.Database
}

// ForcedDecision ends the latest attempt without the coordinator, from the evidence in the fences alone.
type ForcedDecision struct {
	Attempt uint64 `json:"attempt"`
	// Phase is fence.PhaseCommitted or fence.PhaseAborted, or empty if no fence has applied or awaits a decision.
	Phase  fence.Phase `json:"decision"`
	Copies []CopyFence `json:"copies"`
}

// PlanForcedDecision reads every fence and changes nothing. It needs no node.
func PlanForcedDecision(ctx context.Context, shards []config.Shard) (ForcedDecision, error) {
	var decision ForcedDecision
	for _, shard := range shards {
		for _, site := range slices.Sorted(maps.Keys(shard.Copies)) {
			decision.Copies = append(decision.Copies,
				CopyFence{Shard: shard.Name, Site: site, database: postgres.Database{DSN: shard.Copies[site]}})
		}
	}
	var group sync.WaitGroup
	for index := range decision.Copies {
		group.Go(func() {
			if err := decision.Copies[index].readFence(ctx); err != nil {
				decision.Copies[index].Error = err.Error()
			}
		})
	}
	group.Wait()
	return decision, decision.choosePhase()
}

// choosePhase commits if any copy has committed, because that copy may have accepted writes. Otherwise it aborts, unless
// a target that it could not read may have committed.
func (d *ForcedDecision) choosePhase() error {
	for _, shardCopy := range d.Copies {
		d.Attempt = max(d.Attempt, shardCopy.Fence.Attempt)
	}
	if committed := d.selectCopies(fence.PhaseCommitted); len(committed) > 0 {
		if aborted := d.selectCopies(fence.PhaseClosed, fence.PhaseAborted, fence.PhaseForced); len(aborted) > 0 {
			return rpc.Errorf(rpc.CodeRefused, "%s contradicts %s; the open copies have the latest writes, so "+
				"see \"Opening a closed fence\" in docs/cutover.md", aborted[0], committed[0])
		}
		d.Phase = fence.PhaseCommitted
		return nil
	}
	if len(d.selectCopies(fence.PhaseVoted)) > 0 {
		// Every target is ready before the first vote. An interrupted abort leaves some in PhaseForced.
		confirmed := d.selectCopies(fence.PhaseReady, fence.PhaseForced)
		for _, shardCopy := range d.Copies {
			if !slices.ContainsFunc(confirmed, func(other *CopyFence) bool {
				return other.Shard == shardCopy.Shard && other.Fence.Mode == fence.ModeReplica
			}) {
				return rpc.Errorf(rpc.CodeRefused, "a source has voted on attempt %d, and no reachable copy of shard %s is its "+
					"target, which may accept writes; make that database reachable or, if it is destroyed, run the script of "+
					"lagproof uninstall --sql on each source", d.Attempt, shardCopy.Shard)
			}
		}
	}
	// A target stays in PhaseReady after an abort, so only a source shows that the attempt is undecided.
	if len(d.selectCopies(fence.PhaseClosed, fence.PhaseVoted)) > 0 {
		d.Phase = fence.PhaseAborted
	}
	return nil
}

// selectCopies returns the copies that are in one of phases of the attempt.
func (d *ForcedDecision) selectCopies(phases ...fence.Phase) (selected []*CopyFence) {
	for index := range d.Copies {
		if shardCopy := &d.Copies[index]; shardCopy.Fence.Attempt == d.Attempt && slices.Contains(phases, shardCopy.Fence.Phase) {
			selected = append(selected, shardCopy)
		}
	}
	return selected
}

// Apply changes the reachable fences and updates Copies. It stops at the first error, and can be repeated with a new plan.
func (d *ForcedDecision) Apply(ctx context.Context) error {
	if d.Phase == "" {
		return nil
	}
	// A source reopens only when no target can commit any more.
	for _, shardCopy := range slices.Concat(d.selectCopies(fence.PhaseReady, fence.PhaseCommitted),
		d.selectCopies(fence.PhaseClosed, fence.PhaseVoted)) {
		if err := shardCopy.forceDecision(ctx, d.Phase); err != nil {
			return fmt.Errorf("record attempt %d as %s on %s: %w", d.Attempt, d.Phase, shardCopy, err)
		}
	}
	return nil
}

// ListClosedShards returns the shards of which no reachable copy has an open fence.
func (d *ForcedDecision) ListClosedShards() []string {
	isOpen := map[string]bool{}
	for _, shardCopy := range d.Copies {
		isOpen[shardCopy.Shard] = isOpen[shardCopy.Shard] || shardCopy.Fence.Mode == fence.ModeOpen
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isOpen)), func(shard string) bool { return isOpen[shard] })
}

// String describes the copy for error messages.
func (c *CopyFence) String() string {
	return fmt.Sprintf("the fence of shard %s at site %s (%s)", c.Shard, c.Site, c.Fence)
}

func (c *CopyFence) readFence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	session, err := postgres.Connect(ctx, c.database, "force-decision")
	if err != nil {
		return err
	}
	defer postgres.Close(session)
	c.Fence, err = fence.Read(ctx, session)
	return err
}

func (c *CopyFence) forceDecision(ctx context.Context, decision fence.Phase) error {
	session, err := postgres.Connect(ctx, c.database, "force-decision")
	if err != nil {
		return err
	}
	defer postgres.Close(session)
	if c.Fence.Phase == fence.PhaseCommitted {
		// The node may have stopped between the two transactions that open a target.
		return fence.PublishEpoch(ctx, session)
	}
	if _, err := fence.RunDespiteBlockers(ctx, c.database, session, func() error {
		_, err := session.Exec(ctx, fmt.Sprintf("SET synchronous_commit = on; SELECT lagproof.force_decision(%d, %s)",
			c.Fence.Attempt, postgres.QuoteLiteral(string(decision))))
		return err
	}); err != nil {
		return err
	}
	c.Fence, err = fence.Read(ctx, session)
	return err
}
