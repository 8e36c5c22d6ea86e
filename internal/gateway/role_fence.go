package gateway

import (
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/topology"
)

// checkFenceSQL fails like a write if the fence refuses the session.
const checkFenceSQL = "SELECT lagproof.check_fence()"

func (s *session) needsFenceCheckLocked(messageType byte, summary *sqlscan.Summary) bool {
	// The check is a query, after which the open transaction would refuse SET TRANSACTION.
	if !summary.Has(sqlscan.ChangesRoles) || messageType == wire.Parse ||
		summary.Has(sqlscan.SetsTransactionMode) && s.requests.isInTransaction {
		return false
	}
	state, _ := s.service.env.Topology.Get()
	return state.Phase == topology.PhaseRunning
}

// checkFenceLocked precedes a Query or Bind message that changes roles, for which PostgreSQL fires no trigger. The
// check shares the transaction of a Bind, and its failure skips the batch. A Query is a batch of its own, so the
// caller must replace it if the fence's refusal is returned.
func (s *session) checkFenceLocked(messageType byte) (refusal *clientError, err error) {
	if messageType != wire.Query {
		s.injectNamedStatementLocked(checkFenceSQL)
		return nil, nil
	}
	var failure clientError
	isAnswered := false
	sent := request{messageType: wire.Query, receivedError: &failure, finish: func(outcome) { isAnswered = true }}
	s.injectLocked(sent, &pgproto3.Query{String: checkFenceSQL})
	// The open batch keeps the permit while the mutex is released.
	s.requests.isBatchOpen = true
	err = s.waitUntilLocked(func() bool { return isAnswered })
	// In a failed transaction, the client's statement fails in the same way or ends that transaction.
	if err != nil || failure.code == "" || failure.code == pgerrcode.InFailedSQLTransaction {
		return nil, err
	}
	return &failure, nil
}
