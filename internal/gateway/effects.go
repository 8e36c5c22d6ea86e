package gateway

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	// injectedName names the statement and the portal of injectStatementLocked.
	injectedName = "lagproof_injected"
	// maxGuessedNameCount bounds session.guessedNames.
	maxGuessedNameCount = 1024
)

// addPreparedEffectsLocked adds the effects of all statements that the session created with SQL's PREPARE.
func (s *session) addPreparedEffectsLocked(effects *sqlscan.Effects) {
	if catalog := s.getCatalog(); s.settings.preparedCatalog != catalog {
		s.settings.preparedCatalog, s.settings.preparedEffects = catalog, sqlscan.Effects{}
		for _, sql := range s.settings.preparedSQL {
			catalog.AddPreparedEffects(&s.settings.preparedEffects, []byte(sql))
		}
	}
	effects.Flags |= s.settings.preparedEffects.Flags
	effects.AddCalls(&s.settings.preparedEffects)
	effects.SequenceNames = slices.Concat(effects.SequenceNames, s.settings.preparedEffects.SequenceNames)
	effects.Assignments = slices.Concat(effects.Assignments, s.settings.preparedEffects.Assignments)
}

// applyEffectsLocked prepares the session and its server connection for message, which is in frame.
func (s *session) applyEffectsLocked(frame *wire.Frame, message *clientMessage) error {
	effects := &message.effects
	if effects.Has(sqlscan.ExplainsTableCreation) {
		s.refuseExplainLocked(frame)
		return nil
	}
	if effects.Has(sqlscan.RunsUnknownCode) && message.statement != nil {
		s.guessSettingNamesLocked([]byte(message.statement.definition))
	}
	s.guardMessageLevelLocked(frame, message)
	s.recordEffectsLocked(frame, effects)
	if effects.Has(sqlscan.ReadsTypeIDs) {
		if err := s.types.recordCatalogRead(s.server.route); err != nil {
			return err
		}
	}
	if effects.Has(mayReadSequences) {
		if err := s.guardSequenceReadLocked(frame, effects); err != nil {
			return err
		}
	}
	if effects.Has(sqlscan.ReadsWritePosition) {
		return s.assignWritePositionLocked(frame.Type)
	}
	return nil
}

// recordEffectsLocked adds the effects of the Query or Bind message in frame to those of the transaction.
func (s *session) recordEffectsLocked(frame *wire.Frame, effects *sqlscan.Effects) {
	s.effects.Flags |= effects.Flags
	s.effects.AddCalls(effects)
	for _, assignment := range effects.Assignments {
		if assignment.NameParameter > 0 {
			assignment.Name, assignment.NameParameter = strings.ToLower(findBindParameter(frame, assignment.NameParameter)), 0
			if assignment.Name == "" {
				s.effects.Flags |= sqlscan.ChangesHiddenState
			}
		}
		s.effects.AddAssignment(assignment)
	}
	for _, number := range effects.LocalNameParameters {
		s.effects.RecordSettingName(findBindParameter(frame, number))
	}
	if effects.Has(sqlscan.RunsUnknownCode | sqlscan.DefinesCode) {
		s.guessSettingNamesLocked(frame.Bytes)
	}
	for _, name := range effects.DeallocatedNames {
		delete(s.settings.preparedSettings, name)
		s.prepareDeallocateLocked(name)
	}
}

// findBindParameter returns the value of $number, or "" unless frame is a whole Bind message that has it.
func findBindParameter(frame *wire.Frame, number int) string {
	var bind pgproto3.Bind
	if frame.Type != wire.Bind || frame.RemainingSize > 0 || bind.Decode(frame.Body()) != nil || number > len(bind.Parameters) {
		return ""
	}
	return string(bind.Parameters[number-1])
}

func (s *session) guessSettingNamesLocked(text []byte) {
	if s.guessedNames == nil {
		s.guessedNames = map[string]bool{}
	}
	for _, name := range sqlscan.FindSettingNames(text) {
		if len(s.guessedNames) < maxGuessedNameCount {
			s.guessedNames[name] = true
		}
	}
}

// injectStatementLocked runs sql, which returns no rows, ahead of a Query, FunctionCall or Bind message.
func (s *session) injectStatementLocked(nextType byte, sql string) {
	messages := []pgproto3.Message{&pgproto3.Query{String: sql}}
	if nextType == wire.Bind {
		messages = []pgproto3.Message{
			&pgproto3.Close{ObjectType: wire.TargetStatement, Name: injectedName},
			&pgproto3.Parse{Name: injectedName, Query: sql},
			&pgproto3.Bind{DestinationPortal: injectedName, PreparedStatement: injectedName},
			&pgproto3.Execute{Portal: injectedName},
			&pgproto3.Close{ObjectType: 'P', Name: injectedName},
		}
	} else {
		delete(s.server.statements, "")
	}
	for _, message := range messages {
		encoded := wire.AppendMessages(nil, message)
		s.serverOutput = append(s.serverOutput, encoded...)
		s.requests.addRequest(request{messageType: encoded[0], isInjected: true})
	}
}
