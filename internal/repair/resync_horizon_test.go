package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/replica"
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
	fileNodes := []uint32{pgtest.QueryValue[uint32](t, dsn, "SELECT pg_relation_filenode('event')")}
	for _, clockSkew := range []time.Duration{-time.Hour, time.Hour} {
		start := replica.ResyncStart{Position: 7, CommitTime: time.Now().Add(clockSkew)}
		horizon, openingXID, err := (&Service{}).readHorizon(ctx, conn, "", start)
		require.NoError(t, err)
		evidence := resyncEvidence{start: start, openingXID: openingXID, gap: &walscan.Gap{Horizon: horizon}}
		server, err := walscan.Open(ctx, postgres.Database{DSN: dsn})
		require.NoError(t, err)
		require.NoError(t, evidence.gap.Scan(ctx, server, 0, server.GetEnd(), evidence.addCommit))
		require.True(t, evidence.gap.IsComplete())
		require.EqualValues(t, 2, evidence.gap.Writes.Combine(fileNodes).NetRowCount)
	}
}
