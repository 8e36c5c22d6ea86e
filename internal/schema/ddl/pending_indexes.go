package ddl

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// minPendingBytes is the size of a statement's tables and indexes from which its builds run beside the applier.
// Smaller ones take less than a second.
const minPendingBytes = 32 << 20

const catalogPollInterval = 2 * time.Millisecond

// listEmptyIndexesSQL returns an emptyIndex for each index of payload $1, or for none. The minor releases before those
// that it names cannot validate a partitioned index to which an invalid one was attached.
const listEmptyIndexesSQL = `
	SELECT table_name, temporary_name, statement FROM (
		SELECT builds.*, sum(size_bytes + pg_relation_size(oid)) OVER () AS total_bytes,
			bool_and(coalesce(relkind = 'r' AND (NOT relispartition OR version >= CASE version / 10000
				WHEN 15 THEN 150018 WHEN 16 THEN 160014 WHEN 17 THEN 170010 ELSE 180004 END), false)) OVER () AS can_defer
		FROM CAST(current_setting('server_version_num') AS integer) AS version,
			jsonb_to_recordset(nullif($1::text::jsonb -> 'index_builds', 'null'))
				AS builds (schema_name text, index_name name, table_name text, temporary_name name, statement text, size_bytes bigint)
			LEFT JOIN pg_class ON oid = to_regclass(table_name)
		WHERE to_regclass(format('%s.%I', schema_name, index_name)) IS NULL
	) AS missing
	WHERE can_defer AND total_bytes >= $2
	  AND NOT EXISTS (SELECT FROM lagproof.ddl_history WHERE token = ($1::text::jsonb ->> 'token')::uuid)`

const listPendingIndexesSQL = `
	SELECT index_oid, table_oid, index_oid::regclass::text, coalesce(error, '') FROM lagproof.pending_index ORDER BY 1`

type emptyIndex struct {
	TableName, TemporaryName, Statement string
}

// CreateEmptyIndexes creates the indexes of a change.MarkerDDL payload empty and invalid, if they are large. Replay
// gives them their names, and adds them to ListPendingIndexes. conn must be outside a transaction. See
// journal/decisions/index-builds-beside-apply.md.
//
// If it returns true, the caller must call DropTemporaryIndexes after Replay has committed.
func CreateEmptyIndexes(
	ctx context.Context, database postgres.Database, conn *pgx.Conn, payload []byte,
) (hasCreated bool, err error) {
	rows, _ := conn.Query(ctx, listEmptyIndexesSQL, payload, minPendingBytes)
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[emptyIndex])
	if err != nil {
		return false, fmt.Errorf("list the indexes of a statement: %w", err)
	} else if len(indexes) == 0 {
		return false, nil
	}
	locker, err := postgres.Connect(ctx, database, "apply locks")
	if err != nil {
		return false, err
	}
	defer postgres.Close(locker)
	for _, index := range indexes {
		if err := index.create(ctx, conn, locker); err != nil && isTransientError(err) {
			return false, fmt.Errorf("create an empty index on table %s: %w", index.TableName, postgres.RedactError(err))
		} else if err != nil {
			// Replay records the error.
			postgres.Close(locker)
			return false, DropTemporaryIndexes(ctx, conn)
		}
	}
	return true, nil
}

// create cancels CREATE INDEX CONCURRENTLY after its first transaction, while it waits for the lock of locker. No
// statement creates an index without building it.
func (i emptyIndex) create(ctx context.Context, conn, locker *pgx.Conn) error {
	if _, err := locker.Exec(ctx, "BEGIN; LOCK TABLE ONLY "+i.TableName+" IN ROW EXCLUSIVE MODE"); err != nil {
		return err
	}
	backendID, result := conn.PgConn().PID(), make(chan error, 1)
	buildCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, err := conn.PgConn().ExecParams(buildCtx, i.Statement, nil, nil, nil, nil).Close()
		result <- err
	}()
	var tag pgconn.CommandTag
	var err error
	for err == nil && tag.RowsAffected() == 0 && len(result) == 0 {
		if err = host.Sleep(ctx, catalogPollInterval); err == nil {
			tag, err = locker.Exec(ctx, "SELECT pg_cancel_backend($1) FROM pg_class WHERE relname = $2", backendID, i.TemporaryName)
		}
	}
	if err != nil {
		cancel()
		return errors.Join(err, <-result)
	}
	if err := <-result; tag.RowsAffected() == 0 || postgres.GetSQLState(err) != pgerrcode.QueryCanceled {
		return err
	}
	_, err = locker.Exec(ctx, "ROLLBACK")
	return err
}

