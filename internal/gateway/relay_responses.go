package gateway

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// internalQuery collects the response to a query of the gateway.
type internalQuery struct {
	// message holds the frames of an incomplete DataRow.
	message []byte
	rows    [][]string
	err     error
	isDone  bool
}

// handleServerInput forwards the buffered responses of source. It returns false if source must be closed.
func (s *session) handleServerInput(source *server) bool {
	if s.hasLargeMessage.Load() {
		source.Socket.Detach()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.server != source || s.isTerminated {
		return false
	}
	wasResponseIncomplete := s.isResponseIncomplete
	output, err := s.collectResponsesLocked(source, append(source.clientOutput, s.pendingReport...))
	mustConfirm := s.commits.mayAcknowledge && err == nil && s.mayMissWarningLocked()
	s.pendingReport, s.commits.mayAcknowledge = "", false
	s.expireCancelLocked()
	// The connection stays attached until the write is done, so that a slow client delays nobody else. The
	// client may answer before that, so its next transaction must already wait.
	isFinished := err == nil && s.isTransactionFinishedLocked()
	s.isSettling = s.isSettling || isFinished
	if len(output) > 0 {
		s.isRelaying = true
		s.mutex.Unlock()
		isWithheld := mustConfirm && !source.confirmCommits(s.ctx)
		if !isWithheld {
			if err := s.writeToClient(output, source.Socket); err != nil {
				s.terminate(err)
			}
		}
		s.mutex.Lock()
		if s.isRelaying = false; isWithheld {
			s.isResponseIncomplete = wasResponseIncomplete
			s.terminateLocked(errCommitUnconfirmed)
		}
	}
	source.clientOutput = resetBuffer(output)
	if err != nil {
		s.terminate(err)
	} else if isFinished || s.isTransactionFinishedLocked() {
		s.isSettling = true
		s.settleLocked()
	}
	s.changed.Broadcast()
	return err == nil
}

// collectResponsesLocked appends to output the buffered frames that are meant for the client.
func (s *session) collectResponsesLocked(source *server, output []byte) ([]byte, error) {
	var frame wire.Frame
	for {
		if ok, err := source.Reader.Next(&frame); !ok {
			return output, err
		}
		if frame.Type == wire.ParameterStatus {
			source.recordParameter(frame.Body())
		}
		switch {
		case frame.Type == wire.NotificationResponse:
		case s.isQueryRunningLocked() && s.requests.isEmpty():
			s.query.handleFrame(&frame)
			continue
		case frame.Type == wire.DataRow, frame.Type == wire.CopyData:
		case s.isAcquiring:
			// This is the reason why the server closes a connection that was idle until now.
			source.isLost = source.isLost || frame.Type == wire.ErrorResponse
			continue
		case frame.Type == wire.NoticeResponse && bytes.Contains(frame.Bytes, cancelledCommitField):
			return output, errCommitUnconfirmed
		case frame.Type == wire.NoticeResponse && source.forcesWarnings && !bytes.Contains(frame.Bytes, infoSeverityField):
			continue
		case !s.trackResponseLocked(&frame):
			continue
		case frame.Type == wire.RowDescription, frame.Type == wire.ParameterDescription:
			if err := s.types.translateDescription(&frame, source.route); err != nil {
				return output, err
			}
		}
		output = append(output, frame.Bytes...)
		s.isResponseIncomplete = frame.RemainingSize > 0
	}
}

func (s *session) trackResponseLocked(frame *wire.Frame) (isForClient bool) {
	s.commits.trackResponse(frame.Type, frame.Body(), s.requests.isInTransaction)
	switch body := frame.Body(); frame.Type {
	case wire.ErrorResponse:
		s.cancels.mustRepeat = false
		s.server.mustClose = s.server.mustClose || s.requests.hasIgnoredSync
		if s.effects.Has(sqlscan.AssignsSettings) {
			// The named setting may be one that this role cannot set.
			s.effects.Flags |= sqlscan.ChangesOtherState
		}
		// nextval may have failed, in a subtransaction.
		s.effects.Flags |= sqlscan.LocksUnusedSequence
		if s.effects.Has(mayReadSequences) {
			s.handleSequenceErrorLocked(body)
		}
		if failure := s.requests.getOldest().failure; failure != nil {
			frame.Bytes = wire.AppendMessages(nil, failure)
		}
	case wire.CommandComplete:
		switch string(body) {
		case "DISCARD ALL\x00":
			s.settings.hasHiddenState, s.settings.readsSequenceState = false, false
			s.forgetStatementsLocked()
		case "DEALLOCATE ALL\x00":
			s.forgetStatementsLocked()
		}
	}
	return s.requests.handleResponse(frame.Type, frame.Body())
}

// runQueryLocked runs sql on the attached connection, which must have no outstanding request. An error of
// the server is a *clientError.
func (s *session) runQueryLocked(sql string) ([][]string, error) {
	s.query = &internalQuery{}
	delete(s.server.statements, "")
	// The server's goroutine reports a failed connection.
	_, _ = s.server.Write(wire.AppendMessages(nil, &pgproto3.Query{String: sql}))
	return s.waitForQueryLocked()
}

func (s *session) isQueryRunningLocked() bool { return s.query != nil && !s.query.isDone }

func (s *session) waitForQueryLocked() ([][]string, error) {
	target, query := s.server, s.query
	defer func() { s.query = nil }()
	if s.waitUntilLocked(func() bool { return query.isDone || target.isLost }) != nil || !query.isDone {
		target.mustClose = true
		return nil, errStaleServer
	}
	return query.rows, query.err
}

func (q *internalQuery) handleFrame(frame *wire.Frame) {
	switch frame.Type {
	case wire.DataRow:
		if q.message = append(q.message, frame.Bytes...); frame.RemainingSize == 0 {
			q.addRow(q.message[wire.HeaderSize:])
			q.message = nil
		}
	case wire.ErrorResponse:
		var response pgproto3.ErrorResponse
		if q.err = response.Decode(frame.Body()); q.err == nil {
			q.err = newStatementError(response.Code, "%s", response.Message)
		}
	case wire.ReadyForQuery:
		q.isDone = true
	}
}

func (q *internalQuery) addRow(body []byte) {
	var message pgproto3.DataRow
	if err := message.Decode(body); err != nil {
		q.err = err
		return
	}
	row := make([]string, len(message.Values))
	for index, value := range message.Values {
		row[index] = string(value)
	}
	q.rows = append(q.rows, row)
}
