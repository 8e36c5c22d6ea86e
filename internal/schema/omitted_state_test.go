package schema_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/adoption"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

// These tests cover state that the application can observe and that pg_dump or the role synchronization omits.

func TestDisabledForeignKeyTriggersAreNamed(t *testing.T) {
	t.Parallel()
	const disableSQL = "ALTER TABLE customer DISABLE TRIGGER ALL"
	m := newMigrationBetween(t, `CREATE TABLE customer (id int PRIMARY KEY);
		CREATE TABLE invoice (customer_id int REFERENCES customer ON DELETE CASCADE);`+disableSQL,
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	require.Equal(t, []string{"schema:constraint_triggers_of_public.customer"}, listConditionNames(t, m.target))
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on;"+disableSQL+", ENABLE ALWAYS TRIGGER lagproof_fence")
	require.Empty(t, listConditionNames(t, m.target))
}

func TestColumnOrderIsNamed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE transfer (id int PRIMARY KEY, payer text, payee text)")
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on; ALTER TABLE transfer DROP payer, ADD payer text")
	require.Equal(t, []string{"schema:column_order_of_public.transfer"}, listConditionNames(t, m.target))
}

func TestAdditionsToTheTableOfAnExtensionAreNamed(t *testing.T) {
	t.Parallel()
	const tableSQL = `CREATE EXTENSION citext VERSION '1.6';
		CREATE TABLE setting (id int PRIMARY KEY CHECK (id > 0), value int DEFAULT 1);
		ALTER EXTENSION citext ADD TABLE setting`
	m := newMigrationBetween(t, tableSQL, pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	pgtest.Exec(t, m.targetServer.DSN(), tableSQL)
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))
	for _, statement := range []string{
		"ALTER TABLE setting ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON setting USING (id = 1)",
		"ALTER POLICY own ON setting USING (id = 2)", "ALTER TABLE setting ADD CHECK (value < 10)",
		"CREATE UNIQUE INDEX ON setting (value)", "ALTER TABLE setting ALTER value SET NOT NULL",
		"ALTER TABLE setting ALTER value SET DEFAULT 2", "CREATE RULE keep AS ON DELETE TO setting DO INSTEAD NOTHING",
		"CREATE TRIGGER skip BEFORE UPDATE ON setting FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"ALTER TABLE setting DISABLE TRIGGER skip",
	} {
		m.execOnSource(t, "SET lagproof.agent = on;"+statement)
		require.Equal(t, []string{"schema:extension_table_public.setting"}, listConditionNames(t, m.target), statement)
		pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on;"+statement)
		require.Empty(t, listConditionNames(t, m.target), statement)
	}
}

func TestFunctionInTheSystemCatalogIsNamed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE FUNCTION pg_catalog.get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1'")
	m.transferSchema(t)
	require.Equal(t, []string{"schema:system_function_get_rate()"}, listConditionNames(t, m.target))
}

func TestSettingsOfAdministrativeRolesAreNamed(t *testing.T) {
	t.Parallel()
	const roleSQL = "CREATE ROLE administrator LOGIN SUPERUSER;"
	m := newMigration(t, roleSQL+`ALTER ROLE administrator SET search_path = billing; ALTER ROLE administrator SET work_mem = '9MB';
		ALTER ROLE CURRENT_USER SET TimeZone = 'Asia/Tokyo'`)
	pgtest.Exec(t, m.targetServer.DSN(), roleSQL)
	m.transferSchema(t)
	require.ElementsMatch(t, []string{"role:administrator:setting:search_path", "role:postgres:setting:TimeZone"},
		listConditionNames(t, m.target))
}

func TestLoginOfTheTargetInAGroupOfTheApplicationIsNamed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE ROLE billing; CREATE TABLE invoice (); ALTER TABLE invoice OWNER TO billing")
	pgtest.Exec(t, m.targetServer.DSN(), `CREATE ROLE billing; CREATE ROLE former_employee LOGIN IN ROLE billing;
		CREATE ROLE provider LOGIN IN ROLE pg_monitor, pg_read_all_data`)
	m.transferSchema(t)
	require.Equal(t, []string{"role:former_employee:member_of:billing"}, listConditionNames(t, m.target))
}

func TestRoleThatOnlyAPhysicalSeedHasIsNamed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice ()")
	pgtest.Exec(t, m.targetServer.DSN(), "CREATE TABLE invoice (); CREATE ROLE former_administrator LOGIN SUPERUSER")
	callEndpoint(t, m.source, install.Endpoint)
	connection, err := postgres.Connect(t.Context(), m.target.GetDatabase(), "test")
	require.NoError(t, err)
	defer postgres.Close(connection)
	require.NoError(t, pgx.BeginFunc(t.Context(), connection, func(transaction pgx.Tx) error {
		_, err := adoption.Adopt(t.Context(), m.target, transaction, adoption.Seed{IsPhysical: true})
		return err
	}))
	require.NoError(t, postdata.Finish(t.Context(), m.target))
	require.Contains(t, listConditionNames(t, m.target), "role:former_administrator")
}

