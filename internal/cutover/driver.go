package cutover

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// Driver is the service of a coordinator node that runs cutover attempts, and aborts those whose
// driver has stopped.
type Driver struct {
	environment *host.Environment
	assess      AssessFunc
	// runningCount is incremented before an attempt is recorded and decremented after its last command.
	runningCount host.Watched[int]
}

// NewDriver registers the driver's endpoints.
func NewDriver(environment *host.Environment, assess AssessFunc) (*Driver, error) {
	driver := &Driver{environment: environment, assess: assess}
	runAttemptEndpoint.Handle(environment.Server, driver.runAttempt)
	dryRunEndpoint.Handle(environment.Server, driver.runDryRun)
	waitIdleEndpoint.Handle(environment.Server, func(ctx context.Context, _ rpc.Empty) (rpc.Empty, error) {
		_, err := driver.runningCount.WaitUntil(ctx, func(count int) bool { return count == 0 })
		return rpc.Empty{}, err
	})
	return driver, nil
}

// Run supervises and audits every attempt until ctx ends.
func (d *Driver) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { host.RunWithRetry(ctx, d.environment.Logger, "audit the cutover decision", d.auditDecisions) })
	group.Go(func() { host.RunWithRetry(ctx, d.environment.Logger, "readmit the lost sites", d.readmitLostSites) })
	group.Go(func() { host.RunWithRetry(ctx, d.environment.Logger, "complete the cutover's hooks", d.superviseHooks) })
	host.RunWithRetry(ctx, d.environment.Logger, "supervise the cutover attempt", d.superviseAttempt)
	return nil
}

// runAttempt aborts the attempt if the caller disconnects before the commit is sent.
func (d *Driver) runAttempt(ctx context.Context, request attemptRequest) (Outcome, error) {
	d.runningCount.Update(func(count *int) { *count++ })
	defer d.runningCount.Update(func(count *int) { *count-- })
	state, err := d.environment.Topology.Update(ctx, func(state *topology.State) error {
		if err := d.checkConfiguration(*state, request); err != nil {
			return err
		}
		state.Promotion, state.SkippedSites = request.Promotion, request.SkippedSites
		return state.BeginCutover(request.Cutover)
	})
	if err != nil {
		return Outcome{}, rpc.Errorf(rpc.CodeRefused, "begin the attempt: %v", err)
	}
	return newExecutor(d.environment, d.assess, state, request).run(ctx)
}

// isServing reports whether the migration is running, and this node's site is one of the coordinator's.
func (d *Driver) isServing(state topology.State) bool {
	return state.Phase == topology.PhaseRunning &&
		slices.Contains(coordinator.ListMemberSites(d.environment.Config, state), d.environment.Node.Site)
}

func (d *Driver) checkConfiguration(state topology.State, request attemptRequest) error {
	if err := d.checkShards(state, request); err != nil {
		return fmt.Errorf("restart node %s: %w", d.environment.Node.Name, err)
	}
	if !request.IsPromotion && request.RunsHooks != d.environment.Config.Cutover.HasHooks() {
		return fmt.Errorf("only one of the command and node %s has cutover hooks in its configuration; "+
			"give both the same file, and restart the coordinator nodes", d.environment.Node.Name)
	}
	return nil
}

// checkShards requires that the driver's configuration has the shards of the migration, and those of a promotion's plan.
func (d *Driver) checkShards(state topology.State, request attemptRequest) error {
	if plan := request.Promotion; plan != nil {
		for _, shard := range d.environment.Config.Shards {
			if _, isPlanned := plan.Shards[shard.Name]; !isPlanned {
				return fmt.Errorf("its configuration has shard %s, which the command's lacks", shard.Name)
			}
		}
		state.Shards = slices.AppendSeq(slices.Clone(state.Shards), maps.Keys(plan.Shards))
	}
	return state.CheckConfiguration(d.environment.Config)
}

// superviseAttempt waits for an attempt and aborts it if its driver becomes idle or unreachable
// before the decision. An abort is always safe, so this needs neither a lease nor a clock.
func (d *Driver) superviseAttempt(ctx context.Context) error {
	store := d.environment.Topology
	state, err := topology.WaitUntil(ctx, store, func(state topology.State) bool {
		return state.Cutover.Phase == topology.CutoverPreparing && d.isServing(state)
	})
	if err != nil {
		return err
	}
	attempt := state.Cutover.Attempt
	ctx, cancel := topology.CancelUnless(ctx, store, func(state topology.State) bool {
		return state.IsPreparing(attempt)
	})
	defer cancel()
	cause := fmt.Errorf("driver %s stopped before the decision", state.Cutover.DriverNode)
	driverNode, _ := d.environment.Config.FindNode(state.Cutover.DriverNode)
	if _, err := waitIdleEndpoint.Call(ctx, d.environment.Client, driverNode, rpc.Empty{}); err != nil {
		cause = fmt.Errorf("%w: %w", cause, err)
	}
	if _, err := abortAttempt(ctx, store, attempt, cause); !errors.Is(context.Cause(ctx), topology.ErrChanged) {
		return err
	}
	return nil
}

// auditDecisions records decisions even if the command that requested them was killed.
func (d *Driver) auditDecisions(ctx context.Context) error {
	for auditedAttempt := uint64(0); ; {
		state, err := topology.WaitUntil(ctx, d.environment.Topology, func(state topology.State) bool {
			return state.Cutover.Attempt > auditedAttempt && state.IsDecided(state.Cutover.Attempt)
		})
		if err != nil {
			return err
		}
		if err := auditDecision(ctx, d.environment.Topology, newOutcome(state)); err != nil {
			return err
		}
		auditedAttempt = state.Cutover.Attempt
	}
}

// auditDecision derives the entry's ID from the attempt, so that any number of callers create one entry.
func auditDecision(ctx context.Context, store topology.Store, outcome Outcome) error {
	entry := audit.FillDefaults(audit.Entry{
		Time: outcome.StartTime, Action: "cutover_" + string(outcome.Phase), Actor: outcome.Actor,
		Site: outcome.TargetSite,
		Details: map[string]string{
			"attempt": fmt.Sprint(outcome.Attempt), "epoch": fmt.Sprint(outcome.Epoch),
			"source_site": outcome.SourceSite,
		},
	})
	if outcome.AbortReason != "" {
		entry.Details["reason"] = outcome.AbortReason
	}
	if outcome.AllowsDirectWriters {
		entry.Details["override"] = "allow_direct_writers"
	}
	if outcome.IsPromotion {
		entry.Action, entry.Details["override"] = "promotion_"+string(outcome.Phase), "accept_data_loss"
	}
	if plan := outcome.Promotion; plan != nil {
		entry.Details["sequence_margin"], entry.Details["allows_unverified"] =
			fmt.Sprint(plan.SequenceMargin), fmt.Sprint(plan.AllowsUnverified)
		for shard, position := range outcome.FinalPositions {
			entry.Details["final_position."+shard] = fmt.Sprint(position)
		}
	}
	timePrefix, _, _ := strings.Cut(entry.ID, "-")
	entry.ID = fmt.Sprintf("%s-attempt%d", timePrefix, outcome.Attempt)
	return audit.Append(ctx, store, entry)
}
