package repair

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/scrub"
)

// listReindexStatementsSQL returns the statements that rebuild the indexes of table $1 and of its TOAST table.
// PostgreSQL cannot rebuild the index of an exclusion constraint concurrently. A table without an index is scanned,
// which reveals its unreadable pages as a rebuild does.
const listReindexStatementsSQL = `
	SELECT 'REINDEX TABLE CONCURRENTLY ' || $1::text
	UNION ALL
	SELECT 'REINDEX INDEX ' || indexrelid::regclass FROM pg_index WHERE indrelid = $1::text::regclass AND indisexclusion
	UNION ALL
	SELECT 'SELECT count(*) FROM ONLY ' || $1::text WHERE NOT EXISTS (SELECT FROM pg_index WHERE indrelid = $1::text::regclass)`

// storageRepairs restores the structure of the local tables in which a scrub found damage.
type storageRepairs struct {
	env *host.Environment
	// states maps a change.TableName to its storageState.
	states sync.Map
}

// storageState lists the damage that remains until the rows of a table have been replaced.
type storageState struct {
	// hasStaleIndexes is true if damaged rows made the REINDEX fail.
	hasStaleIndexes    bool
	hasUnreadablePages bool
}

func (s *storageRepairs) getState(table change.TableName) storageState {
	stored, _ := s.states.Load(table)
	state, _ := stored.(storageState)
	return state
}

// isCausedByDamage reports whether err can result from the contents of a damaged row or page.
func isCausedByDamage(err error) bool {
	code := postgres.GetSQLState(err)
	return postgres.IsCorruption(err) || postgres.IsValueError(err) || pgerrcode.IsIntegrityConstraintViolation(code) ||
		pgerrcode.IsProgramLimitExceeded(code)
}

// runMaintenance calls run on a connection that reads unreadable pages as empty, if its role may, and
// stores the resulting state of table.
func (s *storageRepairs) runMaintenance(
	ctx context.Context, table change.TableName, run func(*pgx.Conn, *storageState) error,
) error {
	state := s.getState(table)
	defer func() { s.states.Store(table, state) }()
	config, err := postgres.ParseConfig(s.env.GetDatabase(), component)
	if err != nil {
		return err
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		state.hasUnreadablePages = state.hasUnreadablePages || notice.Code == pgerrcode.DataCorrupted
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	if _, err := conn.Exec(ctx, "SET zero_damaged_pages = on"); err != nil &&
		postgres.GetSQLState(err) != pgerrcode.InsufficientPrivilege {
		return err
	}
	// The server rebuilds an index as the table's owner, but with this session's search_path.
	if _, err := conn.Exec(
		ctx, "SELECT set_config('search_path', lagproof.get_search_path($1::text::regclass), false)", table.SQL(),
	); err != nil {
		return err
	}
	return run(conn, &state)
}

// prepareTable precedes the first write to a damaged table. Without a key its rows are found by a scan, which
// an unreadable page would fail, so the table is rewritten at once.
func (s *storageRepairs) prepareTable(ctx context.Context, table *catalog.Table) error {
	if err := s.rebuildIndexes(ctx, table.Name); err != nil || len(table.KeyColumns) > 0 {
		return err
	}
	return s.finishTable(ctx, table.Name)
}

// rebuildIndexes removes the index entries that point to rows that storage lost. It blocks no writer.
func (s *storageRepairs) rebuildIndexes(ctx context.Context, table change.TableName) error {
	s.env.Logger.Info("rebuilding the indexes of a damaged table", "table", table.String())
	return s.runMaintenance(ctx, table, func(conn *pgx.Conn, state *storageState) error {
		err := postgres.ExecuteListed(ctx, conn, listReindexStatementsSQL, table.SQL())
		state.hasStaleIndexes = err != nil
		if isCausedByDamage(err) {
			err = nil
		}
		return cmp.Or(err, scrub.DropLeftoverIndexes(ctx, conn, table.SQL()))
	})
}

// finishTable does what the damaged rows prevented. Only a rewrite removes an unreadable page from the file.
func (s *storageRepairs) finishTable(ctx context.Context, table change.TableName) error {
	if s.getState(table).hasStaleIndexes {
		if err := s.rebuildIndexes(ctx, table); err != nil {
			return err
		}
	}
	if state := s.getState(table); state.hasStaleIndexes || !state.hasUnreadablePages {
		return nil
	}
	return s.runMaintenance(ctx, table, func(conn *pgx.Conn, state *storageState) error {
		err := scrub.RewriteTable(ctx, conn, table, int64(s.env.Config.Repair.MaxRewriteSize))
		if errors.Is(err, scrub.ErrTableTooLarge) {
			s.env.Logger.Error("a table with an unreadable page exceeds repair.max_rewrite_size; rewrite it by hand",
				"table", table.String(), "sql", "SET zero_damaged_pages = on; VACUUM FULL "+table.SQL())
			return nil
		}
		// The damaged rows of a later batch can still make the rewrite fail.
		state.hasUnreadablePages = err != nil
		if isCausedByDamage(err) {
			return nil
		}
		return err
	})
}
