package fence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestDirectWriteWaitsForTheSynchronousStandbyWhateverItsSetting(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		// getCommitSetting returns the setting that a transaction would commit with.
		getCommitSetting := func(setting, epoch string) (effective string) {
			writer := database.connect("application")
			require.NoError(t, execute(writer, "SET lagproof.epoch = '"+epoch+"'; SET synchronous_commit = "+setting))
			require.NoError(t, execute(writer, "BEGIN; "+insertSQL))
			require.NoError(t, writer.QueryRow(t.Context(), "SHOW synchronous_commit").Scan(&effective))
			require.NoError(t, execute(writer, "ROLLBACK"))
			return effective
		}
		require.Equal(t, "off", getCommitSetting("off", ""))
		database.StartStandby(t)
		for setting, expected := range map[string]string{"off": "on", "local": "on", "remote_apply": "remote_apply"} {
			require.Equal(t, expected, getCommitSetting(setting, ""), setting)
			require.Equal(t, expected, getCommitSetting(setting, "1"), setting)
			require.True(t, database.enableShortcut())
			require.Equal(t, expected, getCommitSetting(setting, ""), setting)
			require.Equal(t, expected, getCommitSetting(setting, "1"), setting)
			require.NoError(t, fence.DisableShortcut(t.Context(), database.connectAgent()))
		}
	})
}

func TestCommitWaitsForTheStandbyAfterTheSettingIsLowered(t *testing.T) {
	const lowerSQL = "SET LOCAL synchronous_commit = local;"
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		pgtest.Exec(t, database.DSN(), `GRANT pg_signal_backend TO lagproof; GRANT CREATE ON SCHEMA public TO application`)
		observer, writer := pgtest.Connect(t, database.DSN()), database.connect("application")
		require.NoError(t, execute(writer, "CREATE FUNCTION write_item() RETURNS int LANGUAGE sql AS $$"+
			"SET LOCAL search_path = public;"+insertSQL+`; SET CONSTRAINTS ALL IMMEDIATE; SELECT 1$$;
			CREATE MATERIALIZED VIEW total AS SELECT public.write_item() WITH NO DATA`))
		require.NoError(t, fence.RefreshShortcut(t.Context(), database.connectAgent(), true))
		require.NoError(t, fence.Install(t.Context(), database.connectAgent(), fence.Options{}), "it keeps the guard")
		require.NoError(t, execute(observer, "ALTER SYSTEM SET synchronous_standby_names = 'absent'"))
		require.NoError(t, execute(observer, "SELECT pg_reload_conf()"))
		// requireWait cancels the wait, which PostgreSQL reports as a success. The setting takes effect after a delay.
		requireWait := func(sql string, isRepeated bool) {
			result := make(chan error, 1)
			go func() { result <- execute(writer, sql) }()
			for isWaiting := false; !isWaiting; time.Sleep(10 * time.Millisecond) {
				select {
				case err := <-result:
					require.NoError(t, err, sql)
					require.True(t, isRepeated, "the commit did not wait: %s", sql)
					go func() { result <- execute(writer, sql) }()
				default:
				}
				require.NoError(t, observer.QueryRow(t.Context(), `SELECT count(pg_cancel_backend(pid)) > 0
					FROM pg_stat_activity WHERE pid = $1 AND wait_event = 'SyncRep'`, writer.PgConn().PID()).Scan(&isWaiting))
			}
			require.NoError(t, <-result, sql)
		}
		requireWait(insertSQL, true)
		for _, sql := range []string{
			insertSQL + ";" + lowerSQL,
			insertSQL + "; SET CONSTRAINTS ALL IMMEDIATE;" + lowerSQL,
			insertSQL + "; SET TRANSACTION READ ONLY;" + lowerSQL,
			"SAVEPOINT a;" + insertSQL + "; ROLLBACK TO a;" + insertSQL + "; RESET ALL;" + lowerSQL,
			insertSQL + "; SET TRANSACTION READ ONLY; SET CONSTRAINTS ALL IMMEDIATE;",
			"REFRESH MATERIALIZED VIEW total;",
			insertSQL + "; REFRESH MATERIALIZED VIEW total;",
		} {
			requireWait("BEGIN;"+sql+"COMMIT", false)
		}

		t.Log("the guard excludes the shortcut")
		const loweredInsertSQL = "BEGIN;" + insertSQL + ";" + lowerSQL + "COMMIT"
		require.NoError(t, fence.RefreshShortcut(t.Context(), database.connectAgent(), true))
		requireWait("SET LOCAL lagproof.epoch = 1;"+loweredInsertSQL, false)

		t.Log("without the option, only the session of a gateway that lacks its own guard has one")
		require.NoError(t, fence.RefreshShortcut(t.Context(), database.connectAgent(), false))
		require.NoError(t, execute(writer, loweredInsertSQL))
		writer = database.connect("application")
		require.NoError(t, execute(writer, "SET lagproof.epoch = 1; SET lagproof.write_position = unknown"))
		requireWait(loweredInsertSQL, false)
		require.NoError(t, execute(writer, "SET lagproof.reports_writes = on;"+loweredInsertSQL))
	})
}
