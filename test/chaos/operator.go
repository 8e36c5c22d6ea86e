package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

const originStatus = "status"

func (r *run) runCommand(ctx context.Context, arguments ...string) harness.Result {
	configPath := filepath.Join(r.directory, devcluster.ConfigFileName)
	return harness.RunProgram(ctx, r.binaryPath, slices.Concat(arguments, []string{"--config", configPath})...)
}

func (r *run) runJSONCommand(ctx context.Context, destination any, arguments ...string) error {
	result := r.runCommand(ctx, append(arguments, "--json")...)
	if err := json.Unmarshal([]byte(result.Stdout), destination); err != nil {
		return fmt.Errorf("%w: %s", err, result)
	}
	return nil
}

func (r *run) runDev(ctx context.Context, arguments ...string) error {
	result := r.runCommand(ctx, slices.Concat([]string{"dev", "--dir", r.directory}, arguments)...)
	if result.ExitStatus != harness.ExitSuccess {
		return errors.New(result.String())
	}
	return nil
}

// pollStatus records each verified position as a match, and follows the epoch.
func (r *run) pollStatus(ctx context.Context) {
	var status harness.Status
	if json.Unmarshal([]byte(r.runCommand(ctx, "status", "--json").Stdout), &status) != nil {
		return
	}
	r.updateHistory(func(h *history.History) {
		for _, shard := range status.Shards {
			r.epoch.Store(max(r.epoch.Load(), shard.Epoch))
			if shard.VerifiedPosition > 0 {
				h.Verdicts = append(h.Verdicts, history.Verdict{
					Shard: shard.Name, Position: shard.VerifiedPosition, Verdict: history.VerdictMatch,
					Origin: originStatus, At: time.Now(),
				})
			}
		}
	})
}

// getPrimarySite and getCutoverTarget rely on the two sites with standbys being primary in turn.
func (r *run) getPrimarySite() string { return devcluster.SitesWithStandby[(r.epoch.Load()+1)%2] }

func (r *run) getCutoverTarget() string { return devcluster.SitesWithStandby[r.epoch.Load()%2] }

func (r *run) runVerify(ctx context.Context, timeout time.Duration) harness.Result {
	requestedAt := time.Now()
	result := r.runCommand(ctx, "verify", "--json", "--timeout", timeout.String())
	var verification harness.Verification
	_ = json.Unmarshal([]byte(result.Stdout), &verification) // A failed command gives no verdict.
	r.updateHistory(func(h *history.History) {
		for _, shard := range verification.Shards {
			if result.ExitStatus == harness.ExitSuccess {
				shard.Verdict = history.VerdictMatch
			}
			h.Verdicts = append(h.Verdicts, history.Verdict{
				Shard: shard.Name, Position: shard.Position, Verdict: shard.Verdict, Origin: "verify",
				RequestedAt: requestedAt, At: time.Now(),
			})
		}
	})
	return result
}

func (r *run) waitForMatch(ctx context.Context) error {
	startedAt := time.Now()
	for {
		remaining := r.schedule.recoveryTimeout - time.Since(startedAt)
		result := r.runVerify(ctx, max(remaining, time.Second))
		if result.ExitStatus == harness.ExitSuccess {
			r.logf("match after %s", time.Since(startedAt).Round(time.Millisecond))
			return nil
		}
		if remaining <= 0 || host.Sleep(ctx, readInterval) != nil {
			return fmt.Errorf("no match within %s: %s", r.schedule.recoveryTimeout, result)
		}
	}
}

// acceptHistorySlot lets the slot stay that the checker reads on every copy. Without a quorum, a cutover is refused too.
func (r *run) acceptHistorySlot(ctx context.Context) {
	r.runCommand(ctx, "accept", "slot:"+devcluster.HistorySlot)
}

// acceptUnprovenRows records each acceptance, which the checker allows only after lost state.
func (r *run) acceptUnprovenRows(ctx context.Context) {
	const name = "quarantine:unproven"
	var listing struct{ Unaccepted []struct{ Name string } }
	_ = json.Unmarshal([]byte(r.runCommand(ctx, "accept", "--json").Stdout), &listing) // The cutover is then refused too.
	if slices.Contains(listing.Unaccepted, struct{ Name string }{name}) {
		r.logf("%s", r.runCommand(ctx, "accept", name))
		r.updateHistory(func(h *history.History) { h.UnprovenAcceptances = append(h.UnprovenAcceptances, time.Now()) })
	}
}

func (r *run) runCutover(ctx context.Context, timeout time.Duration, flags ...string) harness.Result {
	r.acceptHistorySlot(ctx)
	r.acceptUnprovenRows(ctx)
	cutover := history.Cutover{TargetSite: r.getCutoverTarget(), StartedAt: time.Now()}
	r.logf("cutover to %s", cutover.TargetSite)
	result := r.runCommand(ctx, append([]string{"cutover", "--to", cutover.TargetSite, "--timeout", timeout.String()}, flags...)...)
	cutover.ExitStatus, cutover.FinishedAt = result.ExitStatus, time.Now()
	r.logf("cutover exited with status %d: %q", result.ExitStatus, strings.TrimSpace(result.Stderr+result.Stdout))
	r.updateHistory(func(h *history.History) { h.Cutovers = append(h.Cutovers, cutover) })
	return result
}

func (r *run) requireCutover(ctx context.Context) error {
	r.pollStatus(ctx)
	if result := r.runCutover(ctx, r.schedule.recoveryTimeout); result.ExitStatus != harness.ExitSuccess {
		return fmt.Errorf("no cutover without faults: %s", result)
	}
	r.pollStatus(ctx)
	return nil
}
