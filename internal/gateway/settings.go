package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Settings that the gateway interprets.
const (
	applicationNameSetting = "application_name"
	authorizationSetting   = "session_authorization"
	roleSetting            = "role"
	maxStalenessSetting    = "lagproof.max_staleness"
	minPositionSetting     = "lagproof.min_position"
)

const (
	// maxSettingNames bounds the names that one session collects.
	maxSettingNames = 1000
	// tooManySettings and computedSettingName name state that the gateway cannot read.
	tooManySettings     = "more than 1000 custom settings"
	computedSettingName = "a setting whose name is computed and not in gateway.custom_settings"
	// settingsSQL returns the settings that the session assigned, and those among a list of names that pg_settings
	// hides. The fourth column is true if only the current role may assign the setting, and the fifth if neither
	// that nor the user may.
	settingsSQL = `SELECT kind, name, pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting(name),
			pg_catalog.getdatabaseencoding()), 'hex'), needs_role::pg_catalog.text, is_privileged::pg_catalog.text FROM (
		SELECT 'setting', name, context = 'superuser' AND pg_catalog.has_parameter_privilege(name, 'SET')
			AND NOT pg_catalog.has_parameter_privilege(session_user, name, 'SET'),
			context = 'superuser' AND NOT pg_catalog.has_parameter_privilege(name, 'SET')
			AND NOT pg_catalog.has_parameter_privilege(session_user, name, 'SET')
		FROM pg_catalog.pg_settings WHERE source = 'session'
			AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable', 'statement_timeout')
		UNION ALL SELECT 'hidden', name, false, false FROM pg_catalog.unnest(ARRAY[%s]) AS name
		WHERE 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name))) AS setting (kind, name, needs_role, is_privileged)`
	// suspendTimeoutSQL keeps the session's statement_timeout from failing the gateway's query, and returns it as
	// settingsSQL would.
	suspendTimeoutSQL = `SELECT 'hidden', 'statement_timeout',
		pg_catalog.encode(pg_catalog.textsend(pg_catalog.current_setting('statement_timeout')), 'hex'),
		pg_catalog.set_config('statement_timeout', '0', true)`
)

var lagproofOptionPattern = regexp.MustCompile(`(?i)(?:^|\s)(?:-c\s*|--)(lagproof\.[\w-]+)=(\S*)`)

// observations is what the SQL of a session has revealed, and no query can.
type observations struct {
	// settingNames holds custom settings, which PostgreSQL cannot list.
	settingNames map[string]bool
	// localNames holds the first maxSettingNames custom settings that parameters of local assignments have named.
	localNames []string
	// hasChangedSettings is set by an assignment, until session.settings is read again.
	hasChangedSettings  bool
	hasBackslashEscapes bool
	clientEncoding      string
	// hiddenState names state that no query can list, or is empty.
	hiddenState string
	// mayBeUnmovable is set by a statement that creates session state, until the session is inspected.
	mayBeUnmovable bool
	// moveBlockers is the result of the last inspection, which followed inspectedCount transactions.
	moveBlockers   []string
	inspectedCount uint64
}

// settings holds the values of a session's settings, in the database's encoding.
type settings struct {
	values map[string]string
	// sql is one statement that assigns the values, or is empty. It is ASCII, so it suits every client_encoding.
	sql string
	// hasPrivilegedValue is set if a login trigger may have assigned a value that the session cannot assign.
	hasPrivilegedValue bool
}

// settingNames is the input of one read of the settings.
type settingNames struct {
	names    []string
	ownEpoch string
}

// addSummary records a statement.
func (o *observations) addSummary(summary *sqlscan.Summary) {
	o.hasChangedSettings = o.hasChangedSettings || summary.Has(sqlscan.AssignsSetting|sqlscan.RunsAssignment)
	o.mayBeUnmovable = o.mayBeUnmovable || summary.Feature != ""
	if summary.Has(sqlscan.CreatesHiddenState) {
		o.hiddenState = "state of " + summary.Feature
	}
	for _, name := range summary.SettingNames {
		if !o.settingNames[name] && len(o.settingNames) < maxSettingNames {
			o.hasChangedSettings, o.settingNames[name] = true, true
		}
	}
}

// addLocalNames omits a name that may be invalid in serverEncoding, because it would fail each read of the settings.
func (o *observations) addLocalNames(names []string, serverEncoding string) {
	for _, name := range names {
		isValid := utf8.ValidString(name) && !strings.ContainsFunc(name, func(character rune) bool {
			return character == 0 || character >= utf8.RuneSelf && serverEncoding != "UTF8"
		})
		if index, isKnown := slices.BinarySearch(o.localNames, name); isValid && !isKnown && len(o.localNames) < maxSettingNames {
			o.hasChangedSettings, o.localNames = true, slices.Insert(o.localNames, index, name)
		}
	}
}

