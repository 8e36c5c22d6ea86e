package gateway

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/wire"
)

// refuseExplainSQL raises the error on the server, so that it also fails the client's open transaction.
const refuseExplainSQL = `DO $$ BEGIN RAISE feature_not_supported USING
	MESSAGE = 'lagproof cannot replicate a table or materialized view that EXPLAIN ANALYZE creates',
	HINT = 'Explain the query by itself, or create a temporary table.'; END $$`

// refuseExplainLocked makes the Query or Bind message in frame fail before it runs. EXPLAIN ANALYZE creates a
// relation without firing an event trigger, even in a read-only transaction, so neither the fence nor the log sees it.
func (s *session) refuseExplainLocked(frame *wire.Frame) {
	if frame.Type == wire.Bind {
		s.injectStatementLocked(frame.Type, refuseExplainSQL)
	} else {
		frame.Bytes = wire.AppendMessages(nil, &pgproto3.Query{String: refuseExplainSQL})
	}
}
