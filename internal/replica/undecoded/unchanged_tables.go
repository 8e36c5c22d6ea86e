package undecoded

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
)

const (
	// smallTableBytes bounds a table whose refresh costs more in statements than in rows.
	smallTableBytes = 256 << 10
	tableBatchSize  = 50
)

// refreshUnchangedTables refreshes in a few statements those of due that are small, unchanged tables, and returns the others.
func refreshUnchangedTables(ctx context.Context, connection *pgx.Conn, due []*collection) []*collection {
	candidates := slices.DeleteFunc(slices.Clone(due), func(c *collection) bool {
		if c.table == nil || c.refreshTime.IsZero() || c.refreshError != nil {
			return true
		}
		const minRowBytes = 28
		state := c.table.state.Load()
		return state.table.HasUserCode || len(state.rows) > smallTableBytes/minRowBytes
	})
	isRefreshed := map[*collection]bool{}
	for batch := range slices.Chunk(candidates, tableBatchSize) {
		startTime := time.Now()
		// After a failure, each table's own refresh reports the cause.
		unchanged, err := findUnchangedTables(ctx, connection, batch)
		if err != nil {
			continue
		}
		for _, c := range unchanged {
			c.recordRefresh(startTime, time.Since(startTime)/time.Duration(len(batch)))
			isRefreshed[c] = true
		}
	}
	return slices.DeleteFunc(due, func(c *collection) bool { return isRefreshed[c] })
}

func findUnchangedTables(ctx context.Context, connection *pgx.Conn, candidates []*collection) (unchanged []*collection, err error) {
	tables := make([]*catalog.Table, len(candidates))
	for index, c := range candidates {
		tables[index] = c.table.state.Load().table
	}
	// The timeout is below deadlock_timeout, so a client that locks the tables in another order never fails.
	options := pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '20ms'"}
	err = pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
		if err := catalog.LockWithoutUserCode(ctx, transaction, tables); err != nil {
			return err
		}
		batch := &pgx.Batch{}
		for _, c := range candidates {
			state := c.table.state.Load()
			query := "SELECT (" + definitionSQL + "), CASE WHEN pg_relation_size($1) <= $2 THEN coalesce((" + formatVersionsQuery(state.table) + "), '') END"
			batch.Queue(query, c.table.oid, smallTableBytes).QueryRow(func(row pgx.Row) error {
				var definition string
				var versions []byte
				if err := row.Scan(&definition, &versions); err != nil {
					return err
				}
				rows := decodeRowVersions(versions)
				if versions != nil && definition == state.definition && len(rows) == len(state.rows) && len(takeKnownHashes(rows, state.rows)) == 0 {
					unchanged = append(unchanged, c)
				}
				return nil
			})
		}
		return transaction.SendBatch(ctx, batch).Close()
	})
	return unchanged, err
}
