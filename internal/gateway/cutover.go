package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// holdGracePeriod lets the decision that a cutover takes at its timeout arrive before the hold expires.
	holdGracePeriod = time.Second
	// fenceWaitTimeout bounds one wait for the fence, during which the monitor connection is busy.
	fenceWaitTimeout = 200 * time.Millisecond
	// disconnectDelay keeps the disconnection from the old primary out of the pause and the backlog.
	disconnectDelay = time.Second
	// backlogTimeout bounds the measurement of a release, because a transaction can stay open for any time.
	backlogTimeout      = 5 * time.Second
	backlogPollInterval = 5 * time.Millisecond
)

// routingState is the cutover input of one shard, other than the topology.
type routingState struct {
	heldAttempt  uint64
	holdDeadline time.Time
	// holdTime and releaseTime delimit the hold of heldAttempt, which queued queuedCount transactions.
	holdTime, releaseTime time.Time
	queuedCount           int
	// preparedRoute is the route that the announced cutover would switch to, or nil.
	preparedRoute *route
	preparedAt    time.Time
	// preparedAttempt is the latest attempt whose driver has reached this gateway.
	preparedAttempt uint64
}

func (r routingState) isHolding(state topology.State) bool {
	return !state.IsDecided(r.heldAttempt) && time.Now().Before(r.holdDeadline)
}

// followTopology brings the primary endpoint into line with the topology and the hold, and then blocks
// until either requires another change.
func (s *shard) followTopology(ctx context.Context) error {
	store := s.service.env.Topology
	state, topologyChanged := store.Get()
	if err := s.switchRoute(state); err != nil {
		return err
	}
	current := s.primary.route.Load()
	routing, routingChanged := s.routing.Get()
	var holdExpired <-chan time.Time
	switch {
	case state.Revision == 0:
		// This node has never seen the topology, so it cannot know the primary.
	case routing.isHolding(state):
		holdExpired = time.After(time.Until(routing.holdDeadline))
	case current.transactions.GetStatistics().IsPaused:
		return s.resumeWhenFenceIsOpen(ctx, current, state, routing.heldAttempt)
	}
	select {
	case <-topologyChanged:
		// A gateway that missed the hold still waits until the fence has reopened.
		if next, _ := store.Get(); next.Cutover != state.Cutover && next.Cutover.Phase == topology.CutoverAborted {
			current.setPaused(true)
		}
	case <-routingChanged:
	case <-holdExpired:
	case <-ctx.Done():
	}
	return nil
}

func (s *shard) findLatestEpoch(ctx context.Context) uint64 {
	return s.service.env.CatchUpWithShard(ctx, s.name).Epoch
}

// switchRoute makes the route of state's primary and epoch current. A new route starts paused.
func (s *shard) switchRoute(state topology.State) error {
	previous := s.primary.route.Load()
	if previous.hasDestination(state.PrimarySite, state.Epoch) {
		return nil
	}
	if s.copies[state.PrimarySite] == nil {
		return fmt.Errorf("primary site %q is not in this node's configuration", state.PrimarySite)
	}
	s.routing.Update(func(routing *routingState) {
		next := s.prepareRouteLocked(routing, state.PrimarySite, state.Epoch)
		next.transactions.InheritBacklog(previous.transactions)
		s.primary.route.Store(next)
		routing.preparedRoute = nil
		s.primary.recordsOpenings.Store(false)
		// The held transactions may not have entered the new route's queue by the time of the release.
		routing.queuedCount = previous.transactions.GetStatistics().WaitingCount
	})
	idleServers := previous.transactions.TakeIdle()
	time.AfterFunc(disconnectDelay, func() {
		for _, connection := range idleServers {
			connection.Close()
		}
	})
	if slices.Contains(state.LostSites, previous.site) {
		// A lost server sends no reset, so its open statements would wait for the timeout of TCP.
		previous.discard()
	} else {
		previous.close()
	}
	for _, client := range s.primary.listSessions() {
		client.endIfUnmovable()
	}
	s.service.env.Logger.Info("gateway routes to primary", "shard", s.name, "site", state.PrimarySite, "epoch", state.Epoch)
	return nil
}

func (s *shard) prepareRouteLocked(routing *routingState, site string, epoch uint64) *route {
	if prepared := routing.preparedRoute; prepared != nil {
		if prepared.hasDestination(site, epoch) {
			return prepared
		}
		prepared.discard()
	}
	routing.preparedRoute = newRoute(s, site, epoch)
	return routing.preparedRoute
}

