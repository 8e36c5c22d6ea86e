package e2e

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

func TestReadEndpointsGiveReadYourWritesAcrossCutoverAndRefuseWhenStale(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: "CREATE TABLE item (id serial PRIMARY KEY)"})
	copies := cluster.GetEndpoints().Shards[0].Copies
	writer := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	readers := map[string]*pgx.Conn{}
	for site, endpoints := range copies {
		readers[site] = pgtest.Connect(t, endpoints.ReadGateway)
	}
	cluster.InjectFault("delay", "cloud-b", "100ms")

	requireReadYourWrites := func(mode pgx.QueryExecMode) {
		var expectedID, actualID int
		var position string
		require.NoError(t, writer.QueryRow(ctx, "INSERT INTO item DEFAULT VALUES RETURNING id").Scan(&expectedID))
		require.NoError(t, writer.QueryRow(ctx, "SHOW lagproof.write_position", mode).Scan(&position))
		for site, reader := range readers {
			_, err := reader.Exec(ctx, "SET lagproof.min_position = "+position)
			require.NoError(t, err)
			require.NoError(t, reader.QueryRow(ctx, "SELECT max(id) FROM item").Scan(&actualID))
			require.Equal(t, expectedID, actualID, site)
		}
	}
	_, err := pgtest.Connect(t, cluster.GetGatewayDSN(0)+"&application_name=loader").Exec(ctx,
		"SET app.tenant = 1; CREATE TEMP TABLE staging (id int)")
	require.NoError(t, err)
	dryRun := cluster.Run("cutover", "--to", "cloud-a", "--dry-run")
	require.Regexp(t, `(?s)application "loader".*it has temporary objects.*custom_settings: app.tenant`, dryRun.Stdout)

	for _, site := range []string{"cloud-a", "onprem"} {
		for _, mode := range []pgx.QueryExecMode{
			pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol,
		} {
			requireReadYourWrites(mode)
		}
		cluster.CutOver(site)
	}

	t.Log("the primary's site refuses a position that only a promoted site can have assigned")
	_, err = readers["onprem"].Exec(ctx, "SET lagproof.min_position = 2000000000000")
	require.NoError(t, err)
	_, err = readers["onprem"].Exec(ctx, "TABLE item")
	require.Equal(t, pgerrcode.CannotConnectNow, postgres.GetSQLState(err))

	cluster.InjectFault("partition", "cloud-c")
	_, err = readers["cloud-c"].Exec(ctx, "SET lagproof.max_staleness = '2s'")
	require.NoError(t, err)
	harness.WaitUntil(t, "the isolated region refuses reads", func() bool {
		_, err := readers["cloud-c"].Exec(ctx, "TABLE item")
		return postgres.GetSQLState(err) == pgerrcode.CannotConnectNow
	})
}
