package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/gateway/pool"
	"lagproof.dev/lagproof/internal/gateway/protocol"
)

// A session moves in up to four steps, each of which does only what the earlier ones left:
//
//  1. prepare opens the successor and replays the session's state, while transactions run.
//  2. While the copies match, the channels of each session that has run since are compared, so that LISTEN precedes the
//     target's first write.
//  3. The state of those sessions is replayed again, while the cutover is being decided. The release does not wait for that.
//  4. moveTo replaces the connection once the target's fence is open.

const (
	// maxConcurrentMoves bounds the sessions of one shard that the gateway works on in the background.
	maxConcurrentMoves = 64
	// The next two replace it in step 3. A read of a local source waits only for processors, and further ones would delay
	// those of the released sessions. A read of a remote one takes a wide-area round trip.
	maxLocalReplays  = 8
	maxRemoteReplays = 256
	// claimTimeout is how long background work waits for a session's open transaction.
	claimTimeout = time.Second
)

func newUnmovableError(moveBlockers ...string) error {
	return protocol.NewFatalError(pgerrcode.AdminShutdown,
		"terminating connection because the primary changed and this session cannot move: it has %s",
		strings.Join(moveBlockers, ", "))
}

// forEachSession calls visit concurrently for each session of e. It returns the first error of a session that is
// neither busy nor ended.
func (e *endpoint) forEachSession(ctx context.Context, visit func(context.Context, *session) error) error {
	return e.forEachSessionWithLimit(ctx, maxConcurrentMoves, visit)
}

