package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/coalesce"
	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// The fence refuses only writes, so a gateway that missed a cutover or a promotion would go on reading the former
// primary. It therefore admits a transaction or forwards a response only under a lease, which its poll of the fence
// renews, or after a successful check of its own.

// lease is the start of an observation of an open fence, on two clocks. The monotonic one can stop while the machine
// is suspended, and the wall clock can be set back.
type lease struct {
	monotonicStart, wallStart time.Time
}

func newLease() *lease {
	now := time.Now()
	return &lease{monotonicStart: now, wallStart: now.Round(0)}
}

// isValid is false for a nil lease.
func (l *lease) isValid(now time.Time) bool {
	return l != nil && max(now.Sub(l.monotonicStart), now.Sub(l.wallStart)) < fence.LeaseDuration
}

// fenceWatch is what a route knows about its server's fence.
type fenceWatch struct {
	lease  atomic.Pointer[lease]
	checks coalesce.Query[fence.Observation]
}

func (w *fenceWatch) hasLease() bool { return w.lease.Load().isValid(time.Now()) }

// waitForFence is upstream.Copy.WaitForFence for current, whose lease it renews or ends.
func (s *shard) waitForFence(
	ctx context.Context, current *route, decidedAttempt uint64, timeout time.Duration,
) (fence.Observation, error) {
	routing, _ := s.routing.Get()
	renewed := newLease()
	observation, err := current.copy.WaitForFence(ctx, current.epoch, decidedAttempt, timeout)
	switch {
	case err != nil:
	case !observation.IsOpen:
		current.fence.lease.Store(nil)
	// An attempt for which this gateway has prepared closes the fence only after this gateway's hold.
	case observation.PendingAttempt <= max(routing.preparedAttempt, decidedAttempt):
		current.fence.lease.Store(renewed)
	}
	return observation, err
}

// checkFence returns an observation that began after the call, and pauses current unless that IsOpen.
func (s *shard) checkFence(ctx context.Context, current *route) (fence.Observation, error) {
	return current.fence.checks.Run(ctx, func(ctx context.Context) (fence.Observation, error) {
		observation, err := s.waitForFence(ctx, current, 0, 0)
		if err == nil && !observation.IsOpen {
			s.routing.Update(func(*routingState) { current.setPaused(true) })
		}
		return observation, err
	})
}

// endLeaseAtDisconnection waits until the primary ends the gateway's own connections. It does so when it revokes its
// epoch, but may lack the privilege to end those of the clients.
func (s *shard) endLeaseAtDisconnection(ctx context.Context) {
	current := s.primary.route.Load()
	if current.copy.WaitForDisconnection(ctx, func() bool { return s.primary.route.Load() == current && current.fence.hasLease() }) {
		current.fence.lease.Store(nil)
		// A check that began earlier may renew the lease once more.
		if _, err := s.checkFence(ctx, current); err != nil {
			current.fence.lease.Store(nil)
		}
	}
}

func (s *session) observeFence(current *route) (fence.Observation, error) {
	return s.endpoint.shard.checkFence(s.ctx, current)
}

// waitForObservation repeats a failed observeFence for up to gateway.queue_timeout, while source stays open.
func (s *session) waitForObservation(source *server) (fence.Observation, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.service.settings.QueueTimeout)
	defer cancel()
	for {
		observation, err := s.observeFence(source.route)
		if err == nil || source.isClosed.Load() || host.Sleep(ctx, reconnectInterval) != nil {
			return observation, err
		}
	}
}

// confirmPrimaryLocked returns an error unless the server was the primary when it produced the collected responses.
// The server's handler calls it.
func (s *session) confirmPrimaryLocked() error {
	source, current, isSecondPhase := s.server, s.server.route, s.purpose == purposeSecondPhase
	if current.fence.hasLease() {
		return nil
	}
	return s.runConfirmationLocked(func() error {
		switch observation, err := s.waitForObservation(source); {
		case err != nil:
			return protocol.NewFatalError(pgerrcode.ConnectionFailure, "cannot confirm that site %s is still the primary; "+
				"an open transaction may or may not have committed", current.site)
		// A hold admits the end of a prepared transaction, and a cutover includes its result.
		case observation.IsSuperseded, observation.MayHaveSuccessor && !isSecondPhase:
			return protocol.NewFatalError(pgerrcode.ConnectionFailure, "another site may have replaced site %s as the primary; "+
				"an open transaction may or may not have committed", current.site)
		default:
			return nil
		}
	})
}