// resolveSettingNames adds to summary the names of settings that the parameters of a Bind message hold. afterName
// is that message's body after the statement's name.
func resolveSettingNames(summary *sqlscan.Summary, afterName []byte) {
	const countSize = 2
	rest := binaryValue(afterName)
	takeCount := func() int { return int(binary.BigEndian.Uint16(append(slices.Clone(rest.take(countSize)), 0, 0))) }
	rest.take(countSize * takeCount())
	// A value is complete if the next field follows it.
	var values []binaryValue
	for range takeCount() {
		if value := rest.takeValue(); len(rest) > 0 {
			values = append(values, value)
		}
	}
	for _, number := range summary.LocalParameters {
		if number < 1 || number > len(values) ||
			!slices.Contains([]string{"\x01", "t", "true", "1"}, strings.ToLower(string(values[number-1]))) {
			summary.Flags |= sqlscan.ComputesSettingName
		}
	}
	summary.SettingNames = slices.Clip(summary.SettingNames)
	for _, number := range summary.DefinitionParameters {
		if number >= 1 && number <= len(values) {
			summary.RecordLocalName(values[number-1])
		}
	}
	for _, number := range summary.NameParameters {
		if number < 1 || number > len(values) {
			summary.Flags |= sqlscan.ComputesSettingName
		} else if name := sqlscan.NormalizeSettingName(values[number-1]); strings.Contains(name, ".") {
			summary.SettingNames = append(summary.SettingNames, name)
			if name == sqlscan.EpochSetting {
				summary.Flags, summary.Epoch = summary.Flags|sqlscan.AssignsEpoch, ""
			}
		} else if name == "seed" {
			summary.Feature, summary.Flags = "setseed", summary.Flags|sqlscan.CreatesHiddenState
		}
	}
}

// findUnlistableSettingsLocked names the assignments of summary that the gateway could not read back, or returns "".
func (s *session) findUnlistableSettingsLocked(summary *sqlscan.Summary) string {
	known := s.observations.settingNames
	if summary.Has(sqlscan.ComputesSettingName) && len(s.service.settings.CustomSettings) == 0 {
		return computedSettingName
	}
	if len(known)+len(summary.SettingNames) > maxSettingNames && summary.Has(sqlscan.AssignsSetting) &&
		slices.ContainsFunc(summary.SettingNames, func(name string) bool { return !known[name] }) {
		return tooManySettings
	}
	return ""
}

// newStartupSettings returns the lagproof settings of a startup packet, for use until the server has read it.
func newStartupSettings(parameters map[string]string) settings {
	values := map[string]string{}
	for _, match := range lagproofOptionPattern.FindAllStringSubmatch(parameters["options"], -1) {
		values[strings.ReplaceAll(strings.ToLower(match[1]), "-", "_")] = match[2]
	}
	for name, value := range parameters {
		if name = strings.ToLower(name); strings.HasPrefix(name, "lagproof.") {
			values[name] = value
		}
	}
	return settings{values: values}
}

func (s *session) listSettingNamesLocked(catalogNames []string) settingNames {
	names := slices.Concat(catalogNames, s.service.settings.CustomSettings, slices.Collect(maps.Keys(s.observations.settingNames)),
		s.observations.localNames, []string{authorizationSetting, roleSetting, sqlscan.EpochSetting, maxStalenessSetting, minPositionSetting})
	slices.Sort(names)
	return settingNames{slices.Compact(names), s.machine.Epoch.Value}
}

func (n settingNames) buildQuery() string {
	return fmt.Sprintf(settingsSQL, protocol.FormatTextList(n.names))
}

