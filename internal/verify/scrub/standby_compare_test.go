package scrub

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

func TestStandbyComparisonFindsDamageButNoneInLag(t *testing.T) {
	t.Parallel()
	leader := pgtest.Start(t)
	standby := leader.StartStandby(t)
	pgtest.Exec(t, leader.DSN(), control.GetInstallSQL(control.StatePrimary)+ddl.BuildInstallSQL()+`
		CREATE TABLE item (id integer, stored text);
		INSERT INTO item SELECT n, 'label ' || n || '.' FROM generate_series(1, 300) AS n`)
	comparer := &pageComparer{leader: pgtest.Connect(t, leader.DSN()), reportWait: func(time.Duration) {}}
	connectToStandby := func() {
		addresses, err := postgres.ListAddresses(postgres.Database{DSN: standby.DSN()})
		require.NoError(t, err)
		comparer.standby, err = postgres.ConnectToStandby(t.Context(),
			postgres.Database{DSN: leader.GetFailoverDSN(standby)}, addresses[0], "test")
		require.NoError(t, err)
	}
	connectToStandby()
	table := &catalog.Table{Name: change.TableName{Schema: "public", Table: "item"}}
	countRows := func() int64 {
		rowCount, err := comparer.comparePages(t.Context(), table, digestindex.PageRange{End: 1000})
		require.NoError(t, err)
		return rowCount
	}

	ctx, stopWriter := context.WithCancel(t.Context())
	writer, writerDone := pgtest.Connect(t, leader.DSN()), make(chan struct{})
	go func() {
		defer close(writerDone)
		for n := 0; ctx.Err() == nil; n++ {
			_, _ = writer.Exec(t.Context(), "UPDATE item SET id = id WHERE id = $1", 200+n%7)
		}
	}()
	for range 30 {
		require.Zero(t, countRows())
	}
	stopWriter()
	<-writerDone

	// A commit that waits for an absent synchronous standby is visible on this standby only.
	setStandbyNames := func(names string) {
		pgtest.Exec(t, leader.DSN(), "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'")
		pgtest.Exec(t, leader.DSN(), "SELECT pg_reload_conf()")
	}
	setStandbyNames("absent")
	for pgtest.QueryValue[string](t, leader.DSN(), "SELECT sync_state FROM pg_stat_replication") != "async" {
		time.Sleep(10 * time.Millisecond)
	}
	writerErr := make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), "UPDATE item SET stored = 'waits' WHERE id = 250")
		writerErr <- err
	}()
	for pgtest.QueryValue[int](t, standby.DSN(), "SELECT count(*) FROM item WHERE stored = 'waits'") == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	isReleased := false
	comparer.reportWait = func(duration time.Duration) {
		if duration > 300*time.Millisecond && !isReleased {
			isReleased = true
			setStandbyNames("")
			pgtest.Exec(t, standby.DSN(), "SELECT pg_wal_replay_resume()")
		}
	}
	require.Zero(t, countRows())
	require.NoError(t, <-writerErr)

	pgtest.Exec(t, standby.DSN(), "SELECT pg_wal_replay_pause()")
	pgtest.Exec(t, leader.DSN(), "DELETE FROM item WHERE id > 290")
	isReleased = false
	require.Zero(t, countRows())

	pgtest.Exec(t, leader.DSN(), "VACUUM FREEZE item")
	pgtest.Exec(t, leader.DSN(), "CHECKPOINT")
	require.NoError(t, comparer.waitForReplay(t.Context()))
	path := filepath.Join(standby.Config().DataDirectory, pgtest.QueryValue[string](t, leader.DSN(),
		"SELECT pg_relation_filepath('item')"))
	postgres.Close(comparer.standby)
	standby.RunWhileStopped(t, func() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path,
			bytes.Replace(content, []byte("label 42."), []byte("label 43."), 1), 0o600))
	})
	connectToStandby()
	defer postgres.Close(comparer.standby)
	require.EqualValues(t, 1, countRows())
}

func TestOwnerCodeCannotResetItsRoleOnAStandby(t *testing.T) {
	t.Parallel()
	leader := pgtest.Start(t)
	standby := leader.StartStandby(t)
	pgtest.Exec(t, leader.DSN(), control.GetInstallSQL(control.StatePrimary)+ddl.BuildInstallSQL())
	// The planner evaluates reset_role, because it is immutable and has no argument.
	pgtest.Exec(t, leader.DSN(), `CREATE ROLE depot; CREATE SCHEMA depot AUTHORIZATION depot; SET ROLE depot;
		CREATE FUNCTION depot.reset_role() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN insufficient_privilege THEN END;
			IF current_user <> 'depot' THEN RAISE 'the function runs as %', current_user; END IF;
			RETURN 1;
		END $$;
		CREATE TABLE depot.item AS SELECT 1 AS id; CREATE INDEX ON depot.item ((id + depot.reset_role()))`)
	comparer := &pageComparer{
		leader: pgtest.Connect(t, leader.DSN()), standby: pgtest.Connect(t, standby.DSN()),
		reportWait: func(time.Duration) {},
	}
	table, err := catalog.LoadTable(t.Context(), comparer.leader, change.TableName{Schema: "depot", Table: "item"})
	require.NoError(t, err)
	rowCount, err := comparer.comparePages(t.Context(), table, digestindex.PageRange{End: 1})
	require.NoError(t, err)
	require.Zero(t, rowCount)
}
