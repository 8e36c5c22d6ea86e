package scrub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const lockPollInterval = 100 * time.Millisecond

var errYieldedLock = errors.New("interrupted for a session that waited for the table's lock")

const (
	// findCheckFunctionSQL finds bt_index_check(index, heapallindexed) if the database has extension amcheck.
	findCheckFunctionSQL = `
		SELECT format('%s.%I', pronamespace::regnamespace, proname)
		FROM pg_extension JOIN pg_depend ON refclassid = pg_extension.tableoid AND refobjid = pg_extension.oid
		JOIN pg_proc ON classid = pg_proc.tableoid AND objid = pg_proc.oid
		WHERE extname = 'amcheck' AND proname = 'bt_index_check' AND pronargs = 2
			AND has_function_privilege(pg_proc.oid, 'EXECUTE') AND has_schema_privilege(pronamespace, 'USAGE')`

	// createCheckFunctionSQL binds the same function for this session only, which leaves nothing in the schema.
	temporaryCheckFunction = "pg_temp.lagproof_check_btree"
	createCheckFunctionSQL = "CREATE FUNCTION " + temporaryCheckFunction +
		"(regclass, boolean) RETURNS void LANGUAGE C STRICT AS '$libdir/amcheck', 'bt_index_check'"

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
	rows, _ := conn.Query(ctx, listLeftoverIndexesSQL, tableSQL)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return err
}

// indexSession is the connection on which indexes are checked and rebuilt.
type indexSession struct {
	service *Service
	conn    *pgx.Conn
	// checkFunction is empty if the role cannot use amcheck.
	checkFunction string
}

func (s *Service) openIndexSession(ctx context.Context) (*indexSession, error) {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "scrub")
	if err != nil {
		return nil, err
	}
	session := &indexSession{service: s, conn: conn}
	if err := session.prepare(ctx); err != nil {
		postgres.Close(conn)
		return nil, fmt.Errorf("look for amcheck: %w", err)
	}
	return session, nil
}

func (s *indexSession) prepare(ctx context.Context) error {
	const settingsSQL = "SET synchronous_commit = local; SET max_parallel_maintenance_workers = 0"
	if _, err := s.conn.Exec(ctx, settingsSQL); err != nil {
		return err
	}
	if err := s.conn.QueryRow(ctx, findCheckFunctionSQL).Scan(&s.checkFunction); !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	var isSuperuser bool
	err := s.conn.QueryRow(ctx, "SELECT current_setting('is_superuser')::boolean").Scan(&isSuperuser)
	if err != nil || !isSuperuser {
		return err
	}
	if _, err = s.conn.Exec(ctx, createCheckFunctionSQL); err == nil {
		s.checkFunction = temporaryCheckFunction
	} else if postgres.GetSQLState(err) == pgerrcode.UndefinedFile {
		return nil
	}
	return err
}

// checkIndex verifies the structure of a B-tree, and that it has an entry for every row of its table.
func (s *indexSession) checkIndex(ctx context.Context, index indexDefinition) error {
	return s.runYielding(ctx, index, fmt.Sprintf("SELECT %s(%d::pg_catalog.regclass, true)", s.checkFunction, index.OID))
}

// rebuildIndex blocks no reader or writer, unless the index belongs to an exclusion constraint.
func (s *indexSession) rebuildIndex(ctx context.Context, index indexDefinition) error {
	if index.IsExclusion {
		return s.runStatement(ctx, index, "SET LOCAL lock_timeout = '100ms'; REINDEX INDEX "+index.Name)
	}
	return s.runYielding(ctx, index, "REINDEX INDEX CONCURRENTLY "+index.Name)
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

// runYielding cancels statement once DDL waits for it, because every later query would queue behind that DDL.
func (s *indexSession) runYielding(parent context.Context, index indexDefinition, statement string) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	backendID := s.conn.PgConn().PID()
	go func() {
		for host.Sleep(ctx, lockPollInterval) == nil {
			var isBlocking bool
			// The end of the statement must not close the connection of a running poll.
			_ = s.service.pool.QueryRow(parent, `
				SELECT EXISTS (
					SELECT FROM pg_locks
					WHERE NOT granted AND locktype = 'relation' AND $1 = ANY (pg_blocking_pids(pid)))`, backendID,
			).Scan(&isBlocking)
			if isBlocking {
				cancel(errYieldedLock)
			}
		}
	}()
	err := s.runStatement(ctx, index, statement)
	return cmp.Or(context.Cause(ctx), err)
}
