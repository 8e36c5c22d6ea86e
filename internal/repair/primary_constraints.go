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
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

// A repair runs no triggers, so it checks foreign keys and deferrable constraints itself. The lock of the repaired table
// makes every concurrent check of them wait.

//go:embed primary_constraints.sql
var primaryConstraintsSQL string

var errViolation = errors.New("the write violates a constraint")

// constraint is a row of primaryConstraintsSQL.
type constraint struct {
	Name, Condition string
	// ReferencedColumns is empty unless another row refers to the repaired table.
	ReferencedColumns []string
}

// constraintChecker finds the rows of one write that violate a constraint. It identifies a row by its key or, in a table
// without one, by its writable columns.
type constraintChecker struct {
	conn  *pgx.Conn
	table *catalog.Table
	// violations maps the identity of a row to the name of a constraint.
	violations map[string]string
}

// writeCheckingConstraints calls write, which replaces the rows with keys by rows. If some of them violate a
// constraint, it undoes the write and returns constraintChecker.violations.
func writeCheckingConstraints(
	ctx context.Context, transaction pgx.Tx, table *catalog.Table, keys, rows []change.Tuple, write func() error,
) (map[string]string, error) {
	result, _ := transaction.Query(ctx, primaryConstraintsSQL, table.OID)
	constraints, err := pgx.CollectRows(result, pgx.RowToStructByPos[constraint])
	if err != nil {
		return nil, fmt.Errorf("read the constraints: %w", err)
	}
	checker := constraintChecker{conn: transaction.Conn(), table: table, violations: map[string]string{}}
	oldValues := make([][]change.Tuple, len(constraints))
	for index, checked := range constraints {
		if len(checked.ReferencedColumns) == 0 {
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

// getColumns returns the identity, followed by the referenced columns of checked.
func (c constraintChecker) getColumns(checked constraint) []catalog.Column {
	columns := slices.Clone(getIdentityColumns(c.table))
	for _, name := range checked.ReferencedColumns {
		column, _ := c.table.FindColumn(name)
		columns = append(columns, column)
	}
	return columns
}

func (c constraintChecker) checkConstraint(ctx context.Context, checked constraint, rows, oldValues []change.Tuple) (err error) {
	var identities []change.Tuple
	if columns := c.getColumns(checked); len(checked.ReferencedColumns) == 0 && len(rows) > 0 {
		identities, err = c.readRows(ctx, c.getIdentities(rows), columns, checked.Condition)
	} else if len(oldValues) > 0 {
		identityCount := len(columns) - len(checked.ReferencedColumns)
		query := fmt.Sprintf("SELECT %s FROM %s, LATERAL (SELECT %s) AS stored WHERE %s",
			tablesql.Join(columns[:identityCount], ", ", func(index int, _ catalog.Column) string {
				return fmt.Sprintf("input.c%d", index)
			}), tablesql.FormatInputRows(len(columns)),
			tablesql.Join(columns[identityCount:], ", ", func(index int, column catalog.Column) string {
				return tablesql.FormatInputValue(identityCount+index, column) + " AS " + postgres.QuoteIdentifier(column.Name)
			}), checked.Condition)
		identities, err = c.queryTuples(ctx, query, oldValues, slices.Repeat([]string{"text"}, identityCount))
	}
	for _, identity := range identities {
		c.violations[string(identity)] = checked.Name
	}
	return err
}

// readRows returns columns, which begin with the identity, of the stored rows with one of keys that meet condition.
func (c constraintChecker) readRows(
	ctx context.Context, keys []change.Tuple, columns []catalog.Column, condition string,
) ([]change.Tuple, error) {
	selectList, types := tablesql.FormatColumnList("stored.", columns), tablesql.ListTypes(columns)
	if keyColumns := tablesql.GetKeyColumns(c.table); len(keyColumns) > 0 {
		return c.queryTuples(ctx, fmt.Sprintf(
			"SELECT %s FROM (SELECT stored.ctid, stored.* FROM %s JOIN ONLY %s AS stored ON %s) AS stored WHERE %s",
			selectList, tablesql.FormatInputRows(len(keyColumns)), c.table.Name.SQL(),
			tablesql.FormatKeyMatch(keyColumns, 0), condition), keys, types)
	}
	isSelected, identityCount := newKeySet(keys), len(getIdentityColumns(c.table))
	var rows []change.Tuple
	query := fmt.Sprintf("SELECT %s FROM ONLY %s AS stored WHERE %s", selectList, c.table.Name.SQL(), condition)
	err := snapshot.QueryRows(ctx, c.conn, tablesql.FormatOwnerQuery(c.table, query, 0, types...), nil,
		func(values []change.Value) error {
			if isSelected[string(change.AppendTuple(nil, values[:identityCount]...))] {
				rows = append(rows, change.AppendTuple(nil, values...))
			}
			return nil
		})
	return rows, err
}

// queryTuples runs query with inputs, which is not empty, as its tablesql.FormatInputRows.
func (c constraintChecker) queryTuples(
	ctx context.Context, query string, inputs []change.Tuple, resultTypes []string,
) (rows []change.Tuple, err error) {
	var input tablesql.InputRows
	for _, tuple := range inputs {
		input.AppendRow(tuple.AppendValues(nil)...)
	}
	parameters := input.GetParameters()
	query = tablesql.FormatOwnerQuery(c.table, query, len(parameters), resultTypes...)
	err = snapshot.QueryRows(ctx, c.conn, query, parameters, func(values []change.Value) error {
		rows = append(rows, change.AppendTuple(nil, values...))
		return nil
	})
	return rows, err
}
