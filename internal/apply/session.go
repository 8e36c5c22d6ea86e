package apply

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// The planner settings of a transaction. Statements on a table with a key are planned once, as index
// lookups driven by the input rows, whatever the statistics say. A table without a key is scanned once.
var (
	useLookupPlansSQL  = formatPlannerSettings("off", "on", "force_generic_plan")
	useScanPlansSQL    = formatPlannerSettings("on", "off", "force_custom_plan")
	useDefaultPlansSQL = formatPlannerSettings("on", "on", "auto")
)

func formatPlannerSettings(enableScans, enableNestedLoops, planCacheMode string) string {
	return fmt.Sprintf(`
		SELECT set_config(name, setting, true) FROM (VALUES
			('enable_seqscan', '%[1]s'), ('enable_bitmapscan', '%[1]s'), ('enable_hashjoin', '%[1]s'), ('enable_mergejoin', '%[1]s'),
			('enable_nestloop', '%[2]s'), ('plan_cache_mode', '%[3]s')) AS settings (name, setting)`,
		enableScans, enableNestedLoops, planCacheMode)
}

// Connect opens a connection for writing replicated rows. It fires no trigger or foreign key
// action, and its commits become visible only once the synchronous standby has them, so a failover undoes none.
func Connect(ctx context.Context, database postgres.Database, component string) (*pgx.Conn, error) {
	config, err := postgres.ParseConfig(database, component)
	if err != nil {
		return nil, err
	}
	config.AfterConnect = configureWriter
	return pgx.ConnectConfig(ctx, config)
}

// RowCounts describes the effect of writes.
type RowCounts struct {
	// Written counts the rows inserted, updated or deleted, after coalescing.
	Written int64 `json:"written"`
	// Missing counts the updates and deletes that found no row.
	Missing int64 `json:"missing"`
	// Quarantined counts the rows saved to lagproof.quarantine.
	Quarantined int64 `json:"quarantined"`
}

// Add increases c by other.
func (c *RowCounts) Add(other RowCounts) {
	c.Written += other.Written
	c.Missing += other.Missing
	c.Quarantined += other.Quarantined
}

// statement is one SQL statement with its input: parameters, or copyData for a COPY.
type statement struct {
	table      *table
	sql        string
	parameters [][]byte
	copyData   []byte
	// singleRowSQL, if set, has the effect of sql when it is executed for each row of parameters in turn.
	singleRowSQL string
	// expectedRowCount is the number of rows that the statement writes on a copy that has not diverged.
	expectedRowCount int
	isQuarantine     bool
	// clearsKeys marks a delete by key, after which the key is as in the log whether or not it had a row.
	clearsKeys bool
	// readResult, if set, receives the binary form of the single value that an execution returns, and the index of
	// the first input row of that execution.
	readResult func(firstRowIndex int, result []byte)
}

func (s *statement) getInputSize() int {
	byteCount := len(s.copyData)
	for _, parameter := range s.parameters {
		byteCount += len(parameter)
	}
	return byteCount
}

// countRows interprets the result of executed, and extends deviatedTables.
func (s *session) countRows(executed *statement, affectedCount int64) (counts RowCounts) {
	if executed.isQuarantine {
		counts.Quarantined = affectedCount
	} else if executed.expectedRowCount > 0 {
		counts = RowCounts{Written: affectedCount, Missing: max(int64(executed.expectedRowCount)-affectedCount, 0)}
	}
	if counts.Missing+counts.Quarantined > 0 && !executed.clearsKeys {
		s.addDeviatedTable(executed.table)
	}
	return counts
}

func (s *session) addDeviatedTable(target *table) {
	if !slices.Contains(s.deviatedTables, target.Name) {
		s.deviatedTables = append(s.deviatedTables, target.Name)
	}
}

// statementError identifies the statement that failed.
type statementError struct {
	statement *statement
	cause     error
}

func (e *statementError) Error() string {
	return fmt.Sprintf("write table %s: %v", e.statement.table.Name, postgres.RedactError(e.cause))
}

func (e *statementError) Unwrap() error { return e.cause }

// GetDamagedTable returns the table whose write failed with an internal error, as it does on an unreadable
// page. It returns the zero value for any other error.
func GetDamagedTable(err error) change.TableName {
	failed, isFound := errors.AsType[*statementError](err)
	if isFound && pgerrcode.IsInternalError(postgres.GetSQLState(err)) && !postgres.IsLibraryError(err) {
		return failed.statement.table.Name
	}
	return change.TableName{}
}

// session executes statements on one connection.
type session struct {
	conn *pgx.Conn
	// preparedNames maps the text of each prepared statement to its name.
	preparedNames map[string]string
	// singleRowCounts has, by statement.sql, the rows that were executed singly because that was not prepared.
	singleRowCounts map[string]int
	// missCount is the number of statements that have found preparedNames full.
	missCount int
	arbiter   indexArbiter
	// partialCopy is Options.PartialCopy.
	partialCopy PartialCopy
	// deviatedTables are those in which the open transaction has skipped, rejected or evicted a row.
	deviatedTables []change.TableName
}

func newSession(conn *pgx.Conn) *session {
	return &session{conn: conn, preparedNames: map[string]string{}, singleRowCounts: map[string]int{}}
}

func (s *session) executeSQL(ctx context.Context, sql string) error {
	return s.conn.PgConn().Exec(ctx, sql).Close()
}

