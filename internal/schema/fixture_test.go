package schema_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema"
	"lagproof.dev/lagproof/internal/schema/dump"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

// migration is a source and a target with schema services, and no log: no rows move.
type migration struct {
	*hosttest.Cluster
	sourceServer, targetServer *pgtest.Server
	source, target             *host.Environment
	targetService              *schema.Service
}

func newMigration(t *testing.T, schemaSQL string, options ...pgtest.Option) *migration {
	t.Helper()
	return newMigrationBetween(t, schemaSQL, pgtest.Start(t, options...), pgtest.Start(t, options...))
}

func newMigrationBetween(t *testing.T, schemaSQL string, sourceServer, targetServer *pgtest.Server) *migration {
	t.Helper()
	m := &migration{sourceServer: sourceServer, targetServer: targetServer}
	m.Cluster = hosttest.NewCluster(t, hosttest.Site{Name: "source", DSN: m.sourceServer.DSN()}, hosttest.Site{
		Name: "target", DSN: m.targetServer.DSN(),
	})
	m.Config.Schema.PgDump = filepath.Join(m.sourceServer.Config().BinDirectory, "pg_dump")
	m.source, m.target = m.Environments["source-0"], m.Environments["target-0"]
	_, err := schema.New(m.source)
	require.NoError(t, err)
	m.targetService, err = schema.New(m.target)
	require.NoError(t, err)
	m.execOnSource(t, schemaSQL)
	return m
}

func callEndpoint[Request, Response any](
	t *testing.T, environment *host.Environment, endpoint rpc.Endpoint[Request, Response],
) Response {
	t.Helper()
	response, err := endpoint.Call(t.Context(), environment.Client, environment.Node, *new(Request))
	require.NoError(t, err)
	return response
}

// listConditionNames compares a replica with the primary, and requires that every difference can be accepted.
func listConditionNames(t *testing.T, replica *host.Environment) (names []string) {
	t.Helper()
	status := callEndpoint(t, replica, schema.CheckCutoverEndpoint)
	require.Empty(t, status.ListBlockers())
	for _, condition := range status.Conditions {
		names = append(names, condition.Name)
	}
	return names
}

func (m *migration) execOnSource(t *testing.T, sql string) {
	t.Helper()
	pgtest.Exec(t, m.sourceServer.DSN(), sql)
}

func (m *migration) restoreSchema(t *testing.T) {
	t.Helper()
	callEndpoint(t, m.source, install.Endpoint)
	_, err := dump.Restore(t.Context(), m.target, nil)
	require.NoError(t, err)
}

func (m *migration) transferSchema(t *testing.T) {
	t.Helper()
	m.restoreSchema(t)
	require.NoError(t, postdata.Finish(t.Context(), m.target))
}

var restrictKeyPattern = regexp.MustCompile(`(?m)^\\(un)?restrict .*`)

func dumpSchema(t *testing.T, server *pgtest.Server, arguments ...string) string {
	t.Helper()
	arguments = append(arguments, "--schema-only", "--dbname", server.DSN())
	output, err := exec.CommandContext(t.Context(),
		filepath.Join(server.Config().BinDirectory, "pg_dump"), arguments...).CombinedOutput()
	require.NoError(t, err, string(output))
	return restrictKeyPattern.ReplaceAllString(string(output), "")
}

// requireEqualSchemas uses pg_dump as the oracle. The dumps include fence triggers and publication membership.
func (m *migration) requireEqualSchemas(t *testing.T) {
	t.Helper()
	require.Empty(t, listConditionNames(t, m.target))
	require.Equal(t, dumpSchema(t, m.sourceServer, "--exclude-schema=lagproof"),
		dumpSchema(t, m.targetServer, "--exclude-schema=lagproof"))
}

func runForEachVersion(t *testing.T, test func(*testing.T, pgtest.Option)) {
	t.Parallel()
	for name, majorVersion := range map[string]int{"15": 15, "18": 18} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, pgtest.WithVersion(majorVersion))
		})
	}
}
