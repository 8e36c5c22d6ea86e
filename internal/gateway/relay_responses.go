package gateway

import (
	"bytes"
	"io"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

var (
	fatalSeverityField = []byte("\x00VFATAL\x00")
	escapesOffStatus   = []byte("standard_conforming_strings\x00off\x00")
)

// handleServerInput forwards the buffered responses of source. It returns false if source is no longer attached.
func (s *session) handleServerInput(source *server) (wasAttached bool) {
	var isAttached bool
	_ = s.runRecovering(func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if wasAttached = s.server == source && !s.isTerminated; wasAttached {
			s.forwardResponsesLocked(source)
			isAttached = s.server == source
		}
		return nil
	})
	if isAttached {
		// A client that does not read delays only its own server connection. Its handler reports a failure.
		_ = s.socket.WaitUntilFlushed(source.Socket)
	}
	return wasAttached
}

func (s *session) forwardResponsesLocked(source *server) {
	wasResponseIncomplete := s.isResponseIncomplete
	// Deferred responses end with a complete message.
	s.isResponseIncomplete = wasResponseIncomplete && len(source.clientOutput) == 0
	output, err := s.collectResponsesLocked(source.clientOutput)
	s.barrierWaitStart = time.Time{}
	if oldest := s.machine.Requests.GetOldest(); err == nil && oldest.IsTrailer && len(output) > 0 && len(output) < maxRetainedOutputSize {
		source.clientOutput, s.isResponseIncomplete = output, wasResponseIncomplete
		if oldest.Proof == protocol.Barrier {
			s.barrierWaitStart = time.Now()
		}
		s.changed.Broadcast()
		return
	}
	if refusal := s.confirmResponsesLocked(output); refusal != nil {
		s.isResponseIncomplete, err = wasResponseIncomplete, refusal
	} else if err == nil && s.needsStateCheck && s.canFinishLocked() && !s.server.mustClose {
		s.startStateCheckLocked(output)
	} else {
		s.writeToClientLocked(output)
	}
	source.clientOutput = resetBuffer(output)
	if err != nil {
		s.terminateLocked(err)
	}
	s.expireCancelLocked()
	s.finishIfIdleLocked()
	s.changed.Broadcast()
}

// confirmResponsesLocked returns the error that must replace output, or nil. It may release the mutex.
func (s *session) confirmResponsesLocked(output []byte) error {
	if s.endpoint.kind == readEndpoint && s.server.Parameters[sqlscan.DefaultReadOnlySetting] == "off" {
		return errReadOnlyDisabled
	}
	requirement := s.machine.Commits.TakeRequirement()
	if len(output) == 0 && !s.machine.Commits.IsCancelled || s.permit == nil || !s.purpose.readsRows() {
		return nil
	}
	if s.endpoint.kind == readEndpoint {
		if err := s.confirmReadLocked(); err != nil || !s.server.route.isPrimary() {
			return err
		}
		return s.confirmCommitsLocked(requirement)
	}
	if err := s.confirmPrimaryLocked(); err != nil {
		return err
	}
	return s.confirmCommitsLocked(requirement)
}

// runConfirmationLocked runs confirm outside the event loop and without the mutex. The transaction stays open meanwhile.
func (s *session) runConfirmationLocked(confirm func() error) error {
	s.server.Socket.Detach()
	s.isConfirming = true
	defer func() { s.isConfirming = false }()
	return s.runUnlocked(confirm)
}

func (s *session) writeToClientLocked(data []byte) {
	if len(data) == 0 || s.isTerminated {
		return
	}
	if _, err := s.stream.Write(data); err != nil {
		s.terminateLocked(err)
	}
}

// collectResponsesLocked appends to output the buffered frames that are meant for the client.
func (s *session) collectResponsesLocked(output []byte) ([]byte, error) {
	for frame := (wire.Frame{}); ; {
		ok, err := s.server.Reader.Next(&frame)
		if !ok {
			return output, err
		}
		switch frame.Type {
		case wire.DataRow:
			if !s.trackRowLocked(&frame) {
				continue
			}
			s.machine.Commits.TrackRow()
		case wire.CopyData:
			if isComplete, err := s.types.checkCopyRow(&frame); err != nil {
				return output, err
			} else if !isComplete {
				continue
			}
			s.machine.Commits.TrackRow()
		case wire.NotificationResponse:
			// A function of the previous client may have run LISTEN.
			if s.isPooled {
				continue
			}
			s.server.translateSender(frame.Body())
		case wire.ParameterStatus:
			s.recordParameterLocked(frame.Body())
			if s.hasNewServer {
				continue
			}
		default:
			var isForClient bool
			if isForClient, err = s.trackResponseLocked(&frame); !isForClient && err != nil {
				return output, err
			} else if !isForClient {
				continue
			}
			if frame.Type == wire.ReadyForQuery && s.hasNewServer {
				output = s.appendReportLocked(output)
			}
		}
		output, s.isResponseIncomplete = append(output, frame.Bytes...), frame.RemainingSize > 0
		if err != nil {
			return output, err
		}
	}
}

