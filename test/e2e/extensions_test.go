package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// writeExtensions returns a value of extension_control_path under which a server of version 18 finds files.
func writeExtensions(t *testing.T, files fstest.MapFS) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "lagproof-extension-") //nolint:usetesting // The servers' user cannot read t.TempDir.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.CopyFS(filepath.Join(directory, "extension"), files))
	require.NoError(t, os.Chmod(directory, 0o755))
	return "$system:" + directory
}

// newSchedulerOptions gives the targets a version of an extension that differs as pg_cron 1.6 and pg_partman 5 do from their
// predecessors: in the schema that it requires, in its tables and their columns, and in its functions.
func newSchedulerOptions(t *testing.T) harness.Options {
	t.Helper()
	sourcePath := writeExtensions(t, fstest.MapFS{
		"scheduler.control": {Data: []byte("default_version = '1'")},
		"scheduler--1.sql": {Data: []byte(`CREATE SCHEMA jobs; CREATE TABLE jobs.job (id int PRIMARY KEY, label name);
			CREATE TABLE jobs.obsolete (id int); CREATE FUNCTION jobs.count_jobs() RETURNS int RETURN 1;`)},
	})
	targetPath := writeExtensions(t, fstest.MapFS{
		"scheduler.control": {Data: []byte("default_version = '2'\nschema = pg_catalog")},
		"scheduler--2.sql": {Data: []byte(`CREATE SCHEMA jobs; CREATE TABLE jobs.job (id int PRIMARY KEY, label text);
			CREATE TABLE jobs.added (id int);`)},
	})
	return harness.Options{
		InitSQL: `CREATE EXTENSION scheduler; INSERT INTO jobs.job VALUES (1, 'nightly');
			CREATE TABLE purchase (id int PRIMARY KEY);`,
		Arguments: []string{
			"--postgres-bin", pgtest.GetBinDirectory(t, 18), "--postgres-setting", "extension_control_path=" + targetPath,
			"--postgres-setting", "onprem:extension_control_path=" + sourcePath,
		},
	}
}

func TestExcludedExtensionOfAnotherVersionNeedsOneAcceptance(t *testing.T) {
	t.Parallel()
	options := newSchedulerOptions(t)
	options.Settings = []string{"schema.exclude=[extension:scheduler]"}
	cluster := harness.StartVerified(t, options)
	acceptWhenNamed(t, cluster, "schema:extension_scheduler")
	cluster.CutOver("cloud-a")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO jobs.job VALUES (1, 'nightly'); INSERT INTO purchase VALUES (1)")
	cluster.RequireMatch()
}

func TestCheckFindsWhatAnotherExtensionVersionCannotHold(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, newSchedulerOptions(t))
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "CREATE VIEW load AS SELECT jobs.count_jobs()")
	require.Contains(t, cluster.Run("start").RequireExit(t, harness.ExitRefused).Stderr, "function jobs.count_jobs() does not exist")
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "DROP VIEW load")
	require.Contains(t, cluster.Run("check").RequireExit(t, harness.ExitRefused).Stdout, "extension scheduler has other tables here than on the "+
		"source: jobs.added exists only here; jobs.job has [label text] here and [label name] on the source; jobs.obsolete exists only on the source")
	for _, site := range harness.Sites {
		require.Empty(t, listLagproofObjects(t, cluster.GetDSN(0, site)))
	}
	require.False(t, pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-a"), "SELECT EXISTS (SELECT FROM pg_tables WHERE tablename = 'purchase')"))
}

// The job adds a partition at each run, and records the server that ran it.
const scheduledMaintenanceSQL = `
	CREATE EXTENSION pg_cron; CREATE SCHEMA partman; CREATE EXTENSION pg_partman SCHEMA partman;
	CREATE TABLE event (id bigint PRIMARY KEY, port text) PARTITION BY RANGE (id);
	SELECT partman.create_parent('public.event', 'id', 'native', '100');
	INSERT INTO event VALUES (0);
	SELECT cron.schedule('maintain', '* * * * *', $$
		INSERT INTO event SELECT max(id) + 100, current_setting('port') FROM event; SELECT partman.run_maintenance()$$);`

// Both procedures of docs/extensions.md. Debian packages these extensions only for version 15.
func TestScheduledPartitionMaintenanceMovesWithThePrimary(t *testing.T) {
	t.Parallel()
	for name, isExcluded := range map[string]bool{"migrated tables": false, "excluded tables": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := harness.Options{InitSQL: scheduledMaintenanceSQL, Arguments: []string{"--postgres-bin", pgtest.GetBinDirectory(t, 15)}}
			for _, setting := range []string{"shared_preload_libraries=pg_cron", "cron.database_name=app", "cron.use_background_workers=on"} {
				options.Arguments = append(options.Arguments, "--postgres-setting", setting)
			}
			if isExcluded {
				options.Settings = []string{"schema.exclude=[extension:pg_cron, extension:pg_partman]"}
			}
			cluster := harness.StartVerified(t, options)
			source, target := cluster.GetDSN(0, "onprem"), cluster.GetDSN(0, "cloud-a")
			var configurationSQL []byte
			if isExcluded {
				var err error
				configurationSQL, err = exec.CommandContext(t.Context(), filepath.Join(pgtest.GetBinDirectory(t, 15), "psql"), "-XAt",
					"-v", "ON_ERROR_STOP=1", "-v", "partition_type=native", "-f", "../../deploy/export_pg_partman.sql",
					"-f", "../../deploy/export_pg_cron.sql", source).Output()
				require.NoError(t, err)
				pgtest.Exec(t, source, "UPDATE cron.job SET active = false")
			}
			cluster.MustRun("cutover", "--to", "cloud-a", "--allow-direct-writers", "--timeout", harness.Timeout.String())
			const partitionCountSQL = "SELECT count(*) FROM pg_partition_tree('event')"
			partitionCount := pgtest.QueryValue[int](t, source, partitionCountSQL)
			pgtest.Exec(t, target, string(configurationSQL))
			harness.WaitUntil(t, "the old primary gets a partition from the new one", func() bool {
				return pgtest.QueryValue[int](t, source, partitionCountSQL) > partitionCount
			})
			cluster.RequireMatch()
			require.Equal(t, pgtest.QueryValue[string](t, target, "SHOW port"),
				pgtest.QueryValue[string](t, source, "SELECT port FROM event ORDER BY id DESC LIMIT 1"))
			for _, site := range []string{"cloud-b", "cloud-c"} {
				log, err := os.ReadFile(filepath.Join(cluster.Directory, devcluster.LogDirectoryName, site+"-0.postgres-1.log"))
				require.NoError(t, err)
				require.NotContains(t, string(log), "cron job 1 starting")
			}
		})
	}
}
