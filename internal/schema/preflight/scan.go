package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// tableScan is a search of the migrated tables for values that cannot be moved.
type tableScan struct {
	// block is PL/pgSQL that takes a table name. It raises sqlState with the ctid of the first such row as the detail.
	block, sqlState string
	timeout         time.Duration
	isSelected      func(*catalog.Table) bool
}

type scanResult struct {
	// rowIDs maps the name of a table to the ctid that was found in it.
	rowIDs map[string]string
	// skippedTables were not searched completely within the timeout.
	skippedTables []*catalog.Table
}

// scanTables searches the smallest tables first. querier must be in a transaction.
func scanTables(ctx context.Context, querier postgres.Querier, options Options, scan tableScan) (scanResult, error) {
	tables, err := catalog.LoadTables(ctx, querier, options.Schema.Exclude)
	tables = slices.DeleteFunc(tables, func(table *catalog.Table) bool { return !scan.isSelected(table) })
	if err == nil {
		err = catalog.MeasureSizes(ctx, querier, tables)
	}
	if err != nil {
		return scanResult{}, err
	}
	slices.SortStableFunc(tables, func(a, b *catalog.Table) int { return cmp.Compare(a.SizeBytes, b.SizeBytes) })

	result := scanResult{rowIDs: map[string]string{}}
	deadline := time.Now().Add(scan.timeout)
	for index, table := range tables {
		_, scanError := querier.Exec(ctx, fmt.Sprintf("SAVEPOINT scan; SET LOCAL statement_timeout = %d; DO %s",
			max(time.Until(deadline).Milliseconds(), 100),
			postgres.QuoteLiteral(fmt.Sprintf(scan.block, table.Name.SQL()))))
		if _, err := querier.Exec(ctx, "ROLLBACK TO scan; RELEASE scan"); err != nil {
			return scanResult{}, fmt.Errorf("search the values of %s: %w", table.Name, err)
		}
		// Other checks report a table that lagproof's role cannot read.
		serverError, isFound := errors.AsType[*pgconn.PgError](scanError)
		if isFound && serverError.Code == scan.sqlState {
			result.rowIDs[table.Name.String()] = serverError.Detail
		} else if time.Now().After(deadline) {
			result.skippedTables = tables[index:]
			break
		}
	}
	return result, nil
}
