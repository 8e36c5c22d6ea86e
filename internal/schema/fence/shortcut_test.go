package fence_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// recordFrequentWriteSQL records a write without an epoch by backend $1, as one of hundreds in this second.
const recordFrequentWriteSQL = `SELECT setval('lagproof.unstamped_write',
	(date_part('epoch', clock_timestamp())::bigint << 32) | 2147483648 | $1::integer)`

// refreshShortcut does what an agent does every second, and reports whether the trigger then has a shortcut.
func refreshShortcut(t testing.TB, agent *pgx.Conn) (isEnabled bool) {
	require.NoError(t, fence.RefreshShortcut(t.Context(), agent, false))
	require.NoError(t, agent.QueryRow(t.Context(), "SELECT lagproof.get_shortcut() IS NOT NULL").Scan(&isEnabled))
	return isEnabled
}

// enableShortcutOn extends the shortcut to the writes without an epoch of clients, and of any other session with a
// probability of 255 in 256. It reports whether the fence allows a shortcut.
func enableShortcutOn(t testing.TB, agent *pgx.Conn, clients ...*pgx.Conn) bool {
	isUsed := map[uint32]bool{}
	for _, client := range clients {
		isUsed[client.PgConn().PID()%256] = true
	}
	var group uint32
	for isUsed[group] {
		group++
	}
	require.NoError(t, fence.DisableShortcut(t.Context(), agent))
	// The refresh ignores the record if it comes 2 s later.
	for {
		_, err := agent.Exec(t.Context(), recordFrequentWriteSQL, group)
		require.NoError(t, err)
		if !refreshShortcut(t, agent) {
			return false
		}
		var hasGroup bool
		require.NoError(t, agent.QueryRow(t.Context(),
			"SELECT lagproof.get_shortcut() ->> 'recording_group' IS NOT NULL").Scan(&hasGroup))
		if hasGroup {
			return true
		}
	}
}

func (f fixture) enableShortcut(clients ...*pgx.Conn) bool {
	pgtest.Exec(f.t, f.DSN(), "SET synchronous_commit = local; GRANT pg_signal_backend TO lagproof")
	agent := f.connectAgent()
	defer postgres.Close(agent)
	return enableShortcutOn(f.t, agent, clients...)
}

// usesShortcut runs sql and a write in a transaction that it rolls back, and reports whether no sequence was read.
func (f fixture) usesShortcut(client *pgx.Conn, sql string) (hasReadNone bool) {
	require.NoError(f.t, execute(client, "BEGIN;"+sql+";"+insertSQL))
	require.NoError(f.t, client.QueryRow(f.t.Context(), `SELECT NOT EXISTS (
		SELECT FROM pg_locks JOIN pg_sequence ON seqrelid = relation WHERE pid = pg_backend_pid())`).Scan(&hasReadNone))
	require.NoError(f.t, execute(client, "ROLLBACK"))
	return hasReadNone
}

func TestShortcutReadsNoSequenceAndFollowsTheSessionsSettings(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true, Epoch: 2}, func(t *testing.T, database fixture) {
		direct, stamped := database.connect("application"), database.connect("application")
		superuser := database.connect("superuser")
		require.NoError(t, execute(stamped, "SET lagproof.epoch = 2"))
		require.NoError(t, execute(superuser, `GRANT CREATE ON SCHEMA public TO application;
			CREATE FUNCTION public.is_equal(text, text) RETURNS boolean RETURN true;
			CREATE OPERATOR public.= (FUNCTION = public.is_equal, LEFTARG = text, RIGHTARG = text)`))
		require.False(t, database.usesShortcut(stamped, ""))
		require.True(t, database.enableShortcut(direct, stamped, superuser))
		for _, client := range []*pgx.Conn{direct, stamped} {
			for _, sql := range []string{
				"", "SET LOCAL synchronous_commit = off", "SET LOCAL synchronous_commit = remote_apply",
				"SET LOCAL lagproof.epoch = 2", "SET LOCAL lagproof.epoch = ''",
			} {
				require.True(t, database.usesShortcut(client, sql), sql)
			}
			requireRefusal(t, execute(client, "SET LOCAL lagproof.epoch = 1;"+insertSQL))
			requireRefusal(t, execute(client, "SET LOCAL search_path = public, pg_catalog; SET LOCAL lagproof.epoch = 1;"+insertSQL))
		}
		require.False(t, database.usesShortcut(superuser, ""), "a revocation could not terminate this session")

		t.Log("a change of privileges")
		agent := database.connectAgent()
		for _, sql := range []string{"REVOKE pg_signal_backend FROM lagproof", "REVOKE USAGE ON SCHEMA lagproof FROM PUBLIC"} {
			require.True(t, database.enableShortcut())
			require.True(t, database.usesShortcut(stamped, ""))
			require.NoError(t, execute(superuser, sql))
			refreshShortcut(t, agent)
			require.False(t, database.usesShortcut(stamped, ""), sql)
		}
	})
}

