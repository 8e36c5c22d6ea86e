package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/host"
)

// loginCheckInterval is how often transaction mode asks the server whether its clients could still log in.
const loginCheckInterval = 3 * time.Second

// maxEvictionCount bounds the idle connections that one login closes in order to get below a connection limit.
const maxEvictionCount = 8

// attachPooledServer gives the session connection, or a new one if that is nil, and the permit of source.
func (s *session) attachPooledServer(current *route, source *serverPool, connection *server) (err error) {
	if err := s.updateTypeView(current); err != nil {
		if connection != nil {
			source.AddIdle(s.poolKey, connection)
		}
		return err
	}
	if connection != nil && connection.isShared && connection.lastOwner.Load() == s && !connection.updateLibraryVersion() {
		s.socket.Detach()
		if !connection.hasSameFingerprint(s.ctx) {
			connection.Close()
			connection = nil
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connection != nil && (connection.fingerprint == nil && connection.hasServedOtherClient(s) ||
		s.settings.hasPrivilegedValue && connection.lastOwner.Load() != nil && !s.hasLastUseLocked(connection) ||
		!connection.Origin.Identity.Matches(s.identity) || !s.hasValidFunctionTypesLocked(connection)) {
		connection.Close()
		connection = nil
	}
	if connection == nil {
		s.socket.Detach()
		if err := s.runUnlocked(func() error {
			if connection, err = current.openServer(s.ctx, s.profile, &s.origin, nil); isOverLimit(err) {
				// The caller tries again.
				s.evictIdleServer(current, s.profile.Value().credentials.Role)
			}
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
	s.server, s.permit, s.identity = connection, source, connection.Origin.Identity
	return nil
}

func isOverLimit(err error) bool {
	refusal, isRefusal := errors.AsType[*upstream.LoginError](err)
	return isRefusal && refusal.IsOverLimit()
}

// evictIdleServer closes an idle connection that counts toward a limit of roleName on the server of current, and gives its
// backend time to exit. It reports whether one existed.
func (s *session) evictIdleServer(current *route, roleName string) bool {
	for _, other := range []*route{current, s.endpoint.shard.primary.route.Load(), s.endpoint.shard.read.route.Load()} {
		for _, connection := range other.listServers() {
			if other.copy == current.copy && connection.profile.Value().credentials.Role == roleName &&
				(other.transactions.RemoveIdle(connection) || other.auxiliary.RemoveIdle(connection)) {
				connection.Close()
				return host.Sleep(s.ctx, reconnectInterval) == nil
			}
		}
	}
	return false
}

// runQueries returns the first error of any of queries.
func (s *server) runQueries(ctx context.Context, queries ...string) error {
	var batches [][]byte
	for _, sql := range queries {
		batches = append(batches, protocol.FormatQuery(sql))
	}
	replies, err := s.exchange(ctx, batches...)
	return errors.Join(err, findFailure(replies))
}

func (s *server) getPoolKey() profileKey {
	key, _ := s.poolKey.Load().(profileKey)
	return key
}

// updatePoolKeyLocked follows a read of the settings. After DISCARD ALL, a custom setting reads as an empty string
// instead of being undefined, so only sessions that have defined the same ones share connections.
func (s *session) updatePoolKeyLocked() {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.settings.values)), func(name string) bool {
		return !strings.Contains(name, ".") || strings.HasPrefix(name, "lagproof.")
	})
	key := s.profile.Value()
	key.customSettingNames = strings.Join(names, ",")
	s.poolKey = unique.Make(key)
}

func (s *session) hasLastUseLocked(connection *server) bool {
	return s.lastServer == connection && connection.lastOwner.Load() == s
}

func newRestoreError(cause *protocol.Error) error {
	return protocol.NewFatalError(pgerrcode.AdminShutdown, "cannot restore this session's settings on another server connection: %s",
		cause.Message)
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
	attached.poolKey.Store(s.poolKey)
	s.permit.Release(s.poolKey, attached)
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
// could go on serving them. As on a direct connection, an open transaction continues.
func (e *endpoint) endRevokedSessions(ctx context.Context) {
	current, refusals := e.route.Load(), map[upstream.Credentials]error{}
	profileRefusals := map[profileKey]error{}
	for _, client := range e.listSessions() {
		credentials := client.profile.Value().credentials
		if _, isChecked := refusals[credentials]; !isChecked {
			refusals[credentials] = current.findLoginRefusal(ctx, client.profile)
		}
		if refusals[credentials] == nil {
			continue
		}
		// The cause may be a startup parameter of the other session, such as its role.
		if _, isChecked := profileRefusals[client.profile]; !isChecked {
			profileRefusals[client.profile] = current.findLoginRefusal(ctx, client.profile)
		}
		if refusal := profileRefusals[client.profile]; refusal != nil {
			client.terminateAfterTransaction(refusal)
		}
	}
}

func (r *route) findLoginRefusal(ctx context.Context, key profileKey) error {
	opened, err := r.openServer(ctx, key, nil, nil)
	if err == nil {
		opened.Close()
	}
	refusal, isRefusal := errors.AsType[*upstream.LoginError](err)
	if isRefusal && (pgerrcode.IsInvalidAuthorizationSpecification(refusal.Code) ||
		refusal.Code == pgerrcode.InsufficientPrivilege) {
		return protocol.NewFatalError(refusal.Code, "terminating connection because its login is no longer valid: %s",
			refusal.Message)
	}
	return nil
}