// forEachSessionWithLimit is forEachSession with up to limit calls at a time, or with any number if that is negative.
func (e *endpoint) forEachSessionWithLimit(ctx context.Context, limit int, visit func(context.Context, *session) error) error {
	tasks, groupContext := errgroup.WithContext(ctx)
	tasks.SetLimit(limit)
	for _, client := range e.listWaitingSessionsFirst() {
		tasks.Go(func() error {
			if groupContext.Err() != nil {
				return ctx.Err()
			}
			waitContext, cancel := context.WithTimeout(groupContext, claimTimeout)
			defer cancel()
			err := client.runRecovering(func() error { return visit(waitContext, client) })
			if client.ctx.Err() == nil && !errors.Is(err, errSessionBusy) {
				return err
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (e *endpoint) listWaitingSessionsFirst() []*session {
	var waiting, others []*session
	for _, client := range e.listSessions() {
		client.runLocked(func() {
			if client.isAcquiring {
				waiting = append(waiting, client)
			} else {
				others = append(others, client)
			}
		})
	}
	return append(waiting, others...)
}

// prepareSuccessor is step 1 if mayListen, and otherwise step 3. It fails only if the target refuses the connection.
func (s *session) prepareSuccessor(waitContext context.Context, target *route, mayListen bool) error {
	s.moveMutex.Lock()
	defer s.moveMutex.Unlock()
	if target.isClosed.Load() || s.getRoute() == target {
		return nil
	}
	isNew, err := s.openSuccessor(target)
	if failure, isUnmovable := errors.AsType[defaultsError](err); isUnmovable {
		s.runLocked(func() { s.observations.moveBlockers = []string{failure.moveBlocker} })
		return nil
	} else if err != nil {
		return err
	}
	if isNew {
		// The login may have taken all of the time.
		var cancel context.CancelFunc
		waitContext, cancel = context.WithTimeout(s.ctx, claimTimeout)
		defer cancel()
	}
	switch err := s.updateSuccessor(waitContext, mayListen); {
	case isNew && mayListen:
		if err == nil {
			s.successor.warmCaches(s.ctx, s.getRoute())
		} else {
			s.successor.readIdleTimeout(s.ctx)
		}
		s.startKeepalives(s.successor)
	case err == nil && !mayListen:
		_ = s.successor.replayUnnamed(s.ctx, s.getRoute())
	}
	return nil
}

// prepareChannels is step 2. If the channels are unknown, step 4 ends a session that has others.
func (s *session) prepareChannels(waitContext context.Context, target *route) error {
	if s.hasOtherChannels(waitContext, target) {
		return s.prepareSuccessor(waitContext, target, true)
	}
	return nil
}

// hasOtherChannels reports whether the session is known to listen on other channels than its successor.
func (s *session) hasOtherChannels(waitContext context.Context, target *route) bool {
	s.moveMutex.Lock()
	defer s.moveMutex.Unlock()
	next := &successor{}
	if s.hasSuccessor(target) {
		next = s.successor
	}
	if next.channelCheckCount == s.getTransactionCount() {
		return false
	}
	var isSame bool
	err := s.claimServer(waitContext, func(attached *server) error {
		rows, err := attached.queryRows(s.ctx, channelsSQL)
		if isSame = slices.Equal(selectNames(rows, "channel"), next.state.channels); isSame && err == nil {
			next.channelCheckCount = s.getTransactionCount()
		}
		return err
	})
	return err == nil && !isSame
}

func (s *session) getTransactionCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.transactionCount
}

// moveTo is step 4. A *clientError has ended the session; after another error the move can be repeated.
func (s *session) moveTo(waitContext context.Context, target *route) error {
	s.moveMutex.Lock()
	defer s.moveMutex.Unlock()
	source := s.getRoute()
	if target.isClosed.Load() {
		return pool.ErrClosed
	} else if source == target {
		return nil
	}
	err := s.completeSuccessor(waitContext, source, target)
	if err == nil {
		err = s.claimServer(waitContext, s.replaceServer)
	}
	if failure := protocol.FindError(err); failure != nil {
		s.terminate(failure)
	}
	return err
}

func (s *session) completeSuccessor(waitContext context.Context, source, target *route) error {
	if _, err := s.openSuccessor(target); err != nil {
		return err
	}
	if err := s.updateSuccessor(waitContext, false); err != nil {
		return err
	}
	return s.successor.replayUnnamed(s.ctx, source)
}

// replaceServer exchanges the claimed connection for the successor, unless the session has used it again.
func (s *session) replaceServer(previous *server) error {
	next := s.successor
	if len(next.state.channels) > 0 {
		// The old primary sends its last notifications before it answers.
		if _, err := previous.exchange(s.ctx, formatBatch()); err != nil {
			return err
		}
	}
	if !s.isSuccessorCurrent(next.server.route) {
		return errStaleServer
	}
	if next.idleTimeout > 0 && s.getCurrentTransactionNumber() == 0 {
		// The client must have the whole timeout until its next transaction.
		if _, err := next.server.exchange(s.ctx, formatBatch()); err != nil {
			return err
		}
	}
	if err := s.updateTypeView(next.server.route); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.server, s.hasNewServer, s.successor = next.server, true, nil
	s.machine.InvalidateProofs()
	s.machine.Statements.DeferStatements(next.placeholderNames)
	previous.setOwner(nil)
	time.AfterFunc(disconnectDelay, previous.Close)
	s.writeToClientLocked(next.server.setOwner(s))
	if s.isTerminated || next.server.isClosed.Load() {
		next.server.Close()
		return errServerLost
	}
	return nil
}

func (s *session) getRoute() *route {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.server.route
}

func (s *session) hasSuccessor(target *route) bool {
	return s.successor != nil && s.successor.server.route == target && !s.successor.server.isClosed.Load()
}

func (s *session) hasCompleteSuccessor(target *route) bool {
	s.moveMutex.Lock()
	defer s.moveMutex.Unlock()
	return s.hasSuccessor(target) && s.successor.isComplete
}

// isSuccessorCurrent reports whether the session has begun no transaction since the last replay.
func (s *session) isSuccessorCurrent(target *route) bool {
	return s.hasSuccessor(target) && s.successor.state.transactionCount == s.getTransactionCount()
}

func (s *session) openSuccessor(target *route) (isNew bool, err error) {
	if s.hasSuccessor(target) {
		return false, nil
	}
	if s.successor != nil {
		s.successor.server.Close()
	}
	opened, err := target.openServer(s.ctx, s.profile, &s.origin, &s.socket)
	if err != nil {
		return false, err
	}
	opened.loginProcessID.Store(s.key.ProcessID)
	s.successor = &successor{server: opened, placeholderNames: map[string]bool{}}
	return true, nil
}

// updateSuccessor reads and replays the session's state. If the session cannot move, the error is a *clientError.
func (s *session) updateSuccessor(waitContext context.Context, mayListen bool) error {
	next := s.successor
	if next.isComplete && s.isSuccessorCurrent(next.server.route) {
		return nil
	}
	var state sessionState
	var source *route
	if err := s.claimServer(waitContext, func(attached *server) (err error) {
		source = attached.route
		state, err = s.readState(attached, next.state.statements)
		return err
	}); err != nil {
		return err
	}
	next.isComplete = false
	if len(state.moveBlockers) > 0 {
		return newUnmovableError(state.moveBlockers...)
	}
	if !mayListen && len(formatChannelCommands("LISTEN", state.channels, next.state.channels)) > 0 {
		return newUnmovableError("a LISTEN channel that may have missed notifications")
	}
	err := next.replayState(s.ctx, state, source)
	if failure := protocol.FindError(err); failure != nil {
		moveBlocker := describeRefusedSetting(next.server.route.site, failure)
		s.runLocked(func() { s.observations.moveBlockers = []string{moveBlocker} })
		return newUnmovableError(moveBlocker)
	}
	return err
}

func (s *session) discardSuccessor() {
	s.moveMutex.Lock()
	defer s.moveMutex.Unlock()
	if s.successor != nil {
		s.successor.server.Close()
	}
}

// endIfUnmovable ends a session that is known not to move, before another client can take its advisory lock on the
// target.
func (s *session) endIfUnmovable() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := &s.observations
	if s.permit == nil && len(known.moveBlockers) > 0 && known.inspectedCount == s.transactionCount {
		s.terminateLocked(newUnmovableError(known.moveBlockers...))
	}
}

func (e *endpoint) hasUnmovedSessions(current *route) bool {
	return slices.ContainsFunc(e.listSessions(), func(client *session) bool { return client.getRoute() != current })
}

// moveSessions moves the idle sessions that still use an earlier route. The others move at their next transaction.
func (e *endpoint) moveSessions(ctx context.Context) {
	current := e.route.Load()
	if e.shard.service.isPooled() || !current.hasOpened() {
		return
	}
	if e.hasUnmovedSessions(current) {
		_ = e.forEachSession(ctx, func(waitContext context.Context, client *session) error {
			// The next call or the session's next transaction repeats a move that failed.
			_ = client.moveTo(waitContext, current)
			return nil
		})
	}
}
