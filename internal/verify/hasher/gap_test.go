package hasher

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// commitInsert returns the cursor of a new transaction.
func commitInsert(t *testing.T, dsn string) (cursor change.Cursor) {
	start := pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_wal_flush_lsn() - '0/0'")
	xid := pgtest.QueryValue[uint32](t, dsn, "INSERT INTO sample VALUES (1) RETURNING xmin")
	server, err := walscan.Open(t.Context(), postgres.Database{DSN: dsn})
	require.NoError(t, err)
	_, err = server.ScanGap(t.Context(), walscan.Horizon{WALStart: change.LSN(start)}, change.LSN(start), server.GetEnd(), func(commit walscan.Commit) {
		if commit.XID == xid {
			cursor = change.Cursor{CommitLSN: commit.LSN, CommitMicroseconds: commit.Time.UnixMicro(), XID: xid}
		}
	})
	require.NoError(t, err)
	require.NotZero(t, cursor)
	return cursor
}

func TestIndexSkipsGapOnlyIfServerHasItsLastTransaction(t *testing.T) {
	const (
		switchSQL = "INSERT INTO sample VALUES (2); SELECT pg_switch_wal()"
		// The clock of the restored server is behind.
		fenceSQL = "SELECT setval('lagproof.restore_id', 1)"
	)
	for name, testCase := range map[string]struct {
		isRestored, isWALRemoved bool
		expectedError            error
	}{
		"intact":               {expectedError: errGapSkipped},
		"intact without WAL":   {isWALRemoved: true, expectedError: errGapSkipped},
		"restored":             {isRestored: true, expectedError: errRebuild},
		"restored without WAL": {isRestored: true, isWALRemoved: true, expectedError: errRebuild},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := pgtest.Start(t, pgtest.WithSetting("wal_keep_size", "256MB"))
			dsn := server.DSN()
			pgtest.Exec(t, dsn, "CREATE TABLE sample (id int); CREATE SCHEMA lagproof; CREATE SEQUENCE lagproof.restore_id")
			if !testCase.isRestored && !testCase.isWALRemoved {
				pgtest.Exec(t, dsn, fenceSQL) // An earlier restore does not outweigh the WAL.
			}
			restoreDisk := server.SaveDisk(t)
			pgtest.Exec(t, dsn, switchSQL)
			last := commitInsert(t, dsn)
			if testCase.isRestored {
				restoreDisk()
			}

			settings := config.NewDefault()
			settings.Shards = []config.Shard{{Copies: map[string]string{"": dsn}}}
			env := &host.Environment{Config: settings, Identity: &pki.Identity{}, Logger: slog.New(slog.DiscardHandler)}
			pool, err := postgres.NewPool(env.GetDatabase(), "hasher", maxConnectionCount)
			require.NoError(t, err)
			defer pool.Close()
			f := openFeed(t, t.TempDir())
			defer func() { require.NoError(t, f.index.Close()) }()
			f.service, f.cursor = &Service{env: env, pool: pool}, digestindex.Cursor{Feed: digestindex.FeedLog, Transaction: last}
			// The log delivers the transaction after any restore, so the horizon adopts the current run of the server.
			probe, err := probeServer(t.Context(), pool)
			require.NoError(t, err)
			for range 2 {
				f.index.SetHorizon(f.horizon.advance(t.Context(), pool, f.index.GetHorizon(), max(last.CommitLSN, probe.insertLSN), &probe))
			}
			require.Equal(t, probe.serverStartTime, f.index.GetHorizon().ServerStartTime)

			for range 2 {
				pgtest.Exec(t, dsn, switchSQL)
			}
			if testCase.isWALRemoved {
				// With the WAL, the restore is found without restore_id.
				if testCase.isRestored {
					pgtest.Exec(t, dsn, fenceSQL)
				}
				pgtest.Exec(t, dsn, "ALTER SYSTEM SET wal_keep_size = 0")
				pgtest.Exec(t, dsn, "SELECT pg_reload_conf()")
				for pgtest.QueryValue[bool](t, dsn,
					"SELECT min(name) <= pg_walfile_name('0/0'::pg_lsn + $1::int8) FROM pg_ls_waldir()", int64(last.CommitLSN)) {
					pgtest.Exec(t, dsn, switchSQL)
					pgtest.Exec(t, dsn, "CHECKPOINT")
				}
			}
			end := commitInsert(t, dsn).CommitLSN
			require.Greater(t, end, last.CommitLSN)
			err = f.skipGap(t.Context(), errors.New("the generation ended"), end, digestindex.Cursor{Feed: digestindex.FeedLog})
			require.ErrorIs(t, err, testCase.expectedError)
		})
	}
}
