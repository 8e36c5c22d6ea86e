package schema_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/install"
)

func TestDumpWithoutSchemaLagproofRestoresAsTheManualSays(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		manual, err := os.ReadFile("../../docs/schema-support.md")
		require.NoError(t, err)
		commands := regexp.MustCompile("(?m)^pg_restore --list [^`]*").Find(manual)
		require.NotEmpty(t, commands)
		m := newMigration(t, `CREATE TABLE invoice (id int PRIMARY KEY); INSERT INTO invoice VALUES (1);
			CREATE TRIGGER audit BEFORE UPDATE ON invoice FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
			CREATE PUBLICATION warehouse FOR TABLE invoice`, version)
		expectedSchema := dumpSchema(t, m.sourceServer)
		callEndpoint(t, m.source, install.Endpoint)

		command := exec.CommandContext(t.Context(), "sh", "-ec",
			`pg_dump --exclude-schema=lagproof -Fc -f backup.dump "$SOURCE"; `+string(commands))
		command.Dir = t.TempDir()
		command.Env = append(os.Environ(), "SOURCE="+m.sourceServer.DSN(), "DATABASE="+m.targetServer.DSN(),
			"PATH="+m.sourceServer.Config().BinDirectory+":"+os.Getenv("PATH"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		require.Equal(t, expectedSchema, dumpSchema(t, m.targetServer))
		require.Equal(t, 1, pgtest.QueryValue[int](t, m.targetServer.DSN(), "SELECT count(*) FROM invoice"))
	})
}
