package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// replaceRows moves the rows with one of the keys of chunk to the quarantine, and inserts its rows. On the primary it fails if a new
// row violates a constraint. On a replica it evicts conflicting rows.
func (s *storageRepairs) replaceRows(
	ctx context.Context, transaction pgx.Tx, table *catalog.Table, chunk rowChunk, isReplica bool,
) (counts apply.RowCounts, err error) {
	state := s.getState(table.Name)
	if state.hasUnreadablePages {
		if _, err := transaction.Exec(ctx, "SET LOCAL zero_damaged_pages = on"); err != nil {
			return counts, err
		}
	}
	if _, err := transaction.Exec(
		ctx, "SELECT lagproof.mark_dependent_views($1::text::regclass)", table.Name.SQL(),
	); err != nil {
		return counts, err
	}
	// The default, pglz, takes several times as long as the rest of the write.
	if _, err := transaction.Exec(ctx, postgres.UseLZ4SQL); err != nil {
		return counts, err
	}
	if err := deleteRows(ctx, transaction, table, chunk.keys, state.hasStaleIndexes); err != nil {
		return counts, err
	}
	if !isReplica || table.HasCompressibleIndex {
		if _, err := transaction.Exec(ctx, postgres.ResetCompressionSQL); err != nil {
			return counts, err
		}
	}
	if len(chunk.absentKeys) > 0 {
		if isWritten, err := apply.TryInsertRows(ctx, transaction.Conn(), table, chunk.rows); isWritten || err != nil {
			return apply.RowCounts{Written: int64(len(chunk.rows))}, err
		}
	}
	counts, err = apply.ReplaceRows(ctx, transaction.Conn(), table, chunk.absentKeys, chunk.rows, quarantineReason)
	// A stale index entry makes an unrelated row appear to conflict.
	if err == nil && counts.Quarantined > 0 && (!isReplica || state.hasStaleIndexes) {
		return counts, errors.New("a row of the donor violates a constraint of the target")
	}
	return counts, err
}

func deleteRows(
	ctx context.Context, transaction pgx.Tx, table *catalog.Table, keys []change.Tuple, hasStaleIndexes bool,
) error {
	if !hasStaleIndexes || len(table.KeyColumns) == 0 {
		err := pgx.BeginFunc(ctx, transaction, func(pgx.Tx) error {
			_, err := apply.ReplaceRows(ctx, transaction.Conn(), table, keys, nil, quarantineReason)
			return err
		})
		if !isCausedByDamage(err) {
			return err
		}
	}
	return deleteWithoutIndex(ctx, transaction, table, keys)
}

// deleteWithoutIndex finds the rows by a scan of the heap and compares their keys as text, because damage
// can duplicate a key or make it an invalid value. A row that cannot be read is deleted without quarantine.
func deleteWithoutIndex(ctx context.Context, transaction pgx.Tx, table *catalog.Table, keys []change.Tuple) error {
	isSelected := newKeySet(keys)
	var tupleIDs []string
	var key change.Tuple
	keyColumns := getIdentityColumns(table)
	scanSQL := fmt.Sprintf("SELECT ctid, %s FROM ONLY %s WHERE ctid >= '(0,0)'",
		tablesql.FormatColumnList("", keyColumns), table.Name.SQL())
	scanSQL = tablesql.FormatOwnerQuery(table, scanSQL, 0,
		append([]string{"tid"}, tablesql.ListTypes(keyColumns)...)...)
	err := snapshot.QueryRows(ctx, transaction.Conn(), scanSQL, nil, func(values []change.Value) error {
		if key = change.AppendTuple(key[:0], values[1:]...); isSelected[string(key)] {
			tupleIDs = append(tupleIDs, string(values[0].Data))
		}
		return nil
	})
	for index := 0; index < len(tupleIDs) && err == nil; index++ {
		deleteSQL := fmt.Sprintf("DELETE FROM ONLY %s AS stored WHERE ctid = %s",
			table.Name.SQL(), postgres.QuoteLiteral(tupleIDs[index]))
		err = pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) error {
			_, err := savepoint.Exec(ctx, apply.FormatQuarantiningDelete(table, deleteSQL, quarantineReason))
			return err
		})
		if isCausedByDamage(err) {
			_, err = transaction.Exec(ctx, tablesql.FormatOwnerWrite(table, deleteSQL, 0))
		}
	}
	return err
}

func newKeySet(keys []change.Tuple) map[string]bool {
	set := make(map[string]bool, len(keys))
	for _, key := range keys {
		set[string(key)] = true
	}
	return set
}