func TestShortcutRaisesTheCommitLevelThatWasLoweredAfterItsPlan(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		synchronous, asynchronous := database.connect("application"), database.connect("application")
		require.NoError(t, execute(synchronous, "SET synchronous_commit = on"))
		require.NoError(t, execute(asynchronous, "SET synchronous_commit = off"))
		require.True(t, database.enableShortcut(synchronous, asynchronous))
		require.True(t, database.usesShortcut(synchronous, ""))
		require.True(t, database.usesShortcut(asynchronous, ""))
		database.StartStandby(t)
		for _, client := range []*pgx.Conn{synchronous, asynchronous} {
			var standbyNames, level string
			for standbyNames == "" {
				require.NoError(t, client.QueryRow(t.Context(), "SHOW synchronous_standby_names").Scan(&standbyNames))
			}
			require.NoError(t, execute(client, "BEGIN;"+insertSQL+"; SET LOCAL synchronous_commit = off;"+insertSQL))
			require.NoError(t, client.QueryRow(t.Context(), "SHOW synchronous_commit").Scan(&level))
			require.Equal(t, "on", level)
			require.NoError(t, execute(client, "COMMIT"))
		}
	})
}

func TestShortcutIsVoidAfterARestartOrFailover(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		standby := fixture{database.StartStandby(t), t}
		require.True(t, database.enableShortcut())
		require.NoError(t, execute(database.connect("application"), "SET synchronous_commit = remote_apply;"+insertSQL))
		database.Crash(t)
		require.NoError(t, standby.Promote(t.Context()))
		for _, server := range []fixture{database, standby} {
			client := server.connect("application")
			require.True(t, pgtest.QueryValue[bool](t, server.DSN(), "SELECT lagproof.get_shortcut() IS NOT NULL"))
			err := execute(client, "SET statement_timeout = '200ms'; SET lagproof.epoch = 1; BEGIN;"+insertSQL)
			require.Equal(t, pgerrcode.QueryCanceled, postgres.GetSQLState(err), "the write must wait for a confirmation")
			require.False(t, refreshShortcut(t, server.connectAgent()))
		}
		require.NoError(t, fence.ConfirmStart(t.Context(), standby.connectAgent()))
		require.True(t, refreshShortcut(t, standby.connectAgent()))
		require.True(t, standby.usesShortcut(standby.connect("application"), "SET LOCAL lagproof.epoch = 1"))
	})
}

func TestShortcutRefusesATransactionThatBeganOnTheReplica(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		early, late := database.connect("application"), database.connect("application")
		require.False(t, database.enableShortcut())
		require.NoError(t, execute(early, "SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'SQL, DMY'; BEGIN; TABLE item"))
		database.setPosition(0)
		database.setState(fence.State{Mode: fence.ModeOpen, Epoch: 2})
		require.True(t, database.enableShortcut(early, late))
		require.True(t, database.usesShortcut(late, ""))
		requireRefusal(t, execute(early, "SAVEPOINT retry;"+insertSQL))
		requireRefusal(t, execute(early, "ROLLBACK TO retry; SET LOCAL lagproof.epoch = '';"+insertSQL))
		require.NoError(t, execute(early, "ROLLBACK"))
		require.True(t, database.usesShortcut(early, ""))
	})
}

