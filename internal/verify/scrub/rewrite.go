package scrub

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
)

// ErrTableTooLarge reports a table that RewriteTable must not lock.
var ErrTableTooLarge = errors.New("the table exceeds repair.max_rewrite_size")

// RewriteTable runs VACUUM FULL, which writes every page anew, also on the standbys. It changes settings of conn.
func RewriteTable(ctx context.Context, conn *pgx.Conn, table change.TableName, maxSizeBytes int64) error {
	// The server rebuilds an index as the table's owner, but with this session's search_path.
	const prepareSQL = `
		SELECT pg_total_relation_size($1::text) FROM set_config('lock_timeout', '1s', false) AS timeout,
			set_config('search_path', lagproof.get_search_path($1::text::regclass), false) AS path`
	var sizeBytes int64
	if err := conn.QueryRow(ctx, prepareSQL, table.SQL()).Scan(&sizeBytes); err != nil {
		return err
	}
	if sizeBytes > maxSizeBytes {
		return ErrTableTooLarge
	}
	_, err := conn.Exec(ctx, "VACUUM FULL "+table.SQL())
	return err
}
