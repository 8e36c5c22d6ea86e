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
	var message protocol.ClientMessage
	return frame.Type == wire.Bind && !frame.IsContinuation && frame.RemainingSize > 0 &&
		s.decodeMessageLocked(frame, &message) == nil && message.Summary.DependsOnParameters()
}

func (s *session) handleClientFrameLocked(frame *wire.Frame) error {
	if frame.IsContinuation {
		s.machine.ForwardContinuation(frame)
		return nil
	}
	switch frame.Type {
	case wire.Terminate:
		return io.EOF
	case wire.CopyData, wire.CopyDone, wire.CopyFail, wire.Flush:
		// An idle server ignores these.
		if s.permit != nil && !s.isClaimed {
			s.machine.ForwardFrame(frame, protocol.Request{})
		}
		return nil
	case wire.Query, wire.Parse, wire.Bind, wire.Describe, wire.Execute, wire.Close, wire.Sync, wire.FunctionCall:
		return s.handleRequestLocked(frame)
	default:
		return protocol.NewMalformedError(frame.Type)
	}
}

func (s *session) handleRequestLocked(frame *wire.Frame) error {
	var message protocol.ClientMessage
	if err := s.decodeMessageLocked(frame, &message); err != nil {
		return err
	}
	if s.machine.IsRejecting() {
		return s.skipMessageLocked(frame.Type, &message, frame.Type == wire.Sync)
	}
	// A cancel request in flight must not reach a later statement.
	if err := s.waitUntilLocked(func() bool { return s.cancels.count == 0 }); err != nil {
		return err
	}
	beginsBatch := s.machine.Requests.IsBetweenBatches()
	if beginsBatch {
		if err := s.beginBatchLocked(frame.Type, &message.Summary); err != nil {
			return s.handleBeginFailureLocked(frame.Type, &message, err)
		}
	}
	s.recordSchemaChangeLocked(&message.Summary.Effects)
	s.isHandlingRequest = true
	defer func() { s.isHandlingRequest = false }()
	s.machine.Requests.IsBatchOpen = s.machine.Requests.IsBatchOpen || !s.machine.Requests.IsCopying
	if err := s.assignDiscardedNameLocked(frame.Type); err != nil {
		return err
	}
	refusal, err := s.checkRequestLocked(frame.Type, &message.Summary)
	if err != nil {
		return err
	} else if refusal != nil {
		return s.refuseRequestLocked(frame.Type, &message.Summary, refusal)
	}
	if !message.Summary.IsEmpty() && frame.Type != wire.Parse {
		if len(message.Summary.Preparations) > 0 {
			s.machine.ReadPreparationSettings(frame.Type, &message.Summary, beginsBatch)
		}
		if err := s.applySummaryLocked(&message.Summary); err != nil {
			return err
		}
	}
	if message.Summary.Has(sqlscan.ReadsTableCatalog) && frame.Type != wire.Bind {
		if err := s.tables.recordLookup(frame.Body(), s.server.route.copy); err != nil {
			return err
		}
	}
	if frame.Type == wire.Execute && s.types.isTranslating {
		portal, _, _ := wire.CutString(frame.Body())
		s.machine.Inject(protocol.Request{MessageType: wire.Describe}, &pgproto3.Describe{
			ObjectType: wire.TargetPortal, Name: string(portal),
		})
	}
	endsTransaction, proof := false, protocol.NoProof
	if s.endpoint.kind == primaryEndpoint {
		endsTransaction, proof = s.machine.PlanProof(frame, &message.Summary, beginsBatch, s.reader.Buffered(), s)
	}
	if proof == protocol.Guard {
		s.machine.ForwardGuardedQuery(frame, protocol.Request{QueryCount: s.reads.queryCount})
	} else if err := s.forwardRequestLocked(frame, &message); err != nil {
		return err
	}
	if proof == protocol.Barrier {
		s.machine.InjectBarrier()
	}
	if endsTransaction {
		s.pipelineStateCheckLocked()
	}
	return nil
}