func TestCloseWaitsForEachTransactionThatCanUseTheShortcut(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), "CREATE TABLE unfenced (); GRANT ALL ON unfenced TO application")
		blocker, other, agent := database.connect("application"), database.connect("application"), database.connectAgent()
		require.NoError(t, execute(other, "BEGIN; INSERT INTO unfenced DEFAULT VALUES"))
		for _, test := range []struct{ beginSQL, endSQL string }{
			{insertSQL, insertSQL + "; COMMIT"},
			{"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;" + insertSQL, "COMMIT"},
			{"LOCK item IN ROW EXCLUSIVE MODE", insertSQL + "; COMMIT"},
			{"TRUNCATE item", "COMMIT"},
			{insertSQL + "; PREPARE TRANSACTION 'pending'", "COMMIT PREPARED 'pending'"},
		} {
			require.True(t, database.enableShortcut(blocker))
			require.True(t, database.usesShortcut(blocker, ""))
			require.NoError(t, execute(blocker, "BEGIN;"+test.beginSQL))
			_, err := fence.Apply(t.Context(), agent, newCloseTransition(20*time.Millisecond))
			require.Equal(t, pgerrcode.LockNotAvailable, postgres.GetSQLState(err), test.beginSQL)
			require.NoError(t, execute(blocker, test.endSQL), "a failed close refuses no write")
		}

		t.Log("a writer that prepares its transaction during the wait, and one that begins meanwhile")
		require.True(t, database.enableShortcut(blocker))
		require.NoError(t, execute(blocker, "BEGIN;"+insertSQL))
		result := make(chan error, 1)
		go func() {
			_, err := fence.Apply(t.Context(), agent, newCloseTransition(testTimeout))
			result <- err
		}()
		require.Eventually(t, func() bool {
			return pgtest.QueryValue[bool](t, database.DSN(), "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
		}, testTimeout, 10*time.Millisecond)
		require.NoError(t, execute(blocker, "PREPARE TRANSACTION 'pending'"))
		require.NoError(t, execute(blocker, insertSQL+"; SELECT pg_sleep(0.1)"))
		require.Empty(t, result)
		require.NoError(t, execute(blocker, "COMMIT PREPARED 'pending'"))
		require.NoError(t, <-result)
		requireRefusal(t, execute(blocker, insertSQL))
		requireRefusal(t, execute(other, insertSQL))
	})
}

func TestNoWriteCommitsAfterACloseUnderLoad(t *testing.T) {
	const closeCount = 25
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), `CREATE PROCEDURE write_twice() LANGUAGE plpgsql AS
			'BEGIN `+insertSQL+`; COMMIT; `+insertSQL+`; PERFORM pg_sleep(0.002); `+insertSQL+`; END'`)
		scripts := [][]string{
			{insertSQL},
			{"SET lagproof.epoch = 1", "BEGIN", insertSQL, "SELECT pg_sleep(0.02)", insertSQL, "COMMIT"},
			{"BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE item LIMIT 1", "SELECT pg_sleep(0.01)", insertSQL, "COMMIT"},
			{"BEGIN", "SAVEPOINT retry", insertSQL, "ROLLBACK TO retry", "SELECT pg_sleep(0.005)", insertSQL, "COMMIT"},
			{"BEGIN", insertSQL, "PREPARE TRANSACTION 'pending'", "SELECT pg_sleep(0.01)", "COMMIT PREPARED 'pending'"},
			{"CALL write_twice()"},
		}
		var isStopped atomic.Bool
		// closeVersion is odd from the start of a close until the fence has reopened.
		var closeVersion atomic.Int64
		var group sync.WaitGroup
		var clients []*pgx.Conn
		defer group.Wait()
		defer isStopped.Store(true)
		for _, script := range scripts {
			client := database.connect("application")
			clients = append(clients, client)
			group.Go(func() {
				for index := 0; !isStopped.Load(); index++ {
					version := closeVersion.Load()
					if err := execute(client, script[index%len(script)]); err != nil {
						assert.True(t, fence.IsRefusal(err) && (version%2 == 1 || version != closeVersion.Load()), "%v: %v", script, err)
						assert.NoError(t, execute(client, "ROLLBACK; SELECT pg_sleep(0.001)"))
						index = -1
					}
				}
			})
		}
		agent := database.connectAgent()
		countRows := func() (rowCount int) {
			require.NoError(t, agent.QueryRow(t.Context(), "SELECT count(*) FROM public.item").Scan(&rowCount))
			return rowCount
		}
		require.True(t, database.enableShortcut())
		for attempt := uint64(1); attempt <= closeCount; attempt++ {
			require.True(t, enableShortcutOn(t, agent, clients...))
			time.Sleep(15 * time.Millisecond)
			closeVersion.Add(1)
			_, err := fence.Apply(t.Context(), agent, fence.Transition{
				LockTimeout: testTimeout, GetNext: func(state fence.State) (fence.State, bool) { return state.Close(attempt, 1) },
			})
			require.NoError(t, err)
			finalCount := countRows()
			require.False(t, refreshShortcut(t, agent))
			time.Sleep(25 * time.Millisecond)
			require.Equal(t, finalCount, countRows(), "attempt %d", attempt)
			_, err = fence.Apply(t.Context(), agent, fence.Transition{
				LockTimeout: testTimeout, GetNext: func(state fence.State) (fence.State, bool) { return state.Expire(attempt) },
			})
			require.NoError(t, err)
			closeVersion.Add(1)
		}
		require.Greater(t, countRows(), closeCount)
	})
}

