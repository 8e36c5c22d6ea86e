package repair

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// A repair runs no triggers, so it checks foreign keys and deferrable constraints itself. The lock of the repaired table
// makes every concurrent check of them wait.

//go:embed primary_constraints.sql
var primaryConstraintsSQL string

// leafTablesSQL returns the table with OID $1 or, if it is partitioned, its leaf partitions.
const leafTablesSQL = `
	SELECT pg_class.oid, nspname::text, relname::text FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE relkind = 'r' AND pg_class.oid IN (SELECT $1::oid UNION SELECT relid::oid FROM pg_partition_tree($1::oid))`

var errViolation = errors.New("the write violates a constraint")

// constraint is a row of primaryConstraintsSQL.
type constraint struct {
	// Condition holds for a new row that violates a deferrable constraint, or to which an outgoing foreign key applies.
	// If IsIncoming, it matches the row "other" of the repaired table with the old values "stored".
	Name, Condition string
	IsIncoming      bool
	// Columns has the names and base types of the repaired table's side of a foreign key.
	Columns []catalog.Column
	// OtherOID is 0 or the table on the other side, whose row "other" OtherCondition matches with "stored".
	OtherOID       uint32
	OtherCondition string
}

// constraintChecker finds the rows of one write that violate a constraint. It identifies a row by its key or, in a table
// without one, by its writable columns.
type constraintChecker struct {
	transaction pgx.Tx
	table       *catalog.Table
	// violations maps the identity of a row to the name of a constraint.
	violations map[string]string
}

// writeCheckingConstraints calls write, which replaces the rows with keys by rows. If some of them violate a
// constraint, it undoes the write and returns constraintChecker.violations.
func writeCheckingConstraints(
	ctx context.Context, transaction pgx.Tx, table *catalog.Table, keys, rows []change.Tuple, write func() error,
) (map[string]string, error) {
	result, _ := transaction.Query(ctx, primaryConstraintsSQL, dialect.Adapter, table.OID)
	constraints, err := pgx.CollectRows(result, pgx.RowToStructByPos[constraint])
	if err != nil {
		return nil, fmt.Errorf("read the constraints: %w", err)
	}
	checker := constraintChecker{transaction: transaction, table: table, violations: map[string]string{}}
	oldValues := make([][]change.Tuple, len(constraints))
	for index, checked := range constraints {
		if !checked.IsIncoming {
			continue
		}
		// The rows that refer to an unreadable row also refer to its intact version, which the write restores.
		err := pgx.BeginFunc(ctx, transaction, func(pgx.Tx) (err error) {
			oldValues[index], err = checker.readRows(ctx, keys, checker.getColumns(checked), "true")
			return err
		})
		if err != nil && !isCausedByDamage(err) {
			return nil, err
		}
	}
	err = pgx.BeginFunc(ctx, transaction, func(pgx.Tx) error {
		err := write()
		for index := 0; index < len(constraints) && err == nil; index++ {
			err = checker.checkConstraint(ctx, constraints[index], rows, oldValues[index])
		}
		if err == nil && len(checker.violations) > 0 {
			return errViolation
		}
		return err
	})
	if errors.Is(err, errViolation) {
		return checker.violations, nil
	}
	return nil, err
}

func getIdentityColumns(table *catalog.Table) []catalog.Column {
	if len(table.KeyColumns) == 0 {
		return table.GetWritableColumns()
	}
	return tablesql.GetKeyColumns(table)
}

// getIdentities takes rows with the writable columns.
func (c constraintChecker) getIdentities(rows []change.Tuple) []change.Tuple {
	identities, names := make([]change.Tuple, len(rows)), getColumnNames(c.table)
	for index, row := range rows {
		var identity []change.Value
		values := row.AppendValues(nil)
		for _, column := range getIdentityColumns(c.table) {
			identity = append(identity, values[slices.Index(names, column.Name)])
		}
		identities[index] = change.AppendTuple(nil, identity...)
	}
	return identities
}

// getColumns returns the identity, followed by the columns of checked. Those have their base types, because a cast to
// a domain would run its functions as the owner of the other table.
func (c constraintChecker) getColumns(checked constraint) []catalog.Column {
	columns := slices.Clone(getIdentityColumns(c.table))
	for _, base := range checked.Columns {
		column, _ := c.table.FindColumn(base.Name)
		column.SQLType = base.SQLType
		columns = append(columns, column)
	}
	return columns
}

func (c constraintChecker) checkConstraint(ctx context.Context, checked constraint, rows, oldValues []change.Tuple) (err error) {
	var candidates []change.Tuple
	if checked.IsIncoming {
		_, candidates, err = c.splitByMatch(ctx, checked, oldValues, []*catalog.Table{c.table}, checked.Condition)
	} else if len(rows) > 0 {
		candidates, err = c.readRows(ctx, c.getIdentities(rows), c.getColumns(checked), checked.Condition)
	}
	if err == nil && len(candidates) > 0 && checked.OtherOID != 0 {
		candidates, err = c.findForeignKeyViolations(ctx, checked, candidates)
	}
	for _, candidate := range candidates {
		identity := candidate.AppendValues(nil)[:len(getIdentityColumns(c.table))]
		c.violations[string(change.AppendTuple(nil, identity...))] = checked.Name
	}
	return err
}

