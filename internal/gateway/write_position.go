package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// barrierRepeatInterval is how often a marker that the log lacks is emitted again.
const barrierRepeatInterval = time.Second

// errEarlyWritePosition refuses a position that would precede the session's own commit.
var errEarlyWritePosition = protocol.NewStatementError(pgerrcode.ActiveSQLTransaction,
	"%s must be read after the commit, by a query string of its own", sqlscan.WritePositionSetting)

// assignWritePositionLocked sets lagproof.write_position ahead of the Query or Bind message that reads it, once the
// server has answered every earlier request. err ends the session.
func (s *session) assignWritePositionLocked(
	messageType byte, summary *sqlscan.Summary,
) (refusal *protocol.Error, err error) {
	if summary.Has(sqlscan.ReadsWritePositionEarly) {
		return errEarlyWritePosition, nil
	}
	if !s.machine.Requests.IsEmpty() {
		s.machine.InjectFlush()
	}
	if err := s.waitUntilLocked(s.machine.Requests.IsWaitingForClient); err != nil {
		return nil, err
	}
	if s.machine.Requests.IsCopying || s.machine.Commits.HasUncommittedWrite {
		return errEarlyWritePosition, nil
	}
	if s.machine.Commits.HasRunQuery {
		// The tag SELECT does not show whether a function or a WITH query has written.
		var written protocol.Reply
		s.machine.InjectQuery(messageType, "SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL", &written)
		s.machine.InjectFlush()
		if err := s.waitUntilLocked(s.machine.Requests.IsEmpty); err != nil {
			return nil, err
		} else if len(written.Rows) > 0 {
			return errEarlyWritePosition, nil
		}
	}
	s.flushToServerLocked()
	var position change.Position
	s.socket.Detach()
	if err := s.runUnlocked(func() (err error) {
		position, err = s.endpoint.shard.findWritePosition(s.ctx)
		return err
	}); err != nil {
		return protocol.NewStatementError(pgerrcode.CannotConnectNow, "cannot determine %s: %v", sqlscan.WritePositionSetting, err), nil
	}
	command := "SET LOCAL"
	if !s.machine.Requests.IsInTransaction || s.machine.Statements.Batch.HasPortal {
		command, s.hasWritePosition = "SET", true
	}
	sql := fmt.Sprintf("%s %s = '%d'", command, sqlscan.WritePositionSetting, position)
	if messageType != wire.Query {
		s.machine.InjectNamedStatement(sql)
		return nil, nil
	}
	// Outside a transaction block, the client's Query would run after a cancelled assignment, and return no position.
	var failure protocol.Error
	s.machine.Inject(protocol.Request{MessageType: wire.Query, ReceivedError: &failure}, &pgproto3.Query{String: sql})
	if err := s.waitUntilLocked(s.machine.Requests.IsEmpty); err != nil || failure.Code == "" {
		return nil, err
	}
	return &failure, nil
}

// resetWritePosition ends the transaction of a claimed server. A later read that the scanner does not recognize would
// otherwise return a position that precedes the session's commits.
func (s *session) resetWritePosition(attached *server) {
	batch := formatBatch(listExecutionMessages("RESET " + sqlscan.WritePositionSetting)...)
	replies, err := attached.exchange(s.ctx, batch)
	for err == nil && replies[0].Err != nil && replies[0].Err.Code == pgerrcode.QueryCanceled {
		replies, err = attached.exchange(s.ctx, batch)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || findFailure(replies) != nil {
		s.terminateLocked(errServerLost)
	}
	s.isClaimed = false
	s.finishIfIdleLocked()
	s.changed.Broadcast()
}

// findWritePosition returns a position that follows every transaction committed before the call.
// Concurrent calls share one marker.
func (s *shard) findWritePosition(ctx context.Context) (change.Position, error) {
	if state, _ := s.service.env.Topology.Get(); state.Phase == topology.PhaseStopped {
		return 0, nil
	} else if state.Phase != topology.PhaseRunning {
		// This gateway may have missed the start, so only the server can tell that no log exists. The initial copy of
		// any replica will then include the transactions.
		if isInstalled, err := s.primary.route.Load().copy.IsInstalled(ctx); !isInstalled {
			return 0, err
		}
	}
	return s.writeBarriers.Run(ctx, s.emitBarrier)
}

func (s *shard) emitBarrier(ctx context.Context) (change.Position, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	marker := control.NewMarker(change.MarkerBarrier, nil)
	emit := func(ctx context.Context, marker change.Marker) error {
		return s.primary.route.Load().copy.RunWrites(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			return control.EmitMarker(ctx, connection, marker)
		})
	}
	go func() {
		// A marker that precedes the log's slot is never logged. Each repetition also follows the caller's commit.
		for host.Sleep(ctx, barrierRepeatInterval) == nil {
			_ = emit(ctx, marker)
		}
	}()
	logClient := changelog.NewShardClient(s.service.env, s.name)
	return logClient.LogMarker(ctx, marker, s.service.settings.ReadTimeout, emit)
}
