// Package oracle compares databases row by row in plain SQL. It imports no product package and uses no hash, so
// it can judge the verifier.
package oracle

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// ErrDifferent is wrapped by the error that describes a difference, as opposed to a failure to compare.
var ErrDifferent = errors.New("the databases differ")

const beginSQL = `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
	SET LOCAL DateStyle = 'ISO, YMD'; SET LOCAL IntervalStyle = 'iso_8601'; SET LOCAL TimeZone = 'UTC';
	SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = 'hex'; SET LOCAL lc_monetary = 'C';
	SELECT set_config('client_encoding', CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END, true);
	SET LOCAL search_path = pg_catalog; SET LOCAL row_security = off;
	SET LOCAL enable_indexscan = off; SET LOCAL enable_indexonlyscan = off; SET LOCAL jit = off`

// listRelationsSQL orders columns by name, because their physical order may differ between copies.
const listRelationsSQL = `
	SELECT format('%I.%I', n.nspname, c.relname) COLLATE "C",
	       coalesce(string_agg(quote_ident(a.attname), ', ' ORDER BY a.attname), ''),
	       coalesce(string_agg(format_type(a.atttypid, a.atttypmod), ', ' ORDER BY a.attname), '')
	FROM pg_class c
	JOIN pg_namespace n ON n.oid = c.relnamespace
	LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
	     AND (c.relkind, a.attname) <> ('S', 'log_cnt')
	WHERE c.relkind::text = $1 AND n.nspname NOT IN ('lagproof', 'information_schema') AND n.nspname !~ '^pg_'
	GROUP BY 1 ORDER BY 1`

// useAllSchemasSQL lets the planner resolve the unqualified names in the functions of an index.
const useAllSchemasSQL = `
	SELECT set_config('search_path', string_agg(quote_ident(nspname), ', ' ORDER BY nspname), true) FROM pg_namespace WHERE nspname !~ '^pg_'`

type relation struct {
	Name    string
	Columns string
	Types   string
}

// CompareTables returns nil if both databases have the same tables, columns and multisets of rows, outside the
// schema "lagproof". Each of excludedTables has the form "schema.table".
func CompareTables(ctx context.Context, expectedDSN, actualDSN string, excludedTables ...string) error {
	return compareRelations(ctx, expectedDSN, actualDSN, "r", excludedTables)
}

// CompareSequences returns nil if both databases have the same sequences in the same states.
func CompareSequences(ctx context.Context, expectedDSN, actualDSN string) error {
	return compareRelations(ctx, expectedDSN, actualDSN, "S", nil)
}

// largeObjectsSQL has one row for each privilege of a large object, with its owner, comment and content.
const largeObjectsSQL = `
	SELECT ROW(oid, lomowner::regrole, grantor::regrole, grantee::regrole, privilege_type, is_grantable,
		obj_description(oid, 'pg_largeobject'), lo_get(oid))::text COLLATE "C"
	FROM pg_largeobject_metadata LEFT JOIN aclexplode(nullif(coalesce(lomacl, acldefault('L', lomowner)), '{}')) ON true ORDER BY 1`

// CompareLargeObjects returns nil if both databases have the same large objects.
func CompareLargeObjects(ctx context.Context, expectedDSN, actualDSN string) error {
	var connections [2]*pgx.Conn
	for index, dsn := range []string{expectedDSN, actualDSN} {
		connection, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close(ctx) }()
		if _, err := connection.Exec(ctx, beginSQL); err != nil {
			return err
		}
		connections[index] = connection
	}
	return compareResults(ctx, connections[0], connections[1], largeObjectsSQL, "large objects")
}

// ReadSequences returns the state of each sequence by its name, for a database whose sequences are about to change.
func ReadSequences(ctx context.Context, dsn string) (map[string]string, error) {
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	defer func() { _ = connection.Close(ctx) }()
	sequences, err := listRelations(ctx, connection, "S", nil)
	states := map[string]string{}
	for _, sequence := range sequences {
		var state string
		err = errors.Join(
			err, connection.QueryRow(ctx, "SELECT ROW(last_value, is_called)::text FROM "+sequence.Name).Scan(&state),
		)
		states[sequence.Name] = state
	}
	return states, err
}

func compareRelations(ctx context.Context, expectedDSN, actualDSN, kind string, excludedNames []string) error {
	var connections [2]*pgx.Conn
	var relations [2][]relation
	for index, dsn := range []string{expectedDSN, actualDSN} {
		connection, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		defer func() { _ = connection.Close(ctx) }()
		connections[index] = connection
		if relations[index], err = listRelations(ctx, connection, kind, excludedNames); err != nil {
			return err
		}
	}
	for index, side := range []string{"expected", "actual"} {
		for _, relation := range relations[index] {
			if !slices.Contains(relations[1-index], relation) {
				return fmt.Errorf("%w: only the %s database has relation %+v", ErrDifferent, side, relation)
			}
		}
	}
	var differences []error
	for _, relation := range relations[0] {
		if err := compareRows(ctx, connections[0], connections[1], relation); err != nil {
			differences = append(differences, fmt.Errorf("%s: %w", relation.Name, err))
		}
	}
	return errors.Join(differences...)
}

func listRelations(ctx context.Context, connection *pgx.Conn, kind string, excludedNames []string) ([]relation, error) {
	if _, err := connection.Exec(ctx, beginSQL); err != nil {
		return nil, err
	}
	rows, _ := connection.Query(ctx, listRelationsSQL, kind) // CollectRows returns the error.
	relations, err := pgx.CollectRows(rows, pgx.RowToStructByPos[relation])
	if err == nil {
		_, err = connection.Exec(ctx, useAllSchemasSQL)
	}
	return slices.DeleteFunc(relations, func(r relation) bool { return slices.Contains(excludedNames, r.Name) }), err
}

// compareRows reads both relations in sorted order and describes their first difference.
func compareRows(ctx context.Context, expected, actual *pgx.Conn, relation relation) error {
	query := fmt.Sprintf(`SELECT ROW(%s)::text COLLATE "C" FROM ONLY %s ORDER BY 1`, relation.Columns, relation.Name)
	return compareResults(ctx, expected, actual, query, relation.Columns)
}

func compareResults(ctx context.Context, expected, actual *pgx.Conn, query, description string) error {
	expectedRows, _ := expected.Query(ctx, query) // readRow returns the error.
	defer expectedRows.Close()
	actualRows, _ := actual.Query(ctx, query)
	defer actualRows.Close()
	for {
		expectedRow, expectedErr := readRow(expectedRows)
		actualRow, actualErr := readRow(actualRows)
		switch err := errors.Join(expectedErr, actualErr); {
		case err != nil:
			return err
		case expectedRow != actualRow:
			return fmt.Errorf("%w: first difference in (%s): expected %.300s, actual %.300s",
				ErrDifferent, description, expectedRow, actualRow)
		case expectedRow == endOfRows:
			return nil
		}
	}
}

func readRow(rows pgx.Rows) (string, error) {
	if !rows.Next() {
		return endOfRows, rows.Err()
	}
	return string(rows.RawValues()[0]), nil
}

// endOfRows differs from the text of every row, which is parenthesized.
const endOfRows = "no further row"