// findForeignKeyViolations returns the candidates that have a child, if checked.IsIncoming, or else no parent.
func (c constraintChecker) findForeignKeyViolations(
	ctx context.Context, checked constraint, candidates []change.Tuple,
) ([]change.Tuple, error) {
	result, _ := c.transaction.Query(ctx, leafTablesSQL, checked.OtherOID)
	leaves, err := pgx.CollectRows(result, func(row pgx.CollectableRow) (*catalog.Table, error) {
		// A table that package catalog does not describe, such as an unlogged one, is read as its owner.
		leaf := &catalog.Table{HasUserCode: true}
		return leaf, row.Scan(&leaf.OID, &leaf.Name.Schema, &leaf.Name.Table)
	})
	if err != nil {
		return nil, err
	}
	oids := make([]uint32, len(leaves))
	for index, leaf := range leaves {
		oids[index] = leaf.OID
	}
	tables, err := catalog.LoadTablesByOID(ctx, c.transaction, oids)
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		if leaves[slices.Index(oids, table.OID)], err = catalog.LockUserCode(ctx, c.transaction, table); err != nil {
			return nil, err
		}
	}
	matched, unmatched, err := c.splitByMatch(ctx, checked, candidates, leaves, checked.OtherCondition)
	if checked.IsIncoming {
		return matched, err
	}
	return unmatched, err
}

// splitByMatch splits candidates, which have getColumns(checked), by whether a row of tables meets condition. Each
// table needs its own statement, because planning a scan can run functions of its owner.
func (c constraintChecker) splitByMatch(
	ctx context.Context, checked constraint, candidates []change.Tuple, tables []*catalog.Table, condition string,
) (matched, unmatched []change.Tuple, err error) {
	columns := c.getColumns(checked)
	identityCount := len(columns) - len(checked.Columns)
	values := tablesql.Join(columns[identityCount:], ", ", func(index int, column catalog.Column) string {
		return tablesql.FormatInputValue(identityCount+index, column) + " AS " + postgres.QuoteIdentifier(column.Name)
	})
	unmatched = slices.Clone(candidates)
	for index := 0; index < len(tables) && len(unmatched) > 0; index++ {
		query := fmt.Sprintf(
			"SELECT input.* FROM %s, LATERAL (SELECT %s) AS stored WHERE EXISTS (SELECT FROM ONLY %s AS other WHERE %s)",
			tablesql.FormatInputRows(len(columns)), values, tables[index].Name.SQL(), condition)
		found, err := c.queryTuples(ctx, tables[index], query, unmatched, slices.Repeat([]string{"text"}, len(columns)))
		if err != nil {
			return nil, nil, err
		}
		isFound := newKeySet(found)
		matched = append(matched, found...)
		unmatched = slices.DeleteFunc(unmatched, func(candidate change.Tuple) bool { return isFound[string(candidate)] })
	}
	return matched, unmatched, nil
}

// readRows returns columns, which begin with the identity, of the stored rows with one of keys that meet condition.
func (c constraintChecker) readRows(
	ctx context.Context, keys []change.Tuple, columns []catalog.Column, condition string,
) ([]change.Tuple, error) {
	selectList, types := tablesql.FormatColumnList("stored.", columns), make([]string, len(columns))
	for index, column := range columns {
		declared, _ := c.table.FindColumn(column.Name)
		types[index] = declared.SQLType
	}
	if keyColumns := tablesql.GetKeyColumns(c.table); len(keyColumns) > 0 {
		return c.queryTuples(ctx, c.table, fmt.Sprintf(
			"SELECT %s FROM (SELECT stored.ctid, stored.* FROM %s JOIN ONLY %s AS stored ON %s) AS stored WHERE %s",
			selectList, tablesql.FormatInputRows(len(keyColumns)), c.table.Name.SQL(),
			tablesql.FormatKeyMatch(keyColumns, 0), condition), keys, types)
	}
	isSelected, identityCount := newKeySet(keys), len(getIdentityColumns(c.table))
	var rows []change.Tuple
	query := fmt.Sprintf("SELECT %s FROM ONLY %s AS stored WHERE %s", selectList, c.table.Name.SQL(), condition)
	err := snapshot.QueryRows(ctx, c.transaction.Conn(), tablesql.FormatOwnerQuery(c.table, query, 0, types...), nil,
		func(values []change.Value) error {
			if isSelected[string(change.AppendTuple(nil, values[:identityCount]...))] {
				rows = append(rows, change.AppendTuple(nil, values...))
			}
			return nil
		})
	return rows, err
}

// queryTuples runs query on table with inputs, which is not empty, as its tablesql.FormatInputRows.
func (c constraintChecker) queryTuples(
	ctx context.Context, table *catalog.Table, query string, inputs []change.Tuple, resultTypes []string,
) (rows []change.Tuple, err error) {
	var input tablesql.InputRows
	for _, tuple := range inputs {
		input.AppendRow(tuple.AppendValues(nil)...)
	}
	parameters := input.GetParameters()
	query = tablesql.FormatOwnerQuery(table, query, len(parameters), resultTypes...)
	err = snapshot.QueryRows(ctx, c.transaction.Conn(), query, parameters, func(values []change.Value) error {
		rows = append(rows, change.AppendTuple(nil, values...))
		return nil
	})
	return rows, err
}
