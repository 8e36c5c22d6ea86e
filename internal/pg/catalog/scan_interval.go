package catalog

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// A scan of all columns takes about 10 ms for each MiB of pg_attribute, which holds those of 500 tables.
const (
	scanIntervalPerMiB = 2 * time.Second
	maxScanInterval    = time.Minute
)

// ReadScanInterval returns the interval at which a periodic scan of the catalog takes about 0.5% of a core. It returns
// 0 after an error, which that scan reports.
func ReadScanInterval(ctx context.Context, querier postgres.Querier) time.Duration {
	var sizeMiB int64
	_ = querier.QueryRow(ctx, "SELECT pg_relation_size('pg_attribute') >> 20").Scan(&sizeMiB)
	return min(time.Duration(sizeMiB)*scanIntervalPerMiB, maxScanInterval)
}
