package schema_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/uninstall"
)

func TestRemovalFactsShowAnEmergencySQLThatLeftTheSchema(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE invoice (id int PRIMARY KEY)")
	m.transferSchema(t)
	for _, environment := range m.Environments {
		facts := callEndpoint(t, environment, uninstall.RemovalFactsEndpoint)
		require.False(t, facts.LacksFence || facts.LacksPublication)
	}

	dsn := m.sourceServer.DSN()
	pgtest.Exec(t, dsn, "CREATE VIEW replication_state AS SELECT applied_position FROM lagproof.position")
	psql := exec.CommandContext(t.Context(), filepath.Join(m.sourceServer.Config().BinDirectory, "psql"), "-X", dsn)
	psql.Stdin = strings.NewReader(uninstall.EmergencySQL)
	output, _ := psql.CombinedOutput()
	require.Contains(t, string(output), "schema lagproof stays")
	facts := callEndpoint(t, m.source, uninstall.RemovalFactsEndpoint)
	require.True(t, facts.LacksPublication)
	require.True(t, facts.LacksFence)
}
