package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/host"
)

// If a commit is asynchronous, or its wait for the synchronous standby is cancelled, PostgreSQL shows the transaction to
// every session and reports success. The only sign of a cancellation is a warning to that session, which any function can
// suppress. A retry through any gateway would find its row, write nothing and succeed too. So the gateway acknowledges a
// transaction that may have written only with a proof from its own connection (protocol.Proof), or after it has seen that
// the standby has every commit. Reads rely on leases. See journal/decisions/gateway-commit-proof.md.

const (
	// reportsWritesSetting makes the fence call lagproof.report_write.
	reportsWritesSetting = "lagproof.reports_writes"
	// maxStandbyWait bounds the wait for a confirmation, unless gateway.queue_timeout is shorter.
	maxStandbyWait = 30 * time.Second
	// standbyRenewalInterval is the time between the starts of two renewals of the standby lease.
	standbyRenewalInterval = upstream.StandbyLeaseDuration / 4
	// leaseIdleTimeout is how long a gateway without responses goes on renewing that lease.
	leaseIdleTimeout = 10 * time.Minute
)

func (s *Service) getStandbyTimeout() time.Duration {
	return min(s.settings.QueueTimeout, maxStandbyWait)
}

// isCoveredByLeasesLocked reports whether responses with requirement need no query.
func (s *session) isCoveredByLeasesLocked(requirement protocol.Requirement) bool {
	if requirement == protocol.NeedsNothing {
		return true
	}
	if used := &s.endpoint.shard.hasUsedLeases; !used.Load() {
		used.Store(true)
	}
	switch leases := s.server.GetLeases(); {
	case !leases.HasStandbyLease:
		// A primary whose standby was promoted confirms nothing, and its rows are stale.
		return false
	case requirement == protocol.NeedsRowLease || s.endpoint.kind == readEndpoint:
		return true
	case leases.HasNoStandby:
		// A commit during a migration still needs the check for a restore.
		return leases.Catalog != nil || !s.server.IsMigrationRunning()
	default:
		return leases.Catalog != nil && (requirement == protocol.NeedsCommitLease ||
			requirement == protocol.NeedsGuardLease && !leases.Catalog.HasDeferredTriggers)
	}
}

// confirmCommitsLocked returns an error unless the collected responses, which have requirement, may be sent. The server's
// handler calls it.
func (s *session) confirmCommitsLocked(requirement protocol.Requirement) error {
	source := s.server
	if s.machine.Commits.IsCancelled {
		// A client that reacts to the error must not find its rows under a lease that predates the commit.
		_ = s.runConfirmationLocked(func() error { return host.Sleep(s.ctx, upstream.StandbyLeaseDuration) })
		return errCommitUnconfirmed
	}
	if s.isCoveredByLeasesLocked(requirement) {
		return nil
	}
	s.service.metrics.confirmations.Inc()
	mustFlush := s.endpoint.kind == primaryEndpoint && requirement > protocol.NeedsRowLease
	err := s.runConfirmationLocked(func() error {
		ctx, cancel := context.WithTimeout(s.ctx, s.service.getStandbyTimeout())
		defer cancel()
		// This handler reads no input meanwhile, so it would miss that the connection to a lost site was closed.
		defer context.AfterFunc(source.route.lifetime, cancel)()
		return source.ConfirmCommits(ctx, mustFlush)
	})
	if err == nil {
		return nil
	} else if errors.Is(err, upstream.ErrUnpublished) {
		return protocol.NewFatalError(pgerrcode.TransactionResolutionUnknown, "%v; what this transaction wrote may reach no replica", err)
	} else if s.ctx.Err() == nil {
		s.service.env.Logger.Warn("cannot confirm that the synchronous standby holds a commit", "error", err)
	}
	return errCommitUnconfirmed
}

// needsLeases reports whether siteCopy has connections, and is the primary or the target of an announced cutover.
func (s *shard) needsLeases(siteCopy *upstream.Copy) bool {
	routing, _ := s.routing.Get()
	return (s.primary.route.Load().copy == siteCopy || routing.preparedRoute != nil && routing.preparedRoute.copy == siteCopy) &&
		siteCopy.HasConnections()
}

// renewStandbyLeases runs until ctx ends. After a failure, the sessions confirm their responses and report the error.
func (s *shard) renewStandbyLeases(ctx context.Context) {
	var lastUseTime time.Time
	for startTime := time.Now(); host.Sleep(ctx, standbyRenewalInterval-time.Since(startTime)) == nil; {
		if startTime = time.Now(); s.hasUsedLeases.Swap(false) {
			lastUseTime = startTime
		}
		var renewals sync.WaitGroup
		for _, siteCopy := range s.copies {
			if time.Since(lastUseTime) < leaseIdleTimeout && s.needsLeases(siteCopy) {
				renewals.Go(func() { _ = siteCopy.RenewStandbyLease(ctx) })
			}
		}
		renewals.Wait()
	}
}

// renewCatalogLease runs until ctx ends.
func (s *shard) renewCatalogLease(ctx context.Context, siteCopy *upstream.Copy) {
	for delay := standbyRenewalInterval; host.Sleep(ctx, delay) == nil; {
		delay = standbyRenewalInterval
		if err := siteCopy.HoldCatalogLease(ctx, func() bool { return s.needsLeases(siteCopy) }); err != nil {
			s.service.env.Logger.Debug("gateway has lost its catalog lease", "shard", s.name, "error", err)
			delay = maintenanceInterval
		}
	}
}

// FindProofOptions implements protocol.ProofSource. The caller holds the mutex.
func (s *session) FindProofOptions() (canProve, canGuard bool) {
	leases := s.server.GetLeases()
	canProve = leases.HasStandbyLease && !leases.HasNoStandby && leases.Catalog != nil && leases.Catalog.AllowsGuard
	return canProve, canProve && !leases.Catalog.HasDeferredTriggers
}

// MayDeallocate implements protocol.ProofSource.
func (s *session) MayDeallocate() bool { return s.endpoint.functionEffects.Load().Deallocates }

// terminateIfUnproven ends a session whose responses have waited too long for a Barrier.
func (s *session) terminateIfUnproven() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if barrierWaitStart := s.barrierWaitStart; !barrierWaitStart.IsZero() && time.Since(barrierWaitStart) >= s.service.getStandbyTimeout() {
		s.terminateLocked(errCommitUnconfirmed)
	}
}
