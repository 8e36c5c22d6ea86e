package catalog

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sql/user_functions.sql
var userFunctionsSQL string

// unknownCastsQuery finds a cast function that tablesql.FormatCast would call, given the columns of table $1 with
// HasTextCast ($2) and HasCharacterCast ($3).
const unknownCastsQuery = `
	WITH RECURSIVE column_type (name, type_oid) AS (
		SELECT attname::text, atttypid FROM pg_attribute WHERE attrelid = $1::text::regclass AND atttypid >= 16384
		UNION
		SELECT name, typbasetype FROM column_type JOIN pg_type ON oid = type_oid WHERE typbasetype >= 16384)
	SELECT FROM column_type JOIN pg_cast ON casttarget = type_oid
	WHERE castmethod = 'f' AND CASE WHEN name = ANY ($2::text[])
		THEN castsource = 'bpchar'::regtype AND name <> ALL (coalesce($3::text[], '{}')) ELSE castsource = 'text'::regtype END`

var hasUserCodeQuery = "SELECT EXISTS (" + formatUserFunctionsQuery("SELECT $1::text::regclass") + ") OR EXISTS (" +
	unknownCastsQuery + ")"

// FormatReaderLock returns a call of an advisory lock function for the key that lagproof.exclude_readers takes before
// table gets user code. A reader must hold it, in shared mode, from before its snapshot until its last statement.
func FormatReaderLock(function string, table *Table) string {
	return fmt.Sprintf("%s('pg_index'::regclass::integer, to_regclass(%s)::oid::integer)",
		function, postgres.QuoteLiteral(table.Name.SQL()))
}

// FormatReaderEntry returns the statements that wait for the transactions which are giving table user code, and then
// take the lock of FormatReaderLock for the session. They must run in a transaction of their own.
func FormatReaderEntry(table *Table) string {
	return fmt.Sprintf("SELECT %s; SELECT %s", formatWriterWait(table), FormatReaderLock("pg_advisory_lock_shared", table))
}

// LockUserCode is RefreshUserCode for a READ COMMITTED transaction, until whose end table then gains no user code. It fails if
// another relation has taken the name of table.
func LockUserCode(ctx context.Context, transaction pgx.Tx, table *Table) (*Table, error) {
	_, err := transaction.Exec(ctx, formatUserCodeLock(table))
	var oid uint32
	if err == nil {
		err = transaction.QueryRow(ctx, "SELECT $1::text::regclass::oid", table.Name.SQL()).Scan(&oid)
	}
	if err != nil {
		return nil, fmt.Errorf("lock table %s: %w", table.Name, err)
	} else if oid != table.OID {
		return nil, fmt.Errorf("another relation has replaced table %s", table.Name)
	}
	return RefreshUserCode(ctx, transaction, table)
}

// LockWithoutUserCode is LockUserCode for queries that cast no value, in two round trips. It fails if one of tables has user code.
func LockWithoutUserCode(ctx context.Context, transaction pgx.Tx, tables []*Table) error {
	var script strings.Builder
	names := make([]string, len(tables))
	for index, table := range tables {
		script.WriteString(formatUserCodeLock(table))
		names[index] = table.Name.SQL()
	}
	if _, err := transaction.Exec(ctx, script.String()); err != nil {
		return fmt.Errorf("lock %d tables: %w", len(tables), err)
	}
	var isUsable bool
	err := transaction.QueryRow(ctx, "SELECT $1::text[]::regclass[]::oid[] = $2 AND NOT EXISTS ("+formatUserFunctionsQuery("SELECT unnest($2::oid[])")+")",
		names, getOIDs(tables)).Scan(&isUsable)
	if err == nil && !isUsable {
		err = errors.New("a table has been replaced or has user code")
	}
	return err
}

// formatUserCodeLock returns the statements of LockUserCode. The shared lock stops later statements, and the exclusive one waits
// for the transactions of earlier ones.
func formatUserCodeLock(table *Table) string {
	return fmt.Sprintf(`
		LOCK TABLE ONLY %s IN ACCESS SHARE MODE; SELECT %s;
		SAVEPOINT user_code; SELECT %s; ROLLBACK TO user_code; RELEASE user_code;`,
		table.Name.SQL(), FormatReaderLock("pg_advisory_xact_lock_shared", table), formatWriterWait(table))
}

// formatWriterWait returns a call that waits for the transactions which are giving table user code.
func formatWriterWait(table *Table) string {
	return fmt.Sprintf("pg_advisory_xact_lock('pg_proc'::regclass::integer, to_regclass(%s)::oid::integer)",
		postgres.QuoteLiteral(table.Name.SQL()))
}

// formatUserFunctionsQuery returns the query that sql/user_functions.sql describes, for a query of the relations' OIDs.
func formatUserFunctionsQuery(relationsQuery string) string {
	return strings.ReplaceAll(userFunctionsSQL, "{{relations}}", relationsQuery)
}

// RefreshUserCode returns a copy of table whose HasUserCode is current on this server. A definition that is
// cached, or that comes from another copy, can lack an index, a constraint or a cast.
func RefreshUserCode(ctx context.Context, querier postgres.Querier, table *Table) (*Table, error) {
	refreshed := *table
	var textCastNames, characterCastNames []string
	for _, column := range table.Columns {
		if column.HasTextCast {
			textCastNames = append(textCastNames, column.Name)
		}
		if column.HasCharacterCast {
			characterCastNames = append(characterCastNames, column.Name)
		}
	}
	row := querier.QueryRow(ctx, hasUserCodeQuery, table.Name.SQL(), textCastNames, characterCastNames)
	if err := row.Scan(&refreshed.HasUserCode); err != nil {
		return nil, fmt.Errorf("list the functions of table %s: %w", table.Name, err)
	}
	return &refreshed, nil
}
