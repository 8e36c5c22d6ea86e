package observable_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/observable"
)

type testCopy struct {
	t      *testing.T
	dsn    string
	reader *observable.Reader
}

func openCopy(t *testing.T, dsn string, exclusions ...string) testCopy {
	database := postgres.Database{DSN: dsn}
	pool, err := postgres.NewPool(database, "test", 1)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	reader, err := observable.NewReader(database, pool, exclusions)
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return testCopy{t, dsn, reader}
}

func (c testCopy) execute(sql string) { pgtest.Exec(c.t, c.dsn, sql) }

func (c testCopy) readProfile() observable.Profile {
	profile, err := c.reader.ReadProfile(c.t.Context(), func(string) bool { return true })
	require.NoError(c.t, err)
	return profile
}

func (c testCopy) readVersion() string {
	version, err := c.reader.ReadVersion(c.t.Context())
	require.NoError(c.t, err)
	return version
}

func listNames(conditions []readiness.Condition) (names []string) {
	for _, condition := range conditions {
		names = append(names, condition.Name)
	}
	return names
}

func listDifferences(primary, replica testCopy) []string {
	return listNames(observable.Compare(primary.readProfile(), replica.readProfile()))
}

func TestDefaultServersOfDifferentVersionsAreEquivalent(t *testing.T) {
	t.Parallel()
	source, target := openCopy(t, pgtest.Start(t, pgtest.WithVersion(15)).DSN()), openCopy(t,
		pgtest.Start(t, pgtest.WithVersion(18)).DSN())
	const viewSQL = "CREATE MATERIALIZED VIEW total AS SELECT id, id / 3.0::float8 AS share, " +
		"interval '1 day' AS span FROM generate_series(1, 99) AS id ORDER BY id "
	source.execute(viewSQL + "ASC")
	target.execute(viewSQL + "DESC")
	require.Empty(t, listDifferences(source, target))
	// initdb enables data checksums from version 18 on.
	require.Equal(t, []string{"setting:data_checksums"}, listDifferences(target, source))
	require.Empty(t, observable.ListPrimaryConditions(source.readProfile()))

	target.execute("ALTER DATABASE postgres SET transaction_timeout = '1h'")
	require.Equal(t, []string{"setting:transaction_timeout"}, listDifferences(source, target))
}

func TestSettingsAreComparedAsAnApplicationSeesThem(t *testing.T) {
	t.Parallel()
	sourceServer := pgtest.Start(t, pgtest.WithSetting("timezone", "Europe/Paris"),
		pgtest.WithSetting("max_prepared_transactions", "50"),
		pgtest.WithSetting("transform_null_equals", "on"), pgtest.WithSetting("billing.key", "source-secret"),
		pgtest.WithSetting("work_mem", "9MB"))
	source, target := openCopy(t, sourceServer.DSN()), openCopy(t,
		pgtest.Start(t, pgtest.WithSetting("billing.key", "target-secret")).DSN())
	expectedNames := []string{
		"setting:TimeZone", "setting:billing.key", "setting:max_prepared_transactions", "setting:transform_null_equals",
	}
	require.Equal(t, expectedNames, listDifferences(source, target))
	require.NotContains(
		t, fmt.Sprint(source.readProfile(), observable.Compare(source.readProfile(), target.readProfile())), "secret",
	)
	require.NotContains(t, listDifferences(target, source),
		"setting:max_prepared_transactions", "a higher limit is harmless")

	t.Log("a setting of lagproof's own role does not hide the server's")
	target.execute("ALTER ROLE CURRENT_USER SET timezone = 'Europe/Paris'")
	require.Equal(t, expectedNames, listDifferences(source, target))
	version := target.readVersion()
	require.Equal(t, version, target.readVersion())
	target.execute("ALTER DATABASE postgres SET timezone = 'europe/paris'")
	require.NotEqual(t, version, target.readVersion())
	require.Equal(t, expectedNames[1:], listDifferences(source, target))

	t.Log("a role that cannot read the configuration files says so")
	source.execute("CREATE ROLE limited LOGIN PASSWORD 'limited'; ALTER ROLE limited SET datestyle = 'iso, dmy'")
	require.Contains(
		t, listDifferences(openCopy(t, sourceServer.GetRoleDSN("limited", "limited")), source), "setting:DateStyle",
	)

	t.Log("the settings of the database will move with the schema")
	source.execute("ALTER DATABASE postgres SET extra_float_digits = 0")
	require.Contains(t, listDifferences(source, target), "setting:extra_float_digits")
	require.NotContains(t, listNames(observable.PredictConditions(source.readProfile(), target.readProfile())),
		"setting:extra_float_digits")
}

func TestObjectsThatDoNotMoveAreNamed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	source, target := openCopy(t, server.CreateDatabase(t), "public.excluded"), openCopy(t, server.CreateDatabase(t))
	source.execute(`
		CREATE DOMAIN writer_id AS xid8; CREATE TYPE origin AS (writers writer_id[]);
		CREATE TABLE outbox (id bigint, direct xid8, nested origin, legacy bigint DEFAULT txid_current(), horizon pg_snapshot, bodies xml[]);
		CREATE TABLE excluded (direct xid8)`)
	source.execute(
		"SELECT pg_create_logical_replication_slot(name, 'pgoutput') FROM " +
			"unnest('{consumer,pg_1_sync_2_3,lagproof_own}'::text[]) AS name",
	)
	require.Equal(t, []string{
		"xid8:public.outbox.direct", "xid8:public.outbox.horizon",
		"xid8:public.outbox.legacy", "xid8:public.outbox.nested",
		"xml:public.outbox.bodies", "slot:pg_1_sync_2_3",
	}, listNames(observable.ListPrimaryConditions(source.readProfile())))
	require.Empty(t, observable.ListPrimaryConditions(target.readProfile()), "the slot belongs to another database")
	require.Contains(t, listDifferences(source, target), "slot:consumer", "its name is taken on the target's server")
	source.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")

	for _, database := range []testCopy{source, target} {
		database.execute(`CREATE TABLE item (id int); CREATE MATERIALIZED VIEW "Item ids" AS TABLE item; CREATE UNIQUE INDEX ON "Item ids" (id);
			INSERT INTO item VALUES (1)`)
	}
	require.Empty(t, listDifferences(source, target))
	version := source.readVersion()
	source.execute(`REFRESH MATERIALIZED VIEW CONCURRENTLY "Item ids"`)
	require.NotEqual(t, version, source.readVersion())
	require.Len(t, listDifferences(source, target), 1)
	target.execute(`REFRESH MATERIALIZED VIEW "Item ids"`)
	require.Empty(t, listDifferences(source, target))
}

func TestCollationsAreComparedByLocaleAndVersion(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE DATABASE sorted TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
	plain := openCopy(t, server.DSN())
	require.Equal(t, []string{"collation:locale"}, listDifferences(openCopy(t, server.GetDSN("sorted")), plain))

	upgraded := plain.readProfile()
	upgraded.Providers["icu"] = observable.CollationProvider{Version: "1.0"}
	require.Empty(t, observable.Compare(plain.readProfile(), upgraded), "nothing uses ICU")
	plain.execute(`CREATE TABLE item (name text COLLATE "de-x-icu")`)
	require.Equal(t, []string{"collation:icu"}, listNames(observable.Compare(plain.readProfile(), upgraded)))
}
