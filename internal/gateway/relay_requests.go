package gateway

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	// maxRetainedOutputSize bounds the write buffer that a connection keeps between messages.
	maxRetainedOutputSize = 128 << 10
	// maxPipelinedBatches is the number of batches after which a pipeline lets waiting sessions run.
	maxPipelinedBatches = 1024
)

// largeObjectWriterIDs holds the object IDs of the functions of sqlscan.WritesLargeObject, by which drivers call them.
var largeObjectWriterIDs = []uint32{715, 764, 767, 955, 957, 964, 1004, 3172, 3457, 3460}

// clientMessage is what the gateway needs to know about a request.
type clientMessage struct {
	// namesStatement is set if the message refers to the prepared statement name. afterName is the rest of its body.
	namesStatement  bool
	name, afterName []byte
	// summary describes the SQL that a Query, Parse or Bind message refers to.
	summary sqlscan.Summary
}

// HandleInput implements socket.Handler. It forwards every buffered frame with one write.
func (s *session) HandleInput() error {
	backlog := &s.socket
	err := s.runRecovering(func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		err := s.handleClientFramesLocked()
		s.flushToServerLocked()
		// The transaction ends here if COPY failed while the last message was being handled.
		s.finishIfIdleLocked()
		if s.permit != nil {
			backlog = s.server.Socket
		}
		return err
	})
	// The handler of a failed socket reports the error.
	_ = backlog.WaitUntilFlushed(&s.socket)
	if err != nil {
		return err
	}
	return s.reader.Fill()
}

func (s *session) handleClientFramesLocked() error {
	// Without a socket that could fill, outputSinceReset would grow without limit.
	if s.isReplacingServer {
		if err := s.waitUntilLocked(func() bool { return !s.isReplacingServer }); err != nil {
			return err
		}
	}
	for {
		if !s.isAcquiring {
			if ok, err := s.reader.Next(&s.frame); !ok {
				s.frame = wire.Frame{}
				return err
			}
			if s.mayTruncateSettingNamesLocked(&s.frame) {
				s.reader.BufferMessage(&s.frame)
				continue
			}
		}
		if err := s.handleClientFrameLocked(&s.frame); err != nil {
			return err
		}
	}
}

// mayTruncateSettingNamesLocked reports whether frame begins a streamed Bind message whose parameters name settings.
func (s *session) mayTruncateSettingNamesLocked(frame *wire.Frame) bool {
	var message clientMessage
	return frame.Type == wire.Bind && !frame.IsContinuation && frame.RemainingSize > 0 &&
		s.decodeMessageLocked(frame, &message) == nil && message.summary.DependsOnParameters()
}

func (s *session) handleClientFrameLocked(frame *wire.Frame) error {
	if frame.IsContinuation {
		if s.isForwardingMessage {
			s.serverOutput = append(s.serverOutput, frame.Bytes...)
			s.isForwardingMessage = frame.RemainingSize > 0
		}
		return nil
	}
	switch frame.Type {
	case wire.Terminate:
		return io.EOF
	case wire.CopyData, wire.CopyDone, wire.CopyFail, wire.Flush:
		// An idle server ignores these.
		if s.permit != nil && !s.isClaimed {
			s.forwardFrameLocked(frame, request{})
		}
		return nil
	case wire.Query, wire.Parse, wire.Bind, wire.Describe, wire.Execute, wire.Close, wire.Sync, wire.FunctionCall:
		return s.handleRequestLocked(frame)
	default:
		return newMalformedError(frame.Type)
	}
}

func (s *session) handleRequestLocked(frame *wire.Frame) error {
	var message clientMessage
	if err := s.decodeMessageLocked(frame, &message); err != nil {
		return err
	}
	if s.rejection.err != nil {
		return s.skipMessageLocked(frame.Type, &message, frame.Type == wire.Sync)
	}
	// A cancel request in flight must not reach a later statement.
	if err := s.waitUntilLocked(func() bool { return s.cancels.count == 0 }); err != nil {
		return err
	}
	beginsBatch := s.requests.isBetweenBatches()
	if beginsBatch {
		if err := s.beginBatchLocked(frame.Type, &message.summary); err != nil {
			return s.handleBeginFailureLocked(frame.Type, &message, err)
		}
	}
	s.isHandlingRequest = true
	defer func() { s.isHandlingRequest = false }()
	s.requests.isBatchOpen = s.requests.isBatchOpen || !s.requests.isCopying
	if err := s.assignDiscardedNameLocked(frame.Type); err != nil {
		return err
	}
	refusal, err := s.checkRequestLocked(frame.Type, &message.summary)
	if err != nil {
		return err
	} else if refusal != nil {
		return s.refuseRequestLocked(frame.Type, &message.summary, refusal)
	}
	if !message.summary.IsEmpty() && frame.Type != wire.Parse {
		if len(message.summary.Preparations) > 0 {
			s.readPreparationSettingsLocked(frame.Type, &message.summary, beginsBatch)
		}
		if err := s.applySummaryLocked(&message.summary); err != nil {
			return err
		}
	}
	if message.summary.Has(sqlscan.ReadsTableCatalog) && frame.Type != wire.Bind {
		if err := s.tables.recordLookup(frame.Body(), s.server.route.copy); err != nil {
			return err
		}
	}
	if frame.Type == wire.Execute && s.types.isTranslating {
		portal, _, _ := wire.CutString(frame.Body())
		s.injectLocked(request{messageType: wire.Describe}, &pgproto3.Describe{
			ObjectType: wire.TargetPortal, Name: string(portal),
		})
	}
	endsTransaction, needsBarrier := s.planProofLocked(frame.Type, &message.summary, beginsBatch)
	if err := s.forwardRequestLocked(frame, &message); err != nil {
		return err
	}
	if needsBarrier {
		s.injectProofLocked(protocol.Barrier, &s.trailerError)
	}
	if endsTransaction {
		s.pipelineStateCheckLocked()
	}
	return nil
}

