package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/checker"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
)

const promotionCount = 3

// siteLoss is one loss of the primary site, the promotion of the other site with standbys, and the lost site's return.
type siteLoss struct {
	// isTargetBehind slows the target's links before the loss; otherwise those of cloud-c are slowed.
	isTargetBehind bool
	// isolationDuration is how long the primary accepts writes without its links, before it is killed.
	isolationDuration time.Duration
	// interruption, if set, hits the target site during the first `promote`.
	interruption *fault
}

func generatePromotionSchedule(seed uint64) schedule {
	random := rand.New(rand.NewPCG(seed, 5))
	plan := schedule{
		seed: seed, usesNewPostgres: seed%3 == 0, loadRate: defaultLoadRate, recoveryTimeout: defaultRecoveryTimeout,
	}
	for index := range promotionCount {
		loss := siteLoss{isTargetBehind: random.IntN(2) == 0, isolationDuration: chooseItem(random, 0, 2*time.Second)}
		if index > 0 {
			loss.interruption = &fault{
				kind: "kill", role: chooseItem(random, roleAgent, roleAgent, roleCoordinator),
				shardIndex: random.IntN(shardCount), duration: time.Second,
				delay: time.Duration(random.Int64N(int64(1500 * time.Millisecond))),
			}
		}
		plan.siteLosses = append(plan.siteLosses, loss)
	}
	return plan
}

// runAndCheckPromotions is runAndCheck for a schedule of siteLosses, whose log omits some commits of its primaries.
func (r *run) runAndCheckPromotions(ctx context.Context) result {
	startedAt := time.Now()
	outcome := result{Seed: r.schedule.seed}
	var scans checker.PromotionScans
	err := r.runSiteLosses(ctx, &scans)
	if err == nil {
		err = r.waitForMatch(ctx)
	}
	if err == nil {
		scans.Kept, err = r.readScans(ctx, r.getPrimarySite())
	}
	if err == nil {
		outcome.Violations, outcome.Coverage = checker.CheckPromotions(r.history.Writes, scans)
		err = r.compareSites(ctx)
	}
	for _, crash := range harness.FindCrashes(r.directory) {
		err = errors.Join(err, errors.New(crash))
	}
	if err != nil {
		r.logf("failed: %v\n%s", err, r.runCommand(ctx, "status").Stdout)
		violation := checker.Violation{Promise: checker.PromiseRecovery, Description: err.Error()}
		outcome.Violations = append(outcome.Violations, violation)
	}
	outcome.Seconds = time.Since(startedAt).Seconds()
	outcome.FaultCount = len(r.history.Faults) + len(r.schedule.siteLosses)
	return outcome
}

func (r *run) runSiteLosses(ctx context.Context, scans *checker.PromotionScans) (err error) {
	loadCtx, cancel := context.WithCancel(ctx)
	var loads errgroup.Group
	defer func() {
		cancel()
		err = errors.Join(err, loads.Wait())
	}()
	for index, site := range devcluster.SitesWithStandby {
		loads.Go(func() error { return r.runLoad(loadCtx, site, r.schedule.seed<<8|uint64(index)) })
	}
	if _, err := r.repeatUntilSuccess(ctx, "start"); err != nil {
		return err
	}
	for _, loss := range r.schedule.siteLosses {
		lostSite := r.getPrimarySite()
		if err := r.destroyPrimarySite(ctx, loss, scans); err != nil {
			return err
		}
		if err := r.promoteTarget(ctx, loss.interruption); err != nil {
			return err
		}
		if err := r.restoreSite(ctx, lostSite, scans); err != nil {
			return err
		}
	}
	return r.waitForWrites(ctx)
}

func (r *run) destroyPrimarySite(ctx context.Context, loss siteLoss, scans *checker.PromotionScans) error {
	lostSite, slowSite := r.getPrimarySite(), "cloud-c"
	if loss.isTargetBehind {
		slowSite = r.getCutoverTarget()
	}
	if err := r.waitForMatch(ctx); err != nil {
		return err
	}
	r.logf("losing %s after %s of isolation, with %s behind", lostSite, loss.isolationDuration, slowSite)
	err := errors.Join(r.waitForWrites(ctx),
		r.runDev(ctx, "fault", "delay", slowSite, "500ms"), host.Sleep(ctx, time.Second),
		r.runDev(ctx, "fault", "partition", lostSite), host.Sleep(ctx, loss.isolationDuration),
		r.injectSiteFault(ctx, "kill", lostSite), r.runDev(ctx, "fault", "heal"))
	for _, site := range devcluster.Sites {
		if site != lostSite {
			replicated, readErr := r.readScans(ctx, site)
			scans.Replicated, err = append(scans.Replicated, replicated...), errors.Join(err, readErr)
		}
	}
	return err
}

