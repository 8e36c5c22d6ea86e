package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// useIndexPlansSQL permits bitmap scans, which the condition of an index with NULLS NOT DISTINCT needs.
const useIndexPlansSQL = "SELECT set_config('enable_seqscan', 'off', true)"

func newInsertions(target *table, rows []change.Tuple) *changeSet {
	insertions := &changeSet{changes: make([]rowChange, 0, len(rows)), expectedKeyCounts: map[*table]int{target: len(rows)}}
	var keyEncoder converter
	var values []change.Value
	for _, row := range rows {
		values = row.AppendValues(values[:0])
		insertions.addChange(rowChange{table: target, operation: change.OperationInsert, key: keyEncoder.encodeKey(target, values), row: row})
	}
	return insertions
}

// TryInsertRows is ReplaceRows without keys, but writes nothing if a row violates a constraint.
func TryInsertRows(ctx context.Context, conn *pgx.Conn, definition *catalog.Table, rows []change.Tuple) (isWritten bool, err error) {
	writer := newSession(conn)
	defer writer.deallocateStatements(ctx)
	statements, err := writer.planAlone(ctx, newInsertions(newTable(definition), rows), insertStrict)
	if err != nil {
		return false, err
	}
	_, violation, err := writer.tryStatements(ctx, statements)
	return violation == nil && err == nil, err
}

// insertEvictingConflicts inserts rows, which all exist on the primary at one position, so a stored row that conflicts
// with any of them is wrong. Each violated index therefore costs one more statement, however many rows conflict.
// writeChangeSet resolves every other violation.
func (s *session) insertEvictingConflicts(ctx context.Context, target *table, rows []change.Tuple) (RowCounts, error) {
	insertions := newInsertions(target, rows)
	var total RowCounts
	for isEvicting := len(rows) > 0 && len(target.UniqueIndexes) > 0; isEvicting; {
		statements, err := s.planAlone(ctx, insertions, insertStrict)
		if err != nil {
			return total, err
		}
		counts, violation, err := s.tryStatements(ctx, statements)
		if err == nil && violation != nil {
			counts, err = s.evictConflictingRows(ctx, target, rows, violation)
		}
		total.Add(counts)
		if err != nil || violation == nil {
			return total, err
		}
		isEvicting = counts.Quarantined > 0
	}
	counts, err := s.writeChangeSet(ctx, insertions, insertStrict)
	total.Add(counts)
	return total, err
}

// evictConflictingRows quarantines the stored rows that conflict with any of rows in the index that violation names.
// It removes none if that is not one of target.UniqueIndexes, or if one of rows has an invalid value.
func (s *session) evictConflictingRows(
	ctx context.Context, target *table, rows []change.Tuple, violation *statementError,
) (RowCounts, error) {
	serverError, _ := errors.AsType[*pgconn.PgError](violation)
	isViolated := func(index catalog.UniqueIndex) bool { return index.Name == serverError.ConstraintName }
	if !slices.ContainsFunc(target.UniqueIndexes, isViolated) {
		return RowCounts{}, nil
	}
	var condition, generatedColumns string
	definition := s.conn.QueryRow(ctx, conflictConditionQuery, dialect.Adapter, target.Name.SQL(), serverError.ConstraintName)
	if err := definition.Scan(&condition, &generatedColumns); err != nil {
		return RowCounts{}, fmt.Errorf("read index %q of table %s: %w", serverError.ConstraintName, target.Name, err)
	}
	var input tablesql.InputRows
	for _, row := range rows {
		input.AppendRow(row.AppendValues(nil)...)
	}
	newValues := tablesql.Join(target.columns, ", ", func(index int, column catalog.Column) string {
		return tablesql.FormatInputValue(index, column) + " AS " + postgres.QuoteIdentifier(column.Name)
	})
	deleteSQL := fmt.Sprintf(`
		DELETE FROM ONLY %[1]s AS stored WHERE ctid = ANY (ARRAY(
			SELECT conflicting.ctid FROM (SELECT * %[5]s FROM (SELECT %[2]s FROM %[3]s) AS new_row) AS inserted, LATERAL (
				WITH candidate AS NOT MATERIALIZED (SELECT inserted.*)
				SELECT ctid FROM ONLY %[1]s AS stored WHERE %[4]s OFFSET 0) AS conflicting))`,
		target.Name.SQL(), newValues, tablesql.FormatInputRows(len(target.columns)), condition, generatedColumns)
	deleteSQL = target.formatQuarantiningDelete(deleteSQL, len(target.columns), ReasonUniqueConflict)
	counts, _, err := s.tryStatements(ctx, []*statement{
		{table: target, sql: useIndexPlansSQL},
		{table: target, sql: deleteSQL, parameters: input.GetParameters(), isQuarantine: true},
		{table: target, sql: useDefaultPlansSQL},
	})
	return counts, err
}
