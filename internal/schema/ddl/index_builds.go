package ddl

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// listIndexBuildsSQL returns no statement unless the builds would write a quarter of the WAL that a slot may retain.
const listIndexBuildsSQL = `
	SELECT statement FROM (
		SELECT *, sum(size_bytes) OVER () AS total_bytes
		FROM jsonb_to_recordset(nullif($1::text::jsonb -> 'index_builds', 'null'))
			AS builds (schema_name text, index_name name, temporary_name name, statement text, size_bytes bigint)
		WHERE to_regclass(format('%s.%I', schema_name, index_name)) IS NULL
	) AS missing, pg_size_bytes(current_setting('max_slot_wal_keep_size')) AS limit_bytes
	WHERE limit_bytes >= 0 AND total_bytes > limit_bytes / 4
	  AND NOT EXISTS (
		SELECT FROM pg_index WHERE indexrelid = to_regclass(format('%s.%I', schema_name, temporary_name)) AND indisvalid)
	  AND NOT EXISTS (SELECT FROM lagproof.ddl_history WHERE token = ($1::text::jsonb ->> 'token')::uuid)`

const listTemporaryIndexesSQL = `
	SELECT 'DROP INDEX CONCURRENTLY IF EXISTS ' || oid::regclass FROM pg_class
	WHERE relname ~ '^lagproof_build_[0-9a-f]{32}$' AND relkind = 'i' AND NOT relispartition`

// BuildIndexes builds the large indexes of a change.MarkerDDL payload under temporary names, which Replay replaces.
// Inside Replay's transaction a build would retain all its WAL in the copy's slot; a concurrent one has no
// transaction ID while it writes. conn must be outside a transaction. See journal/decisions/index-build-and-slot.md.
//
// It returns whether it has run a build. The caller must then call DropTemporaryIndexes after Replay has committed.
// After a lasting error it leaves all builds to Replay.
func BuildIndexes(ctx context.Context, conn *pgx.Conn, payload []byte) (hasRun bool, err error) {
	statements, err := listStatements(ctx, conn, listIndexBuildsSQL, payload)
	if err != nil {
		return false, fmt.Errorf("list the index builds of a statement: %w", err)
	}
	for _, statement := range statements {
		_, err := conn.PgConn().ExecParams(ctx, statement, nil, nil, nil, nil).Close()
		if err != nil && isTransientError(err) {
			return true, fmt.Errorf("build an index concurrently: %w", postgres.RedactError(err))
		} else if err != nil {
			// The replay of a partitioned index would attach the invalid one.
			return true, DropTemporaryIndexes(ctx, conn)
		}
	}
	return len(statements) > 0, nil
}

func isTransientError(err error) bool {
	code := postgres.GetSQLState(err)
	return code == "" || pgerrcode.IsTransactionRollback(code) || pgerrcode.IsInsufficientResources(code) ||
		pgerrcode.IsOperatorIntervention(code) || pgerrcode.IsSystemError(code)
}

// DropTemporaryIndexes drops the indexes of BuildIndexes that no Replay has adopted.
func DropTemporaryIndexes(ctx context.Context, conn *pgx.Conn) error {
	statements, err := listStatements(ctx, conn, listTemporaryIndexesSQL)
	for index := 0; index < len(statements) && err == nil; index++ {
		_, err = conn.Exec(ctx, statements[index])
	}
	if err != nil {
		return fmt.Errorf("drop the index of an unfinished build: %w", err)
	}
	return nil
}

func listStatements(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) ([]string, error) {
	rows, _ := conn.Query(ctx, query, arguments...)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}
