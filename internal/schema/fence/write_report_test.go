package fence_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestWriteInsideAnotherStatementIsReportedOnceInEachTransaction(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		const hiddenSQL = "WITH written AS (" + insertSQL + ") SELECT;"
		for index, setting := range []string{"on", "", "on", ""} {
			if index == 2 {
				require.True(t, database.enableShortcut())
			}
			expectedCounts := map[string][]int{"on": {0, 1, 1, 1, 1, 0}, "": {0, 0, 0, 0, 0, 0}}[setting]
			config, err := pgx.ParseConfig(database.GetRoleDSN("application", "secret"))
			require.NoError(t, err)
			if setting != "" {
				config.RuntimeParams["lagproof.epoch"], config.RuntimeParams["lagproof.reports_writes"] = "1", setting
			}
			var reportCount int
			config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
				if notice.Code == "LP001" {
					reportCount++
				}
			}
			client, err := pgx.ConnectConfig(t.Context(), config)
			require.NoError(t, err)
			for index, sql := range []string{
				insertSQL, hiddenSQL, hiddenSQL + hiddenSQL, "SET LOCAL client_min_messages = error;" + hiddenSQL,
				"SELECT lagproof.check_fence()", "TABLE item",
			} {
				reportCount = 0
				require.NoError(t, execute(client, sql))
				require.Equal(t, expectedCounts[index], reportCount, "setting %q: %s", setting, sql)
			}
			postgres.Close(client)
		}
	})
}
