package schema_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/install"
)

const (
	createLogSlotSQL = "SELECT pg_create_logical_replication_slot('lagproof_log_test', 'pgoutput')"
	dropLogSlotSQL   = "SELECT pg_drop_replication_slot('lagproof_log_test')"
	// beginLogSQL writes the row that a log store writes once it has created its first slot.
	beginLogSQL = "INSERT INTO lagproof.log_anchor (anchor) VALUES ('{}')"
)

func installOnInvoiceTable(t *testing.T, options ...pgtest.Option) (dsn string) {
	server := pgtest.Start(t, options...)
	m := newMigrationBetween(t, "CREATE TABLE invoice (id int PRIMARY KEY, amount int)", server, server)
	callEndpoint(t, m.source, install.Endpoint)
	return server.DSN()
}

func mustExecute(t *testing.T, client *pgx.Conn, sql string) {
	t.Helper()
	_, err := client.Exec(t.Context(), sql)
	require.NoError(t, err, sql)
}

func requireRetryError(t *testing.T, client *pgx.Conn, sql string) {
	t.Helper()
	_, err := client.Exec(t.Context(), sql)
	require.Equal(t, pgerrcode.ObjectNotInPrerequisiteState, postgres.GetSQLState(err), "%s: %v", sql, err)
	require.ErrorContains(t, err, "no valid replication slot; retry")
	mustExecute(t, client, "ROLLBACK")
}

// startUntilWaitEvent runs sql in the background, and returns once its backend has waitEvent.
func startUntilWaitEvent(t *testing.T, dsn, sql, waitEvent string) <-chan error {
	client, result := pgtest.Connect(t, dsn), make(chan error, 1)
	processID := client.PgConn().PID()
	go func() {
		_, err := client.Exec(t.Context(), sql)
		result <- err
	}()
	require.Eventually(t, func() bool {
		return pgtest.QueryValue[bool](t, dsn,
			"SELECT count(*) > 0 FROM pg_stat_activity WHERE pid = $1 AND wait_event = $2", processID, waitEvent)
	}, time.Minute, 10*time.Millisecond, sql)
	return result
}

func TestDDLWaitsForTheCreationOfTheSlotUnlessItWouldDelayIt(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		dsn := installOnInvoiceTable(t, version)
		client, blocker := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		mustExecute(t, client, "ALTER TABLE invoice ADD before_log int")
		mustExecute(t, blocker, "BEGIN; SELECT pg_current_xact_id()")
		creation := startUntilWaitEvent(t, dsn, createLogSlotSQL, "transactionid")

		for _, sql := range []string{"ALTER TABLE invoice DROP amount, ADD amount int", "COMMENT ON TABLE invoice IS 'a'"} {
			requireRetryError(t, client, "BEGIN; INSERT INTO invoice VALUES (1); "+sql)
		}
		alteration := startUntilWaitEvent(t, dsn, "ALTER TABLE invoice ADD note text", "PgSleep")
		mustExecute(t, blocker, "COMMIT")
		require.NoError(t, <-creation)
		require.NoError(t, <-alteration)
		require.Equal(t, "ALTER TABLE invoice ADD note text", pgtest.QueryValue[string](t, dsn, `
			SELECT string_agg(payload ->> 'statement', '; ') FROM lagproof.ddl_history, pg_replication_slots
			WHERE local_lsn >= confirmed_flush_lsn`))
	})
}

func TestDDLDoesNotCommitAfterTheLossOfTheSlot(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		dsn := installOnInvoiceTable(t, version, pgtest.WithSetting("max_slot_wal_keep_size", "1MB"),
			pgtest.WithSetting("max_prepared_transactions", "1"))
		pgtest.Exec(t, dsn, beginLogSQL)
		client := pgtest.Connect(t, dsn)
		for _, endSQL := range []string{"COMMIT", "PREPARE TRANSACTION 'a'"} {
			pgtest.Exec(t, dsn, createLogSlotSQL)
			mustExecute(t, client, "BEGIN; SET LOCAL session_replication_role = replica; ALTER TABLE invoice ADD note text")
			pgtest.Exec(t, dsn, dropLogSlotSQL)
			requireRetryError(t, client, endSQL)
		}

		pgtest.Exec(t, dsn, createLogSlotSQL)
		mustExecute(t, client, "BEGIN; ALTER TABLE invoice ADD note text")
		require.Eventually(t, func() bool {
			pgtest.Exec(t, dsn, "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal(); CHECKPOINT")
			return pgtest.QueryValue[bool](t, dsn, "SELECT wal_status = 'lost' FROM pg_replication_slots")
		}, time.Minute, time.Millisecond)
		requireRetryError(t, client, "COMMIT")
		require.Zero(t, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM lagproof.ddl_history"))
	})
}

func TestConcurrentIndexBuildWithoutASlotFailsBeforeItsFirstCommit(t *testing.T) {
	t.Parallel()
	dsn := installOnInvoiceTable(t)
	pgtest.Exec(t, dsn, beginLogSQL)
	requireRetryError(t, pgtest.Connect(t, dsn), "CREATE INDEX CONCURRENTLY invoice_amount ON invoice (amount)")
	require.True(t, pgtest.QueryValue[bool](t, dsn, "SELECT to_regclass('invoice_amount') IS NULL"))
}

func TestLocalDDLNeedsNoSlot(t *testing.T) {
	t.Parallel()
	dsn := installOnInvoiceTable(t)
	pgtest.Exec(t, dsn, beginLogSQL+"; CREATE ROLE application")
	client := pgtest.Connect(t, dsn)
	// A wait for the slot would exceed the timeout.
	mustExecute(t, client, "SET statement_timeout = '10s'; SET ROLE application")
	for _, sql := range []string{
		"DROP TABLE IF EXISTS draft", "CREATE TEMPORARY TABLE draft (id int)", "ALTER TABLE draft ADD note text",
		"CREATE INDEX ON draft (id)", "DROP TABLE draft", "CREATE FUNCTION pg_temp.create_table() RETURNS void LANGUAGE plpgsql " +
			"AS 'BEGIN CREATE TEMP TABLE nested AS SELECT 1; END'", "SELECT pg_temp.create_table()",
		"SET search_path = pg_temp, public", "CREATE TABLE implicit AS SELECT 1", "RESET search_path; RESET ROLE",
		"REINDEX TABLE invoice", "CREATE PUBLICATION report", "CREATE INDEX ON lagproof.quarantine (table_name)",
		"SET lagproof.agent = on", "ALTER TABLE invoice REPLICA IDENTITY FULL",
		// uninstall begins with this, and can leave the event triggers.
		"DROP PUBLICATION lagproof", "DO $$ BEGIN FOR suffix IN 1..15 LOOP EXECUTE 'DROP PUBLICATION lagproof_' || suffix; END LOOP; END $$",
		"RESET lagproof.agent", "ALTER TABLE invoice ADD note text",
	} {
		mustExecute(t, client, sql)
	}
}
