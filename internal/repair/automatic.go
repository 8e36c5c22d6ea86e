package repair

import (
	"cmp"
	"context"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
)

const (
	minPassDelay = 50 * time.Millisecond
	// maxRetryDelay applies while rows wait for something, and maxPassDelay to rows that a repair did not fix.
	maxRetryDelay = time.Second
	maxPassDelay  = time.Minute
	// idlePassFactor keeps the passes that change nothing to a small share of the time.
	idlePassFactor = 10
)

func (s *Service) repairAutomatically(ctx context.Context) error {
	_, err := topology.WaitUntil(ctx, s.env.Topology, func(state topology.State) bool {
		return state.Phase == topology.PhaseRunning && state.PrimarySite == s.env.Node.Site
	})
	if err != nil {
		return err
	}
	// The only possible error is that the verifier has not started yet.
	_ = s.verification.UseVerifier(ctx, func(ctx context.Context, verifier *verify.Verifier) error {
		var group sync.WaitGroup
		for _, site := range verifier.GetReplicaSites() {
			group.Go(func() { s.repairReplicaAutomatically(ctx, verifier, site) })
		}
		group.Wait()
		<-ctx.Done()
		return nil
	})
	return host.Sleep(ctx, minPassDelay)
}

// repairReplicaAutomatically runs a pass whenever the replica has differences. The delay between passes
// grows for as long as the differences stay the same.
func (s *Service) repairReplicaAutomatically(ctx context.Context, verifier *verify.Verifier, site string) {
	isResyncOnly := s.env.Config.Repair.Mode == config.RepairModeManual
	getRevision := func() uint64 { return verifier.GetLedger().GetCounts().Revisions[site] }
	for delay := minPassDelay; verifier.WaitForDifferences(ctx, site, isResyncOnly) == nil; {
		revision := getRevision()
		sitePass := s.newPass(verifier, site, Request{Actor: s.env.Node.Name})
		sitePass.policy.isResyncOnly = isResyncOnly
		err := sitePass.run(ctx)
		delay = min(2*delay, maxPassDelay)
		if sitePass.result.isWaiting() || isNetworkFailure(err) {
			delay = min(delay, maxRetryDelay)
		}
		if sitePass.result.RepairedCount == 0 {
			sitePass.waitAfterIdlePass(ctx)
		}
		for endTime := time.Now().Add(delay); host.Sleep(ctx, minPassDelay) == nil && time.Now().Before(endTime); {
			if getRevision() != revision {
				delay = minPassDelay
				break
			}
		}
	}
}

// waitAfterIdlePass ends early once the localization that the pass overtook has ended.
func (p *pass) waitAfterIdlePass(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, idlePassFactor*p.scanDuration)
	defer cancel()
	for host.Sleep(ctx, minPassDelay) == nil {
		p.policy.replicas = p.verifier.GetReplicaStates()
		if p.unlocalizedRow != nil && p.isLocalized(*p.unlocalizedRow) {
			return
		}
	}
}

// unblockApplier restores the structure of a table whose damage makes the local applier fail. No checkpoint
// arrives until then, so this cannot wait for the verifier.
func (s *Service) unblockApplier(ctx context.Context) error {
	status, startTime := s.replica.GetStatus(), time.Now()
	if status.DamagedTable == (change.TableName{}) {
		return host.Sleep(ctx, maxRetryDelay)
	}
	// The digest index must know the lost rows before the applier continues, or the next checkpoint would match.
	// During the initial copy there is no index yet.
	if status.State != control.StateCopying {
		if err := s.scrub.ScrubTable(ctx, status.DamagedTable); err != nil {
			return cmp.Or(host.Sleep(ctx, maxRetryDelay), err)
		}
	}
	err := s.storage.rebuildIndexes(ctx, status.DamagedTable)
	if err == nil {
		err = s.storage.finishTable(ctx, status.DamagedTable)
	}
	return cmp.Or(host.Sleep(ctx, maxRetryDelay+idlePassFactor*time.Since(startTime)), err)
}
