package gateway

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// finishIdlePreparation sends the Sync for an idle client whose open batch has only prepared statements, as asyncpg's does.
// That batch would keep its permit and block a cutover. Its transaction has nothing to commit, and no portal to lose.
func (s *session) finishIdlePreparation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.requests
	if !queue.isBatchOpen || !queue.isEmpty() || queue.isSkipping || queue.isCopying || queue.isInTransaction ||
		s.statements.batch.hasPortal || time.Since(s.batchStartTime) < maintenanceInterval {
		return
	}
	if s.permit == nil || s.isHandlingRequest || s.isForwardingMessage || s.isClaimed || s.isTerminated {
		return
	}
	s.injectLocked(request{messageType: wire.Sync, receivedError: new(clientError)}, &pgproto3.Sync{})
	s.flushToServerLocked()
}
