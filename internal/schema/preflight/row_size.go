package preflight

import (
	"context"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const rowSizeScanTimeout = 15 * time.Second

// checkRowSizes names the tables with a row that the server cannot send as text. querier must be in a transaction.
func checkRowSizes(ctx context.Context, querier postgres.Querier, options Options, facts Facts) ([]Finding, error) {
	rows, skipped, err := catalog.FindOversizedRows(ctx, querier, options.Schema.Exclude,
		catalog.MaxRowTextSize, rowSizeScanTimeout)
	// An error would keep lagproof run from resuming the migration.
	newFinding := newError
	if facts.IsInstalled {
		newFinding = newWarning
	}
	var findings []Finding
	for _, row := range rows {
		problem := row.DescribeProblem()
		if row.Key != "" && !row.HasSurrogateKey {
			problem += fmt.Sprintf("; its key is %q", row.Key)
		}
		findings = append(findings, newFinding(row.Table.String(), problem, catalog.OversizedRowRemedy))
	}
	if len(skipped) > 0 {
		findings = append(findings, newWarning(skipped[0].String(),
			fmt.Sprintf("and %d other tables were not searched for rows of more than 1 GiB as text", len(skipped)-1),
			"Make sure with octet_length that no row holds more than 500 MiB of bytea."))
	}
	return findings, err
}
