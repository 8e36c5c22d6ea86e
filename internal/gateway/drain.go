package gateway

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// A cutover holds in two stages. The drain holds only the transactions that would make the hold of all sessions long:
// those of sessions that run long ones, DDL, which the pause would have to check, and those that have blocked an earlier
// hold, as the outer one of a client's two overlapping transactions does. All others continue until those have ended.

const (
	// MaxDrainDuration is the age up to which a drain waits for a transaction of a session that runs long ones.
	MaxDrainDuration = 20 * time.Second
	// drainLifetime ends a drain whose gateway learns neither of a hold nor of a decision.
	drainLifetime     = time.Minute
	drainPollInterval = 20 * time.Millisecond
	// futileHoldTimeout replaces the timeout of a hold that probably waits for a transaction which outlasts it.
	futileHoldTimeout = 400 * time.Millisecond
)

// drain is the first stage of the hold of one attempt on one endpoint.
type drain struct {
	attempt uint64
	roles   roleHistories
	// openings, unless it is empty, selects the blockers of an earlier hold in place of their sessions.
	openings map[opening]bool
	// precedesHold is DrainRequest.PrecedesHold.
	precedesHold atomic.Bool
	// lifetime ends when the held sessions may request a permit.
	lifetime context.Context
	end      context.CancelFunc
}

// runsLongTransactionsLocked reports whether the session or its role does.
func (s *session) runsLongTransactionsLocked(roles roleHistories) bool {
	return s.history.isMostlyLong() || roles[s.getRole()].isMostlyLong()
}

// holdBlockers describes the transactions that were waiting for their clients when recent holds failed.
type holdBlockers struct {
	// openings is never modified. It is empty if each of their sessions runs only one kind of transaction, so that
	// the sessions identify them.
	openings   map[opening]bool
	recordTime time.Time
	// failureTime is when a drain of openings last timed out, because the inner transactions have the same ones.
	failureTime time.Time
}

func (s *session) isDrainedFirstLocked(current *drain) bool {
	switch {
	case s.runsLongTransactionsLocked(current.roles), s.opensWithSchemaChange, s.history.mostlyChangesSchema(),
		current.roles[s.getRole()].mostlyChangesSchema():
		return true
	case !current.precedesHold.Load():
		return false
	case len(current.openings) > 0:
		return current.openings[s.opening]
	}
	return time.Since(s.blockedHoldTime) < evidenceLifetime
}

// findDrainLocked returns the drain that holds the session's next transaction, or nil.
func (s *session) findDrainLocked() *drain {
	if current := s.endpoint.drain.Load(); current != nil && s.isDrainedFirstLocked(current) {
		return current
	}
	return nil
}

// waitForDrainEnd returns an error if the statement is cancelled or the session ends.
func (s *session) waitForDrainEnd() error {
	if s.endpoint.drain.Load() == nil {
		return nil
	}
	var current *drain
	s.runLocked(func() {
		current = s.findDrainLocked()
		s.isWaitingForDrain = current != nil
	})
	if current == nil {
		return nil
	}
	defer s.runLocked(func() { s.isWaitingForDrain = false })
	return s.waitInterruptibly(current.lifetime)
}

// needsDrain reports whether a transaction of e has been long, has changed the schema or has blocked a hold.
func (e *endpoint) needsDrain() bool {
	isNeeded := len(e.listBlockingOpenings()) > 0
	for _, history := range e.sumRoleHistories() {
		isNeeded = isNeeded || history.longCount+history.schemaChangeCount > 0
	}
	for _, client := range e.listSessions() {
		client.runLocked(func() { isNeeded = isNeeded || time.Since(client.blockedHoldTime) < evidenceLifetime })
	}
	return isNeeded
}

func (s *Service) handleDrain(ctx context.Context, request DrainRequest) (rpc.Empty, error) {
	var tasks errgroup.Group
	for _, served := range s.shards {
		current := served.beginDrain(request.Attempt)
		current.precedesHold.Store(request.PrecedesHold)
		tasks.Go(func() error { return served.primary.waitUntilDrained(ctx, current, request.MaxPause) })
	}
	return rpc.Empty{}, tasks.Wait()
}

