package gateway_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/gateway"
)

func TestInspectionNamesASessionWhoseSettingTheTargetRefuses(t *testing.T) {
	runInBothModes(t, 1, func(t *testing.T, f *fixture) {
		pgtest.Exec(t, f.getCopyDSN(sourceSite), "CREATE TEXT SEARCH CONFIGURATION billing (COPY = simple)")
		refused, other := pgtest.Connect(t, f.getDSN("application_name=report")), f.connectClient()
		executeSQL(t, refused, "SET default_text_search_config = billing")
		executeSQL(t, other, "SET work_mem = '5MB'")
		var sessions []gateway.UnmovableSession
		waitUntil(t, func() bool {
			status, err := gateway.InspectEndpoint.Call(t.Context(), f.env.Client, f.env.Node, gateway.InspectRequest{TargetSite: targetSite})
			if err == nil {
				sessions = status.Shards[0].UnmovableSessions
			}
			return len(sessions) > 0
		})
		require.Len(t, sessions, 1)
		require.Equal(t, "report", sessions[0].ApplicationName)
		require.Contains(t, sessions[0].MoveBlockers[0], "default_text_search_config")
		f.cutOver(targetSite)
		requireSQLState(t, pgerrcode.AdminShutdown, trySQL(refused, "SELECT 1"))
		executeSQL(t, other, "SELECT 1")
	})
}
