package preflight_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

func startSafeServer(t *testing.T) (*pgtest.Server, preflight.Options) {
	t.Helper()
	server := pgtest.Start(t, pgtest.WithSetting("max_slot_wal_keep_size", "1GB"))
	return server, preflight.Options{
		IsPrimary: true, Durability: config.DurabilitySingleDisk,
		Schema: config.Schema{PgDump: filepath.Join(server.Config().BinDirectory, "pg_dump")},
	}
}

func inspectDatabase(t *testing.T, dsn string, options preflight.Options) preflight.Report {
	t.Helper()
	report, err := preflight.Inspect(t.Context(), postgres.Database{DSN: dsn}, options)
	require.NoError(t, err)
	return report
}

func listObjects(findings []preflight.Finding, severity preflight.Severity) (objects []string) {
	for _, finding := range findings {
		if finding.Severity == severity {
			objects = append(objects, finding.Object)
		}
	}
	return objects
}

func TestHashPartitionOnAnEnumIsRefused(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), `
		CREATE TYPE carrier AS ENUM ('rail', 'air');
		CREATE TABLE trip (id int, carrier carrier) PARTITION BY LIST (carrier);
		CREATE TABLE by_list PARTITION OF trip FOR VALUES IN ('rail');
		CREATE TABLE other PARTITION OF trip DEFAULT PARTITION BY HASH (id, carrier);
		CREATE TABLE by_hash PARTITION OF other FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE DOMAIN carriers AS carrier[];
		CREATE TYPE route AS (carriers carriers);
		CREATE TYPE carrier_range AS RANGE (subtype = carrier);
		DO $$ DECLARE partition_key text; BEGIN
			FOREACH partition_key IN ARRAY '{carriers, route, span, relation, (ARRAY[carrier]), (carrier IS NULL), numbers}'::text[] LOOP
				EXECUTE format('CREATE TABLE %1$I (carrier carrier, carriers carrier[], route route, span carrier_range, relation regclass, numbers int[])
					PARTITION BY HASH (%2$s)', 'root' || partition_key, partition_key);
				EXECUTE format('CREATE TABLE %I PARTITION OF %I FOR VALUES WITH (MODULUS 2, REMAINDER 0)',
					'by_' || lower(substring(partition_key FROM '\w+')), 'root' || partition_key);
			END LOOP;
		END $$`)
	require.Equal(t,
		[]string{
			"public.by_array", "public.by_carriers", "public.by_hash", "public.by_relation",
			"public.by_route", "public.by_span",
		},
		listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityError))
}

func TestUnsupportedObjectsAreRefusedUnlessExcluded(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), `
		CREATE UNLOGGED TABLE "Session Cache" (id int PRIMARY KEY);
		CREATE RULE always AS ON DELETE TO "Session Cache" DO NOTHING; ALTER TABLE "Session Cache" ENABLE ALWAYS RULE always;
		CREATE TABLE scan (image oid);
		INSERT INTO scan VALUES (lo_create(0));
		CREATE TABLE audited (id int PRIMARY KEY);
		CREATE TRIGGER always BEFORE UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		ALTER TABLE audited ENABLE ALWAYS TRIGGER always;
		CREATE FUNCTION is_positive(int) RETURNS boolean LANGUAGE sql AS 'SELECT $1 > 0';
		CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE sql AS 'SELECT is_positive($1)';
		CREATE DOMAIN quantity AS int;
		CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
		CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION log_ddl();
		ALTER EVENT TRIGGER audit ENABLE ALWAYS;
		CREATE ROLE tenant;
		CREATE TABLE booking (seat_count quantity);
		ALTER TABLE booking OWNER TO tenant, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		ALTER DOMAIN quantity ADD CONSTRAINT valid CHECK (is_valid(VALUE)) NOT VALID`)

	findings := inspectDatabase(t, server.DSN(), options).Findings
	require.ElementsMatch(t, []string{`public."Session Cache"`, "public.audited",
		"constraint valid of domain public.quantity", "event trigger audit", "public.booking"},
		listObjects(findings, preflight.SeverityError))
	require.Contains(t, listObjects(findings, preflight.SeverityWarning), "public.scan")

	pgtest.Exec(t, server.DSN(), "ALTER DOMAIN quantity VALIDATE CONSTRAINT valid; ALTER EVENT TRIGGER audit ENABLE")
	options.Schema.Exclude = []string{`public."Session Cache"`, "pg_catalog.pg_largeobject", "public.audited"}
	options.Schema.AllowPrivilegedFunctions = true
	report := inspectDatabase(t, server.DSN(), options)
	require.Contains(t, listObjects(report.Findings, preflight.SeverityWarning), "public.booking")
	require.Empty(t, listObjects(report.Findings, preflight.SeverityError))
	require.Equal(t, 2, report.Facts.Volume.TableCount)
	require.EqualValues(t, 8192, report.Facts.Volume.TableBytes)

	options.Schema.Exclude = append(options.Schema.Exclude, "public.misspelled")
	require.Equal(t, []string{"schema.exclude"},
		listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityError))
}

