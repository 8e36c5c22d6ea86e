package gateway

import (
	"bytes"
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// If a commit's wait for the synchronous standby is cancelled, PostgreSQL reports success with a warning.
// client_min_messages = error would suppress it, so the server connection of such a session has forcedMessageLevel,
// and the gateway drops the notices instead. A transaction that may still run under "error" has its commits confirmed.

const (
	silentMessageLevel = "error"
	// forcedMessageLevel is an undocumented level, so an inspection can tell it from a client's assignment.
	forcedMessageLevel = "info"
)

var (
	// cancelledCommitField is the source routine field of both warnings with which PostgreSQL abandons the
	// wait for a synchronous standby. Unlike their text, it is not translated.
	cancelledCommitField = []byte("\x00RSyncRepWaitForLSN\x00")
	// infoSeverityField marks the notices that PostgreSQL sends at every client_min_messages.
	infoSeverityField = []byte("\x00VINFO\x00")
)

// commitWatch finds the responses that may acknowledge a commit.
type commitWatch struct {
	// mayHideWarnings is set if the transaction may assign silentMessageLevel.
	mayHideWarnings bool
	// mayHaveWritten is set from a command that may have written until its error or the end of its batch.
	mayHaveWritten bool
	// mayAcknowledge is set if the collected responses may acknowledge a commit.
	mayAcknowledge bool
}

// trackResponse handles one response. isInTransaction is the status at the start of its batch.
func (c *commitWatch) trackResponse(messageType byte, body []byte, isInTransaction bool) {
	switch messageType {
	case wire.CommandComplete:
		switch string(body) {
		case "SET\x00", "RESET\x00", "SHOW\x00", "DISCARD ALL\x00", "BEGIN\x00", "ROLLBACK\x00":
		case "COMMIT\x00", "COMMIT PREPARED\x00", "PREPARE TRANSACTION\x00":
			c.mayAcknowledge = true
		default:
			c.mayHaveWritten, c.mayAcknowledge = true, c.mayAcknowledge || !isInTransaction
		}
	case wire.PortalSuspended, wire.FunctionCallResponse:
		c.mayHaveWritten = true
	case wire.ErrorResponse:
		c.mayHaveWritten = false
	case wire.ReadyForQuery:
		c.mayHaveWritten, c.mayAcknowledge = false, c.mayAcknowledge || c.mayHaveWritten && bytes.Equal(body, []byte{wire.StatusIdle})
	}
}

// isSilentLocked reports whether the session has silentMessageLevel on a connection that can commit writes.
func (s *session) isSilentLocked() bool {
	return s.endpoint.kind == primaryEndpoint && (s.state.isSilent || !s.state.assignsMessageLevel && s.server.DefaultMessageLevel == silentMessageLevel)
}

func (s *session) mustForceWarningsLocked() bool {
	return !s.server.forcesWarnings && s.isSilentLocked()
}

// mayMissWarningLocked reports whether the server may suppress the warning. Unknown code may assign the level
// unseen, so the gateway's own cancel requests always count.
func (s *session) mayMissWarningLocked() bool {
	return s.commits.mayHideWarnings || s.cancels.isPending || s.mustForceWarningsLocked()
}

// guardMessageLevelLocked handles the message in frame, whose effects may read or assign client_min_messages.
func (s *session) guardMessageLevelLocked(frame *wire.Frame, message *clientMessage) {
	effects := &message.effects
	if s.endpoint.kind != primaryEndpoint {
		return
	}
	if effects.Has(sqlscan.RunsUnknownCode|sqlscan.ReadsSettingByParameter) || effects.LocalNameParameters != nil ||
		slices.ContainsFunc(effects.Assignments, func(assignment sqlscan.Assignment) bool { return assignment.NameParameter > 0 }) {
		if effects.AddMessageLevelUse(frame.Bytes); message.statement != nil {
			effects.AddMessageLevelUse([]byte(message.statement.definition))
		}
	}
	mayReset := effects.Has(sqlscan.NamesMessageLevel) ||
		slices.ContainsFunc(effects.Assignments, func(assignment sqlscan.Assignment) bool { return assignment.Name == "all" })
	if effects.Has(sqlscan.HidesWarnings) || mayReset && s.server.DefaultMessageLevel == silentMessageLevel {
		s.commits.mayHideWarnings = true
	}
	if effects.Has(sqlscan.NamesMessageLevel) && s.server.forcesWarnings {
		// The statement must see the session's own value.
		s.server.forcesWarnings = false
		s.effects.AddAssignment(sqlscan.Assignment{Name: sqlscan.MessageLevelSetting})
		s.injectStatementLocked(frame.Type, formatMessageLevelSQL(silentMessageLevel))
	}
}

func formatMessageLevelSQL(level string) string {
	return "SET " + sqlscan.MessageLevelSetting + " = " + level + ";"
}

// confirmCommits reports whether the synchronous standby holds every commit of s.
func (s *server) confirmCommits(ctx context.Context) bool {
	s.Socket.Detach()
	err := s.WaitForStandby(ctx)
	if err != nil {
		s.route.service.env.Logger.Warn("cannot confirm a commit whose wait for the standby may have been cancelled", "error", err)
	}
	return err == nil
}
