package cutover

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// A dry run is the preparation of an attempt that the topology does not record. It holds no client, and leaves only the
// gateways' connections to the target, which an attempt within a minute reuses.

const (
	// dryRunEndpoint belongs to a Driver, and tryPreparationEndpoint to a Participant.
	dryRunEndpoint         rpc.Endpoint[attemptRequest, rpc.Empty] = "/cutover/dry-run"
	tryPreparationEndpoint rpc.Endpoint[attemptRequest, rpc.Empty] = "/cutover/try-preparation"
)

// DryRun is WaitForPreconditions followed by every preparation of an attempt that delays no client.
func (o *Operator) DryRun(ctx context.Context, targetSite string, deadline time.Time) (Readiness, error) {
	for {
		result, err := o.WaitForPreconditions(ctx, targetSite, deadline)
		if err != nil || result.State.PrimarySite == targetSite {
			return result, err
		}
		driver := o.chooseDriver(ctx, result.State, targetSite)
		if _, err = dryRunEndpoint.Call(ctx, o.Client, driver, o.newRequest(result.State, targetSite, driver)); err == nil {
			return result, nil
		}
		message := "the preparation of an attempt fails: " + err.Error()
		if time.Until(deadline) < minAttemptDelay || host.Sleep(ctx, minAttemptDelay) != nil {
			result.IsReady, result.Blockers = false, []string{message}
			result.Conditions = []readiness.Condition{{Kind: readiness.KindCluster, Message: message}}
			return result, rpc.Errorf(rpc.CodeRefused, "cutover to site %s is refused:%s", targetSite, formatBlockers(result.Blockers))
		}
		o.ReportProgress(message)
	}
}

func (d *Driver) runDryRun(ctx context.Context, request attemptRequest) (rpc.Empty, error) {
	state, err := d.environment.Topology.Read(ctx)
	if err == nil {
		err = d.checkConfiguration(state, request)
	}
	if err == nil {
		// This changes only the local value.
		err = state.BeginCutover(request.Cutover)
	}
	if err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, newExecutor(d.environment, d.assess, state, request).tryPreparation(ctx)
}

func (e *executor) tryPreparation(ctx context.Context) error {
	prepareContext, cancel := context.WithTimeoutCause(ctx, prepareTimeout, errNotPrepared)
	defer cancel()
	group, groupContext := errgroup.WithContext(prepareContext)
	for _, shard := range e.shards {
		for _, agent := range []config.Node{shard.source, shard.target} {
			group.Go(func() error {
				_, err := tryPreparationEndpoint.Call(groupContext, e.environment.Client, agent, e.request)
				return err
			})
		}
	}
	e.gateways.isDryRun = true
	group.Go(func() error { return e.gateways.prepareConnections(groupContext, optionalStepTimeout) })
	if err := group.Wait(); err != nil {
		return err
	}
	// The verifiers skip sites only for a recorded attempt.
	if _, err := e.assessShards(ctx); err != nil || len(e.request.SkippedSites) > 0 {
		return err
	}
	return e.checkVerdictLatency(ctx)
}

// tryPreparation is prepareCopy without a lasting effect.
func (p *Participant) tryPreparation(ctx context.Context, request attemptRequest) (rpc.Empty, error) {
	session, err := postgres.Connect(ctx, p.environment.GetDatabase(), "dry run")
	if err != nil {
		return rpc.Empty{}, err
	}
	defer postgres.Close(session)
	if p.environment.Node.Site == request.TargetSite {
		if err := p.slotMover.tryTarget(ctx, session); err != nil {
			return rpc.Empty{}, err
		}
	}
	slotName := control.SlotPrefix + "trial_" + strings.ToLower(rand.Text())
	_, err = session.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_create_logical_replication_slot($1, 'pgoutput', true)", slotName)
	if err != nil {
		return rpc.Empty{}, fmt.Errorf("create a replication slot: %w", err)
	}
	if p.environment.Node.Site == request.TargetSite {
		// The end of the session rolls the transaction back.
		if _, err = session.Exec(ctx, "BEGIN"); err == nil {
			err = fence.WidenSequences(ctx, session, request.MaxPause)
		}
		return rpc.Empty{}, err
	}
	stopper, err := fence.NewSequenceStopper(ctx, p.environment.GetDatabase(), request.Attempt)
	if err == nil {
		stopper.Close()
	}
	return rpc.Empty{}, err
}