func TestCachedSequenceWithASmallRangeIsAWarning(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), `CREATE SEQUENCE wide CACHE 50; CREATE SEQUENCE narrow_column CACHE 50;
		CREATE TABLE ticket (id int PRIMARY KEY GENERATED ALWAYS AS IDENTITY (CACHE 50), uncached serial,
			a bigint DEFAULT nextval('wide'), b int DEFAULT nextval('narrow_column'))`)
	warnedObjects := listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityWarning)
	require.Subset(t, warnedObjects, []string{"public.ticket_id_seq", "public.narrow_column"})
	require.NotContains(t, warnedObjects, "public.wide")
	require.NotContains(t, warnedObjects, "public.ticket_uncached_seq")
}

func TestNamesThatAreNotUTF8AreRefused(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), "CREATE DATABASE legacy ENCODING 'SQL_ASCII' TEMPLATE template0")
	pgtest.Exec(t, server.GetDSN("legacy"),
		`CREATE TABLE "größe" (); DO $$ BEGIN EXECUTE format('CREATE TABLE %I ()', E'caf\xe9'); END $$`)
	require.Equal(t, []string{`relation public."caf\351"`},
		listObjects(inspectDatabase(t, server.GetDSN("legacy"), options).Findings, preflight.SeverityError))
}

func TestBytesWithoutAUnicodeCharacterAreRefused(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), "CREATE DATABASE legacy ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0")
	pgtest.Exec(t, server.GetDSN("legacy"), `CREATE TABLE "it's $$" (scanned text[]); INSERT INTO "it's $$" VALUES ('{}'), (ARRAY[E'\x9d']);
		CREATE TABLE price AS SELECT E'\x80' AS currency; CREATE TABLE skipped AS SELECT E'\x81' AS body`)
	options.Schema.Exclude = []string{"public.skipped"}
	findings := inspectDatabase(t, server.GetDSN("legacy"), options).Findings
	require.Equal(t, []string{`public."it's $$"`}, listObjects(findings, preflight.SeverityError))
	require.Contains(t, fmt.Sprint(findings), "ctid (0,2)")
}

func TestPublicationForAllTablesIsRefusedIfItCanHaveASubscriber(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), "CREATE PUBLICATION warehouse FOR ALL TABLES")
	require.Empty(t, listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityError))
	pgtest.Exec(t, server.DSN(), "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
	require.Equal(t, []string{"publication warehouse"},
		listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityError))
	options.Schema.AllowAllTablesPublications = true
	require.Empty(t, listObjects(inspectDatabase(t, server.DSN(), options).Findings, preflight.SeverityError))
}

