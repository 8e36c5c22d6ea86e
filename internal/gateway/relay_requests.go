package gateway

import (
	"errors"
	"io"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	// maxRetainedOutputSize bounds the write buffer that a connection keeps between messages.
	maxRetainedOutputSize = 128 << 10
	// maxPipelinedBatches is the number of batches after which a pipeline lets waiting sessions run.
	maxPipelinedBatches = 1024
)

// HandleInput implements socket.Handler.
func (s *session) HandleInput() error {
	if err := s.handleClientInput(); err != nil {
		return err
	}
	return s.reader.Fill()
}

// handleClientInput forwards every buffered frame, with one write.
func (s *session) handleClientInput() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.flushToServerLocked()
	frame := &s.frame
	for {
		if !s.isAcquiring {
			s.isCanceled = false
			if ok, err := s.reader.Next(frame); !ok {
				*frame = wire.Frame{}
				return err
			}
		}
		isLarge := len(frame.Bytes) > maxRetainedOutputSize
		if isLarge {
			s.beginLargeMessageLocked()
		}
		err := s.handleClientFrameLocked(frame)
		if isLarge {
			s.hasLargeMessage.Store(false)
		}
		if err != nil {
			return err
		}
	}
}

// beginLargeMessageLocked keeps the session off the event loops while it scans and copies a message, which can take
// seconds. The handler of the server connection waits for the mutex meanwhile.
func (s *session) beginLargeMessageLocked() {
	s.hasLargeMessage.Store(true)
	s.detachHandlersLocked()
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
		// An idle server ignores these, so they need no connection.
		if s.permit != nil && !s.isSettling {
			s.forwardFrameLocked(frame)
		}
		return nil
	case wire.Query, wire.Parse, wire.Bind, wire.Describe, wire.Execute, wire.Close, wire.Sync, wire.FunctionCall:
		if s.isRejectingBatch {
			return s.rejectMessageLocked(frame.Type == wire.Sync)
		}
		return s.handleRequestLocked(frame)
	default:
		return newMalformedError(frame.Type)
	}
}

func (s *session) handleRequestLocked(frame *wire.Frame) error {
	// The end of the previous transaction may refresh the catalog and the prepared statements.
	if err := s.waitUntilLocked(func() bool { return !s.isSettling && s.functionCheck == nil && s.cancels.count == 0 }); err != nil {
		return err
	}
	var message clientMessage
	catalog := s.getCatalog()
	if err := s.decodeMessageLocked(frame, &message); err != nil {
		return err
	}
	isFirstMessage := s.requests.isBetweenBatches() || s.isSettling
	if isFirstMessage {
		hadPermit, transactionCount := s.permit != nil, s.transactionCount
		if err := s.beginBatchLocked(frame, message.effects.Flags); err != nil {
			return s.handleBeginFailureLocked(frame.Type, err)
		}
		if catalog != s.getCatalog() || hadPermit && transactionCount != s.transactionCount {
			if err := s.decodeMessageLocked(frame, &message); err != nil {
				return err
			}
		}
	}
	if (message.effects.Flags != 0 || message.effects.LocalNameParameters != nil) && frame.Type != wire.Parse {
		if err := s.applyEffectsLocked(frame, &message); err != nil {
			return err
		}
	}
	switch {
	case frame.Type == wire.Parse:
		s.forwardParseLocked(&message)
	case frame.Type == wire.Close && message.namesStatement:
		s.forwardCloseLocked(&message)
	case message.namesStatement:
		return s.forwardStatementUseLocked(frame, &message)
	case frame.Type == wire.Query:
		s.forwardQueryLocked(frame)
	default:
		s.forwardFrameLocked(frame)
	}
	if s.effects.Has(sqlscan.CallsFunction) {
		s.pipelineFunctionCheckLocked(frame, isFirstMessage)
	}
	return nil
}

func (s *session) forwardFrameLocked(frame *wire.Frame) {
	s.requests.addRequest(request{messageType: frame.Type})
	s.serverOutput = append(s.serverOutput, frame.Bytes...)
	s.isForwardingMessage = frame.RemainingSize > 0
}

