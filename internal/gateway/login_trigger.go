package gateway

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
)

// assignableSettingsSQL omits those rows of settingsSQL that the session could not restore, because a SECURITY DEFINER
// function has assigned them.
const assignableSettingsSQL = `SELECT * FROM (%s) AS assigned WHERE name NOT IN (
	SELECT name FROM pg_catalog.pg_settings WHERE source = 'session' AND context = 'superuser'
		AND NOT pg_catalog.has_parameter_privilege(name, 'SET') AND NOT pg_catalog.has_parameter_privilege(session_user, name, 'SET'))`

// readLoginSettings makes the assignments of a login trigger the settings of a pooled session, because the reset of each
// connection discards them.
func (s *session) readLoginSettings(opened *server) error {
	s.endpoint.refreshFunctionEffects(s.ctx, 0)
	var query settingNames
	s.runLocked(func() { query = s.listSettingNamesLocked(s.endpoint.functionEffects.Load().SettingNames) })
	rows, err := opened.queryRows(s.ctx, fmt.Sprintf(assignableSettingsSQL, query.buildQuery()))
	if err != nil {
		opened.Close()
		return newFatalError(pgerrcode.CannotConnectNow, "cannot read the settings that the login trigger has assigned: %v", err)
	}
	s.runLocked(func() {
		s.settings = s.parseSettings(rows, query, opened.route)
		for name := range s.settings.values {
			if strings.Contains(name, ".") {
				s.observations.settingNames[name] = true
			}
		}
	})
	return nil
}
