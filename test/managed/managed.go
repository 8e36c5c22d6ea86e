// Package managed imitates managed PostgreSQL services on the targets of a local cluster. Each profile has the privileges that
// its provider documents, and the strictest reading of what it does not. None was compared with the real service.
package managed

import (
	"bytes"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// Version is the major version of the imitated servers.
const Version = 18

//go:embed library/provider.c
var librarySource []byte

// Profile describes one service. In each, lagproof's role is no superuser, cannot read pg_authid, pg_hba_file_rules or
// pg_file_settings, and cannot stream the physical WAL.
type Profile struct {
	// adminRole is the group of lagproof's role, and superuser the provider's own role.
	adminRole, superuser string
	// delegated and refusedCommands are the settings of library/provider.c.
	delegated, refusedCommands string
	settings                   []string
	// setupSQL runs as a superuser, after those roles exist.
	setupSQL string
}

// The profiles.
var (
	// AmazonRDS gets the attribute REPLICATION, which stands for the role rds_replication.
	AmazonRDS = Profile{
		adminRole: "rds_superuser", superuser: "rdsadmin", delegated: "event_trigger,extension",
		setupSQL: `CREATE ROLE rds_replication ROLE rds_superuser; CREATE ROLE rds_password ROLE rds_superuser; CREATE ROLE rds_iam;
			GRANT SET ON PARAMETER session_replication_role TO rds_superuser`,
	}
	// CloudSQL accepts session_replication_role only in a SET statement: not in set_config, a function's SET clause or a
	// startup parameter.
	CloudSQL = Profile{
		adminRole: "cloudsqlsuperuser", superuser: "cloudsqladmin", delegated: "event_trigger,extension,session_replication_role",
		setupSQL: "GRANT SELECT ON pg_largeobject TO cloudsqlsuperuser",
	}
	// Azure is as strict about that setting, and has no event triggers.
	Azure = Profile{
		adminRole: "azure_pg_admin", superuser: "azuresu", delegated: "extension,session_replication_role",
		refusedCommands: "TIMELINE_HISTORY", settings: []string{"max_slot_wal_keep_size=-1"},
		setupSQL: "ALTER SCHEMA public OWNER TO azure_pg_admin",
	}
)

// HasEventTriggers reports whether lagproof's role may create them.
func (p Profile) HasEventTriggers() bool { return strings.Contains(p.delegated, "event_trigger") }

// Start is harness.Start for a source of sourceVersion, and targets that imitate the service.
func (p Profile) Start(t testing.TB, sourceVersion int, options harness.Options) *harness.Cluster {
	t.Helper()
	arguments := []string{
		"--postgres-bin", pgtest.GetBinDirectory(t, Version), "--postgres-bin", "onprem:" + pgtest.GetBinDirectory(t, sourceVersion),
	}
	settings := append([]string{
		"shared_preload_libraries=" + buildLibrary(t), "log_replication_commands=on", "provider.role=" + p.adminRole,
		"provider.delegated=" + p.delegated, "provider.refused_commands=START_REPLICATION PHYSICAL," + p.refusedCommands,
	}, p.settings...)
	for _, site := range harness.Sites[1:] {
		for _, setting := range settings {
			arguments = append(arguments, "--postgres-setting", site+":"+setting)
		}
	}
	options.Arguments = append(arguments, options.Arguments...)
	cluster := harness.Start(t, options)
	for _, site := range harness.Sites[1:] {
		pgtest.Exec(t, cluster.GetDSN(0, site), fmt.Sprintf(`
			CREATE ROLE %[2]s SUPERUSER LOGIN;
			CREATE ROLE %[1]s IN ROLE pg_monitor, pg_signal_backend ROLE lagproof;
			ALTER ROLE lagproof NOSUPERUSER CREATEROLE CREATEDB;
			DO $$ BEGIN EXECUTE format('ALTER DATABASE %%I OWNER TO lagproof', current_database()); END $$;
			%[3]s`, p.adminRole, p.superuser, p.setupSQL))
		pgtest.Exec(t, cluster.GetDSN(0, site), "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'lagproof'")
	}
	return cluster
}

// buildLibrary returns the path of the compiled library, which the servers' operating system user can read.
func buildLibrary(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "lagproof-provider-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o755))
	includes, err := exec.CommandContext(t.Context(), filepath.Join(pgtest.GetBinDirectory(t, Version), "pg_config"),
		"--includedir-server", "--includedir").Output()
	require.NoError(t, err)
	// A server that was built for an old C library includes this header, whose declarations are now in locale.h.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "xlocale.h"), nil, 0o600))
	path := filepath.Join(directory, "provider.so")
	command := exec.CommandContext(t.Context(), "gcc", "-shared", "-fPIC", "-idirafter", directory, "-o", path, "-x", "c", "-")
	for include := range strings.Lines(string(includes)) {
		command.Args = append(command.Args, "-I", strings.TrimSpace(include))
	}
	command.Stdin = bytes.NewReader(librarySource)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return path
}
