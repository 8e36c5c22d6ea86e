package gateway

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unique"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// Settings that the gateway interprets.
const (
	applicationNameSetting = "application_name"
	authorizationSetting   = "session_authorization"
	roleSetting            = "role"
	epochSetting           = "lagproof.epoch"
	keepConnectionSetting  = "lagproof.keep_connection"
	maxStalenessSetting    = "lagproof.max_staleness"
	minPositionSetting     = "lagproof.min_position"
)

var lagproofOptionPattern = regexp.MustCompile(`(?i)(?:^|\s)(?:-c\s*|--)(lagproof\.\w+)=(\S*)`)

// sessionState is the movable state of a session, as the SQL that recreates it on a fresh connection.
type sessionState struct {
	// settingsSQL is ASCII, so it means the same under every client_encoding.
	settingsSQL string
	// prepareSQL holds PREPARE statements, in the client_encoding that settingsSQL selects.
	prepareSQL string
	// isIncomplete is set for a server connection that may also have custom settings of unknown names.
	isIncomplete bool
	// assignsMessageLevel is set if settingsSQL assigns client_min_messages, and isSilent if it assigns silentMessageLevel.
	assignsMessageLevel, isSilent bool
	// interned makes equal values of settingsSQL share their bytes, so that a comparison does not read them.
	interned unique.Handle[string]
	// parsing is the part of settingsSQL that determines what a statement's text means, or the zero value.
	parsing unique.Handle[string]
}

// sessionSettings is what the gateway knows about a session beyond its profile.
type sessionSettings struct {
	// startup holds application_name and the lagproof settings of the startup packet.
	startup map[string]string
	// assigned holds the UTF-8 values of the settings that the session changed.
	assigned map[string]string
	// preparedSQL maps the names that SQL PREPARE created to their statements.
	preparedSQL map[string]string
	// preparedSettings maps the names of preparedSQL to the SQL that assigns the settings under which they were parsed.
	preparedSettings map[string]string
	// preparedEffects caches the effects of all of preparedSQL under preparedCatalog.
	preparedEffects sqlscan.Effects
	preparedCatalog *sqlscan.Catalog

	// needsServer is set if the server connection has state that sessionState cannot express.
	needsServer bool
	// hasHiddenState is set if the session may have state that no query can list.
	hasHiddenState bool
	// readsSequenceState is set if the session calls currval or lastval for an earlier transaction.
	readsSequenceState bool
	// keepsConnection caches the value of keepConnectionSetting.
	keepsConnection bool
}

func newSessionSettings(parameters map[string]string) sessionSettings {
	settings := sessionSettings{startup: map[string]string{}, assigned: map[string]string{}}
	for _, match := range lagproofOptionPattern.FindAllStringSubmatch(parameters["options"], -1) {
		settings.startup[strings.ToLower(match[1])] = match[2]
	}
	for name, value := range parameters {
		if name = strings.ToLower(name); name == applicationNameSetting || strings.HasPrefix(name, "lagproof.") {
			settings.startup[name] = value
		}
	}
	settings.applyStartupValues()
	return settings
}

// applyStartupValues must follow each change of assigned. application_name is not part of the profile,
// because every terminal may have its own, so its startup value counts as assigned.
func (s *sessionSettings) applyStartupValues() {
	if name := s.getValue(applicationNameSetting); name != "" {
		s.assigned[applicationNameSetting] = strings.ToValidUTF8(name, "?")
	}
	s.keepsConnection = parseBoolean(s.getValue(keepConnectionSetting))
}

func (s *sessionSettings) getValue(name string) string {
	if value, isAssigned := s.assigned[name]; isAssigned {
		return value
	}
	return s.startup[name]
}

func (s *sessionSettings) prefersServer() bool { return s.readsSequenceState || s.keepsConnection }

func (s *sessionSettings) buildState() sessionState {
	state := sessionState{settingsSQL: s.buildSettingsSQL(func(string) bool { return true })}
	level := s.assigned[sqlscan.MessageLevelSetting]
	state.assignsMessageLevel, state.isSilent = level != "", level == silentMessageLevel
	state.prepareSQL = s.buildPrepareSQL(state.settingsSQL)
	if state.settingsSQL != "" {
		state.interned = unique.Make(state.settingsSQL)
		state.settingsSQL = state.interned.Value()
	}
	if parsingSQL := s.buildSettingsSQL(sqlscan.IsParsingSetting); parsingSQL != "" {
		state.parsing = unique.Make(parsingSQL)
	}
	return state
}

