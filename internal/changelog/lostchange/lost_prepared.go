package lostchange

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

// The locks of a prepared transaction share the virtual transaction ID of the lock on its own ID.
const listPreparedSQL = `
	WITH prepared_lock AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid IS NULL)
	SELECT transaction::text::bigint, gid, coalesce(owner::text, ''), prepared, ARRAY(
		SELECT DISTINCT format('%I.%I', nspname, relname)
		FROM prepared_lock AS own JOIN prepared_lock AS other USING (virtualtransaction)
		JOIN pg_class ON pg_class.oid = other.relation JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE own.transactionid = transaction AND other.mode NOT IN ('AccessShareLock', 'RowShareLock')
			AND relkind IN ('r', 'p') AND ` + catalog.UserSchemaCondition + ` ORDER BY 1)
	FROM pg_prepared_xacts WHERE database = current_database()`

// SavePreparedTransactions adds a Change of epoch for each prepared transaction of node's database, which is about
// to be rolled back. PostgreSQL decodes its rows only at a commit. The key in lagproof.lost_change is its negated XID.
func SavePreparedTransactions(ctx context.Context, pool *pgxpool.Pool, node config.Node, epoch uint64) error {
	rows, _ := pool.Query(ctx, listPreparedSQL)
	records, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (Change, error) {
		lost := Change{
			Version: lostChangeFormatVersion, Shard: node.Shard, Site: node.Site, Epoch: epoch, Operation: "prepare",
		}
		err := row.Scan(&lost.XID, &lost.GID, &lost.Owner, &lost.CommitTime, &lost.Tables)
		lost.CommitTime = lost.CommitTime.UTC()
		return lost, err
	})
	if err == nil && len(records) > 0 {
		// A lost site may have returned without its standby.
		options := pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL synchronous_commit = local"}
		err = pgx.BeginTxFunc(ctx, pool, options, func(transaction pgx.Tx) error {
			_, err := transaction.Exec(ctx, `
				INSERT INTO lagproof.lost_change SELECT $1, -(value ->> 'xid')::bigint, value::text
				FROM json_array_elements($2) ON CONFLICT DO NOTHING`, epoch, records)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("save the prepared transactions in lagproof.lost_change: %w", err)
	}
	return nil
}
