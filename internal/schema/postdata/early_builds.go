package postdata

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// exactTablesQuery returns an ExactTable for each OID of $1 that is exact. It estimates each index as large as the key's.
	exactTablesQuery = `
		SELECT table_oid, pg_relation_size(table_oid), pg_table_size(table_oid),
			array_remove(array_agg(id ORDER BY id) FILTER (WHERE is_early), NULL),
			coalesce(bool_or(stage = 1 AND NOT is_early), false) OR (SELECT relispartition FROM pg_class WHERE oid = table_oid)
				OR EXISTS (SELECT FROM lagproof.deferred_statement WHERE table_name IS NULL),
			count(*) FILTER (WHERE is_early) * greatest(pg_indexes_size(table_oid), pg_relation_size(table_oid) / 10)::float8
				/ nullif(pg_size_bytes(nullif(current_setting('max_slot_wal_keep_size'), '-1')), 0) > 0.4 IS TRUE
		FROM unnest($1::oid[]) AS table_oid LEFT JOIN lagproof.deferred_statement ON table_name = table_oid::regclass::text
		WHERE lagproof.is_table_exact(table_oid) AND pg_relation_size(table_oid) IS NOT NULL GROUP BY table_oid`

	// earlyBuildQuery returns the table of row $1 of deferred_statement, and the statements that drop and build its
	// index concurrently, under the name that lagproof.drop_unfinished_indexes knows.
	earlyBuildQuery = `
		SELECT table_name, format('DROP INDEX CONCURRENTLY IF EXISTS %s.%s', relnamespace::regnamespace, temporary_name),
			concat(prefix, 'CONCURRENTLY ', temporary_name, substr(statement, length(prefix || quote_ident(object_name)) + 1))
		FROM lagproof.deferred_statement JOIN pg_class ON oid = to_regclass(table_name),
			substring(statement FROM '^CREATE (?:UNIQUE )?INDEX ') AS prefix, concat('lagproof_deferred_', id) AS temporary_name
		WHERE id = $1 AND lagproof.is_table_exact(oid)`
)

// ExactTable is a table of an initial copy that equals the primary's at the applied position.
type ExactTable struct {
	OID uint32
	// SizeBytes includes TOAST.
	HeapBytes, SizeBytes int64
	// EarlyBuildIDs are the arguments of BuildEarly for its deferred indexes.
	EarlyBuildIDs []int64
	// NeedsLateAnalyze is true if Finish must analyze it, because it builds another index or analyzes its parent.
	NeedsLateAnalyze bool
	// BuildsEndangerSlot is true if the WAL of those builds is a large part of max_slot_wal_keep_size. A slot retains all
	// of it unless they are concurrent.
	BuildsEndangerSlot bool
}

// ListExactTables returns those tables of oids that are exact.
func ListExactTables(ctx context.Context, querier postgres.Querier, oids []uint32) ([]ExactTable, error) {
	rows, _ := querier.Query(ctx, exactTablesQuery, oids)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[ExactTable])
	if err != nil {
		return nil, fmt.Errorf("list the deferred indexes of the loaded tables: %w", err)
	}
	return tables, nil
}

// BuildEarly builds one deferred index while the applier runs, unless DDL has run or outdated its statement since. A
// build that is not concurrent is about twice as fast, and blocks the table's changes.
func BuildEarly(ctx context.Context, conn *pgx.Conn, id int64, isConcurrent bool) error {
	var tableName, dropSQL, buildSQL string
	err := conn.QueryRow(ctx, earlyBuildQuery, id).Scan(&tableName, &dropSQL, &buildSQL)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	if err == nil && isConcurrent {
		if _, err = conn.Exec(ctx, dropSQL); err == nil {
			_, err = conn.Exec(ctx, buildSQL)
		}
	}
	if err == nil {
		_, err = conn.Exec(ctx, "SELECT lagproof.complete_early_build($1, $2)", id, isConcurrent)
	}
	if err == nil {
		return nil
	}
	// An invalid unique index can still reject rows. If this fails too, Finish drops it.
	if isConcurrent && dropSQL != "" {
		_, _ = conn.Exec(ctx, dropSQL)
	}
	return fmt.Errorf("build an index of table %s (row %d of lagproof.deferred_statement): %w",
		tableName, id, postgres.RedactError(err))
}
