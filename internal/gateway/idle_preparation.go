package gateway

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// finishIdlePreparation sends the Sync for an idle client whose open batch has only prepared statements, as asyncpg's does.
// That batch would keep its permit and block a cutover. Its transaction has nothing to commit, and no portal to lose.
func (s *session) finishIdlePreparation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.machine.Requests
	if !queue.IsBatchOpen || !queue.IsEmpty() || queue.IsSkipping || queue.IsCopying || queue.IsInTransaction ||
		s.machine.Statements.Batch.HasPortal || time.Since(s.batchStartTime) < maintenanceInterval {
		return
	}
	if s.permit == nil || s.isHandlingRequest || s.machine.IsForwardingMessage || s.isClaimed || s.isTerminated {
		return
	}
	s.machine.Inject(protocol.Request{MessageType: wire.Sync, ReceivedError: new(protocol.Error)}, &pgproto3.Sync{})
	s.flushToServerLocked()
}
