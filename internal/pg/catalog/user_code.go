package catalog

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sql/user_functions.sql
var userFunctionsSQL string

var hasUserCodeQuery = "SELECT EXISTS (" + formatUserFunctionsQuery("SELECT $1::text::regclass") + ")"

// formatUserFunctionsQuery returns the query that sql/user_functions.sql describes, for a query of the relations' OIDs.
func formatUserFunctionsQuery(relationsQuery string) string {
	return strings.ReplaceAll(userFunctionsSQL, "{{relations}}", relationsQuery)
}

// RefreshUserCode returns a copy of table whose HasUserCode is current on this server. A definition that is
// cached, or that comes from another copy, can lack an index or a constraint.
func RefreshUserCode(ctx context.Context, querier postgres.Querier, table *Table) (*Table, error) {
	refreshed := *table
	if err := querier.QueryRow(ctx, hasUserCodeQuery, table.Name.SQL()).Scan(&refreshed.HasUserCode); err != nil {
		return nil, fmt.Errorf("list the functions of table %s: %w", table.Name, err)
	}
	return &refreshed, nil
}
