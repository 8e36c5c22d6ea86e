package gateway

import (
	_ "embed"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// inspectSQL returns (kind, name, value) rows that describe the session. Its argument is a list of further
// settings to read.
//
//go:embed inspect.sql
var inspectSQL string

// inspectSettingsSQL is inspectSQL for the listed settings alone. It reads no catalog.
const inspectSettingsSQL = `SELECT 'setting', name, pg_catalog.encode(pg_catalog.convert_to(value, 'UTF8'), 'hex')
	FROM pg_catalog.unnest(ARRAY[%s]) AS name, pg_catalog.current_setting(name, true) AS value WHERE value IS NOT NULL`

// resetSettingsSQL undoes any settingsSQL. RESET ALL excludes the user and the role.
const resetSettingsSQL = "SET SESSION AUTHORIZATION DEFAULT;RESET ROLE;RESET ALL;"

// restoreStateLocked replaces the state of the attached connection with the session's.
func (s *session) restoreStateLocked() error {
	target := s.server
	if target.IsOutdated() {
		return errStaleServer
	}
	if target.lastTransaction != (transactionID{}) && target.lastTransaction != s.getTransactionID() {
		if target.hasTemporarySchema && target.lastTransaction.processID != s.key.ProcessID && s.endpoint.usesTempBuffers.Load() {
			return errStaleServer
		}
		target.hasForeignSequenceState = true
	}
	if target.state == s.state {
		return s.guardConnectionLocked("")
	}
	target.forcesWarnings = false
	sql := resetSettingsSQL + s.state.settingsSQL
	if target.state.prepareSQL+s.state.prepareSQL != "" {
		clear(target.statements)
		if _, err := s.runQueryLocked(sql + "DEALLOCATE ALL"); err != nil {
			return err
		}
		sql = s.state.prepareSQL
	}
	target.state = s.state
	return s.guardConnectionLocked(sql)
}

// guardConnectionLocked runs sql, which may be empty, and the statements that the attached connection needs
// before a transaction of this session.
func (s *session) guardConnectionLocked(sql string) error {
	mustDiscardSequences, mustForceWarnings := s.mustDiscardSequencesLocked(), s.mustForceWarningsLocked()
	if mustDiscardSequences {
		sql += "DISCARD SEQUENCES;"
	}
	if mustForceWarnings {
		sql += formatMessageLevelSQL(forcedMessageLevel)
	}
	if sql == "" {
		return nil
	}
	target := s.server
	if _, err := s.runQueryLocked(sql); err != nil {
		return err
	}
	target.hasForeignSequenceState = target.hasForeignSequenceState && !mustDiscardSequences
	target.forcesWarnings = target.forcesWarnings || mustForceWarnings
	return nil
}

// inspectStateLocked reads the session's state back from the attached connection. If that fails, the
// state is unknown, so the session keeps the connection.
func (s *session) inspectStateLocked() {
	sql := inspectSettingsSQL
	isComplete := s.effects.Has(sqlscan.ChangesOtherState)
	if isComplete {
		sql = inspectSQL
	}
	names := s.settings.listCandidateNames(s.effects.Assignments)
	guessedNames := s.takeGuessedNamesLocked(names)
	names = slices.AppendSeq(names, maps.Keys(guessedNames))
	for index, name := range names {
		names[index] = formatText(name)
	}
	rows, err := s.runQueryLocked(fmt.Sprintf(sql, strings.Join(names, ",")))
	s.server.forcesWarnings = false
	// DISCARD ALL ends the pin, but does not clear a library's memory.
	s.server.mustClose = s.server.mustClose || s.effects.Has(sqlscan.ChangesHiddenState) || err != nil
	s.settings.hasHiddenState = s.settings.hasHiddenState || s.effects.Has(sqlscan.ChangesHiddenState) || err != nil
	s.settings.needsServer = s.settings.hasHiddenState || s.settings.needsServer && !isComplete
	if err != nil {
		return
	}
	stamp := strconv.FormatUint(s.server.route.epoch, 10)
	isEpochAssigned := s.settings.isEpochAssigned(s.effects.Assignments, stamp)
	clear(s.settings.assigned)
	if isComplete {
		s.settings.preparedSQL, s.settings.preparedCatalog = map[string]string{}, nil
	}
	for _, row := range rows {
		s.recordStateLocked(row[0], row[1], row[2])
	}
	maps.DeleteFunc(s.settings.assigned, func(name, value string) bool {
		// A custom setting that was reset, perhaps for another client, remains with an empty value.
		return guessedNames[name] && (value == "" || name == roleSetting && value == "none")
	})
	if s.settings.assigned[authorizationSetting] == s.profile.Value().credentials.Role {
		delete(s.settings.assigned, authorizationSetting)
	}
	if s.settings.assigned[epochSetting] == stamp && !isEpochAssigned {
		delete(s.settings.assigned, epochSetting)
	}
	if isComplete {
		s.settings.recordPreparedSettings()
	}
	isIncomplete := s.server.state.isIncomplete || guessedNames != nil
	s.server.state = s.settings.buildState()
	s.server.state.isIncomplete = isIncomplete
	s.settings.applyStartupValues()
	s.state = s.settings.buildState()
}

// takeGuessedNamesLocked returns the settings other than knownNames that the transaction may have assigned,
// or nil if it ran no unknown code. PostgreSQL cannot list custom settings.
func (s *session) takeGuessedNamesLocked(knownNames []string) map[string]bool {
	names := s.guessedNames
	if s.guessedNames = nil; names == nil {
		return nil
	}
	for _, name := range append(s.getCatalog().GetSettingNames(), roleSetting, epochSetting) {
		names[name] = true
	}
	for _, name := range append(knownNames, sqlscan.WritePositionSetting) {
		delete(names, name)
	}
	return names
}

func (s *session) recordStateLocked(kind, name, value string) {
	switch kind {
	case "setting":
		decoded, _ := hex.DecodeString(value)
		if name != sqlscan.MessageLevelSetting || string(decoded) != forcedMessageLevel || !s.isSilentLocked() {
			s.settings.assigned[name] = string(decoded)
		} else if s.state.isSilent {
			s.settings.assigned[name] = silentMessageLevel
		}
	case "prepared":
		// value is the whole query string, which may hold further statements.
		sql := sqlscan.FindPrepare([]byte(value), name)
		s.settings.preparedSQL[name] = string(sql)
		s.settings.needsServer = s.settings.needsServer || sql == nil
	case "temporary_schema":
		s.server.hasTemporarySchema = true
	case "placeholder":
		// The DEALLOCATE that was to remove it failed.
		s.server.mustClose = true
	default:
		s.settings.needsServer = true
	}
}
