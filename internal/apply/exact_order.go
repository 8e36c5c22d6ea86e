package apply

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// exactOrderGroupSize is the number of changes that share a round trip and a savepoint in exact order.
const exactOrderGroupSize = 256

// fallbackPartCount is the number of parts into which a change set is split after a violation.
const fallbackPartCount = 16

//go:embed conflict_condition.sql
var conflictConditionTemplate string

var conflictConditionQuery = expandGeneratedValue(conflictConditionTemplate)

// writeChangeSet writes changes in the session's open transaction, after every earlier change. It tries the
// coalesced statements, then each table alone, then the same with quarantine of duplicate keys, then smaller sets, and
// finally each change in log order.
func (s *session) writeChangeSet(ctx context.Context, changes *changeSet, mode insertMode) (RowCounts, error) {
	if len(changes.changes) == 0 {
		return RowCounts{}, nil
	}
	if err := s.createNamedRoles(ctx, changes.changes); err != nil {
		return RowCounts{}, err
	}
	statements, err := s.planAlone(ctx, changes, mode)
	if err != nil {
		return RowCounts{}, err
	}
	counts, violation, err := s.tryStatements(ctx, statements)
	if err != nil || violation == nil {
		return counts, err
	}
	recordConflict(violation)
	// A chunk that inserts the same key meanwhile must not look like a conflicting row.
	if s.partialCopy != nil {
		if err := s.partialCopy.ExcludeLoads(ctx, s.conn); err != nil {
			return RowCounts{}, err
		}
	}
	switch {
	case len(changes.tables) > 1:
		return s.writeTablesSeparately(ctx, changes.changes, mode)
	// The key that one move takes can equal the key that another releases, although their texts differ.
	case mode == insertStrict && !changes.hasMove:
		return s.writeChangeSet(ctx, changes, insertQuarantine)
	case len(changes.changes) > exactOrderGroupSize:
		return s.writeInParts(ctx, changes.changes, mode)
	default:
		return s.writeInExactOrder(ctx, changes.changes, max(mode, insertQuarantine))
	}
}

