package gateway

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Any function or trigger can create a temporary table. In transaction mode it would vanish, and its name could then
// mean a permanent table. So the gateway asks the backend after each transaction, before it releases the connection.

const (
	// myTemporarySchemaID is the object ID of pg_my_temp_schema.
	myTemporarySchemaID = 2854
	// temporaryObjectsSQL is true if the session has a temporary object.
	temporaryObjectsSQL = `EXISTS (SELECT FROM pg_catalog.pg_depend
		WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema())`
)

// temporarySchemaCall needs no plan, and keeps the unnamed statement.
var temporarySchemaCall = wire.AppendMessages(nil, &pgproto3.FunctionCall{Function: myTemporarySchemaID})

var errTemporaryObjects = newFatalError(pgerrcode.FeatureNotSupported,
	"terminating connection because its last transaction has left a temporary object, which the lagproof gateway "+
		"cannot keep; use ON COMMIT DROP or gateway.pool_mode: session")

// startTemporaryCheckLocked claims the server of a transaction that could end. lastResponses follow the check, so that
// a session is idle once its client has them.
func (s *session) startTemporaryCheckLocked(lastResponses []byte) {
	s.needsTemporaryCheck, s.isClaimed = false, true
	// The caller may be the handler that must read the response.
	go s.checkTemporaryObjects(s.server, slices.Clone(lastResponses))
}

func (s *session) checkTemporaryObjects(attached *server, lastResponses []byte) {
	hasObjects, err := attached.hasTemporaryObjects(s.ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeToClientLocked(lastResponses)
	if failure := findClientError(err); failure != nil {
		s.terminateLocked(newFatalError(failure.code, "cannot list this session's temporary objects: %s", failure.message))
	} else if err != nil {
		s.terminateLocked(errServerLost)
	} else if hasObjects {
		s.terminateLocked(errTemporaryObjects)
	}
	s.isClaimed = false
	s.finishIfIdleLocked()
	s.changed.Broadcast()
}

func (s *server) hasTemporaryObjects(ctx context.Context) (bool, error) {
	replies, err := s.exchange(ctx, temporarySchemaCall)
	if err != nil || replies[0].err == nil && replies[0].functionResult == "0" {
		return false, err
	}
	rows, err := s.queryRows(ctx, "SELECT 'temporary', '' WHERE "+temporaryObjectsSQL)
	return len(selectNames(rows, "temporary")) > 0, err
}
