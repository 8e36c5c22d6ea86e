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
	"lagproof.dev/lagproof/internal/platform/stage"
)

// Polls of the lock table are lockPollInterval apart, or idleTimeFactor times their duration, which grows with the
// number of connections.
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

	// isBlockingSQL is true while DDL waits for a lock of backend $1, or a concurrent index build for its snapshot.
	// Every later query would queue behind that DDL, and a replica applies nothing during that build.
	isBlockingSQL = `
		SELECT EXISTS (
			SELECT FROM pg_locks
			WHERE CASE WHEN NOT granted AND locktype IN ('relation', 'virtualxid') THEN $1 = ANY (pg_blocking_pids(pid)) END)`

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
	// waitForBytes applies the operator's limit to a whole statement beforehand. The governor cannot pause a statement,
	// and would take bytes that nothing reads yet for harmless reads.
	waitForBytes func(ctx context.Context, byteCount int) error
	// checkFunction is empty if the role cannot use amcheck.
	checkFunction string
	// filterSize bounds the bytes of amcheck's Bloom filter, and filterFill is the fraction of the last one that was set.
	filterSize int64
	filterFill float64
}

// open connects to the standby at standbyAddress, or to the server of database if that is empty.
func (s *indexSession) open(ctx context.Context, database postgres.Database, standbyAddress string) (err error) {
	database.OnNotice, s.filterSize = s.recordNotice, maxFilterSize
	if standbyAddress == "" {
		s.conn, err = postgres.Connect(ctx, database, "scrub")
	} else {
		s.conn, err = postgres.ConnectToStandby(ctx, database, standbyAddress, "scrub")
	}
	if err != nil {
		return err
	}
	if err := s.prepare(ctx); err != nil {
		s.close()
		return fmt.Errorf("look for amcheck: %w", err)
	}
	return nil
}

func (s *indexSession) isOpen() bool { return s.conn != nil && !s.conn.IsClosed() }

func (s *indexSession) close() {
	if s.conn != nil {
		postgres.Close(s.conn)
	}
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
	if postgres.IsLibraryError(err) {
		// Each check fails with this error, and reports it.
		return nil
	}
	return err
}

// hasIndexFile distinguishes damage from a dropped index, which raises an internal error too.
func (s *indexSession) hasIndexFile(ctx context.Context, file indexFile) (isPresent bool, err error) {
	const presenceSQL = "SELECT EXISTS (SELECT FROM pg_class WHERE oid = $1 AND relfilenode = $2)"
	err = s.conn.QueryRow(ctx, presenceSQL, file.OID, file.FileNode).Scan(&isPresent)
	return isPresent, err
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
	defer stage.Enter(ctx, stage.WaitDatabase)()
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
		for pollTime := time.Now(); waitForNextPoll(ctx, &pollTime) == nil; {
			// The end of the statement must not close the connection of a running poll.
			if s.isBlocking(parent, backendID) {
				cancel(errYieldedLock)
			}
		}
	})
	err := s.runStatement(ctx, index, statement)
	return cmp.Or(context.Cause(ctx), err)
}

// waitForNextPoll takes the start of the previous poll in pollTime, and sets it to that of the next.
func waitForNextPoll(ctx context.Context, pollTime *time.Time) error {
	const maxInterval = 10 * lockPollInterval
	err := host.Sleep(ctx, min(max(lockPollInterval, idleTimeFactor*time.Since(*pollTime)), maxInterval))
	*pollTime = time.Now()
	return err
}
