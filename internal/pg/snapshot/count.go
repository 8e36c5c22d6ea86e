package snapshot

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// CountRows returns the number of rows in the heap of table, and the snapshot in which it counted them.
func CountRows(ctx context.Context, conn *pgx.Conn, table *catalog.Table) (rowCount int64, used Snapshot, err error) {
	err = Read(ctx, conn, table, func(reader *Reader) error {
		used = reader.Snapshot
		query := "SELECT pg_catalog.count(*) FROM ONLY " + table.Name.SQL() +
			" WHERE ctid OPERATOR(pg_catalog.>=) '(0,0)'"
		return conn.QueryRow(ctx, tablesql.FormatOwnerQuery(reader.table, query, 0, "bigint")).Scan(&rowCount)
	})
	return rowCount, used, err
}
