package verify

import (
	"context"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/verify/report"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// reselectedTablesSQL returns the tables that lagproof selection has included or excluded since the start.
const reselectedTablesSQL = "SELECT array_agg(payload ->> 'table') FROM lagproof.ddl_history WHERE payload ->> 'tag' = 'CHANGE SELECTION'"

// newReportShard names the tables that were excluded at the position of record. A table that has changed sides counts as
// excluded unless the checkpoint covered it.
func (v *Verifier) newReportShard(ctx context.Context, record verdict.Record) (report.Shard, error) {
	exclusions, err := catalog.LoadExclusions(ctx, v.service.markerPool, nil)
	if err != nil {
		return report.Shard{}, err
	}
	var reselectedNames []string
	if err := v.service.markerPool.QueryRow(ctx, reselectedTablesSQL).Scan(&reselectedNames); err != nil {
		return report.Shard{}, fmt.Errorf("read lagproof.ddl_history: %w", err)
	}
	if len(reselectedNames) > 0 {
		coveredNames, err := v.service.ledger.GetTableNames(record.Checkpoints[record.PrimarySite].SchemaDigest)
		if err != nil {
			return report.Shard{}, err
		}
		exclusions = slices.Compact(slices.Sorted(slices.Values(append(exclusions, reselectedNames...))))
		exclusions = slices.DeleteFunc(exclusions, func(name string) bool { return slices.Contains(coveredNames, name) })
	}
	return report.NewShard(v.env.Node.Shard, record, exclusions), nil
}
