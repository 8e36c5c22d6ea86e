package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// checkFenceSQL fails like a write if the fence refuses the session.
	checkFenceSQL = "SELECT lagproof.check_fence()"
	// bindFenceSQL does the same at its Bind message.
	bindFenceSQL = "SELECT lagproof.check_fence_in_plan()"
)

func (s *session) needsFenceCheckLocked(messageType byte, summary *sqlscan.Summary) bool {
	if !summary.Has(sqlscan.ChangesRoles) || messageType == wire.Parse {
		return false
	}
	state, _ := s.service.env.Topology.Get()
	return state.Phase == topology.PhaseRunning
}

// checkFenceLocked precedes a Query or Bind message that changes roles, for which PostgreSQL fires no trigger. The
// check shares the transaction of a Bind, and its failure skips the batch. A Query is a batch of its own, so the
// caller must replace it if the fence's refusal is returned.
func (s *session) checkFenceLocked(messageType byte, summary *sqlscan.Summary) (refusal *protocol.Error, err error) {
	if s.endpoint.kind == primaryEndpoint && summary.Has(sqlscan.SetsTransactionMode|sqlscan.ContinuesAfterTransaction) {
		if refusal, err := s.lockFenceLocked(); refusal != nil || err != nil {
			return refusal, err
		}
	}
	// The check is a query, after which the open transaction would refuse SET TRANSACTION.
	if summary.Has(sqlscan.SetsTransactionMode) && s.machine.Requests.IsInTransaction {
		return nil, nil
	}
	if messageType != wire.Query {
		s.machine.InjectNamedStatement(checkFenceSQL)
		return nil, nil
	}
	var failure protocol.Error
	isAnswered := false
	sent := protocol.Request{MessageType: wire.Query, ReceivedError: &failure, Finish: func(protocol.Outcome) { isAnswered = true }}
	s.machine.Inject(sent, &pgproto3.Query{String: checkFenceSQL})
	// The open batch keeps the permit while the mutex is released.
	s.machine.Requests.IsBatchOpen = true
	err = s.waitUntilLocked(func() bool { return isAnswered })
	if err == nil && failure.Code == "" && !s.machine.Requests.IsInTransaction && !s.machine.Requests.IsSkipping &&
		!summary.Has(sqlscan.SetsTransactionMode) {
		return s.beginFencedTransactionLocked()
	}
	// In a failed transaction, the client's statement fails in the same way or ends that transaction.
	if err != nil || failure.Code == "" || failure.Code == pgerrcode.InFailedSQLTransaction {
		return nil, err
	}
	return &failure, nil
}

// lockFenceLocked keeps the fence open, from another connection, until the session returns its permit. It serves a
// request whose role statement cannot share a transaction with the check.
func (s *session) lockFenceLocked() (refusal *protocol.Error, err error) {
	current, number := s.server, s.transactionCount
	if s.fenceLockNumber == number {
		return nil, nil
	}
	// The open batch keeps the permit while the mutex is released.
	s.machine.Requests.IsBatchOpen = true
	var connection *pgx.Conn
	err = s.runUnlocked(func() (err error) {
		ctx, cancel := context.WithTimeout(s.ctx, s.service.settings.QueueTimeout)
		defer cancel()
		connection, err = current.LockFence(ctx, current.route.epoch)
		return err
	})
	if err != nil {
		return protocol.NewStatementError(cmp.Or(postgres.GetSQLState(err), pgerrcode.CannotConnectNow),
			"the lagproof gateway could not check the fence for a role statement: %v", err), s.getCauseLocked()
	}
	s.fenceLockNumber = number
	go func() {
		defer postgres.Close(connection)
		for s.getCurrentTransactionNumber() == number {
			time.Sleep(backlogPollInterval)
		}
	}()
	return nil, s.getCauseLocked()
}

// beginFencedTransactionLocked checks the fence in a transaction that the next Query continues, so that no cutover can
// close the fence between the two. After an Execute, PostgreSQL 18 would not commit at the end of that Query.
func (s *session) beginFencedTransactionLocked() (refusal *protocol.Error, err error) {
	var failure protocol.Error
	isAnswered := false
	s.machine.Inject(protocol.Request{MessageType: wire.Close}, protocol.NewClose(protocol.InternalName))
	s.machine.Inject(protocol.Request{MessageType: wire.Parse, ReceivedError: &failure},
		&pgproto3.Parse{Name: protocol.InternalName, Query: bindFenceSQL})
	s.machine.Inject(protocol.Request{MessageType: wire.Bind, ReceivedError: &failure},
		&pgproto3.Bind{DestinationPortal: protocol.InternalName, PreparedStatement: protocol.InternalName})
	s.machine.Inject(protocol.Request{MessageType: wire.Close}, &pgproto3.Close{ObjectType: wire.TargetPortal, Name: protocol.InternalName})
	s.machine.Inject(protocol.Request{MessageType: wire.Close, Finish: func(protocol.Outcome) { isAnswered = true }},
		protocol.NewClose(protocol.InternalName))
	s.machine.Inject(protocol.Request{MessageType: wire.Flush}, &pgproto3.Flush{})
	if err := s.waitUntilLocked(func() bool { return isAnswered }); err != nil || failure.Code == "" {
		return nil, err
	}
	s.machine.Inject(protocol.Request{MessageType: wire.Sync, ReceivedError: new(protocol.Error)}, &pgproto3.Sync{})
	s.machine.Requests.IsBatchOpen = true
	// No cutover can begin until the primary's agent has upgraded the schema.
	if failure.Code == pgerrcode.UndefinedFunction {
		return nil, nil
	}
	return &failure, nil
}