// writeTablesSeparately keeps the violations of one table from slowing the others.
func (s *session) writeTablesSeparately(ctx context.Context, changes []rowChange, mode insertMode) (RowCounts, error) {
	setsByTable := map[*table]*changeSet{}
	for _, next := range changes {
		if setsByTable[next.table] == nil {
			setsByTable[next.table] = &changeSet{}
		}
		setsByTable[next.table].addChange(next)
	}
	var total RowCounts
	for _, tableSet := range setsByTable {
		counts, err := s.writeChangeSet(ctx, tableSet, mode)
		total.Add(counts)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// writeInParts coalesces consecutive parts of changes separately, so that only those with a violation need exact order.
func (s *session) writeInParts(ctx context.Context, changes []rowChange, mode insertMode) (RowCounts, error) {
	var total RowCounts
	for part := range slices.Chunk(changes, max(len(changes)/fallbackPartCount, exactOrderGroupSize)) {
		counts, err := s.writeChangeSet(ctx, newChangeSet(part...), mode)
		if err != nil {
			return total, err
		}
		total.Add(counts)
	}
	return total, nil
}

// writeInExactOrder repeats the primary's sequence of row changes, in which no constraint was violated.
// A violation here therefore means that this copy has diverged, that the primary's row is damaged, or that the primary
// was dropping the index.
func (s *session) writeInExactOrder(ctx context.Context, changes []rowChange, mode insertMode) (RowCounts, error) {
	var total RowCounts
	for groupSize := exactOrderGroupSize; len(changes) > 0; {
		group := changes[:min(groupSize, len(changes))]
		var statements []*statement
		changeIndexes := map[*statement]int{}
		for index, next := range group {
			single := newPlan(newChangeSet(next), mode, nil)
			single.assignStages()
			for _, built := range single.buildStatements(0, 0) {
				statements, changeIndexes[built] = append(statements, built), index
			}
		}
		counts, violation, err := s.tryStatements(ctx, statements)
		switch {
		case err != nil:
		case violation == nil:
			changes, groupSize = changes[len(group):], min(2*groupSize, exactOrderGroupSize)
		case changeIndexes[violation.statement] > 0:
			groupSize = changeIndexes[violation.statement]
		default:
			// Each violation discards the statements of its group, so the groups stay small while violations are
			// frequent.
			groupSize = 1
			var isSkipped bool
			if counts, isSkipped, err = s.resolveViolation(ctx, &group[0], violation); isSkipped {
				changes = changes[1:]
			}
		}
		if err != nil {
			return total, err
		}
		total.Add(counts)
	}
	return total, nil
}

// resolveViolation removes the cause of violation, so that failed can be written again, or else skips failed.
func (s *session) resolveViolation(
	ctx context.Context, failed *rowChange, violation *statementError,
) (counts RowCounts, isSkipped bool, err error) {
	if serverError, _ := errors.AsType[*pgconn.PgError](violation); serverError.Code == pgerrcode.UniqueViolation {
		index := change.TableName{Schema: failed.table.Name.Schema, Table: serverError.ConstraintName}
		if isDropped, err := s.arbiter.dropIfReleased(ctx, s.conn, index); isDropped || err != nil {
			return RowCounts{}, false, err
		}
	}
	if counts, err = s.quarantineConflictingRows(ctx, failed, violation); err != nil || counts.Quarantined > 0 {
		return counts, false, err
	}
	counts, err = s.quarantineRejectedRow(ctx, failed)
	return counts, true, err
}

// quarantineConflictingRows removes the stored rows that conflict with the new row of failed in the index
// that violation names. It removes none if the violated constraint has no index.
func (s *session) quarantineConflictingRows(
	ctx context.Context, failed *rowChange, violation *statementError,
) (RowCounts, error) {
	if failed.row == nil {
		return RowCounts{}, nil
	}
	target := failed.table
	serverError, _ := errors.AsType[*pgconn.PgError](violation)
	var condition, generatedColumns string
	err := s.conn.QueryRow(ctx, conflictConditionQuery, dialect.Adapter, target.Name.SQL(), serverError.ConstraintName).Scan(
		&condition, &generatedColumns,
	)
	if errors.Is(err, pgx.ErrNoRows) {
		return RowCounts{}, nil
	}
	if err != nil {
		return RowCounts{}, fmt.Errorf("read the definition of index %q of table %s: %w",
			serverError.ConstraintName, target.Name, err)
	}

	values := failed.row.AppendValues(nil)
	newValues := tablesql.Join(target.columns, ", ", func(index int, column catalog.Column) string {
		if values[index].Kind == change.ValueUnchanged {
			return "stored." + postgres.QuoteIdentifier(column.Name)
		}
		return tablesql.FormatInputValue(index, column) + " AS " + postgres.QuoteIdentifier(column.Name)
	})
	// The row that an update changes supplies the unchanged values, and is not a conflict itself.
	updatedRowMatch := "false"
	if failed.operation == change.OperationUpdate {
		updatedRowMatch = tablesql.FormatKeyMatch(target.keyColumns, len(values))
		values = appendKeyValues(values, cmp.Or(failed.previousKey, failed.key))
	}
	deleteSQL := fmt.Sprintf(`
		WITH candidate AS (
			SELECT * %[6]s FROM (SELECT stored.ctid, %[2]s FROM %[3]s LEFT JOIN ONLY %[1]s AS stored ON %[4]s) AS new_row)
		DELETE FROM ONLY %[1]s AS stored WHERE %[5]s AND ctid IS DISTINCT FROM (SELECT ctid FROM candidate)`,
		target.Name.SQL(), newValues, tablesql.FormatInputRows(len(values)), updatedRowMatch, condition,
		generatedColumns)
	return s.executeQuarantine(ctx, target,
		target.formatQuarantiningDelete(deleteSQL, len(values), ReasonUniqueConflict), values)
}

// quarantineRejectedRow saves the new row of a change that is skipped. Bytes that text cannot hold become U+FFFD.
func (s *session) quarantineRejectedRow(ctx context.Context, failed *rowChange) (RowCounts, error) {
	if failed.row == nil {
		s.addDeviatedTable(failed.table)
		return RowCounts{Missing: 1}, nil
	}
	values, replacement := failed.row.AppendValues(nil), []byte("\uFFFD")
	for index, value := range values {
		values[index].Data = bytes.ReplaceAll(bytes.ToValidUTF8(value.Data, replacement), []byte{0}, replacement)
	}
	texts := tablesql.Join(values, ", ", func(index int, _ change.Value) string {
		return fmt.Sprintf("input.c%d", index)
	})
	sourceSQL := "SELECT ARRAY[" + texts + "] FROM " + tablesql.FormatInputRows(len(values))
	return s.executeQuarantine(ctx, failed.table,
		failed.table.formatQuarantineInsert(sourceSQL, ReasonRejected), values)
}

func (s *session) executeQuarantine(
	ctx context.Context, target *table, sql string, inputRow []change.Value,
) (RowCounts, error) {
	var input tablesql.InputRows
	input.AppendRow(inputRow...)
	return s.executeStatements(ctx, []*statement{
		{table: target, sql: sql, parameters: input.GetParameters(), isQuarantine: true},
	})
}
