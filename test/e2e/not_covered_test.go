package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestVerdictsAndReportsNameWhatTheyDoNotCover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL:  "CREATE TABLE invoice (id serial PRIMARY KEY); CREATE TABLE scratch (id int)",
		Settings: []string{"schema.exclude=[public.scratch]"},
	})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "CREATE UNLOGGED TABLE draft AS SELECT 1 AS id")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "SELECT lo_create(0)")

	verdictText, reportPath := cluster.MustRun("verify").Stdout, t.TempDir()+"/report.html"
	cluster.MustRun("report", "--output", reportPath)
	for _, text := range []string{verdictText, cluster.MustRun("report", "check", reportPath).Stdout} {
		for _, expected := range []string{
			"unlogged tables, which are copied outside the log and proved at a cutover: public.draft", "large objects", "schema.exclude: public.scratch",
			"the values of sequences", "indexes without a current check at .*onprem: public.invoice_pkey",
		} {
			require.Regexp(t, "Not covered:? +"+expected, text)
		}
	}
}
