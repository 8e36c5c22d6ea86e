package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestResetOnVersion13ReportsNoSettingOfAnotherClient(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithVersion(13))
	f := startGateway(t, server, server.DSN(), server.CreateDatabase(t), withPoolSize(1))
	first, second := f.connectClient(), f.connectClient()
	executeSQL(t, first, "SET TimeZone = 'Asia/Tokyo'")
	for range 2 {
		require.Equal(t, "UTC", getSetting(t, second, "TimeZone"))
		require.Equal(t, "UTC", second.PgConn().ParameterStatus("TimeZone"))
		require.Equal(t, "Asia/Tokyo", getSetting(t, first, "TimeZone"))
		require.Equal(t, "Asia/Tokyo", first.PgConn().ParameterStatus("TimeZone"))
	}
}
