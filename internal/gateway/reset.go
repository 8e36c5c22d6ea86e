package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
)

// DISCARD ALL does not reset a library's memory, the temporary schema or the seed of random. A backend therefore
// serves a second client only if the database had only stateless libraries when it started, and if its fingerprint
// is unchanged since. The reset checks the fingerprint ahead of the client's first batch. After a failure the server
// skips that batch, and the gateway sends it again on a new connection. During a migration, the catalog lease
// shows that no library was created, which spares the check. See journal/decisions/gateway-reset.md.

const (
	// fingerprintSQL changes when the backend creates a temporary schema, or the database may have gained a library.
	// The write counters of pg_proc (1255) include functions that were dropped or rolled back. They include another
	// backend's writes only once it has reported them, so the current C functions (language 13) are read too.
	fingerprintSQL = `pg_catalog.concat(
		pg_catalog.pg_stat_get_tuples_inserted(1255) + pg_catalog.pg_stat_get_xact_tuples_inserted(1255) +
		pg_catalog.pg_stat_get_tuples_updated(1255) + pg_catalog.pg_stat_get_xact_tuples_updated(1255),
		(SELECT pg_catalog.sum(pg_catalog.hashtext(probin)) FROM pg_catalog.pg_proc WHERE oid >= 16384 AND prolang = 13),
		pg_catalog.pg_my_temp_schema())`
	// reseedSQL sets the seed to $1. It fails if the backend has used a temporary table, even one that was rolled back,
	// because PostgreSQL then refuses to change temp_buffers.
	reseedSQL = `SELECT pg_catalog.set_config('temp_buffers', '101', true), pg_catalog.setseed($1)`
	// reuseCheckSQL also fails unless the fingerprint is $2.
	reuseCheckSQL = reseedSQL + `, CASE WHEN ` + fingerprintSQL + ` <> $2
		THEN pg_catalog.current_setting('the lagproof gateway replaces this backend instead of sharing it') END`
	// uncountedWritesSQL returns a row if the write counters of fingerprintSQL are disabled.
	uncountedWritesSQL = "SELECT 'track_counts = off' WHERE pg_catalog.current_setting('track_counts') = 'off'"
)

var (
	resetDiscard = appendExecution(nil, "DISCARD ALL")
	// resetBegin opens a transaction of its own, so that the client's transaction neither inherits a snapshot nor rolls
	// back the settings.
	resetBegin = appendExecution(nil, "BEGIN ISOLATION LEVEL READ COMMITTED")
)

// errResetFailed ends a connection whose server has skipped everything after the reset.
var errResetFailed = errors.New("the reset of the server connection failed")

func appendExecution(output []byte, sql string, parameters ...[]byte) []byte {
	return wire.AppendMessages(output,
		&pgproto3.Parse{Query: sql}, &pgproto3.Bind{Parameters: parameters}, &pgproto3.Execute{})
}

// readFingerprint sets the fingerprint of a new connection, unless it must not serve a second client. The fingerprint
// is read first, so that it cannot cover a library that the list lacks.
func (s *server) readFingerprint(ctx context.Context) error {
	replies, err := s.exchange(ctx, protocol.FormatQuery("SELECT "+fingerprintSQL),
		protocol.FormatQuery(catalog.LibrariesSQL+";"+uncountedWritesSQL))
	if err != nil {
		return err
	}
	var causes []string
	if failure := findFailure(replies); failure != nil {
		causes = append(causes, failure.Error())
	}
	for _, row := range replies[1].Rows {
		if !catalog.IsStatelessLibrary(row[0], s.route.service.settings.StatelessLibraries) {
			causes = append(causes, row[0])
		}
	}
	if len(causes) == 0 {
		s.fingerprint = []byte(replies[0].Rows[0][0])
	} else if !s.route.hasLoggedUnshared.Swap(true) {
		s.route.service.env.Logger.Warn(
			"gateway opens a new server connection at each change of client; see gateway.stateless_libraries",
			"site", s.route.site, "causes", causes)
	}
	return nil
}

// hasSameFingerprint precedes a transaction that needs no reset. A library that an earlier client used, and that was
// dropped before the last reset, may have been created again.
func (s *server) hasSameFingerprint(ctx context.Context) bool {
	rows, err := s.queryRows(ctx, "SELECT 'fingerprint', "+fingerprintSQL)
	return err == nil && slices.Equal(selectNames(rows, "fingerprint"), []string{string(s.fingerprint)})
}

// updateLibraryVersion reports whether no library was created since the latest check of the fingerprint. Otherwise the caller
// must check that, and close the connection if it has changed.
func (s *server) updateLibraryVersion() (isUnchanged bool) {
	previous := s.libraryVersion
	s.libraryVersion = 0
	if lease := s.GetLeases().Catalog; lease != nil {
		s.libraryVersion = lease.LibraryVersion
	}
	return previous != 0 && previous == s.libraryVersion
}

func (s *server) hasServedOtherClient(client *session) bool {
	lastOwner := s.lastOwner.Load()
	return lastOwner != nil && lastOwner != client
}