func (s *session) decodeMessageLocked(frame *wire.Frame, message *protocol.ClientMessage) error {
	body := frame.Body()
	switch frame.Type {
	case wire.Query:
		message.Summary = s.summarizeSQLLocked(body)
		return nil
	case wire.FunctionCall:
		if len(body) >= typeIDSize && slices.Contains(largeObjectWriterIDs, binary.BigEndian.Uint32(body)) {
			message.Summary.Flags = sqlscan.WritesLargeObject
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
	message.Name, message.AfterName, message.NamesStatement = wire.CutString(body)
	if !message.NamesStatement {
		return protocol.NewMalformedError(frame.Type)
	}
	if frame.Type == wire.Parse {
		message.Summary = s.summarizeSQLLocked(message.AfterName)
	} else if known := s.machine.Statements.Summaries[string(message.Name)]; frame.Type == wire.Bind && known != nil {
		message.Summary = *known
		if known.DependsOnParameters() {
			resolveSettingNames(&message.Summary, message.AfterName)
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
		return s.machine.Requests.IsCopying || (!mustDrain || s.machine.Requests.IsEmpty() && !s.isConfirming) && s.cancels.count == 0 &&
			(!s.isClaimed || s.permit == nil) && (s.machine.Requests.ChangeCount == 0 || !s.isPooled && s.machine.Statements.DeferredCount == 0)
	}); err != nil {
		return err
	}
	s.machine.BeginBatch()
	if s.permit != nil {
		s.batchStartTime = time.Now()
		s.reads.beginBatch(&s.machine.Requests)
		if s.isPooled {
			s.requireStateCheckLocked()
		}
		return nil
	}
	s.recordOpeningLocked(summary)
	err := s.beginTransactionLocked(findPurpose(firstType, summary, s.reader.Buffered(), s.machine.MustFailTransaction))
	if err == nil {
		s.machine.ApplyRejections()
	}
	return err
}

// mustInterruptPipelineLocked reports whether the next batch must wait for the outstanding ones. A client
// that always has a batch in flight would otherwise never release its permit.
func (s *session) mustInterruptPipelineLocked() bool {
	if s.machine.Requests.IsEmpty() && !s.isConfirming {
		return false
	}
	statistics, isRead := s.permit.GetStatistics(), s.endpoint.kind == readEndpoint
	return statistics.IsPaused || s.findDrainLocked() != nil || s.purpose != purposeTransaction || s.cancels.isPending || s.claimCount > 0 ||
		s.pendingCause != nil || s.batchCount%maxPipelinedBatches == 0 && statistics.WaitingCount > 0 ||
		isRead && s.observations.hasChangedSettings || s.hasWritePosition || s.machine.NameReset.IsDiscarded
}

// applySummaryLocked precedes a Query or Bind message.
func (s *session) applySummaryLocked(summary *sqlscan.Summary) error {
	if state := s.findUnlistableSettingsLocked(summary); state != "" {
		s.observations.hiddenState, s.observations.mayBeUnmovable = state, true
	}
	s.observations.addSummary(summary)
	s.machine.Epoch.AddSummary(summary)
	s.observations.addLocalNames(summary.LocalNames, s.server.Parameters["server_encoding"])
	if summary.Has(sqlscan.ReadsTypeIDs) {
		if err := s.types.recordCatalogRead(); err != nil {
			return err
		}
	}
	if summary.Has(sqlscan.Deallocates) {
		s.machine.PrepareDeallocation(summary.DeallocatedNames)
	}
	return nil
}

// flushToServerLocked writes the pending output. The server's goroutine reports a failed connection.
func (s *session) flushToServerLocked() {
	if len(s.machine.Output) > 0 {
		if s.server.isResetting() {
			s.server.outputSinceReset = append(s.server.outputSinceReset, s.machine.Output...)
		}
		_, _ = s.server.Write(s.machine.Output)
		s.machine.Output = resetBuffer(s.machine.Output)
	}
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedOutputSize {
		return nil
	}
	return buffer[:0]
}