// beginBatchLocked ensures that a server connection is attached for the batch that starts with first.
func (s *session) beginBatchLocked(first *wire.Frame, flags sqlscan.Flags) error {
	if s.batchCount++; first.Type != wire.Sync && s.mustInterruptPipelineLocked() {
		s.flushToServerLocked()
		if err := s.waitUntilLocked(s.requests.isEmpty); err != nil {
			return err
		}
	}
	if err := s.waitUntilLocked(func() bool { return !s.isSettling && s.cancels.count == 0 }); err != nil {
		return err
	}
	if flags&readsSequences != 0 {
		s.endpoint.usesSequenceState.Store(true)
		s.settings.readsSequenceState = s.settings.readsSequenceState || s.permit == nil && flags&sqlscan.ReadsSequenceState != 0
	}
	if flags&sqlscan.AssignsTempBuffers != 0 {
		s.endpoint.usesTempBuffers.Store(true)
	}
	if s.permit != nil {
		s.batchStartTime = time.Now()
		return nil
	}
	return s.beginTransactionLocked(first, flags)
}

// mustInterruptPipelineLocked reports whether the next batch must wait for the outstanding ones. A client
// that always has a batch in flight would otherwise never release its connection.
func (s *session) mustInterruptPipelineLocked() bool {
	if s.requests.isEmpty() || s.isSettling {
		return false
	}
	statistics := s.permit.GetStatistics()
	return statistics.IsPaused || s.purpose != purposeTransaction || s.cancels.isPending ||
		s.batchCount%maxPipelinedBatches == 0 && (statistics.WaitingCount > 0 || s.endpoint.kind == readEndpoint) ||
		s.endpoint.kind == readEndpoint && s.effects.Has(sqlscan.ChangesSession)
}

func (s *session) beginTransactionLocked(first *wire.Frame, flags sqlscan.Flags) error {
	reason := findPurpose(first.Type, flags, s.reader.Buffered())
	s.startsWithUnknownCode = flags&sqlscan.RunsUnknownCode != 0
	if err := s.acquireServerLocked(reason); err != nil {
		return err
	}
	s.purpose, s.batchCount, s.transactionStartTime = reason, 0, time.Now()
	s.batchStartTime = s.transactionStartTime
	s.transactionCount++
	s.server.lastTransaction = s.getTransactionID()
	s.endpoint.transactionCount.Inc()
	if report := s.server.getParameterReport(); report != s.parameterReport {
		// Another server can report another version or other defaults. The report precedes its first response.
		s.pendingReport = report.Value()
	}
	return nil
}

// findPurpose classifies a batch by its first message and the input that is buffered after it.
func findPurpose(firstType byte, flags sqlscan.Flags, rest []byte) purpose {
	switch {
	case (firstType == wire.Parse || firstType == wire.Close) && wire.IsEndOfBatch(rest, wire.Parse, wire.Describe, wire.Close):
		return purposePreparation
	case flags&(sqlscan.OnlyAssignsSettings|sqlscan.FinishesPrepared) == 0,
		(firstType != wire.Query || len(rest) > 0) && !wire.IsEndOfBatch(rest, wire.Bind, wire.Describe, wire.Execute):
		return purposeTransaction
	case flags&sqlscan.FinishesPrepared != 0:
		return purposeSecondPhase
	default:
		return purposeAssignment
	}
}

func (s *session) getTransactionID() transactionID {
	return transactionID{s.key.ProcessID, s.transactionCount}
}

// handleBeginFailureLocked reports a non-fatal error as the server would, and returns any other.
func (s *session) handleBeginFailureLocked(messageType byte, err error) error {
	if errors.Is(err, socket.ErrSuspended) {
		return err
	}
	reported := findClientError(err)
	if reported == nil || reported.isFatal {
		return err
	}
	s.service.metrics.errors.WithLabelValues(reported.code).Inc()
	return s.rejectMessageLocked(endsWithReady(messageType), reported.buildResponse("ERROR"))
}

func (s *session) rejectMessageLocked(endsBatch bool, responses ...pgproto3.Message) error {
	if s.isRejectingBatch = !endsBatch; endsBatch {
		responses = append(responses, &pgproto3.ReadyForQuery{TxStatus: wire.StatusIdle})
	}
	return s.runUnlocked(func() error { return s.sendMessages(responses...) })
}

// flushToServerLocked writes the pending output. The server's goroutine reports a failed connection.
func (s *session) flushToServerLocked() {
	if len(s.serverOutput) == 0 {
		return
	}
	destination := s.server
	s.isWriting = true
	s.mutex.Unlock()
	_, _ = destination.Write(s.serverOutput)
	_ = destination.Socket.WaitUntilFlushed(&s.socket)
	s.serverOutput = resetBuffer(s.serverOutput)
	s.mutex.Lock()
	s.isWriting = false
	s.changed.Broadcast()
	// The transaction ends here if COPY failed while the last CopyData message was incomplete.
	if s.isTransactionFinishedLocked() && !s.isRelaying {
		s.isSettling = true
		s.settleLocked()
	}
}

func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedOutputSize {
		return nil
	}
	return buffer[:0]
}