func TestRevocationEndsTheShortcutAndItsTransactions(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		writer, idle, agent := database.connect("application"), database.connect("application"), database.connectAgent()
		require.True(t, database.enableShortcut(writer, idle))
		require.True(t, database.usesShortcut(idle, ""))
		require.NoError(t, execute(writer, "BEGIN;"+insertSQL))
		require.NoError(t, fence.RevokeEpoch(t.Context(), agent, 1, false))
		require.True(t, database.usesShortcut(idle, ""), "epoch 1 is the current one")

		require.NoError(t, fence.RevokeEpoch(t.Context(), agent, 2, false))
		require.Error(t, execute(writer, insertSQL+"; COMMIT"))
		require.NoError(t, execute(agent, "SELECT setval('lagproof.accepted_epoch', 1)"))
		require.False(t, refreshShortcut(t, agent))
		require.NoError(t, fence.RevokeEpoch(t.Context(), agent, 2, false))
		requireRefusal(t, execute(idle, insertSQL))
		require.Zero(t, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

func TestEveryUnstampedWriterIsReportedDespiteTheShortcut(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("application")
		describeWriter := func() string {
			description, err := fence.DescribeUnstampedWriter(t.Context(), agent, time.Minute)
			require.NoError(t, err)
			return description
		}
		const ageRecordSQL = "SELECT setval('lagproof.unstamped_write', last_value - (100::bigint << 32)) FROM lagproof.unstamped_write"
		require.True(t, database.enableShortcut(client))
		require.NoError(t, execute(agent, ageRecordSQL))
		require.True(t, database.usesShortcut(client, ""))
		require.NotEmpty(t, describeWriter(), "a session outside the recording group may be writing")

		t.Log("the recording group has become idle")
		require.True(t, refreshShortcut(t, agent))
		require.NotEmpty(t, describeWriter(), "the other sessions may have written until the refresh")
		require.NoError(t, execute(agent, ageRecordSQL))
		require.Empty(t, describeWriter())
		require.False(t, database.usesShortcut(client, ""))
		require.Equal(t, fmt.Sprintf("backend %d, role application", client.PgConn().PID()), describeWriter())

		t.Log("frequent writes select their own group")
		require.Eventually(t, func() (isSelected bool) {
			return assert.NoError(t, execute(client, `DO 'DECLARE deadline timestamptz := clock_timestamp() + ''1s'';
					BEGIN WHILE clock_timestamp() < deadline LOOP DELETE FROM item WHERE false; PERFORM pg_sleep(0.001); END LOOP; END'`)) &&
				refreshShortcut(t, agent) && agent.QueryRow(t.Context(),
				"SELECT (lagproof.get_shortcut() ->> 'recording_group' = $1) IS TRUE", fmt.Sprint(client.PgConn().PID()%256),
			).Scan(&isSelected) == nil && isSelected
		}, testTimeout, time.Millisecond)
		require.False(t, database.usesShortcut(client, ""))
	})
}