// parseSettings decodes the rows of settingsSQL from a connection of source.
func (s *session) parseSettings(rows [][]string, query settingNames, source *route) settings {
	parsed, isHidden := settings{values: map[string]string{}}, map[string]bool{}
	if s.isPooled && s.applicationName != "" {
		// Every terminal may have its own name, so it is no part of a pooled connection's profile.
		parsed.values[applicationNameSetting] = s.applicationName
	}
	// Changing the user drops privileges that earlier assignments may need, and resets the role.
	rank := map[string]int{authorizationSetting: 1, roleSetting: 2}
	var privilegedNames []string
	for _, row := range rows {
		if row[0] == "setting" || row[0] == "hidden" {
			value, _ := hex.DecodeString(row[2])
			parsed.values[row[1]], isHidden[row[1]] = string(value), row[0] == "hidden"
			if row[3] == "true" {
				rank[row[1]] = rank[roleSetting] + 1
			} else if len(row) > 4 && row[4] == "true" {
				// Like a hidden setting, it is assigned only if the new connection has another value.
				isHidden[row[1]], parsed.hasPrivilegedValue = true, s.origin.HasLoginTrigger
				privilegedNames = append(privilegedNames, row[1])
			}
		}
	}
	if s.isPooled && !s.origin.HasLoginTrigger && parsed.values[authorizationSetting] == s.profile.Value().credentials.Role {
		// A SECURITY DEFINER function has assigned these, and the next connection would refuse them.
		for _, name := range privilegedNames {
			delete(parsed.values, name)
		}
	}
	delete(parsed.values, sqlscan.WritePositionSetting)
	delete(parsed.values, reportsWritesSetting)
	stamp := strconv.FormatUint(source.epoch, 10)
	if parsed.values[sqlscan.EpochSetting] == stamp && query.ownEpoch != stamp && query.ownEpoch != protocol.ComputedEpoch {
		delete(parsed.values, sqlscan.EpochSetting)
	}
	var assignments []string
	for _, name := range slices.SortedFunc(maps.Keys(parsed.values), func(left, right string) int {
		return cmp.Or(rank[left]-rank[right], strings.Compare(left, right))
	}) {
		assignments = append(assignments, fmt.Sprintf("(%s, %s, %t)",
			protocol.FormatText(name), protocol.FormatText(parsed.values[name]), isHidden[name]))
	}
	if name := parsed.values[applicationNameSetting]; s.isPooled && len(assignments) == 1 && name != "" && name == s.applicationName {
		// Most sessions have no other setting, and a query would cost more at each change of client than a key lookup.
		parsed.sql = protocol.FormatNameAssignment(name, false)
	} else if len(assignments) > 0 {
		// The source of a hidden setting is unknown, so it is assigned only if the default differs. A placeholder
		// reads as an empty string after its reset, which is no value for a backend that has loaded its library.
		parsed.sql = "SELECT pg_catalog.set_config(name, value, false) FROM (VALUES " + strings.Join(assignments, ",") +
			") AS setting (name, value, is_hidden) WHERE NOT is_hidden OR pg_catalog.current_setting(name, " +
			"true) IS DISTINCT FROM value AND (value <> '' OR " +
			"pg_catalog.lower(name) NOT IN (SELECT pg_catalog.lower(shown.name) FROM pg_catalog.pg_show_all_settings() AS shown))"
	}
	return parsed
}

// refreshSettings reads the settings after a transaction that assigned some, and then ends that transaction.
func (s *session) refreshSettings(attached *server, query settingNames) {
	var rows [][]string
	var err error
	if s.isPooled {
		rows, err = attached.queryRows(s.ctx, query.buildQuery())
	} else {
		rows, err = attached.readRequirementRows(s.ctx)
	}
	// RESET returns to the backend's login, which lacks the client's application_name.
	lacksName := err == nil && s.isPooled && s.applicationName != "" && !slices.Contains(selectNames(rows, "setting"), applicationNameSetting)
	if lacksName {
		_, err = attached.queryRows(s.ctx, "SELECT pg_catalog.set_config('application_name', "+protocol.FormatText(s.applicationName)+", false)")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lacksName && err == nil {
		s.writeToClientLocked(wire.AppendMessages(nil, &pgproto3.ParameterStatus{
			Name: applicationNameSetting, Value: attached.Parameters[applicationNameSetting],
		}))
	}
	if failure := protocol.FindError(err); failure != nil {
		s.terminateLocked(protocol.NewFatalError(failure.Code, "cannot read this session's settings: %s", failure.Message))
	} else if err != nil {
		s.terminateLocked(errServerLost)
	}
	s.settings, s.isClaimed, s.machine.NameReset = s.parseSettings(rows, query, attached.route), false, protocol.NameReset{}
	if s.isPooled {
		s.updatePoolKeyLocked()
	}
	s.finishIfIdleLocked()
	s.changed.Broadcast()
}

// readRequirementRows returns the rows of settingsSQL that a read endpoint needs in session mode. Its query is no slower
// than suspendTimeoutSQL, and needs no privilege on set_config.
func (s *server) readRequirementRows(ctx context.Context) ([][]string, error) {
	const sql = `SELECT 'hidden', name, pg_catalog.encode(pg_catalog.textsend(pg_catalog.current_setting(name, true)), 'hex'), ''
		FROM (VALUES ('` + maxStalenessSetting + `'), ('` + minPositionSetting + `')) AS setting (name)`
	replies, err := s.exchange(ctx, formatBatch(listExecutionMessages(sql)...))
	if err != nil {
		return nil, err
	}
	return replies[0].Rows, findFailure(replies)
}