func (r *run) injectSiteFault(ctx context.Context, kind, site string) (err error) {
	nodes := []string{getGatewayName(site), site + "-" + roleCoordinator}
	for _, shard := range r.endpoints.Shards {
		nodes = append(nodes, shard.Copies[site].Node, shard.Copies[site].Node+standbySuffix)
	}
	for _, node := range nodes {
		err = errors.Join(err, r.runDev(ctx, "fault", kind, node))
	}
	return err
}

func (r *run) promoteTarget(ctx context.Context, interruption *fault) error {
	site, expectedEpoch := r.getCutoverTarget(), r.epoch.Load()+1
	var faults errgroup.Group
	if interruption != nil {
		planned := *interruption
		planned.site = site
		faults.Go(func() error {
			err := r.runFault(ctx, planned)
			if planned.role == roleCoordinator {
				// A restarted member trusts its disk only after it has reached both others, or after this command.
				r.restoreQuorum(ctx)
			}
			return err
		})
	}
	output, err := r.repeatUntilSuccess(ctx, "promote", "--to", site, "--accept-data-loss", "--json", "--timeout", "1m")
	if err := errors.Join(err, faults.Wait()); err != nil {
		return err
	}
	var outcome struct {
		Epoch int64 `json:"epoch"`
	}
	if json.Unmarshal([]byte(output), &outcome) != nil || outcome.Epoch != expectedEpoch {
		return fmt.Errorf("promote printed %s; expected epoch %d", output, expectedEpoch)
	}
	r.epoch.Store(expectedEpoch)
	return nil
}

func (r *run) restoreQuorum(ctx context.Context) {
	if strings.Contains(r.runCommand(ctx, "promote", "--to", r.getCutoverTarget()).Stderr, "--force-quorum") {
		r.logf("%s", r.runCommand(ctx, "region", "remove", r.getPrimarySite(), "--force-quorum"))
	}
}

// isStreaming reports whether `status` shows every copy of site as a consistent replica.
func (r *run) isStreaming(ctx context.Context, site string) bool {
	var status harness.Status
	_ = json.Unmarshal([]byte(r.runCommand(ctx, "status", "--json").Stdout), &status) // A failure lists no shard.
	return len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, func(shard harness.ShardStatus) bool {
		return shard.GetCopy(site).State != history.StateStreaming
	})
}

// restoreSite returns once site has exported its lost changes and takes part in verdicts again.
func (r *run) restoreSite(ctx context.Context, site string, scans *checker.PromotionScans) error {
	if err := r.injectSiteFault(ctx, "start", site); err != nil {
		return err
	}
	output, err := r.repeatUntilSuccess(ctx, "lost-changes")
	if err != nil {
		return err
	}
	exported, err := parseExportedScans(output)
	scans.Exported = append(scans.Exported, exported...)
	ctx, cancel := context.WithTimeout(ctx, r.schedule.recoveryTimeout)
	defer cancel()
	for err == nil && !r.isStreaming(ctx, site) {
		if host.Sleep(ctx, readInterval) != nil {
			return fmt.Errorf("site %s did not rejoin within %s", site, r.schedule.recoveryTimeout)
		}
	}
	return err
}

// repeatUntilSuccess returns the standard output of the first invocation that exits with status 0.
func (r *run) repeatUntilSuccess(ctx context.Context, arguments ...string) (string, error) {
	for startedAt := time.Now(); ; {
		result := r.runCommand(ctx, arguments...)
		elapsed := time.Since(startedAt).Round(time.Millisecond)
		r.logf("%s exited with status %d after %s: %q", arguments[0], result.ExitStatus, elapsed, result.Stderr)
		if result.ExitStatus == harness.ExitSuccess {
			return result.Stdout, nil
		}
		if elapsed > r.schedule.recoveryTimeout || host.Sleep(ctx, readInterval) != nil {
			return "", errors.New(result.String())
		}
	}
}