// isResetting stays true after a failed reset.
func (s *server) isResetting() bool { return s.resetCommandCount.Load() > 0 }

// consumeResetResponses reads the buffered responses to the statements of appendResetLocked.
func (s *server) consumeResetResponses() error {
	for frame := (wire.Frame{}); s.isResetting(); {
		if ok, err := s.Reader.Next(&frame); !ok {
			return err
		}
		switch frame.Type {
		case wire.CommandComplete:
			s.resetCommandCount.Add(-1)
		case wire.ParameterStatus:
			// PostgreSQL 13 reports a setting at once, and later versions before ReadyForQuery.
			if owner := s.owner.Load(); owner != nil {
				owner.runLocked(func() { s.recordParameter(frame.Body()) })
			}
		case wire.ErrorResponse:
			return errResetFailed
		}
	}
	return nil
}

// resetServerLocked replaces the state of the attached connection with the session's settings, unless both had
// their last transaction together. No Sync follows, so if the reset fails the server skips the client's batch, and
// the next batch waits for the reset. It costs no round trip.
func (s *session) resetServerLocked() {
	if s.hasLastUseLocked(s.server) {
		return
	}
	s.machine.Statements.Generation++
	s.machine.InvalidateProofs()
	s.machine.Output = s.appendResetLocked(s.machine.Output)
	if s.settings.hasPrivilegedValue {
		for _, sql := range s.settings.listResetStatements() {
			s.machine.InjectStatement("", sql, protocol.Request{IsReset: true})
		}
	}
	if s.settings.sql != "" {
		s.machine.InjectStatement("", s.settings.sql, protocol.Request{IsReset: true})
	}
	s.machine.InjectStatement("", "COMMIT", protocol.Request{IsReset: true})
	s.machine.Inject(protocol.Request{MessageType: wire.Close, IsReset: true, Finish: func(protocol.Outcome) {}}, protocol.NewClose(""))
}

// appendResetLocked appends the part of the reset that another client can make fail. It is not in s.machine.requests.
func (s *session) appendResetLocked(output []byte) []byte {
	attached, commandCount := s.server, int32(1)
	if attached.isReused = attached.lastOwner.Load() != nil; !attached.isReused {
		attached.declaredTypes = s.endpoint.functionEffects.Load().DeclaredTypes
	}
	if attached.isReused || !s.settings.hasPrivilegedValue {
		output, commandCount = append(output, resetDiscard...), commandCount+1
	}
	output = append(output, resetBegin...)
	if attached.hasServedOtherClient(s) {
		seed := strconv.AppendFloat(nil, 2*rand.Float64()-1, 'g', -1, 64)
		if attached.updateLibraryVersion() && attached.hasNoTemporarySchema {
			output = appendExecution(output, reseedSQL, seed)
		} else {
			output = appendExecution(output, reuseCheckSQL, seed, attached.fingerprint)
		}
		commandCount, attached.isShared = commandCount+1, true
	}
	attached.resetCommandCount.Store(commandCount)
	attached.resetSize, attached.outputSinceReset = len(output), resetBuffer(attached.outputSinceReset)
	attached.lastOwner.Store(s)
	s.lastServer, s.hasNewServer = attached, true
	return output
}

// resendBatchLocked replaces the attached connection after errResetFailed, and repeats what its server has skipped.
func (s *session) resendBatchLocked() error {
	failed := s.server
	s.isReplacingServer = true
	defer func() {
		s.isReplacingServer = false
		s.changed.Broadcast()
	}()
	var opened *server
	if err := s.runUnlocked(func() (err error) {
		opened, err = s.openReplacement(failed.route)
		return err
	}); err != nil {
		return protocol.NewFatalError(pgerrcode.CannotConnectNow,
			"cannot replace this session's server connection; the statement was not executed: %v", err)
	}
	s.server = opened
	opened.setOwner(s)
	if s.isTerminated || opened.isClosed.Load() || opened.route.isClosed.Load() {
		opened.Close()
		return errServerLost
	}
	skipped := slices.Concat(failed.outputSinceReset, s.machine.Output)[failed.resetSize:]
	s.machine.Output = append(s.appendResetLocked(nil), skipped...)
	s.flushToServerLocked()
	return nil
}

// openReplacement retries, because the replaced backend counts toward connection limits until it has exited.
func (s *session) openReplacement(current *route) (*server, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.endpoint.getConnectTimeout())
	defer cancel()
	for {
		opened, err := current.openServer(ctx, s.profile, &s.origin, nil)
		if err == nil || protocol.FindError(err) != nil || current.isClosed.Load() ||
			host.Sleep(ctx, reconnectInterval) != nil {
			return opened, err
		}
	}
}

// assignDiscardedNameLocked precedes each request. DISCARD ALL has committed and closed every portal, so the assignment gets a
// transaction of its own, after which the client can still run a statement such as VACUUM.
func (s *session) assignDiscardedNameLocked(messageType byte) error {
	if !s.machine.AssignDiscardedName(messageType) {
		return nil
	}
	return s.injectSyncLocked()
}