func TestPrivilegesThatAnOwnerHasRevokedFromItselfAreNamed(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, `CREATE TABLE invoice (id int); CREATE TABLE ledger (id int); REVOKE ALL ON ledger FROM CURRENT_USER;
		CREATE SEQUENCE receipt; GRANT USAGE ON receipt TO PUBLIC; CREATE FUNCTION refund() RETURNS int RETURN 1`,
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	require.Empty(t, listConditionNames(t, m.target))
	m.execOnSource(t, `SET lagproof.agent = on; REVOKE UPDATE, DELETE ON invoice FROM CURRENT_USER;
		REVOKE EXECUTE ON FUNCTION refund FROM CURRENT_USER`)
	require.ElementsMatch(t,
		[]string{"schema:owner_privileges_on_public.invoice", "schema:owner_privileges_on_public.refund()"},
		listConditionNames(t, m.target))
}

func TestGrantsToPublicAndToPredefinedRolesAreNamed(t *testing.T) {
	t.Parallel()
	const grantSQL = "GRANT SET ON PARAMETER temp_file_limit TO PUBLIC; GRANT reader TO pg_monitor"
	m := newMigrationBetween(t, "CREATE ROLE reader; CREATE TABLE job (); GRANT SELECT ON job TO reader;"+grantSQL,
		pgtest.Start(t, pgtest.WithVersion(15)), pgtest.Start(t, pgtest.WithVersion(18)))
	pgtest.Exec(t, m.targetServer.DSN(), "CREATE DATABASE other")
	m.transferSchema(t)
	require.ElementsMatch(t, []string{"role:public:set:temp_file_limit", "role:pg_monitor:member_of:reader"},
		listConditionNames(t, m.target))
	pgtest.Exec(t, m.targetServer.DSN(), "SET lagproof.agent = on;"+grantSQL)
	require.Empty(t, listConditionNames(t, m.target))
}

func TestGrantsToPublicAndToPredefinedRolesReachAServerWithoutOtherDatabases(t *testing.T) {
	t.Parallel()
	m := newMigrationBetween(t, `CREATE ROLE reader; CREATE TABLE job (); GRANT SELECT ON job TO reader;
		GRANT SET ON PARAMETER temp_file_limit TO PUBLIC; GRANT reader TO pg_monitor;
		GRANT reader TO pg_checkpoint WITH INHERIT FALSE`,
		pgtest.Start(t, pgtest.WithVersion(18)), pgtest.Start(t, pgtest.WithVersion(18)))
	m.transferSchema(t)
	require.Equal(t, []string{"role:pg_checkpoint:member_of:reader"}, listConditionNames(t, m.target))
	const grantsSQL = `SELECT concat(has_parameter_privilege('reader', 'temp_file_limit', 'SET'),
		has_table_privilege('pg_monitor', 'job', 'SELECT'), has_table_privilege('pg_checkpoint', 'job', 'SELECT'))`
	require.Equal(t, "ttf", pgtest.QueryValue[string](t, m.targetServer.DSN(), grantsSQL))

	m.execOnSource(t, `REVOKE SET ON PARAMETER temp_file_limit FROM PUBLIC; REVOKE reader FROM pg_monitor, pg_checkpoint`)
	require.Empty(t, listConditionNames(t, m.target))
	require.Equal(t, "fff", pgtest.QueryValue[string](t, m.targetServer.DSN(), grantsSQL))
}

func TestWhatLagproofsRoleCannotReadIsNamed(t *testing.T) {
	t.Parallel()
	m := newMigration(t, `CREATE ROLE billing; CREATE FOREIGN DATA WRAPPER bank; CREATE SERVER bank FOREIGN DATA WRAPPER bank;
		CREATE USER MAPPING FOR billing SERVER bank OPTIONS (password 'secret');
		CREATE ROLE migrator LOGIN PASSWORD 'secret'; ALTER DATABASE postgres OWNER TO migrator;
		GRANT SET ON PARAMETER session_replication_role TO migrator`)
	m.Config.Shards[0].Copies["source"] = m.sourceServer.GetRoleDSN("migrator", "secret")
	m.transferSchema(t)
	require.Contains(t, listConditionNames(t, m.target), "schema:user_mapping_of_billing_on_bank")
}
