package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const lockPollInterval = 100 * time.Millisecond

var errYieldedLock = errors.New("interrupted for a session that waited for the table's lock")

const (
	// findCheckFunctionSQL finds bt_index_check(index, heapallindexed) of extension amcheck, or lagproof's binding of
	// it.
	findCheckFunctionSQL = `
		SELECT format('%s.%I', pronamespace::regnamespace, proname) FROM pg_proc
		WHERE proname IN ('bt_index_check', 'check_btree') AND prosrc = 'bt_index_check' AND probin = '$libdir/amcheck'
			AND pronargs = 2 AND has_function_privilege(oid, 'EXECUTE') AND has_schema_privilege(pronamespace, 'USAGE')
		LIMIT 1`

	// isBlockingSQL is true while DDL waits for backend $1. Every later query would queue behind that DDL.
	isBlockingSQL = `
		SELECT EXISTS (
			SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation' AND $1 = ANY (pg_blocking_pids(pid)))`

	// listLeftoverIndexesSQL returns a DROP statement for each invalid index that a failed REINDEX CONCURRENTLY
	// left on table $1 or its TOAST table.
	listLeftoverIndexesSQL = `
		SELECT 'DROP INDEX CONCURRENTLY IF EXISTS ' || indexrelid::regclass
		FROM pg_class AS heap JOIN pg_index ON indrelid IN (heap.oid, heap.reltoastrelid)
		JOIN pg_class AS leftover ON leftover.oid = indexrelid
		WHERE heap.oid = to_regclass($1) AND NOT indisvalid AND leftover.relname ~ '_cc(new|old)[0-9]*$'`
)

// DropLeftoverIndexes drops the invalid indexes that a failed REINDEX CONCURRENTLY left on tableSQL.
func DropLeftoverIndexes(ctx context.Context, conn *pgx.Conn, tableSQL string) error {
	return postgres.ExecuteListed(ctx, conn, listLeftoverIndexesSQL, tableSQL)
}

// indexSession is the connection on which indexes are checked and rebuilt.
type indexSession struct {
	conn *pgx.Conn
	// isBlocking reports, through another connection, whether the backend of conn must yield.
	isBlocking func(ctx context.Context, backendID uint32) bool
	// checkFunction is empty if the role cannot use amcheck.
	checkFunction string
}

func (s *Service) openIndexSession(ctx context.Context) (*indexSession, error) {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "scrub")
	if err != nil {
		return nil, err
	}
	session := &indexSession{conn: conn, isBlocking: s.isBlockingDDL}
	if err := session.prepare(ctx); err != nil {
		postgres.Close(conn)
		return nil, fmt.Errorf("look for amcheck: %w", err)
	}
	return session, nil
}

func (s *Service) isBlockingDDL(ctx context.Context, backendID uint32) (isBlocking bool) {
	_ = s.pool.QueryRow(ctx, isBlockingSQL, backendID).Scan(&isBlocking)
	return isBlocking
}

func (s *indexSession) prepare(ctx context.Context) error {
	const settingsSQL = "SET synchronous_commit = local; SET max_parallel_maintenance_workers = 0"
	if _, err := s.conn.Exec(ctx, settingsSQL); err != nil {
		return err
	}
	err := s.conn.QueryRow(ctx, findCheckFunctionSQL).Scan(&s.checkFunction)
	if err == nil {
		// This loads the library, which a standby or a physical copy may lack.
		_, err = s.conn.Exec(ctx, "SELECT "+s.checkFunction+"((SELECT NULL::pg_catalog.regclass), true)")
	}
	if errors.Is(err, pgx.ErrNoRows) || postgres.GetSQLState(err) == pgerrcode.UndefinedFile {
		s.checkFunction = ""
		return nil
	}
	return err
}

// waitForRate applies the operator's limit to the whole table beforehand, and returns the table's size. The governor
// cannot pause a single statement, and would take bytes that nothing reads yet for harmless reads.
func (s *indexSession) waitForRate(
	ctx context.Context, owner *scheduler, index indexDefinition,
) (sizeBytes int64, err error) {
	const sizeSQL = "SELECT coalesce(pg_relation_size($1::oid), 0), coalesce(pg_relation_size($2::oid), 0)"
	var indexBytes int64
	if err := s.conn.QueryRow(ctx, sizeSQL, index.TableOID, index.OID).Scan(&sizeBytes, &indexBytes); err != nil {
		return 0, err
	}
	return sizeBytes, owner.foregroundLimiter.WaitForBytes(ctx, int(sizeBytes+indexBytes))
}

// hasIndexFile distinguishes damage from a dropped index, which raises an internal error too.
func (s *indexSession) hasIndexFile(ctx context.Context, file indexFile) (isPresent bool, err error) {
	const presenceSQL = "SELECT EXISTS (SELECT FROM pg_class WHERE oid = $1 AND relfilenode = $2)"
	err = s.conn.QueryRow(ctx, presenceSQL, file.OID, file.FileNode).Scan(&isPresent)
	return isPresent, err
}

// checkIndex verifies the structure of a B-tree, and that it has an entry for every row of its table.
func (s *indexSession) checkIndex(ctx context.Context, index indexDefinition) error {
	return s.runYielding(
		ctx, index, fmt.Sprintf("SELECT %s(%d::pg_catalog.regclass, true)", s.checkFunction, index.OID),
	)
}

// isUnresolvedName reports whether checkIndex failed on a name in a function of the index. Some minor releases before
// version 17 restrict search_path in amcheck, but not in REINDEX.
func isUnresolvedName(err error) bool {
	code := postgres.GetSQLState(err)
	return code == pgerrcode.UndefinedFunction || code == pgerrcode.UndefinedObject || code == pgerrcode.UndefinedTable
}

// rebuildIndex blocks no reader or writer, unless the index belongs to an exclusion constraint.
func (s *indexSession) rebuildIndex(ctx context.Context, index indexDefinition) error {
	if index.IsExclusion {
		return s.runStatement(ctx, index, "SET LOCAL lock_timeout = '100ms'; REINDEX INDEX "+index.Name)
	}
	return s.runWithSwapGuard(ctx, func(ctx context.Context) error {
		return s.runYielding(ctx, index, "REINDEX INDEX CONCURRENTLY "+index.Name)
	})
}

// runStatement sets the search_path with which the server runs the functions of index as the table's owner.
func (s *indexSession) runStatement(ctx context.Context, index indexDefinition, statement string) error {
	const setPathSQL = "SELECT set_config('search_path', lagproof.get_search_path($1::oid), false)"
	if _, err := s.conn.Exec(ctx, setPathSQL, index.TableOID); err != nil {
		return err
	}
	err := s.conn.PgConn().Exec(ctx, statement).Close()
	_, resetErr := s.conn.Exec(ctx, "RESET search_path")
	return cmp.Or(postgres.RedactError(err), resetErr)
}

// runYielding cancels statement once isBlocking returns true.
func (s *indexSession) runYielding(parent context.Context, index indexDefinition, statement string) error {
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	backendID := s.conn.PgConn().PID()
	polls.Go(func() {
		for host.Sleep(ctx, lockPollInterval) == nil {
			// The end of the statement must not close the connection of a running poll.
			if s.isBlocking(parent, backendID) {
				cancel(errYieldedLock)
			}
		}
	})
	err := s.runStatement(ctx, index, statement)
	return cmp.Or(context.Cause(ctx), err)
}
