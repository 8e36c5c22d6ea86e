package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestCutoverIsBlockedOnlyByPagesThatCannotBeFrozenInTime(t *testing.T) {
	const terabyte = 1e12
	for name, testCase := range map[string]struct {
		ownBytes, primaryBytes int64
		xidsPerSecond          uint64
		duration               time.Duration
		isBlocked              bool
	}{
		"busy primary":               {ownBytes: terabyte, xidsPerSecond: 120_000, duration: time.Minute, isBlocked: true},
		"quiet primary":              {ownBytes: terabyte, xidsPerSecond: 1000, duration: time.Minute},
		"rate not yet measured":      {ownBytes: terabyte, xidsPerSecond: 1000, duration: time.Second, isBlocked: true},
		"small database":             {ownBytes: terabyte / 100, xidsPerSecond: 120_000, duration: time.Second},
		"as unfrozen as the primary": {ownBytes: terabyte, primaryBytes: terabyte, xidsPerSecond: 120_000, duration: time.Minute},
	} {
		state, start := freezeState{ownBytes: testCase.ownBytes, tables: []unfrozenTable{{OID: 1, WasVacuumed: true}}}, time.Now()
		state.recordPrimary(activity{Time: start, UnfrozenBytes: testCase.primaryBytes}, true)
		state.recordPrimary(activity{
			Time: start.Add(testCase.duration), NextXID: testCase.xidsPerSecond * uint64(testCase.duration.Seconds()),
		}, false)
		require.Equal(t, testCase.isBlocked, len(state.listConditions()) > 0, name)
		require.Equal(t, testCase.isBlocked, len(state.takeTablesToFreeze()) > 0, name)
	}
}

func TestUnfrozenBytesIncludeTOASTAndEndWithAFreeze(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		dsn := pgtest.Start(t, pgtest.WithVersion(version)).DSN()
		pgtest.Exec(t, dsn, `CREATE SCHEMA lagproof; CREATE TABLE lagproof.schema_restore AS SELECT true;
			CREATE TABLE document (body text); ALTER TABLE document ALTER body SET STORAGE EXTERNAL;
			INSERT INTO document SELECT repeat('x', 1 << 20) FROM generate_series(1, 70)`)
		conn := pgtest.Connect(t, dsn)
		tables, totalBytes, err := listUnfrozenTables(t.Context(), conn)
		require.NoError(t, err)
		require.InEpsilon(t, 70<<20, totalBytes, 0.05)
		require.False(t, tables[0].WasVacuumed)
		// The original source is left to its autovacuum, also once it is a replica.
		pgtest.Exec(t, dsn, "DELETE FROM lagproof.schema_restore")
		tables, _, err = listUnfrozenTables(t.Context(), conn)
		require.NoError(t, err)
		require.True(t, tables[0].WasVacuumed)
		pgtest.Exec(t, dsn, freezeSQL+" document")
		tables, _, err = listUnfrozenTables(t.Context(), conn)
		require.NoError(t, err)
		require.Empty(t, tables)
	}
}