func (s *session) decodeMessageLocked(frame *wire.Frame, message *clientMessage) error {
	body := frame.Body()
	switch frame.Type {
	case wire.Query:
		message.summary = s.summarizeSQLLocked(body)
		return nil
	case wire.FunctionCall:
		if len(body) >= typeIDSize && slices.Contains(largeObjectWriterIDs, binary.BigEndian.Uint32(body)) {
			message.summary.Flags = sqlscan.WritesLargeObject
		}
		return nil
	case wire.Parse:
	case wire.Bind:
		_, body, _ = wire.CutString(body)
	case wire.Describe, wire.Close:
		if len(body) == 0 || body[0] != wire.TargetStatement {
			return nil
		}
		body = body[1:]
	default:
		return nil
	}
	message.name, message.afterName, message.namesStatement = wire.CutString(body)
	if !message.namesStatement {
		return newMalformedError(frame.Type)
	}
	if frame.Type == wire.Parse {
		message.summary = s.summarizeSQLLocked(message.afterName)
	} else if known := s.statements.summaries[string(message.name)]; frame.Type == wire.Bind && known != nil {
		message.summary = *known
		if known.DependsOnParameters() {
			resolveSettingNames(&message.summary, message.afterName)
		}
	}
	return nil
}

// summarizeSQLLocked describes the string at the start of body.
func (s *session) summarizeSQLLocked(body []byte) sqlscan.Summary {
	sql, _, _ := wire.CutString(body)
	summary := s.scanSQLLocked(sql)
	if len(summary.Preparations)+len(summary.ExecutedNames) > 0 {
		s.addExecutedAssignmentsLocked(&summary, sql)
	}
	return summary
}

// scanSQLLocked leaves the event loop for a large string, which can take seconds.
func (s *session) scanSQLLocked(sql []byte) sqlscan.Summary {
	hasBackslashEscapes, encoding := s.observations.hasBackslashEscapes, s.observations.clientEncoding
	if len(sql) > maxRetainedOutputSize {
		s.flushToServerLocked()
		s.socket.Detach()
		s.mutex.Unlock()
		defer s.mutex.Lock()
	}
	scan := sqlscan.Scan
	if s.endpoint.kind == readEndpoint {
		scan = sqlscan.ScanReadOnly
	}
	return sqlscan.ScanEncoded(sql, encoding, func() sqlscan.Summary {
		summary := scan(sql, hasBackslashEscapes)
		s.addFunctionFlags(&summary, sql, hasBackslashEscapes)
		if s.endpoint.kind == primaryEndpoint {
			summary.Effects = sqlscan.FindEffects(sql, hasBackslashEscapes, s.endpoint.functionEffects.Load().ReadOnlyNames)
		}
		return summary
	})
}

// beginBatchLocked ensures that the session has a permit and a server connection for a new batch.
func (s *session) beginBatchLocked(firstType byte, summary *sqlscan.Summary) error {
	s.batchCount++
	mustDrain := firstType != wire.Sync && s.mustInterruptPipelineLocked()
	if err := s.waitUntilLocked(func() bool {
		// The outcome of earlier batches determines which statements the connection lacks. COPY awaits this client.
		return s.requests.isCopying || (!mustDrain || s.requests.isEmpty() && !s.isConfirming) && s.cancels.count == 0 &&
			(!s.isClaimed || s.permit == nil) && (s.requests.changeCount == 0 || !s.isPooled && s.statements.deferredCount == 0)
	}); err != nil {
		return err
	}
	clear(s.statements.inBatch)
	s.statements.batch = batchProgress{followsOtherBatch: !s.requests.isEmpty()}
	if s.permit != nil {
		s.batchStartTime = time.Now()
		s.reads.beginBatch(&s.requests)
		if s.isPooled {
			s.requireStateCheckLocked()
		}
		return nil
	}
	err := s.beginTransactionLocked(findPurpose(firstType, summary, s.reader.Buffered(), s.mustFailTransaction))
	if err == nil {
		s.applyRejectionsLocked()
	}
	return err
}

