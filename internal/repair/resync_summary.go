package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// compareSummarySQL compares the rewritten rows of the table with OID $1 with the summary that its last rewrite has recorded.
// %s and $2 are the condition on the xmin of a rewrite. It selects true if the rows are as many but hash differently, and
// nothing if a later statement can have changed the text of a summarized column.
const compareSummarySQL = `
	WITH rewrite AS (
		SELECT local_lsn, payload #> ARRAY['row_summaries', $1::oid::regclass::text] AS recorded
		FROM lagproof.ddl_history AS stored WHERE %s AND payload -> 'former_files' ? $1::oid::text ORDER BY local_lsn DESC LIMIT 1
	), comparable AS MATERIALIZED (
		SELECT column_names, summary FROM rewrite, jsonb_to_record(recorded) AS summarized (column_names text[], summary text)
		WHERE summary IS NOT NULL AND NOT EXISTS (
			SELECT FROM unnest(column_names) AS column_name
			LEFT JOIN pg_attribute ON attrelid = $1::oid AND attname = column_name LEFT JOIN pg_type ON pg_type.oid = atttypid
			WHERE attname IS NULL OR typname ~ '^_?(reg|aclitem)' OR EXISTS (
				SELECT FROM lagproof.ddl_history AS later
				WHERE later.local_lsn > rewrite.local_lsn AND payload ->> 'tag' ~ '^ALTER' AND (
					typnamespace <> 'pg_catalog'::regnamespace OR lagproof.mentions_column(payload ->> 'statement', attname)))))
	SELECT present <> summary AND split_part(present, ' ', 1) = split_part(summary, ' ', 1)
	FROM comparable, lagproof.summarize_rows($1::oid, column_names, is_primary => false, row_condition => $2) AS present`

// checkRewrittenValues reports false if the primary's storage has changed a value in a table that the replica has cleared. That
// shows only if the WAL has no update or delete of the table, so that every row of the rewrite must still be as it was.
func (c *rowClassifier) checkRewrittenValues(ctx context.Context) (bool, error) {
	if !c.evidence.isComplete || c.evidence.hasChangedRows {
		return true, nil
	}
	conn, err := postgres.Connect(ctx, c.pass.env.GetDatabase(), component)
	if err != nil {
		return false, err
	}
	defer postgres.Close(conn)
	isRewrittenSQL, _ := c.evidence.fillers.FormatConditions()
	var isDamaged bool
	err = snapshot.Read(ctx, conn, c.table.Catalog, func(*snapshot.Reader) error {
		query := fmt.Sprintf(compareSummarySQL, isRewrittenSQL)
		return conn.QueryRow(ctx, query, c.table.Catalog.OID, isRewrittenSQL).Scan(&isDamaged)
	})
	if isCausedByDamage(err) {
		return false, nil
	} else if errors.Is(err, pgx.ErrNoRows) {
		return true, nil
	}
	return !isDamaged, err
}

// mayReplaceClearedRow reports whether the primary has row in a table that the replica has cleared.
func (c *rowClassifier) mayReplaceClearedRow(row ledger.DivergedRow) bool {
	return c.evidence.altered.ClearedRowCount > 0 && !isAbsentOnPrimary(row.Differences[c.replicaSite])
}
