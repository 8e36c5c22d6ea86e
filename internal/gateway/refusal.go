package gateway

import (
	"cmp"
	"errors"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// An error of the gateway must have the effect of the server's own: no later statement may run as if the failed one
// had not been sent. With a server connection, the gateway makes the server fail (a refusal). Without one, it answers
// the batch itself (a rejection), and makes the next server connection agree with that answer.

// refusedSQL is a syntax error. It takes the place of a refused statement, so that the client's transaction fails too.
const refusedSQL = "refused by the lagproof gateway"

// rejectedBatch is a batch that the gateway answers with an error, without a server.
type rejectedBatch struct {
	// err is nil unless the client has yet to end such a batch.
	err *clientError
	// flags are those of its statements.
	flags sqlscan.Flags
	// hasCommand is set if one of them neither controls the transaction nor is SET.
	hasCommand bool
}

// checkRequestLocked precedes a request of an admitted batch. err ends the session.
func (s *session) checkRequestLocked(messageType byte, summary *sqlscan.Summary) (refusal *clientError, err error) {
	refusal = s.findRefusal(summary)
	if refusal == nil && s.endpoint.kind == readEndpoint {
		refusal, err = s.checkReadLocked(messageType, summary)
	}
	if refusal == nil && err == nil && s.needsFenceCheckLocked(messageType, summary) {
		refusal, err = s.checkFenceLocked(messageType, summary)
	}
	if refusal == nil && err == nil && summary.Has(sqlscan.ReadsWritePosition) && messageType != wire.Parse {
		refusal, err = s.assignWritePositionLocked(messageType, summary)
	}
	return refusal, err
}

// findRefusal returns the error for a statement that this session may not run, or nil.
func (s *session) findRefusal(summary *sqlscan.Summary) *clientError {
	switch feature := cmp.Or(summary.Feature, s.findUnlistableSettingsLocked(summary)); {
	case s.isPooled && feature != "":
		return newStatementError(pgerrcode.FeatureNotSupported,
			"the lagproof gateway cannot keep %s between transactions; it requires gateway.pool_mode: session",
			feature)
	case s.endpoint.kind == readEndpoint && feature == sqlscan.ListenFeature:
		return newStatementError(pgerrcode.ReadOnlySQLTransaction,
			"cannot execute LISTEN on a read endpoint, because notifications are not replicated; use gateway_address")
	case s.endpoint.kind == readEndpoint && summary.Has(sqlscan.DisablesReadOnly):
		return newStatementError(pgerrcode.ReadOnlySQLTransaction, "cannot set read-write mode on a read endpoint")
	case s.endpoint.kind == readEndpoint && summary.Has(sqlscan.WritesLargeObject) &&
		strings.HasPrefix(s.server.Parameters["server_version"], "15"):
		// Later versions refuse it themselves, and only if the call is executed.
		return newStatementError(pgerrcode.ReadOnlySQLTransaction, "cannot write a large object on a read endpoint")
	case s.endpoint.kind == readEndpoint && summary.Has(sqlscan.ExplainsTableCreation):
		// PostgreSQL creates the relation without firing an event trigger, even in a read-only transaction.
		return newStatementError(pgerrcode.ReadOnlySQLTransaction,
			"cannot create a table with EXPLAIN ANALYZE on a read endpoint")
	case summary.Has(sqlscan.ExplainsTableCreation):
		return newStatementError(pgerrcode.FeatureNotSupported,
			"lagproof cannot replicate a table that EXPLAIN ANALYZE creates; create a temporary table instead")
	default:
		return nil
	}
}

// refuseRequestLocked replaces a Query, Parse, Bind or FunctionCall message with one that fails.
func (s *session) refuseRequestLocked(messageType byte, summary *sqlscan.Summary, refusal *clientError) error {
	if messageType == wire.FunctionCall {
		return refusal.toFatal()
	}
	s.service.metrics.errors.WithLabelValues(refusal.code).Inc()
	if messageType == wire.Bind {
		s.injectFailureLocked(refusal.buildResponse("ERROR"))
		return nil
	}
	var replacement pgproto3.Message = &pgproto3.Parse{Query: refusedSQL}
	if messageType == wire.Query {
		replacement = &pgproto3.Query{String: refusedSQL}
		if summary.Has(sqlscan.BeginsTransaction) && !summary.Has(sqlscan.EndsTransaction) {
			// The client's next statements must find a failed transaction instead of committing by themselves.
			s.injectLocked(request{messageType: wire.Query}, &pgproto3.Query{String: "BEGIN"})
		}
	}
	s.serverOutput = wire.AppendMessages(s.serverOutput, replacement)
	s.requests.addRequest(request{
		messageType: messageType, failure: refusal.buildResponse("ERROR"), finish: s.statements.dropUnnamed,
	})
	return nil
}

// handleBeginFailureLocked rejects the batch that starts with message. It returns an error that ends the session.
func (s *session) handleBeginFailureLocked(messageType byte, message *clientMessage, err error) error {
	if errors.Is(err, socket.ErrSuspended) {
		return err
	}
	reported := findClientError(err)
	if reported == nil || reported.isFatal || s.isTerminated {
		return err
	}
	s.service.metrics.errors.WithLabelValues(reported.code).Inc()
	if err := s.sendMessages(reported.buildResponse("ERROR")); err != nil {
		return err
	}
	s.rejection = rejectedBatch{err: reported}
	return s.skipMessageLocked(messageType, message, endsWithReady(messageType))
}

// skipMessageLocked handles a message of a rejected batch.
func (s *session) skipMessageLocked(messageType byte, message *clientMessage, endsBatch bool) error {
	batch := &s.rejection
	batch.flags |= message.summary.Flags
	batch.hasCommand = batch.hasCommand || !message.summary.Has(sqlscan.OnlyControlsSession) &&
		(messageType == wire.Query || messageType == wire.Parse || messageType == wire.Bind && len(message.name) > 0)
	if messageType == wire.Parse && len(message.name) == 0 {
		// A later Bind must not execute the statement that this one would have replaced.
		s.statements.setConfirmed("", nil)
		s.mustCloseUnnamed = true
	}
	if !endsBatch {
		return nil
	}
	s.mustFailTransaction = s.mustFailTransaction || batch.flags&sqlscan.BeginsTransaction != 0 && batch.hasCommand
	status := byte(wire.StatusIdle)
	if s.mustFailTransaction {
		status = wire.StatusFailed
	} else if batch.flags&(sqlscan.BeginsTransaction|sqlscan.AssignsSetting) != 0 {
		// These do not fail by themselves on a direct connection, so clients continue without checking the result.
		return batch.err.toFatal()
	}
	*batch = rejectedBatch{}
	return s.sendMessages(&pgproto3.ReadyForQuery{TxStatus: status})
}

// applyRejectionsLocked gives a newly admitted server connection the state in which rejected batches left the session.
func (s *session) applyRejectionsLocked() {
	if s.mustCloseUnnamed {
		s.injectLocked(request{messageType: wire.Close}, newClose(""))
	}
	if s.mustFailTransaction {
		for _, sql := range []string{"BEGIN", refusedSQL} {
			s.injectLocked(request{messageType: wire.Query, finish: s.statements.dropUnnamed}, &pgproto3.Query{String: sql})
		}
	}
	s.mustCloseUnnamed, s.mustFailTransaction = false, false
}