// executeStatements runs statements in order. Consecutive statements other than COPY share one round trip.
func (s *session) executeStatements(ctx context.Context, statements []*statement) (RowCounts, error) {
	var counts RowCounts
	for len(statements) > 0 {
		copyIndex := slices.IndexFunc(statements, func(candidate *statement) bool { return candidate.copyData != nil })
		if copyIndex < 0 {
			err := s.executePrepared(ctx, statements, &counts)
			return counts, err
		}
		if err := s.executePrepared(ctx, statements[:copyIndex], &counts); err != nil {
			return counts, err
		}
		copyStatement := statements[copyIndex]
		tag, err := s.conn.PgConn().CopyFrom(ctx, bytes.NewReader(copyStatement.copyData), copyStatement.sql)
		if err != nil {
			return counts, &statementError{copyStatement, err}
		}
		counts.Add(s.countRows(copyStatement, tag.RowsAffected()))
		statements = statements[copyIndex+1:]
	}
	return counts, nil
}

// isRowViolation reports whether the server refused a row: it violates a constraint, makes a constraint's
// function raise an exception, or has an invalid value, as a damaged row of the primary can.
func isRowViolation(err error) bool {
	code := postgres.GetSQLState(err)
	return pgerrcode.IsIntegrityConstraintViolation(code) || pgerrcode.IsDataException(code) ||
		pgerrcode.IsPLpgSQLError(code) || isUnresolvedName(err)
}

// objectNameTypePattern matches the types whose input is the name of an object. It omits regrole, because role
// synchronization creates a missing role within seconds.
var objectNameTypePattern = regexp.MustCompile(
	`^reg(class|proc|procedure|oper|operator|type|namespace|config|dictionary|collation)(\[\])?$`,
)

// isUnresolvedName reports whether a regclass or similar value names no single object here, such as a temporary table
// of the primary or an overloaded function. An error about a name in the statement itself has a position.
func isUnresolvedName(err error) bool {
	failed, isStatementError := errors.AsType[*statementError](err)
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isStatementError || !isServerError || serverError.Position != 0 || serverError.InternalPosition != 0 {
		return false
	}
	switch serverError.Code {
	case pgerrcode.UndefinedTable, pgerrcode.UndefinedObject, pgerrcode.UndefinedFunction, pgerrcode.AmbiguousFunction,
		pgerrcode.InvalidSchemaName:
		return slices.ContainsFunc(failed.statement.table.columns, func(column catalog.Column) bool {
			return objectNameTypePattern.MatchString(column.SQLType)
		})
	}
	return false
}

// tryStatements runs statements under a savepoint. If one has a row violation, it undoes all of
// them and returns that violation, and the transaction remains usable. After an error it must be rolled back.
func (s *session) tryStatements(
	ctx context.Context, statements []*statement,
) (counts RowCounts, violation *statementError, err error) {
	violation, err = s.tryInSavepoint(ctx, func() (err error) {
		counts, err = s.executeStatements(ctx, statements)
		return err
	})
	switch {
	case violation == nil:
		return counts, nil, err
	case isCheckFailure(violation):
		return s.retryWithoutChecks(ctx, statements, violation)
	default:
		return RowCounts{}, violation, nil
	}
}

// tryInSavepoint undoes execute if the server refuses one of its rows or probes, and then returns that violation.
func (s *session) tryInSavepoint(ctx context.Context, execute func() error) (violation *statementError, err error) {
	if err := s.executeSQL(ctx, "SAVEPOINT attempt"); err != nil {
		return nil, err
	}
	deviatedCount := len(s.deviatedTables)
	if err = execute(); err == nil {
		return nil, s.executeSQL(ctx, "RELEASE attempt")
	}
	if !isRowViolation(err) && !isCheckFailure(err) && !isProbeFailure(err) || !errors.As(err, &violation) {
		return nil, err
	}
	s.deviatedTables = s.deviatedTables[:deviatedCount]
	if err := s.executeSQL(ctx, "ROLLBACK TO attempt; RELEASE attempt"); err != nil {
		return nil, err
	}
	return violation, nil
}

// isCheckFailure reports whether a check constraint can have caused err: by its result, by a RAISE,
// or by reading a setting that only the application's sessions have.
func isCheckFailure(err error) bool {
	code := postgres.GetSQLState(err)
	return code == pgerrcode.CheckViolation || code == pgerrcode.UndefinedObject || pgerrcode.IsPLpgSQLError(code)
}

// retryWithoutChecks repeats tryStatements without the check constraints of the table that failed, if one of them
// depends on more than the row or is NOT VALID. The primary accepted the row at another time, with other settings and
// other rows around it.
func (s *session) retryWithoutChecks(
	ctx context.Context, statements []*statement, failure *statementError,
) (RowCounts, *statementError, error) {
	name := failure.statement.table.Name
	var checkCount int
	if err := s.conn.QueryRow(
		ctx, "SELECT lagproof.suspend_checks($1::text::regclass)", name.SQL(),
	).Scan(&checkCount); err != nil {
		return RowCounts{}, nil, fmt.Errorf("suspend the check constraints of table %s: %w", name, err)
	}
	if checkCount == 0 {
		if isRowViolation(failure) {
			return RowCounts{}, failure, nil
		}
		return RowCounts{}, nil, failure
	}
	counts, violation, err := s.tryStatements(ctx, statements)
	if err == nil {
		_, err = s.conn.Exec(ctx, "SELECT lagproof.restore_checks($1::text::regclass, $2)", name.SQL(), checkCount)
	}
	return counts, violation, err
}
