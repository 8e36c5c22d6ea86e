package control

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// ResyncCountReader reads lagproof.resync_count, which lagproof.invalidate_reads advances. A gateway discards the
// response to any read that it admitted at another count.
type ResyncCountReader struct {
	// isInstalled saves a round trip after a successful read.
	isInstalled bool
}

// ReadCount returns 0 if schema lagproof is absent or outdated.
func (r *ResyncCountReader) ReadCount(ctx context.Context, querier postgres.Querier) (count int64, err error) {
	if !r.isInstalled {
		// A failing query for each response would fill the server's log.
		err = querier.QueryRow(ctx, "SELECT to_regclass('lagproof.resync_count') IS NOT NULL").Scan(&r.isInstalled)
	}
	if r.isInstalled {
		err = querier.QueryRow(ctx, "SELECT value FROM lagproof.resync_count").Scan(&count)
		r.isInstalled = err == nil
	}
	if err != nil && postgres.GetSQLState(err) != pgerrcode.UndefinedTable {
		return 0, fmt.Errorf("read lagproof.resync_count: %w", err)
	}
	return count, nil
}