// beginDrain returns the drain of attempt, which lasts until its hold or its decision.
func (s *shard) beginDrain(attempt uint64) *drain {
	if current := s.primary.drain.Load(); current != nil && current.attempt >= attempt {
		return current
	}
	created := &drain{attempt: attempt, roles: s.primary.sumRoleHistories(), openings: s.primary.listBlockingOpenings()}
	created.lifetime, created.end = context.WithTimeout(context.Background(), drainLifetime)
	s.primary.drain.Store(created)
	go func() {
		defer s.primary.drain.CompareAndSwap(created, nil)
		defer created.end()
		for {
			state, topologyChanged := s.service.env.Topology.Get()
			routing, routingChanged := s.routing.Get()
			if state.IsDecided(attempt) || routing.heldAttempt >= attempt || created.lifetime.Err() != nil {
				return
			}
			select {
			case <-topologyChanged:
			case <-routingChanged:
			case <-created.lifetime.Done():
			}
		}
	}()
	return created
}

// waitUntilDrained returns once no session that current holds has a transaction. It waits for one that has only
// blocked a hold for at most maxPause: if it is still open then, it waits for a held session itself.
func (e *endpoint) waitUntilDrained(ctx context.Context, current *drain, maxPause time.Duration) error {
	for startTime := time.Now(); current.lifetime.Err() == nil; {
		var isBusy, isOverdue bool
		for _, client := range e.listSessions() {
			client.runLocked(func() {
				if client.isDrainedFirstLocked(current) && (client.permit != nil || client.isAcquiring && !client.isWaitingForDrain) {
					timeout := maxPause
					if client.runsLongTransactionsLocked(current.roles) {
						timeout = max(maxPause, MaxDrainDuration)
					}
					isBusy, isOverdue = true, isOverdue || time.Since(startTime) > timeout
				}
			})
		}
		if !isBusy {
			return nil
		}
		if isOverdue {
			return e.abandonDrain(current, time.Since(startTime))
		}
		if err := host.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// abandonDrain releases the held sessions, and forgets the evidence by which it chose the blockers of a hold. It returns the attempt's error.
func (e *endpoint) abandonDrain(current *drain, duration time.Duration) error {
	processIDs := e.route.Load().listProcessIDs(func(client *session) bool {
		return client.permit != nil && client.isDrainedFirstLocked(current)
	})
	e.discountStalls()
	current.end()
	if len(current.openings) > 0 && current.precedesHold.Load() {
		e.mutex.Lock()
		e.blockers = holdBlockers{failureTime: time.Now()}
		e.mutex.Unlock()
	} else {
		for _, client := range e.listSessions() {
			client.runLocked(func() { client.blockedHoldTime = time.Time{} })
		}
	}
	return rpc.Errorf(rpc.CodeRefused, "transactions on shard %s did not finish within %v (server process IDs %v)",
		e.shard.name, duration.Round(time.Second), processIDs)
}

// getHoldTimeout returns how long the hold of all sessions waits for their transactions.
func (e *endpoint) getHoldTimeout(roles roleHistories, maxPause time.Duration) (timeout time.Duration) {
	timeout = maxPause
	for _, client := range e.listSessions() {
		client.runLocked(func() {
			if client.history.getRecentLongDuration() > maxPause && !client.runsLongTransactionsLocked(roles) {
				timeout = min(maxPause, futileHoldTimeout)
			}
		})
	}
	return timeout
}

// recordHoldBlockers makes the next drain hold the open transactions' sessions or openings, unless they may be long ones
// of a session that mostly runs short ones.
func (e *endpoint) recordHoldBlockers() {
	e.discountStalls()
	openings := e.listBlockingOpenings()
	needsOpenings := len(openings) > 0
	for _, client := range e.listSessions() {
		client.runLocked(func() {
			if client.permit != nil && client.machine.Requests.IsEmpty() && client.history.count > 0 && client.history.longCount == 0 {
				client.blockedHoldTime, openings[client.opening] = time.Now(), true
				needsOpenings = needsOpenings || client.hasMixedOpenings
			}
		})
	}
	delete(openings, noOpening)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if needsOpenings && time.Since(e.blockers.failureTime) > evidenceLifetime {
		e.blockers.openings, e.blockers.recordTime = openings, time.Now()
	}
}

// discountStalls keeps a transaction that has been waiting for a held one of its client from counting as long.
func (e *endpoint) discountStalls() {
	for _, client := range e.listSessions() {
		client.runLocked(func() {
			if client.permit != nil && client.machine.Requests.IsEmpty() {
				client.stallEndTime = time.Now()
			}
		})
	}
}

// listBlockingOpenings returns a new map.
func (e *endpoint) listBlockingOpenings() map[opening]bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	openings := map[opening]bool{}
	if time.Since(e.blockers.recordTime) < evidenceLifetime {
		maps.Copy(openings, e.blockers.openings)
	}
	return openings
}