// mustInterruptPipelineLocked reports whether the next batch must wait for the outstanding ones. A client
// that always has a batch in flight would otherwise never release its permit.
func (s *session) mustInterruptPipelineLocked() bool {
	if s.requests.isEmpty() && !s.isConfirming {
		return false
	}
	statistics, isRead := s.permit.GetStatistics(), s.endpoint.kind == readEndpoint
	return statistics.IsPaused || s.purpose != purposeTransaction || s.cancels.isPending || s.claimCount > 0 ||
		s.pendingCause != nil || s.batchCount%maxPipelinedBatches == 0 && statistics.WaitingCount > 0 ||
		isRead && s.observations.hasChangedSettings || s.hasWritePosition || s.nameReset.isDiscarded
}

// applySummaryLocked precedes a Query or Bind message.
func (s *session) applySummaryLocked(summary *sqlscan.Summary) error {
	if state := s.findUnlistableSettingsLocked(summary); state != "" {
		s.observations.hiddenState, s.observations.mayBeUnmovable = state, true
	}
	s.observations.addSummary(summary)
	s.observations.addLocalNames(summary.LocalNames, s.server.Parameters["server_encoding"])
	if summary.Has(sqlscan.ReadsTypeIDs) {
		if err := s.types.recordCatalogRead(); err != nil {
			return err
		}
	}
	if summary.Has(sqlscan.Deallocates) {
		s.prepareDeallocationLocked(summary.DeallocatedNames)
	}
	return nil
}

func (s *session) forwardFrameLocked(frame *wire.Frame, sent request) {
	sent.messageType = frame.Type
	s.requests.addRequest(sent)
	s.serverOutput = append(s.serverOutput, frame.Bytes...)
	s.isForwardingMessage = frame.RemainingSize > 0
}

// injectLocked sends a message of the gateway, whose success the client does not see.
func (s *session) injectLocked(sent request, message pgproto3.Message) {
	sent.isInjected = true
	s.requests.addRequest(sent)
	s.serverOutput = wire.AppendMessages(s.serverOutput, message)
}

// injectStatementLocked executes sql in the open batch, as the statement and the portal name. Each of its requests is a
// copy of sent.
func (s *session) injectStatementLocked(name, sql string, sent request) {
	sent.messageType = wire.Parse
	s.injectLocked(sent, &pgproto3.Parse{Name: name, Query: sql})
	sent.messageType = wire.Bind
	s.injectLocked(sent, &pgproto3.Bind{DestinationPortal: name, PreparedStatement: name})
	sent.messageType = wire.Execute
	s.injectLocked(sent, &pgproto3.Execute{Portal: name})
}

// injectNamedStatementLocked executes sql in the open batch, and keeps the unnamed statement and portal.
func (s *session) injectNamedStatementLocked(sql string) { s.injectNamedQueryLocked(sql, nil) }

// injectNamedQueryLocked is injectNamedStatementLocked with a receiver of the rows.
func (s *session) injectNamedQueryLocked(sql string, result *reply) {
	s.injectLocked(request{messageType: wire.Close}, newClose(internalName))
	s.injectStatementLocked(internalName, sql, request{result: result})
	s.injectLocked(request{messageType: wire.Close}, &pgproto3.Close{ObjectType: wire.TargetPortal, Name: internalName})
	s.injectLocked(request{messageType: wire.Close}, newClose(internalName))
}

// injectQueryLocked executes sql ahead of the client's Query or Bind message.
func (s *session) injectQueryLocked(messageType byte, sql string, result *reply) {
	if messageType == wire.Query {
		s.injectLocked(request{messageType: wire.Query, result: result}, &pgproto3.Query{String: sql})
	} else {
		s.injectNamedQueryLocked(sql, result)
	}
}

// flushToServerLocked writes the pending output. The server's goroutine reports a failed connection.
func (s *session) flushToServerLocked() {
	if len(s.serverOutput) > 0 {
		if s.server.isResetting() {
			s.server.outputSinceReset = append(s.server.outputSinceReset, s.serverOutput...)
		}
		_, _ = s.server.Write(s.serverOutput)
		s.serverOutput = resetBuffer(s.serverOutput)
	}
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedOutputSize {
		return nil
	}
	return buffer[:0]
}