// resumeWhenFenceIsOpen resumes current if its fence accepts its epoch and no hold after endedAttempt began meanwhile.
func (s *shard) resumeWhenFenceIsOpen(ctx context.Context, current *route, state topology.State, endedAttempt uint64) error {
	var decidedAttempt uint64
	if state.IsDecided(state.Cutover.Attempt) {
		decidedAttempt = state.Cutover.Attempt
	}
	observation, err := s.waitForFence(ctx, current, decidedAttempt, fenceWaitTimeout)
	if observation.IsOpen {
		s.routing.Update(func(routing *routingState) {
			if routing.heldAttempt == endedAttempt && routing.releaseTime.IsZero() {
				routing.releaseTime, routing.queuedCount = time.Now(), max(routing.queuedCount, current.transactions.GetStatistics().WaitingCount)
			}
			current.setPaused(routing.heldAttempt != endedAttempt)
		})
	}
	return err
}

func (s *Service) handleHold(ctx context.Context, request HoldRequest) (rpc.Empty, error) {
	if state, _ := s.env.Topology.Get(); state.IsDecided(request.Attempt) {
		return rpc.Empty{}, nil
	}
	drainTimeout := request.Timeout
	for _, served := range s.shards {
		if current := served.primary.drain.Load(); current != nil {
			drainTimeout = min(drainTimeout, served.primary.getHoldTimeout(current.roles, request.Timeout))
		}
		served.routing.Update(func(routing *routingState) {
			if request.Attempt > routing.heldAttempt {
				routing.heldAttempt, routing.holdDeadline = request.Attempt, time.Now().Add(request.Timeout+holdGracePeriod)
				routing.holdTime, routing.releaseTime, routing.queuedCount = time.Now(), time.Time{}, 0
				served.primary.route.Load().setPaused(true)
			}
		})
	}
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	return rpc.Empty{}, s.waitForOpenTransactions(ctx, drainTimeout)
}

// waitForOpenTransactions returns once no shard has a transaction.
func (s *Service) waitForOpenTransactions(ctx context.Context, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, served := range s.shards {
		current := served.primary.route.Load()
		if current.transactions.WaitUntilDrained(ctx) == nil {
			continue
		}
		served.primary.recordHoldBlockers()
		processIDs := current.listProcessIDs(func(client *session) bool { return client.hasTransactionOlderThanLocked(0) })
		err = cmp.Or(err, rpc.Errorf(rpc.CodeRefused, "transactions on shard %s did not finish within %v (server process IDs %v)",
			served.name, timeout, processIDs))
	}
	return err
}

func (s *Service) measureRelease(ctx context.Context, attempt uint64) ([]Release, error) {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	releases := make([]Release, len(s.shards))
	var tasks sync.WaitGroup
	for index, served := range s.shards {
		tasks.Go(func() {
			routing, err := served.routing.WaitUntil(ctx, func(routing routingState) bool {
				return routing.heldAttempt != attempt || !routing.releaseTime.IsZero()
			})
			if err != nil || routing.heldAttempt != attempt || routing.queuedCount == 0 {
				return
			}
			served.primary.waitForCurrentTransactions(ctx)
			releases[index] = Release{Shard: served.name, Pause: routing.releaseTime.Sub(routing.holdTime), Backlog: time.Since(routing.releaseTime)}
		})
	}
	tasks.Wait()
	return slices.DeleteFunc(releases, func(release Release) bool { return release.Shard == "" }), nil
}

// waitForCurrentTransactions returns once every short transaction of e that is now queued or open has ended, or ctx has.
func (e *endpoint) waitForCurrentTransactions(ctx context.Context) {
	numbers, roles := map[*session]uint64{}, e.sumRoleHistories()
	for _, client := range e.listSessions() {
		var isLong bool
		if client.runLocked(func() { isLong = client.runsLongTransactionsLocked(roles) }); !isLong {
			numbers[client] = client.getCurrentTransactionNumber()
		}
	}
	for client, number := range numbers {
		for number > 0 && client.getCurrentTransactionNumber() == number && ctx.Err() == nil {
			_ = host.Sleep(ctx, backlogPollInterval)
		}
	}
}

// getCurrentTransactionNumber counts from 1. It returns 0 if the session has no queued or open transaction.
func (s *session) getCurrentTransactionNumber() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isTerminated:
		return 0
	case s.isAcquiring:
		return s.transactionCount + 1
	case s.permit != nil:
		return s.transactionCount
	}
	return 0
}