// buildSettingsSQL returns the SQL that restores the assigned settings whose names satisfy isIncluded.
func (s *sessionSettings) buildSettingsSQL(isIncluded func(name string) bool) (sql string) {
	// Changing the user drops privileges that earlier assignments may need, and resets the role.
	rank := map[string]int{authorizationSetting: 1, roleSetting: 2}
	for _, name := range slices.SortedFunc(maps.Keys(s.assigned), func(left, right string) int {
		return cmp.Or(rank[left]-rank[right], strings.Compare(left, right))
	}) {
		if isIncluded(name) {
			sql += fmt.Sprintf("SELECT pg_catalog.set_config(%s, %s, false);", formatText(name), formatText(s.assigned[name]))
		}
	}
	return sql
}

// affectsPrepare reports whether the setting name determines the literals or the objects of a PREPARE statement.
func affectsPrepare(name string) bool {
	return sqlscan.IsParsingSetting(name) || name == roleSetting || name == authorizationSetting
}

// recordPreparedSettings associates new statements of preparedSQL with the current settings.
func (s *sessionSettings) recordPreparedSettings() {
	previous, currentSQL := s.preparedSettings, s.buildSettingsSQL(affectsPrepare)
	s.preparedSettings = make(map[string]string, len(s.preparedSQL))
	for name := range s.preparedSQL {
		sql, isKnown := previous[name]
		if !isKnown {
			sql = currentSQL
		}
		s.preparedSettings[name] = sql
	}
}

// buildPrepareSQL returns the SQL that repeats each PREPARE under its original settings. It starts and ends
// with the settings that settingsSQL assigns.
func (s *sessionSettings) buildPrepareSQL(settingsSQL string) string {
	if len(s.preparedSQL) == 0 {
		return ""
	}
	var sql string
	activeSQL, mustRestore := s.buildSettingsSQL(affectsPrepare), false
	for _, name := range slices.Sorted(maps.Keys(s.preparedSQL)) {
		if originalSQL, isKnown := s.preparedSettings[name]; isKnown && originalSQL != activeSQL {
			sql += resetSettingsSQL + originalSQL
			activeSQL, mustRestore = originalSQL, true
		}
		sql += s.preparedSQL[name] + "\n;"
	}
	if mustRestore {
		sql += resetSettingsSQL + settingsSQL
	}
	return sql
}

// listCandidateNames returns the settings that the session is known to have changed, or tried to.
func (s *sessionSettings) listCandidateNames(assignments []sqlscan.Assignment) []string {
	names := slices.AppendSeq([]string{authorizationSetting}, maps.Keys(s.assigned))
	for _, assignment := range assignments {
		names = append(names, assignment.Name)
	}
	return names
}

// isEpochAssigned decides whether the client chose a lagproof.epoch that equals the connection's stamp.
// PostgreSQL does not reveal the source of a custom setting, so the transaction's SQL decides.
func (s *sessionSettings) isEpochAssigned(assignments []sqlscan.Assignment, stamp string) bool {
	isAssigned := s.assigned[epochSetting] == stamp
	for _, assignment := range assignments {
		switch {
		case assignment.Name != epochSetting && assignment.Name != "all":
		case assignment.IsReset:
			isAssigned = false
		case assignment.Value == "" || assignment.Value == stamp:
			isAssigned = true
		}
	}
	return isAssigned
}

// formatText returns an ASCII expression for the UTF-8 string value.
func formatText(value string) string {
	if !strings.ContainsFunc(value, func(character rune) bool {
		return character < ' ' || character > '~' || character == '\'' || character == '\\'
	}) {
		return "'" + value + "'"
	}
	return "pg_catalog.convert_from(pg_catalog.decode('" + hex.EncodeToString([]byte(value)) + "', 'hex'), 'UTF8')"
}

func parseBoolean(value string) bool {
	return slices.Contains([]string{"on", "true", "t", "yes", "y", "1"}, strings.ToLower(value))
}
