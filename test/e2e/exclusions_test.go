package e2e

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/verify/report"
	"lagproof.dev/lagproof/test/harness"
)

func TestSelectionChangesDuringAMigration(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		InitSQL: `CREATE TABLE invoice (id serial PRIMARY KEY); CREATE TABLE note (id serial PRIMARY KEY);
			CREATE SCHEMA ledger; CREATE TABLE ledger.payment AS SELECT generate_series(1, 20000) AS id;
			CREATE TABLE ledger.entry (id serial PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE ledger.entry_1 PARTITION OF ledger.entry DEFAULT`,
		Settings: []string{"schema.exclude=[ledger.*]"},
	})
	ctx, stopWriter := context.WithCancel(t.Context())
	var writer errgroup.Group
	connection := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	writer.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = connection.Exec(t.Context(), `INSERT INTO invoice DEFAULT VALUES; INSERT INTO note DEFAULT VALUES;
				INSERT INTO ledger.entry DEFAULT VALUES; UPDATE ledger.payment SET id = -id WHERE abs(id) = 1; SELECT pg_sleep(0.01)`)
		}
		return err
	})
	original, err := os.ReadFile(cluster.ConfigPath)
	require.NoError(t, err)
	selectTables := func(exclude, include string) {
		edited := regexp.MustCompile(`(?m)^( +)exclude:.*(\n +- .*)*`).ReplaceAllString(
			regexp.MustCompile(`(?m)^ +include:.*\n`).ReplaceAllString(string(original), ""), "${1}exclude: "+exclude+"\n${1}include: "+include)
		require.NoError(t, os.WriteFile(cluster.ConfigPath, []byte(edited), 0o600))
	}
	readReport := func(arguments ...string) report.Shard {
		path := filepath.Join(t.TempDir(), "report.html")
		cluster.MustRun(append([]string{"report", "--output", path}, arguments...)...)
		var signed report.Report
		cluster.MustRun("report", "check", path, "--json").DecodeJSON(t, &signed)
		return signed.Shards[0]
	}
	cluster.MustRun("start")
	cluster.WaitForMatch()
	first := readReport()
	require.Equal(t, []string{"ledger.entry_1", "ledger.payment"}, first.Excluded)

	selectTables("[]", "[public.invoce]")
	require.Contains(t, cluster.Run("selection", "--apply").RequireExit(t, harness.ExitRefused).Stderr, "public.invoce")
	selectTables("[]", "[public.invoice, ledger.entry, ledger.payment]")
	require.Regexp(t, `exclude +public.note .*\n.*include +ledger.entry_1 `, cluster.MustRun("selection").Stdout)
	cluster.InjectFault("kill", "onprem-0", "--only", "process")
	cluster.InjectFault("start", "onprem-0")
	cluster.WaitForMatch()
	require.Equal(t, first.Excluded, readReport().Excluded, "the configuration alone changes nothing")

	cluster.MustRun("selection", "--apply")
	cluster.WaitForMatch()
	require.Equal(t, []string{"public.note"}, readReport().Excluded)
	require.Equal(t, first.Excluded, readReport("--position", strconv.FormatUint(uint64(first.Position), 10)).Excluded)
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-b"), "SELECT count(*) FROM note"))

	cluster.CutOver("cloud-a")
	selectTables("[]", "[]")
	cluster.MustRun("selection", "--apply")
	stopWriter()
	require.NoError(t, writer.Wait())
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
	require.Empty(t, cluster.ListMismatches())
	require.Positive(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"), "SELECT count(*) FROM lagproof.quarantine"),
		"the former primary keeps the rows that it wrote while the table was excluded")
}
