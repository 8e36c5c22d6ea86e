package gateway

import (
	"cmp"
	"errors"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// checkRequestLocked precedes a request of an admitted batch. err ends the session.
func (s *session) checkRequestLocked(messageType byte, summary *sqlscan.Summary) (refusal *protocol.Error, err error) {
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
func (s *session) findRefusal(summary *sqlscan.Summary) *protocol.Error {
	switch feature := cmp.Or(summary.Feature, s.findUnlistableSettingsLocked(summary)); {
	case s.isPooled && feature != "":
		return protocol.NewStatementError(pgerrcode.FeatureNotSupported,
			"the lagproof gateway cannot keep %s between transactions; it requires gateway.pool_mode: session",
			feature)
	case s.endpoint.kind == readEndpoint && feature == sqlscan.ListenFeature:
		return protocol.NewStatementError(pgerrcode.ReadOnlySQLTransaction,
			"cannot execute LISTEN on a read endpoint, because notifications are not replicated; use gateway_address")
	case s.endpoint.kind == readEndpoint && summary.Has(sqlscan.DisablesReadOnly):
		return protocol.NewStatementError(pgerrcode.ReadOnlySQLTransaction, "cannot set read-write mode on a read endpoint")
	case s.endpoint.kind == readEndpoint && summary.Has(sqlscan.WritesLargeObject) && s.server.getVersion() < 16:
		// Later versions refuse it themselves, and only if the call is executed.
		return protocol.NewStatementError(pgerrcode.ReadOnlySQLTransaction, "cannot write a large object on a read endpoint")
	case s.endpoint.kind == readEndpoint && summary.Has(sqlscan.ExplainsTableCreation):
		// PostgreSQL creates the relation without firing an event trigger, even in a read-only transaction.
		return protocol.NewStatementError(pgerrcode.ReadOnlySQLTransaction,
			"cannot create a table with EXPLAIN ANALYZE on a read endpoint")
	case summary.Has(sqlscan.ExplainsTableCreation):
		return protocol.NewStatementError(pgerrcode.FeatureNotSupported,
			"lagproof cannot replicate a table that EXPLAIN ANALYZE creates; create a temporary table instead")
	default:
		return nil
	}
}

// refuseRequestLocked replaces a Query, Parse, Bind or FunctionCall message with one that fails.
func (s *session) refuseRequestLocked(messageType byte, summary *sqlscan.Summary, refusal *protocol.Error) error {
	if messageType == wire.FunctionCall {
		return refusal.ToFatal()
	}
	s.service.metrics.errors.WithLabelValues(refusal.Code).Inc()
	s.machine.RefuseRequest(messageType, summary, refusal)
	return nil
}

// handleBeginFailureLocked rejects the batch that starts with message. It returns an error that ends the session.
func (s *session) handleBeginFailureLocked(messageType byte, message *protocol.ClientMessage, err error) error {
	if errors.Is(err, socket.ErrSuspended) {
		return err
	}
	reported := protocol.FindError(err)
	if reported == nil || reported.IsFatal || s.isTerminated {
		return err
	}
	s.service.metrics.errors.WithLabelValues(reported.Code).Inc()
	if err := s.sendMessages(reported.BuildResponse("ERROR")); err != nil {
		return err
	}
	s.machine.RejectBatch(reported)
	return s.skipMessageLocked(messageType, message, protocol.EndsWithReady(messageType))
}

// skipMessageLocked handles a message of a rejected batch.
func (s *session) skipMessageLocked(messageType byte, message *protocol.ClientMessage, endsBatch bool) error {
	response, err := s.machine.SkipMessage(messageType, message, endsBatch)
	if response == nil {
		return err
	}
	return s.sendMessages(response)
}
