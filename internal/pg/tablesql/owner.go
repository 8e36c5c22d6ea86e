package tablesql

import (
	"fmt"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// FormatOwnerQuery returns query unchanged unless table has user code. It then returns a query with the same
// rows that runs it as the table's owner, with the application's search_path. query has parameterCount
// parameters of type text[], and result columns of resultTypes.
func FormatOwnerQuery(table *catalog.Table, query string, parameterCount int, resultTypes ...string) string {
	if !table.HasUserCode {
		return query
	}
	parameters := Join(make([]struct{}, parameterCount), ", ", func(index int, _ struct{}) string {
		return fmt.Sprintf("$%d::text[]", index+1)
	})
	resultColumns := Join(resultTypes, ", ", func(index int, sqlType string) string {
		return fmt.Sprintf("c%d %s", index, sqlType)
	})
	return fmt.Sprintf("SELECT * FROM lagproof.query_as_owner(%s, %s, ROW(%s), %d, %s) AS result (%s)",
		postgres.QuoteLiteral(table.Name.SQL()),
		postgres.QuoteLiteral(query), parameters, parameterCount, postgres.QuoteLiteral(resultColumns), resultColumns)
}

// FormatOwnerWrite is FormatOwnerQuery for an INSERT, UPDATE or DELETE. The command tag keeps its row count.
func FormatOwnerWrite(table *catalog.Table, statement string, parameterCount int) string {
	if !table.HasUserCode {
		return statement
	}
	return FormatOwnerQuery(table, statement+" RETURNING true", parameterCount, "boolean")
}

// ListTypes returns the SQLType of each of columns.
func ListTypes(columns []catalog.Column) []string {
	types := make([]string, len(columns))
	for index, column := range columns {
		types[index] = column.SQLType
	}
	return types
}
