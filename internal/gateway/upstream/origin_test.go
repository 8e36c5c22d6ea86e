package upstream

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestOriginIsReadWithoutJITAndKeepsThatDefault(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	pgtest.Exec(t, dsn, "ALTER ROLE postgres SET jit = on")
	config, err := pgconn.ParseConfig(dsn)
	require.NoError(t, err)
	config.RuntimeParams["options"] = "-c jit_above_cost=0 -c client_min_messages=debug1"
	hasLoadedJIT := false
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		hasLoadedJIT = hasLoadedJIT || strings.Contains(notice.Message, "JIT provider")
	}
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer func() { _ = connection.Close(t.Context()) }()

	results, err := connection.Exec(t.Context(), originSQL).ReadAll()
	require.NoError(t, err)
	require.False(t, hasLoadedJIT)
	origin, err := parseOrigin(nil, results[len(results)-1].Rows[0][1:])
	require.NoError(t, err)
	require.Equal(t, "on", origin.GetDefaults()["jit"])

	require.NoError(t, connection.Exec(t.Context(), "SELECT count(*) FROM pg_class").Close())
	require.True(t, hasLoadedJIT)
}