// trackRowLocked handles a frame of a DataRow, and may replace frame.Bytes.
func (s *session) trackRowLocked(frame *wire.Frame) (isForClient bool) {
	oldest := s.machine.Requests.GetOldest()
	if oldest.Result != nil && !frame.IsContinuation && frame.RemainingSize == 0 {
		oldest.Result.AddRow(frame.Body())
	}
	return !oldest.IsInjected && s.types.translateRow(frame)
}

func (s *session) recordParameterLocked(body []byte) {
	s.server.recordParameter(body)
	if bytes.HasPrefix(body, []byte("standard_conforming_strings\x00")) {
		s.observations.hasBackslashEscapes = bytes.Equal(body, escapesOffStatus)
	} else if bytes.HasPrefix(body, []byte("client_encoding\x00")) {
		s.observations.clientEncoding = s.server.Parameters["client_encoding"]
	}
}

// appendReportLocked tells the client if its new server has another version or other defaults.
func (s *session) appendReportLocked(output []byte) []byte {
	if report := s.server.getParameterReport(); report != s.report {
		s.report, output = report, append(output, report.Value()...)
	}
	s.hasNewServer = false
	return output
}

// trackResponseLocked may replace frame.Bytes. An error ends the session.
func (s *session) trackResponseLocked(frame *wire.Frame) (isForClient bool, err error) {
	oldest, body := s.machine.Requests.GetOldest(), frame.Body()
	switch frame.Type {
	case wire.ErrorResponse:
		if bytes.Contains(body, fatalSeverityField) {
			return true, io.EOF
		} else if oldest.IsReset {
			return false, newRestoreError(protocol.DecodeError(body))
		}
		s.cancels.mustRepeat = false
		s.server.mustClose = s.server.mustClose || s.machine.Requests.HasIgnoredSync
	case wire.FunctionCallResponse:
		if oldest.IsTrailer {
			s.trackStateCheckLocked(body)
		}
	case wire.CopyOutResponse:
		s.types.isCopyBinary = bytes.HasPrefix(body, []byte{pgproto3.BinaryFormat})
	case wire.CommandComplete:
		s.reads.trackCommand(body, &oldest)
	case wire.ReadyForQuery:
		s.machine.Statements.RecordSettings(s.server.Parameters)
		if len(body) == 1 && body[0] == wire.StatusIdle {
			// A pipeline keeps its permit from one transaction to the next.
			now := time.Now()
			if s.purpose == purposeTransaction && s.permit != nil && !oldest.IsTrailer && !oldest.IsReset {
				s.recordTransactionLocked(now)
			}
			s.transactionStartTime = now
			s.reads.recordSnapshotEnd(oldest.QueryCount)
		} else if oldest.EndsSnapshot && len(body) == 1 && body[0] != wire.StatusFailed {
			s.reads.recordSnapshotEnd(oldest.QueryCount)
		}
	case wire.RowDescription, wire.NoData, wire.ParameterDescription:
		if err := s.trackDescriptionLocked(frame, &oldest); err != nil {
			return false, err
		}
	}
	if isForClient = s.machine.HandleResponse(frame, body); s.machine.Commits.IsCancelled {
		return false, errCommitUnconfirmed
	}
	return isForClient, nil
}

// trackDescriptionLocked handles a RowDescription, NoData or ParameterDescription message. It may replace frame.Bytes.
func (s *session) trackDescriptionLocked(frame *wire.Frame, oldest *protocol.Request) error {
	if frame.Type == wire.ParameterDescription && oldest.ParameterTypes != nil {
		*oldest.ParameterTypes = decodeParameterTypes(frame.Body())
	}
	if frame.Type == wire.RowDescription && !oldest.IsInjected {
		var description pgproto3.RowDescription
		if err := description.Decode(frame.Body()); err != nil {
			return err
		}
		s.types.recordResultTypes(&description)
		if err := s.tables.recordDescription(&description, s.server.route.copy); err != nil {
			return err
		}
	}
	return s.types.translateDescription(frame, oldest.IsInjected)
}
