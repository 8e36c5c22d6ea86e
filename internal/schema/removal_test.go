package schema_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/adoption"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

const lostChangeSQL = `INSERT INTO lagproof.lost_epoch VALUES (1, '');
	INSERT INTO lagproof.lost_change VALUES (1, 7, 'only copy')`

func TestRemovalKeepsTheIdentityThatAnotherPublicationNeeds(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE TABLE rate (amount int); CREATE TABLE note (body text);
		CREATE TABLE reading (amount int) PARTITION BY LIST (amount); CREATE TABLE any_reading PARTITION OF reading DEFAULT`)
	m.transferSchema(t)
	servers := []*pgtest.Server{m.sourceServer, m.targetServer}
	for _, server := range servers {
		pgtest.Exec(t, server.DSN(), `SET lagproof.agent = on;
			CREATE PUBLICATION warehouse FOR TABLE rate, reading WITH (publish_via_partition_root)`)
	}
	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	callUninstall(t, m.source, uninstall.Request{})
	runPsql(t, m.targetServer, uninstall.EmergencySQL)
	for _, server := range servers {
		pgtest.Exec(t, server.DSN(), "UPDATE rate SET amount = 1; DELETE FROM reading")
		require.Equal(t, "d", pgtest.QueryValue[string](t, server.DSN(),
			"SELECT relreplident::text FROM pg_class WHERE relname = 'note'"))
	}
}

func TestRemovalKeepsLostChangesAndTheFenceOfAnIncompleteCopy(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE item (id int PRIMARY KEY)")
	m.restoreSchema(t)
	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	callUninstall(t, m.target, uninstall.Request{KeepsFence: true})
	_, err := uninstall.Endpoint.Call(t.Context(), m.target.Client, m.target.Node, uninstall.Request{})
	require.ErrorContains(t, err, "initial copy or resync has not finished")

	dsn := m.targetServer.DSN()
	pgtest.Exec(t, dsn, lostChangeSQL)
	_, err = uninstall.Endpoint.Call(t.Context(), m.target.Client, m.target.Node,
		uninstall.Request{AllowsIncompleteCopy: true})
	require.ErrorContains(t, err, "1 changes that a promotion or a restore left out")
	runPsql(t, m.targetServer, uninstall.EmergencySQL)
	keptTable := pgtest.QueryValue[string](t, dsn,
		"SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relname IN ('lost_change', 'quarantine')")
	require.Regexp(t, `^\w+\.lost_change$`, keptTable)
	require.Equal(t, "only copy", pgtest.QueryValue[string](t, dsn, "SELECT content FROM "+keptTable))
}

func TestEmergencySQLRestoresTheIdentitiesOfARestoredDump(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE draft (id serial, body text); CREATE TABLE event (id int); CREATE TABLE trace (id int)")
	callEndpoint(t, m.source, install.Endpoint)
	callEndpoint(t, m.source, schema.CheckCutoverEndpoint)
	m.execOnSource(t, "ALTER TABLE draft RENAME TO note")
	callEndpoint(t, m.source, schema.CheckCutoverEndpoint)
	dump, err := exec.CommandContext(t.Context(), filepath.Join(m.sourceServer.Config().BinDirectory, "pg_dump"),
		"--exclude-table=trace", "--dbname", m.sourceServer.DSN()).Output()
	require.NoError(t, err)
	runPsql(t, m.targetServer, string(dump))
	runPsql(t, m.targetServer, uninstall.EmergencySQL)
	require.Equal(t, "dd", pgtest.QueryValue[string](t, m.targetServer.DSN(),
		"SELECT string_agg(relreplident::text, '') FROM pg_class WHERE relname IN ('note', 'event')"))
}

func TestReleasedEmergencySQLLeavesUsableSequences(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE SEQUENCE receipt MAXVALUE 100 CYCLE")
	m.transferSchema(t)
	_, err := pgtest.Connect(t, m.targetServer.DSN()).Exec(t.Context(), "SELECT nextval('receipt')")
	require.Error(t, err)
	// These are the last statements of the script of release 084bbd8.
	runPsql(t, m.targetServer, `SET lagproof.agent = on;
		DROP EVENT TRIGGER IF EXISTS "!lagproof_ddl_2_capture", "!lagproof_ddl_1_session",
			lagproof_rewrite, "~lagproof_drop", lagproof_drop_index, lagproof_extension;
		DROP SCHEMA IF EXISTS lagproof CASCADE;`)
	require.Equal(t, "51 1 100 t", pgtest.QueryValue[string](t, m.targetServer.DSN(),
		"SELECT concat_ws(' ', nextval('receipt'), seqmin, seqmax, seqcycle) FROM pg_sequence"))
}

func TestAdoptionKeepsLostChangesAndRefusesUnmanagedTables(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY); CREATE TABLE token (id int); CREATE TABLE cache (id int);"+
		"CREATE SEQUENCE receipt")
	m.Config.Schema.Exclude = []string{"public.token", "public.cache"}
	m.transferSchema(t)
	connection, err := postgres.Connect(t.Context(), m.target.GetDatabase(), "test")
	require.NoError(t, err)
	defer postgres.Close(connection)
	listErrors := func() (messages []string) {
		require.NoError(t, pgx.BeginFunc(t.Context(), connection, func(transaction pgx.Tx) error {
			findings, err := adoption.Adopt(t.Context(), m.target, transaction, adoption.Seed{})
			for _, finding := range findings {
				if finding.Severity == preflight.SeverityError {
					messages = append(messages, finding.Object+" "+finding.Problem)
				}
				if finding.Object == "table public.token" && finding.Severity == preflight.SeverityError {
					require.Contains(t, finding.Remedy, "the only copy")
				}
			}
			return err
		}))
		return messages
	}
	dsn := m.targetServer.DSN()
	pgtest.Exec(t, dsn, lostChangeSQL)
	require.Empty(t, listErrors())
	require.Equal(t, "only copy", pgtest.QueryValue[string](t, dsn,
		"SELECT content FROM lagproof.lost_change JOIN lagproof.lost_epoch USING (epoch)"))

	runPsql(t, m.targetServer, uninstall.EmergencySQL)
	pgtest.Exec(t, dsn, `ALTER TABLE invoice SET UNLOGGED; INSERT INTO token VALUES (1); ALTER SEQUENCE receipt CACHE 5;
		DO $$ BEGIN EXECUTE (SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace WHERE nspname ~ '^quarantine'); END $$`)
	require.Regexp(t, `^\[sequence public.receipt has .* table public.invoice is unlogged [^.]* table public.token is in schema.exclude [^.]*\]$`,
		fmt.Sprint(listErrors()))
}
