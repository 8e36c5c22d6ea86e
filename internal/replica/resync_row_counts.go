package replica

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// RowCountsEndpoint returns, by SQL name, the number of rows at the ResyncStart of each table whose keys the WAL
// does not name. It omits a table that the replica could not read then.
const RowCountsEndpoint rpc.Endpoint[rpc.Empty, map[string]int64] = "/replica/resync-row-counts"

// saveRowCounts stores the result of RowCountsEndpoint, if the copy is still at the start of a resync.
func (s *Service) saveRowCounts(ctx context.Context, conn *pgx.Conn) error {
	const isDueSQL = `
		SELECT EXISTS (
			SELECT FROM lagproof.resync_start AS start JOIN lagproof.position ON applied_position = start.position
			WHERE row_counts IS NULL)`
	var isDue bool
	if err := conn.QueryRow(ctx, isDueSQL).Scan(&isDue); !isDue {
		return err
	}
	tables, err := catalog.LoadTables(ctx, conn, s.env.Config.Schema.Exclude)
	if err != nil {
		return err
	}
	rowCounts := map[string]int64{}
	for _, table := range slices.DeleteFunc(tables, walscan.CanDecodeKeys) {
		rowCount, _, err := snapshot.CountRows(ctx, conn, table)
		if err == nil {
			rowCounts[table.Name.SQL()] = rowCount
		} else if postgres.GetSQLState(err) == "" {
			return err
		}
	}
	_, err = conn.Exec(ctx, "UPDATE lagproof.resync_start SET row_counts = $1::jsonb", rowCounts)
	return err
}

func (s *Service) readRowCounts(ctx context.Context, _ rpc.Empty) (rowCounts map[string]int64, err error) {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "replica")
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(conn)
	err = conn.QueryRow(ctx, "SELECT coalesce((SELECT row_counts FROM lagproof.resync_start), '{}')").Scan(&rowCounts)
	return rowCounts, err
}
