package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
)

// A SECURITY DEFINER login trigger can assign a setting that the session could not restore after a reset. Such a session
// moves only to a connection that still has the value of its own login, and that reset spares the value.

// resetOtherSettingsSQL resets the assigned settings that are not in a list.
const resetOtherSettingsSQL = `SELECT pg_catalog.set_config(name, NULL, false) FROM pg_catalog.pg_settings WHERE source = 'session'
	AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable', %s)`

// listResetStatements returns the statements that must precede s.sql on a connection that has other settings.
func (s settings) listResetStatements() []string {
	reset := "RESET ALL"
	if s.hasPrivilegedValue {
		reset = fmt.Sprintf(resetOtherSettingsSQL, protocol.FormatTextList(slices.Sorted(maps.Keys(s.values))))
	}
	return []string{"SET SESSION AUTHORIZATION DEFAULT", "RESET ROLE", reset}
}

// formatReplacement returns a query string that replaces a connection's settings with s.
func (s settings) formatReplacement() string {
	return strings.Join(append(s.listResetStatements(), s.sql), ";")
}

// readLoginSettings makes the assignments of a login trigger the settings of a pooled session, because the reset of each
// connection discards them.
func (s *session) readLoginSettings(opened *server) error {
	s.endpoint.refreshFunctionEffects(s.ctx, 0)
	var query settingNames
	s.runLocked(func() { query = s.listSettingNamesLocked(s.endpoint.functionEffects.Load().SettingNames) })
	rows, err := opened.queryRows(s.ctx, query.buildQuery())
	if err != nil {
		opened.Close()
		return protocol.NewFatalError(pgerrcode.CannotConnectNow, "cannot read the settings that the login trigger has assigned: %v", err)
	}
	s.runLocked(func() {
		s.origin = opened.Origin
		s.settings = s.parseSettings(rows, query, opened.route)
		for name := range s.settings.values {
			if strings.Contains(name, ".") {
				s.observations.settingNames[name] = true
			}
		}
	})
	return nil
}
