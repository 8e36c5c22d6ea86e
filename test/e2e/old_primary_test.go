package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

// refusesNextval reports whether the copy at site has sequences in schema public, and all of them are stopped.
func refusesNextval(t *testing.T, cluster *harness.Cluster, site string) bool {
	t.Helper()
	client := pgtest.Connect(t, cluster.GetDSN(0, site))
	defer postgres.Close(client)
	names := pgtest.QueryValue[[]string](t, cluster.GetDSN(0, site),
		"SELECT ARRAY(SELECT quote_ident(sequencename) FROM pg_sequences WHERE schemaname = 'public')")
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
		_, err := client.Exec(t.Context(), "SELECT nextval($1::text)", name)
		return postgres.GetSQLState(err) != pgerrcode.SequenceGeneratorLimitExceeded
	})
}

func TestSequencesAndDirectWritersFollowThePrimary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE SEQUENCE invoice_number; CREATE SEQUENCE cached CACHE 20; CREATE SEQUENCE cycling MAXVALUE 9 CYCLE;
		CREATE TABLE job_run (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)`})
	require.True(t, refusesNextval(t, cluster, "cloud-a"))
	oldPrimary := pgtest.Connect(t, cluster.GetDSN(0, "onprem"))
	getSQLState := func(sql string) string {
		_, err := oldPrimary.Exec(t.Context(), sql)
		return postgres.GetSQLState(err)
	}
	require.Empty(t, getSQLState("SELECT nextval('cached')"))

	t.Log("a direct client calls nextval until the old primary refuses it")
	var group errgroup.Group
	var lastValue int
	group.Go(func() (err error) {
		for err == nil {
			err = oldPrimary.QueryRow(t.Context(), "SELECT nextval('invoice_number'), pg_sleep(0.001)").Scan(
				&lastValue, nil,
			)
		}
		return err
	})
	cluster.CutOver("cloud-a")
	require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(group.Wait()))
	require.Equal(
		t, lastValue+1, pgtest.QueryValue[int](t, cluster.GetGatewayDSN(0), "SELECT nextval('invoice_number')"),
	)
	require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, getSQLState("SELECT nextval('cached')"))
	require.Equal(t, pgerrcode.NumericValueOutOfRange, getSQLState("SELECT setval('invoice_number', 1)"))

	t.Log("the new primary accepts and records a write without an epoch")
	const jobSQL = "INSERT INTO job_run DEFAULT VALUES"
	require.Equal(t, pgerrcode.ReadOnlySQLTransaction, getSQLState(jobSQL))
	harness.WaitUntil(t, "status names the direct writer", func() bool {
		pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), jobSQL)
		return strings.Contains(cluster.Run("status").Stdout, "written without a gateway")
	})

	t.Log("the old primary replays DDL that alters, copies or calls a stopped sequence")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `
		ALTER SEQUENCE cached MAXVALUE 5000 CYCLE; CREATE TABLE job_archive (LIKE job_run INCLUDING ALL);
		ALTER TABLE job_run ALTER id TYPE bigint, ADD batch bigint DEFAULT nextval('cached')`)
	requireMatchWithoutRepair(t, cluster)
	require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, getSQLState("SELECT nextval('cached')"))
	require.True(t, refusesNextval(t, cluster, "cloud-b"))

	const definitionsSQL = "SELECT array_agg(sequence::text ORDER BY sequencename) FROM pg_sequences AS sequence " +
		"WHERE schemaname = 'public'"
	expected := pgtest.QueryValue[[]string](t, cluster.GetDSN(0, "cloud-a"), definitionsSQL)
	cluster.MustRun("cutover", "--to", "onprem", "--allow-direct-writers")
	require.Equal(t, expected, pgtest.QueryValue[[]string](t, cluster.GetDSN(0, "onprem"), definitionsSQL))
	require.Empty(t, getSQLState(jobSQL))
	requireMatchWithoutRepair(t, cluster)
}
