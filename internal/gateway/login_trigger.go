package gateway

import (
	"strings"

	"github.com/jackc/pgerrcode"
)

// readLoginSettings makes the assignments of a login trigger the settings of a pooled session, because the reset of each
// connection discards them.
func (s *session) readLoginSettings(opened *server) error {
	s.endpoint.refreshFunctionEffects(s.ctx, 0)
	var query settingNames
	s.runLocked(func() { query = s.listSettingNamesLocked(s.endpoint.functionEffects.Load().SettingNames) })
	rows, err := opened.queryRows(s.ctx, query.buildQuery())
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