func TestBootstrapSuperuserIsAnOwnerOnlyOfTheApplicationsObjects(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	for statement, expectedRoles := range map[string][]string{
		"CREATE EXTENSION citext":                                   {},
		"CREATE SCHEMA billing":                                     {"postgres"},
		"CREATE FUNCTION get_rate() RETURNS int RETURN 1":           {"postgres"},
		"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC": {"postgres"},
	} {
		dsn := server.CreateDatabase(t)
		pgtest.Exec(t, dsn, statement)
		require.Equal(t, expectedRoles, inspectDatabase(t, dsn, options).Facts.OwnerRoles, statement)
	}
}

func TestConnectionErrorsHaveSpecificRemedies(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	require.Contains(t, inspectDatabase(t, server.GetDSN("absent"), options).Findings[0].Remedy, "CREATE DATABASE")
	require.Contains(
		t, inspectDatabase(t, server.GetRoleDSN("postgres", "mistyped"), options).Findings[0].Remedy, "password",
	)
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	t.Parallel()
	settings := map[string]string{
		"wal_level": "replica", "max_slot_wal_keep_size": "-1", "synchronous_standby_names": "*", "fsync": "off",
	}
	var serverOptions []pgtest.Option
	expectedObjects := []string{filepath.Join(t.TempDir(), "pg_dump")}
	for name, value := range settings {
		serverOptions, expectedObjects =
			append(serverOptions, pgtest.WithSetting(name, value)), append(expectedObjects, name)
	}
	options := preflight.Options{
		IsPrimary: true, Durability: config.DurabilitySynchronousStandby,
		Schema: config.Schema{PgDump: expectedObjects[0]},
	}
	findings := inspectDatabase(t, pgtest.Start(t, serverOptions...).DSN(), options).Findings
	require.ElementsMatch(t, expectedObjects, listObjects(findings, preflight.SeverityError))
}

func TestRemediesGiveARoleTheRequiredPrivileges(t *testing.T) {
	t.Parallel()
	server, options := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), `CREATE ROLE migrator LOGIN PASSWORD 'secret'; CREATE ROLE app;
		CREATE TABLE secured (id int PRIMARY KEY);
		ALTER TABLE secured OWNER TO app, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		REVOKE EXECUTE ON FUNCTION pg_control_system FROM PUBLIC`)
	dsn := server.GetRoleDSN("migrator", "secret")

	findings := inspectDatabase(t, dsn, options).Findings
	require.Len(t, listObjects(findings, preflight.SeverityError), 6)
	for _, finding := range findings {
		if finding.Severity == preflight.SeverityError {
			pgtest.Exec(t, server.DSN(), regexp.MustCompile(`^Run ([^.,]+)`).FindStringSubmatch(finding.Remedy)[1])
		}
	}
	require.Empty(t, listObjects(inspectDatabase(t, dsn, options).Findings, preflight.SeverityError))
}

func TestTargetMustBeEmptyAndCompatible(t *testing.T) {
	t.Parallel()
	server, _ := startSafeServer(t)
	pgtest.Exec(t, server.DSN(), "CREATE EXTENSION citext")
	target := inspectDatabase(t, server.DSN(), preflight.Options{})
	require.Empty(t, listObjects(target.Findings, preflight.SeverityError))
	require.Empty(t, preflight.Compare(target.Facts, target.Facts))

	source := target.Facts
	source.MajorVersion++
	source.ExtensionSchemas = map[string]string{"plpgsql": "pg_catalog", "citext": "extensions", "absent": "public"}
	source.UsedCollations, source.RelationCount = []string{"xx_XX"}, 1e9
	require.ElementsMatch(t,
		[]string{
			"server_version", "extension absent", "extension citext", "collation xx_XX", "max_locks_per_transaction",
		},
		listObjects(preflight.Compare(source, target.Facts), preflight.SeverityError))

	pgtest.Exec(t, server.DSN(), "CREATE TABLE leftover ()")
	require.Equal(t, []string{"database postgres"},
		listObjects(inspectDatabase(t, server.DSN(), preflight.Options{}).Findings, preflight.SeverityError))
}
