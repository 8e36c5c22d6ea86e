package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestStatusAndCutoverAgreeAboutTheSchema(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE item (id int PRIMARY KEY, name text); CREATE INDEX item_name ON item (name)`})
	primaryDSN := harness.AddEpochOption(cluster.GetDSN(0, "onprem"), 1)
	waitForStatus := func(expectedTexts ...string) {
		harness.WaitUntil(t, "status shows "+strings.Join(expectedTexts, " and "), func() bool {
			output := cluster.MustRun("status").Stdout
			return !slices.ContainsFunc(expectedTexts, func(text string) bool {
				return !strings.Contains(output, text)
			})
		})
	}
	const readyText = "READY: lagproof cutover --to cloud-a"
	waitForStatus(readyText)

	cluster.WriteBypassingFence(0, "cloud-a", "DROP INDEX item_name")
	cluster.WriteBypassingFence(0, "cloud-b", "ALTER TABLE item ALTER name SET DEFAULT ''")
	waitForStatus("NOT READY", "at cloud-a: index public.item_name is missing",
		"at cloud-b: column public.item.name has a default")
	require.Contains(
		t, cluster.Run("cutover", "--to", "cloud-a", "--dry-run").RequireExit(t, harness.ExitRefused).Stderr,
		"item_name is missing",
	)

	cluster.WriteBypassingFence(0, "cloud-a", "CREATE INDEX item_name ON item (name)")
	pgtest.Exec(t, primaryDSN, "EXPLAIN ANALYZE CREATE TABLE stray AS SELECT 1")
	waitForStatus("NOT READY", "at onprem: table public.stray is not replicated")
	cluster.Run("cutover", "--to", "cloud-a", "--dry-run").RequireExit(t, harness.ExitRefused)

	pgtest.Exec(t, primaryDSN, "CREATE TABLE kept AS TABLE stray; DROP TABLE IF EXISTS stray")
	waitForStatus(readyText)
	cluster.CutOver("cloud-a")
	waitForStatus("READY: lagproof cutover --to onprem")
	require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"), "TABLE kept"))
}
