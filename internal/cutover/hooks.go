package cutover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// The hooks hold and redirect the clients of an application's own pooler. A coordinator node runs the programs of its own
// configuration; no message names one. topology.State.PendingHooks outlives that node, so another finishes its work.

const (
	// hookOutputTimeout bounds the wait for a hook's output, which a child that it left behind keeps open.
	hookOutputTimeout  = 100 * time.Millisecond
	maxHookOutputBytes = 500
	// ownerProbeTimeout is how long the node of the pending hooks may be silent before another runs them.
	ownerProbeTimeout = 3 * time.Second
)

// runHook does nothing if arguments is empty. At its timeout it kills the program's process group.
func runHook(ctx context.Context, environment *host.Environment, name string, arguments []string, primarySite string) error {
	if len(arguments) == 0 {
		return nil
	}
	timeout := environment.Config.Cutover.HookTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("it exceeded cutover.hook_timeout of %s", timeout))
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...) //nolint:gosec // The operator configures the program.
	command.Env = append(os.Environ(), "LAGPROOF_PRIMARY_SITE="+primarySite)
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}, hookOutputTimeout
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	// Pdeathsig follows the thread that started the program.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := command.CombinedOutput()
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	output = bytes.TrimSpace(output)
	return fmt.Errorf("cutover.%s_hook on node %s: %w; its output ends with %q",
		name, environment.Node.Name, err, output[max(0, len(output)-maxHookOutputBytes):])
}

// recordPendingHooks precedes the pause hook.
func (e *executor) recordPendingHooks(ctx context.Context) error {
	if !e.request.RunsHooks {
		return nil
	}
	_, err := e.environment.Topology.Update(ctx, func(state *topology.State) error {
		if !state.IsPreparing(e.request.Attempt) {
			return topology.ErrAlreadyDecided
		}
		state.PendingHooks = topology.PendingHooks{
			Attempt: e.request.Attempt, PausedSite: state.PrimarySite, Node: e.environment.Node.Name,
			StaleSwitchCount: state.PendingHooks.StaleSwitchCount,
		}
		return nil
	})
	return err
}

// runPauseHook returns once the pooler's clients have no open transaction.
func (e *executor) runPauseHook(ctx context.Context) error {
	if !e.request.RunsHooks {
		return nil
	}
	e.hasRunPauseHook = true
	defer func(startTime time.Time) { e.timings.addDuration("pause_hook", "", time.Since(startTime)) }(time.Now())
	return runHook(ctx, e.environment, "pause", e.environment.Config.Cutover.PauseHook, e.state.PrimarySite)
}

// releasePooler follows the attempt, whose decision state may lack. Driver.superviseHooks repeats what fails here.
func (e *executor) releasePooler(ctx context.Context, state topology.State) {
	if !e.hasRunPauseHook {
		return
	}
	ctx, startTime := context.WithoutCancel(ctx), time.Now()
	var err error
	if state.IsDecided(e.request.Attempt) {
		err = completeHooks(ctx, e.environment, state, e.state.PrimarySite, false)
	} else {
		// A source that has not voted reopens without a quorum, and the fence of one that has refuses the writes.
		err = runHook(ctx, e.environment, "resume", e.environment.Config.Cutover.ResumeHook, state.PrimarySite)
	}
	e.timings.addDuration("resume_hook", "", time.Since(startTime))
	if err != nil {
		e.environment.Logger.Error("the pooler's clients may still be paused", "error", err)
	}
}

// completeHooks points the pooler at the primary of the decided state, and resumes it once that accepts writes. With
// mayHaveOrphan, it does so again when an earlier node's hook must have ended.
func completeHooks(ctx context.Context, environment *host.Environment, state topology.State, pausedSite string, mayHaveOrphan bool) error {
	needsSwitch := state.PrimarySite != pausedSite || state.PendingHooks.StaleSwitchCount > 0
	err := switchAndResume(ctx, environment, state, needsSwitch)
	if err == nil && mayHaveOrphan {
		if err = host.Sleep(ctx, environment.Config.Cutover.HookTimeout); err == nil {
			err = switchAndResume(ctx, environment, state, needsSwitch)
		}
	}
	recordResult := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, operationTimeout)
		defer cancel()
		_, updateErr := environment.Topology.Update(ctx, func(latest *topology.State) error {
			recordHookResult(latest, state, environment.Node.Name, needsSwitch, err)
			return nil
		})
		return updateErr
	}
	updateErr := recordResult(ctx)
	if updateErr != nil && needsSwitch {
		// Nothing else would undo a switch that has followed a later cutover.
		go retryUntilDone(ctx, recordResult) //nolint:errcheck // It fails only when the node stops.
	}
	return errors.Join(err, updateErr)
}

