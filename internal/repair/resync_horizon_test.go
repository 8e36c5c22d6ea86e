package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestGapAfterACutoverStartsAtTheOpeningOfTheNewPrimary(t *testing.T) {
	t.Parallel()
	ctx, dsn := t.Context(), pgtest.Start(t).DSN()
	conn := pgtest.Connect(t, dsn)
	require.NoError(t, control.Install(ctx, conn, control.StateCopying))
	for _, sql := range []string{
		"CREATE TABLE event (id int)",
		"INSERT INTO event SELECT generate_series(1, 10)",
		"UPDATE lagproof.position SET state = 'primary', applied_position = 7",
		"INSERT INTO event VALUES (11), (12)",
	} {
		pgtest.Exec(t, dsn, sql)
	}
	horizon, err := (&Service{}).readHorizon(ctx, conn, config.Node{}, 7)
	require.NoError(t, err)
	writers := horizon.GetWriters(pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_xact_id()::text::bigint"))
	require.NotZero(t, horizon.OldestXID)
	require.Equal(t, 2, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM event AS stored WHERE id > 10 AND "+writers.FormatCondition()))
}
