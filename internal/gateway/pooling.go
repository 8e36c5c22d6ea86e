package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// loginCheckInterval is how often transaction mode asks the server whether its clients could still log in.
const loginCheckInterval = 3 * time.Second

// attachPooledServer gives the session connection, or a new one if that is nil, and the permit of source.
func (s *session) attachPooledServer(current *route, source *serverPool, connection *server) (err error) {
	if err := s.updateTypeView(current); err != nil {
		if connection != nil {
			source.AddIdle(s.profile, connection)
		}
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Such a connection could fail the reset or the session's settings.
	if connection != nil && !s.hasLastUseLocked(connection) &&
		(connection.hasTimeout || s.settings.values["temp_buffers"] != "") {
		s.socket.Detach()
		sql := s.settings.sql
		if s.runUnlocked(func() error { return connection.runQueries(s.ctx, "DISCARD ALL", sql) }) != nil {
			connection.Close()
		}
	}
	if connection == nil {
		s.socket.Detach()
		if err := s.runUnlocked(func() error {
			connection, err = current.openServer(s.ctx, s.profile, nil)
			return err
		}); err != nil {
			return err
		}
	}
	connection.setOwner(s)
	if connection.isClosed.Load() || connection.IsObsolete() || s.isTerminated {
		connection.Close()
		return errStaleServer
	}
	s.server, s.permit = connection, source
	return nil
}

// runQueries returns the first error of any of queries.
func (s *server) runQueries(ctx context.Context, queries ...string) error {
	var batches [][]byte
	for _, sql := range queries {
		batches = append(batches, formatQuery(sql))
	}
	replies, err := s.exchange(ctx, batches...)
	return errors.Join(err, findFailure(replies))
}

func (s *session) hasLastUseLocked(connection *server) bool {
	return s.lastServer == connection && connection.lastOwner.Load() == s
}

// resetServerLocked replaces the state of the attached connection with the session's settings, unless both had
// their last transaction together. No Sync follows, so if the reset fails the server skips the client's batch, and
// the next batch waits for the reset. It costs no round trip.
func (s *session) resetServerLocked() {
	if s.hasLastUseLocked(s.server) {
		return
	}
	s.lastServer, s.hasNewServer = s.server, true
	s.server.lastOwner.Store(s)
	s.statements.generation++
	s.injectStatementLocked("", "DISCARD ALL", true)
	if s.settings.sql != "" {
		// Without a commit of their own, the settings would be rolled back with the client's transaction.
		for _, sql := range []string{"BEGIN", s.settings.sql, "COMMIT"} {
			s.injectStatementLocked("", sql, true)
		}
	}
	s.injectLocked(request{messageType: wire.Close, isReset: true}, newClose(""))
	s.requests.markLatestAsChange()
}

func newRestoreError(cause *clientError) error {
	return newFatalError(cause.code, "cannot restore this session's settings on another server connection: %s",
		cause.message)
}

// releasePooledServerLocked returns the connection together with the permit, unless it must be closed.
func (s *session) releasePooledServerLocked() {
	attached := s.server
	attached.setOwner(nil)
	s.server = nil
	if attached.mustClose {
		attached.Close()
		return
	}
	if s.lastServer == attached {
		attached.hasTimeout = s.settings.hasTimeout
	}
	s.permit.Release(attached.profile, attached)
	s.permit = nil
}

// closeLastServerLocked releases the locks that the functions of a departed client may have left on an idle connection.
func (s *session) closeLastServerLocked() {
	if last := s.lastServer; last != nil && s.hasLastUseLocked(last) && last.route.transactions.RemoveIdle(last) {
		last.Close()
	}
	s.lastServer = nil
}

// endRevokedSessions ends the pooled sessions of e whose login the server now refuses, although open connections
// could go on serving them.
func (e *endpoint) endRevokedSessions(ctx context.Context) {
	current, refusals := e.route.Load(), map[upstream.Credentials]error{}
	for _, client := range e.listSessions() {
		credentials := client.profile.Value().credentials
		if _, isChecked := refusals[credentials]; !isChecked {
			refusals[credentials] = current.findLoginRefusal(ctx, client.profile)
		}
		if refusal := refusals[credentials]; refusal != nil {
			client.terminate(refusal)
		}
	}
}

func (r *route) findLoginRefusal(ctx context.Context, key profileKey) error {
	opened, err := r.openServer(ctx, key, nil)
	if err == nil {
		opened.Close()
	}
	refusal, isRefusal := errors.AsType[*upstream.LoginError](err)
	if isRefusal && (pgerrcode.IsInvalidAuthorizationSpecification(refusal.Code) ||
		refusal.Code == pgerrcode.InsufficientPrivilege) {
		return newFatalError(refusal.Code, "terminating connection because its login is no longer valid: %s",
			refusal.Message)
	}
	return nil
}