// PendingIndex is an index that the log has created, and whose build on this copy has not ended.
type PendingIndex struct {
	OID, TableOID uint32
	Name          string
	// Error is that of the last build, unless it was interrupted.
	Error string
}

// ListPendingIndexes returns the rows of lagproof.pending_index.
func ListPendingIndexes(ctx context.Context, querier postgres.Querier) ([]PendingIndex, error) {
	rows, _ := querier.Query(ctx, listPendingIndexesSQL)
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[PendingIndex])
	if err != nil {
		return nil, fmt.Errorf("read lagproof.pending_index: %w", err)
	}
	return indexes, nil
}

// ListUnenforcedIndexes returns the names of the pending unique indexes whose build has not failed.
func ListUnenforcedIndexes(ctx context.Context, querier postgres.Querier) (names []string, err error) {
	if err := querier.QueryRow(ctx, `
		SELECT array_agg(index_oid::regclass::text) FROM lagproof.list_unbuilt_indexes() JOIN pg_index ON indexrelid = index_oid
		WHERE indisunique AND error IS NULL`).Scan(&names); err != nil {
		return nil, fmt.Errorf("read lagproof.pending_index: %w", err)
	}
	return names, nil
}

// ListRequiredIndexes returns the OIDs of the pending indexes without which Replay has refused a statement with err.
func ListRequiredIndexes(err error) (oids []uint32) {
	serverError, isFound := errors.AsType[*pgconn.PgError](err)
	if !isFound || serverError.Code != pgerrcode.LockNotAvailable || serverError.TableName != "pending_index" {
		return nil
	}
	for text := range strings.SplitSeq(strings.Trim(serverError.Detail, "{}"), ",") {
		oid, _ := strconv.ParseUint(text, 10, 32)
		oids = append(oids, uint32(oid))
	}
	return oids
}

// BuildPendingIndex builds an index without blocking the applier, and removes it from ListPendingIndexes. It resumes
// after any interruption, and records any other error in PendingIndex.Error.
func BuildPendingIndex(ctx context.Context, conn *pgx.Conn, oid uint32) error {
	err := rebuildIndex(ctx, conn, oid)
	if postgres.GetSQLState(err) == pgerrcode.ProgramLimitExceeded {
		// An entry may fit only with the primary's compression.
		_, err = conn.Exec(ctx,
			"SELECT lagproof.recompress_columns(named_columns) FROM lagproof.pending_index WHERE index_oid = $1", oid)
		if err == nil {
			err = rebuildIndex(ctx, conn, oid)
		}
	}
	if err != nil && !isTransientError(err) {
		err = postgres.RedactError(err)
		_, saveErr := conn.Exec(ctx, "UPDATE lagproof.pending_index SET error = $2 WHERE index_oid = $1", oid, err.Error())
		return errors.Join(err, saveErr)
	} else if err != nil {
		return postgres.RedactError(err)
	}
	_, err = conn.Exec(ctx, `
		WITH built AS (DELETE FROM lagproof.pending_index WHERE index_oid = $1 RETURNING root_oid)
		SELECT lagproof.validate_partitioned_indexes(root_oid) FROM built WHERE root_oid <> 0`, oid)
	return err
}

// rebuildIndex returns nil once the index is valid or gone.
func rebuildIndex(ctx context.Context, conn *pgx.Conn, oid uint32) error {
	const listLeftoversSQL = "SELECT 'DROP INDEX CONCURRENTLY IF EXISTS ' || lagproof.list_leftover_indexes($1)"
	for {
		if err := postgres.ExecuteListed(ctx, conn, listLeftoversSQL, oid); err != nil {
			return err
		}
		var name string
		err := conn.QueryRow(ctx, `
			UPDATE lagproof.pending_index SET started_name = relname FROM pg_class
			WHERE oid = index_oid AND index_oid = $1 AND $1 IN (SELECT index_oid FROM lagproof.list_unbuilt_indexes())
			RETURNING oid::regclass::text`, oid).Scan(&name)
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		// DDL can have renamed or dropped the index meanwhile.
		if _, err = conn.Exec(ctx, "REINDEX INDEX CONCURRENTLY "+name); err != nil && postgres.GetSQLState(err) != pgerrcode.UndefinedTable {
			if !isTransientError(err) {
				// The leftover of a unique index can reject rows.
				_ = postgres.ExecuteListed(ctx, conn, listLeftoversSQL, oid)
			}
			return err
		}
	}
}
