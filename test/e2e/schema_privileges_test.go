package e2e

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

// startManagedServer returns a server and the connection string of a role like the administrator of a managed service.
func startManagedServer(t *testing.T, majorVersion int) (*pgtest.Server, string) {
	t.Helper()
	server := pgtest.Start(t, pgtest.WithVersion(majorVersion))
	pgtest.Exec(t, server.DSN(), `
		CREATE ROLE administrator LOGIN REPLICATION CREATEROLE CREATEDB PASSWORD 'secret' IN ROLE pg_read_all_stats;
		ALTER DATABASE postgres OWNER TO administrator;
		GRANT SET ON PARAMETER session_replication_role TO administrator`)
	return server, server.GetRoleDSN("administrator", "secret")
}

func runForEachVersionPair(t *testing.T, test func(t *testing.T, sourceVersion, targetVersion int)) {
	t.Parallel()
	for _, versions := range [][2]int{{15, 15}, {15, 18}, {18, 18}} {
		t.Run(fmt.Sprintf("%d to %d", versions[0], versions[1]), func(t *testing.T) {
			t.Parallel()
			test(t, versions[0], versions[1])
		})
	}
}

func TestMigrationWithoutSuperuser(t *testing.T) {
	runForEachVersionPair(t, func(t *testing.T, sourceVersion, targetVersion int) {
		target, targetDSN := startManagedServer(t, targetVersion)
		source, sourceDSN := startManagedServer(t, sourceVersion)
		pgtest.Exec(t, sourceDSN, `
			CREATE ROLE app LOGIN PASSWORD 'app secret'; CREATE ROLE reader; GRANT app TO CURRENT_USER;
			CREATE EXTENSION citext;
			CREATE SCHEMA billing; GRANT ALL ON SCHEMA billing, public TO app;
			SET ROLE app;
			CREATE TABLE billing.invoice (id serial PRIMARY KEY, code citext UNIQUE);
			CREATE FUNCTION get_max_length() RETURNS int RETURN 80;
			CREATE FUNCTION is_short(text) RETURNS boolean LANGUAGE sql AS 'SELECT length($1) < get_max_length()';
			CREATE TABLE note (body text CHECK (is_short(body)));
			CREATE MATERIALIZED VIEW invoice_count AS SELECT count(*) FROM billing.invoice;
			GRANT SELECT ON note TO reader;
			INSERT INTO billing.invoice (code) SELECT generate_series(1, 2000)::text;
			INSERT INTO note VALUES ('a'), ('a'); REFRESH MATERIALIZED VIEW invoice_count`)

		directory := newOperatorDirectory(t)
		directory.requireExit(harness.ExitSuccess, "init", "--durability", "single_disk", "--source", sourceDSN,
			"--target", targetDSN,
			"--set", "schema.pg_dump="+filepath.Join(target.Config().BinDirectory, "pg_dump"))
		directory.startCommand("node", "--all")
		harness.WaitUntil(t, "check succeeds", func() bool {
			return directory.runCommand(t.Context(), "check").ExitStatus == harness.ExitSuccess
		})
		require.Contains(t, directory.requireExit(harness.ExitSuccess, "start").Stderr, "DDL is not replicated")
		directory.waitForMatch()

		// Passwords are neither copied nor compared.
		harness.WaitUntil(t, "the passwords are named", func() bool {
			return strings.Contains(directory.requireExit(harness.ExitSuccess, "accept").Stdout,
				`the passwords of "app" are not known to equal`)
		})
		directory.requireExit(harness.ExitRefused, "cutover", "--to", "cloud-a", "--dry-run")
		pgtest.Exec(t, targetDSN, "ALTER ROLE app PASSWORD 'app secret'")
		directory.requireExit(harness.ExitSuccess, "accept", "passwords:epoch_1")
		directory.requireExit(harness.ExitSuccess, "accept", "setting:custom")

		// Without event triggers, a schema change blocks cutover until it has been made on the target too.
		const schemaChange = "CREATE INDEX note_body ON note (body)"
		pgtest.Exec(t, sourceDSN, schemaChange)
		harness.WaitUntil(t, "the refusal names the index", func() bool {
			refusal := directory.requireExit(harness.ExitRefused, "cutover", "--to", "cloud-a", "--timeout", "5s")
			return strings.Contains(refusal.Stdout+refusal.Stderr, "index public.note_body is missing")
		})
		pgtest.Exec(t, targetDSN, schemaChange)
		for _, dsn := range []string{targetDSN, sourceDSN} {
			pgtest.Exec(
				t, dsn,
				"CREATE TABLE added (id int); GRANT ALL ON added TO app; "+
					"SELECT lagproof.reconcile_table('added'::regclass)",
			)
		}

		configuration, err := config.Load(directory.configPath)
		require.NoError(t, err)
		gatewayURL, err := url.Parse(source.GetRoleDSN("app", "app secret"))
		require.NoError(t, err)
		gatewayURL.Host = configuration.SelectNodes(config.RoleGateway, "", "onprem")[0].GatewayAddress
		pgtest.Exec(t, gatewayURL.String(), "UPDATE note SET body = 'b'; INSERT INTO added VALUES (1)")
		directory.requireExit(harness.ExitSuccess, "cutover", "--to", "cloud-a", "--timeout", "1m")
		require.Equal(
			t, 2001,
			pgtest.QueryValue[int](t, gatewayURL.String(), "INSERT INTO billing.invoice DEFAULT VALUES RETURNING id"),
		)
		directory.waitForMatch()
		require.NoError(t, oracle.CompareTables(t.Context(), target.DSN(), source.DSN()))

		// The old primary cannot learn a password that was replaced after the cutover.
		pgtest.Exec(t, targetDSN, "ALTER ROLE app PASSWORD 'rotated'")
		harness.WaitUntil(t, "the rollback is refused", func() bool {
			refusal := directory.requireExit(harness.ExitRefused, "cutover", "--to", "onprem", "--dry-run")
			return strings.Contains(refusal.Stdout+refusal.Stderr, "accept passwords:epoch_2")
		})

		directory.requireExit(harness.ExitSuccess, "uninstall", "--unfence-old-primary")
		require.Empty(t, listLagproofObjects(t, source.DSN()))
		require.Empty(t, listLagproofObjects(t, target.DSN()))
	})
}
