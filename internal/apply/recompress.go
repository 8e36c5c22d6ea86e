package apply

import (
	"errors"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

var errRecompressed = errors.New("an index entry was too large with LZ4; the transaction is applied again with pglz")

// oversizedIndexSQL returns the token of payload $1 if its replay has exceeded a size limit, and otherwise "".
const oversizedIndexSQL = `
	SELECT coalesce(min(payload ->> 'token'), '') FROM lagproof.ddl_failure
	WHERE payload ->> 'token' = $1::text::jsonb ->> 'token' AND error LIKE '%(SQLSTATE 54000)'`

// recompressIfOversized handles the first failure of a statement whose index may fit only with the primary's compression.
// It rolls the transaction back, stores the values with pglz and returns an error, so that the statement runs again at
// its own position. An index build in the same transaction would also index the old row versions.
func (t *exclusiveTransaction) recompressIfOversized(payload []byte) error {
	ctx, options := t.pipeline.ctx, t.pipeline.options
	if options.RecompressedTokens == nil || options.Start.State != control.StateStreaming {
		return nil
	}
	var token string
	if err := t.session.conn.QueryRow(ctx, oversizedIndexSQL, string(payload)).Scan(&token); err != nil {
		return fmt.Errorf("read lagproof.ddl_failure: %w", err)
	} else if token == "" || options.RecompressedTokens[token] {
		return nil
	}
	options.RecompressedTokens[token] = true
	var columns string
	err := t.session.conn.QueryRow(ctx, "SELECT lagproof.list_named_columns($1::text::jsonb)::text", string(payload)).Scan(&columns)
	if err == nil {
		_, err = t.session.conn.Exec(ctx, "ROLLBACK")
	}
	if err == nil {
		_, err = t.session.conn.Exec(ctx, "SELECT lagproof.recompress_columns($1::text::jsonb)", columns)
	}
	if err == nil {
		_, err = t.session.conn.Exec(ctx, "SELECT lagproof.wait_for_older_snapshots()")
	}
	if err != nil {
		return fmt.Errorf("store the values of an index with pglz: %w", postgres.RedactError(err))
	}
	return errRecompressed
}
