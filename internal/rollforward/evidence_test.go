package rollforward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/pki"
)

func TestPromotedStandbyProvesOnlyTheTransactionsThatItReplayed(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	pgtest.Exec(t, primary.DSN(), `CREATE SCHEMA lagproof; CREATE SEQUENCE lagproof.logged_lsn; CREATE SEQUENCE lagproof.logged_xid;
		CREATE TABLE lagproof.log_anchor AS SELECT '{}'::jsonb AS anchor; CREATE TABLE lagproof.fence AS SELECT 'open' AS mode;
		CREATE TABLE item (id int)`)
	standby := primary.StartStandby(t)
	connection := pgtest.Connect(t, primary.DSN())
	logInsert := func(synchronousCommit string) (insertLSN change.LSN) {
		_, err := connection.Exec(t.Context(), "SET synchronous_commit = "+synchronousCommit)
		require.NoError(t, err)
		require.NoError(t, connection.QueryRow(t.Context(), "INSERT INTO item VALUES (1) RETURNING pg_current_wal_insert_lsn() - '0/0'").
			Scan((*uint64)(&insertLSN)))
		_, _, err = recovery.RecordLoggedLSN(t.Context(), connection)
		require.NoError(t, err)
		return insertLSN
	}
	replicatedLSN := logInsert("remote_apply")
	standby.Kill()
	lostLSN := logInsert("local")
	primary.Kill()
	require.NoError(t, standby.Start(t.Context()))
	primary.FailOver(t, standby)

	settings := config.NewDefault()
	settings.Shards = []config.Shard{{Copies: map[string]string{"": standby.DSN()}}}
	requireProofs := func() evidence {
		tested := &attempt{env: &host.Environment{Config: settings, Identity: &pki.Identity{}}, connection: pgtest.Connect(t, standby.DSN())}
		tested.Anchor = recovery.Anchor{WriteTime: time.Now(), Timeline: 1}
		found, err := tested.collectEvidence(t.Context())
		require.NoError(t, err)
		require.True(t, found.hasReplayed(replicatedLSN), "%+v", found)
		require.False(t, found.hasReplayed(lostLSN), "%+v", found)
		return found
	}
	pgtest.Exec(t, standby.DSN(), "INSERT INTO item SELECT generate_series(1, 10000)")
	require.Greater(t, requireProofs().flushLSN, lostLSN)
	standby.Crash(t)
	require.Greater(t, requireProofs().replayLSN, lostLSN)
}