func switchAndResume(ctx context.Context, environment *host.Environment, state topology.State, needsSwitch bool) error {
	settings := environment.Config.Cutover
	if needsSwitch {
		if err := runHook(ctx, environment, "switch", settings.SwitchHook, state.PrimarySite); err != nil {
			return err
		}
	}
	waitContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	// One unavailable shard must not keep the clients of the others paused.
	_ = waitUntilSiteResolved(waitContext, environment.Config, environment.Client, newOutcome(state), state.PrimarySite)
	return runHook(ctx, environment, "resume", settings.ResumeHook, state.PrimarySite)
}

// recordHookResult changes latest after node has run the hooks for state.
func recordHookResult(latest *topology.State, state topology.State, node string, hasSwitched bool, failure error) {
	switch pending := &latest.PendingHooks; {
	case latest.PrimarySite != state.PrimarySite && hasSwitched:
		if !pending.IsSet() {
			*pending = topology.PendingHooks{Attempt: latest.Cutover.Attempt, PausedSite: latest.PrimarySite, Node: node}
		}
		pending.StaleSwitchCount++
	case !pending.IsSet() || pending.Attempt != state.PendingHooks.Attempt || latest.PrimarySite != state.PrimarySite:
	case failure != nil:
		pending.Failure = failure.Error()
	case pending.StaleSwitchCount == state.PendingHooks.StaleSwitchCount && pending.MayHaveOrphan == state.PendingHooks.MayHaveOrphan:
		*pending = topology.PendingHooks{}
	}
}

// superviseHooks waits for pending hooks whose node has failed at them or stopped, and completes them.
func (d *Driver) superviseHooks(ctx context.Context) error {
	store := d.environment.Topology
	observed, err := topology.WaitUntil(ctx, store, func(state topology.State) bool {
		return state.PendingHooks.IsSet() && state.IsDecided(state.Cutover.Attempt) && d.isServing(state) &&
			d.environment.Config.Cutover.HasHooks()
	})
	if err != nil {
		return err
	}
	owner, _ := d.environment.Config.FindNode(observed.PendingHooks.Node)
	d.waitUntilIdleOrSilent(ctx, owner)
	d.runningCount.Update(func(count *int) { *count++ })
	defer d.runningCount.Update(func(count *int) { *count-- })
	claimed, err := store.Update(ctx, func(state *topology.State) error {
		if state.PendingHooks != observed.PendingHooks || !state.IsDecided(state.Cutover.Attempt) {
			return topology.ErrChanged
		}
		pending := &state.PendingHooks
		pending.Node = d.environment.Node.Name
		pending.MayHaveOrphan = pending.MayHaveOrphan || pending.Failure == "" && pending.StaleSwitchCount == 0
		return nil
	})
	if errors.Is(err, topology.ErrChanged) {
		return host.Sleep(ctx, preconditionPollInterval)
	} else if err != nil {
		return err
	}
	return completeHooks(ctx, d.environment, claimed, claimed.PendingHooks.PausedSite, claimed.PendingHooks.MayHaveOrphan)
}

// waitUntilIdleOrSilent gives up on a suspended owner sooner than a call would, because the pooler's clients are waiting.
func (d *Driver) waitUntilIdleOrSilent(ctx context.Context, owner config.Node) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for host.Sleep(ctx, preconditionPollInterval) == nil {
			probeContext, cancelProbe := context.WithTimeout(ctx, ownerProbeTimeout)
			_, err := coordinator.ConfiguredSitesEndpoint.Call(probeContext, d.environment.Client, owner, rpc.Empty{})
			if cancelProbe(); err != nil {
				return
			}
		}
	}()
	// An unreachable owner counts as stopped.
	_, _ = waitIdleEndpoint.Call(ctx, d.environment.Client, owner, rpc.Empty{})
}

// waitForHooks returns once no hook of attempt is pending.
func (o *Operator) waitForHooks(ctx context.Context, attempt uint64, deadline time.Time) error {
	return retryUntilDeadline(ctx, deadline, func(ctx context.Context) error {
		state, err := o.Topology.Read(ctx)
		if err == nil && state.PendingHooks.Attempt == attempt {
			return state.PendingHooks.Check()
		}
		return err
	})
}
