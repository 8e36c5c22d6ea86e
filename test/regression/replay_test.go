package regression

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

const drainTimeout = 20 * time.Minute

// excludedScripts store a value that PostgreSQL itself cannot output, and so cannot decode, or name other servers.
const excludedScripts = `(encoding|rowtypes_alter|attribute_version|subscription)`

var excludedScriptPattern = regexp.MustCompile(`(?m)^test: ` + excludedScripts + `$| ` + excludedScripts + `\b`)

func TestEveryStatementOfTheSuiteIsReplayedOrRefused(t *testing.T) {
	directory := createWorkDirectory(t)
	schedule, err := os.ReadFile(getSchedulePath())
	require.NoError(t, err)
	schedulePath := filepath.Join(directory, "schedule")
	require.NoError(t, os.WriteFile(schedulePath, excludedScriptPattern.ReplaceAll(schedule, nil), 0o600))

	cluster := harness.StartVerified(t, harness.Options{InitSQL: "SELECT 1"})
	primaryDSN := cluster.GetDSN(0, "onprem")
	// The refusals change some outputs, so the suite's own verdict does not count.
	output, _ := newRegressCommand(t, cluster, primaryDSN, filepath.Join(directory, "output"),
		"--max-connections=4", "--schedule="+schedulePath).CombinedOutput()
	const countSQL = "SELECT count(*) FROM lagproof.ddl_history"
	statementCount := pgtest.QueryValue[int](t, primaryDSN, countSQL)
	require.Greater(t, statementCount, 10_000, "pg_regress printed %s", output)

	for _, site := range harness.Sites[1:] {
		dsn := cluster.GetDSN(0, site)
		for deadline := time.Now().Add(drainTimeout); pgtest.QueryValue[int](t, dsn, countSQL) < statementCount; {
			if time.Now().After(deadline) {
				require.FailNow(t, site+" has not replayed every statement", cluster.Run("status").Stdout)
			}
			time.Sleep(time.Second)
		}
		require.Empty(t, pgtest.QueryValue[[]string](t, dsn,
			"SELECT ARRAY(SELECT concat(payload -> 'statement', ': ', error) FROM lagproof.ddl_failure ORDER BY id)"),
			site)
	}
	t.Logf("each replica replayed %d statements", statementCount)
	require.NoError(t, os.RemoveAll(directory))
}
