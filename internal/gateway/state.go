package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

const (
	// moveBlockersSQL names the state that cannot be recreated, other than advisory locks. The kind suspect
	// calls for findTemporaryPreparation.
	moveBlockersSQL = `SELECT 'blocker', 'a cursor WITH HOLD', '', '', '' WHERE EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)
		UNION ALL SELECT 'blocker', 'temporary objects', '', '', '' WHERE ` + protocol.TemporaryObjectsSQL + `
		UNION ALL SELECT 'suspect', '', '', '', '' WHERE pg_catalog.pg_my_temp_schema() <> 0
			AND EXISTS (SELECT FROM pg_catalog.pg_prepared_statement() WHERE from_sql)`
	channelsSQL   = "SELECT 'channel', name, '', '', '' FROM pg_catalog.pg_listening_channels() AS name"
	statementsSQL = `SELECT CASE WHEN from_sql THEN 'PREPARE' ELSE 'Parse' END, name, statement,
			pg_catalog.array_to_string(parameter_types::pg_catalog.oid[], ' '), EXTRACT(epoch FROM prepare_time)::pg_catalog.text
		FROM pg_catalog.pg_prepared_statement() WHERE NOT pg_catalog.starts_with(name, '` + protocol.InternalName + `')
		UNION ALL SELECT 'types', name, pg_catalog.array_to_string(parameter_types, ','), '', ''
		FROM pg_catalog.pg_prepared_statement() WHERE from_sql`
	advisoryLockMoveBlocker = "a session advisory lock"
)

// errCursorRequired defers the Parse of a statement to its next use.
var errCursorRequired = protocol.NewStatementError(pgerrcode.InvalidCursorName, "it may need an open cursor")

// sessionState is what one read of an idle session found. Text is in the session's client_encoding.
type sessionState struct {
	settingsSQL string
	// channels is sorted.
	channels   []string
	statements map[string]preparedStatement
	// unnamed is the definition of the unnamed statement, or is empty.
	unnamed      string
	unnamedSetup []string
	// moveBlockers names the state that cannot move.
	moveBlockers []string
	// transactionCount is the session's at the time of the read.
	transactionCount uint64
}

// preparedStatement is a row of pg_prepared_statements.
type preparedStatement struct {
	sql       string
	isFromSQL bool
	typeIDs   []uint32
	// typeNames lists the same types for PREPARE, if isFromSQL.
	typeNames string
	// preparedAt distinguishes statements with the same name.
	preparedAt string
	// setup assigns the settings under which the statement was prepared.
	setup []string
	// columns describes the result on the session's own connection.
	columns []protocol.ResultColumn
	// failure is set if DDL has invalidated the statement.
	failure *protocol.Error
}

// claimServer calls use with the server connection of a session-mode session, between two of its transactions.
// waitContext bounds only the wait for the open transaction.
func (s *session) claimServer(waitContext context.Context, use func(*server) error) error {
	defer context.AfterFunc(waitContext, func() { s.runLocked(s.changed.Broadcast) })()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.changed.Broadcast()
	s.claimCount++
	defer func() { s.claimCount-- }()
	for !s.isTerminated && (s.permit != nil || s.isClaimed) {
		if waitContext.Err() != nil {
			return errSessionBusy
		}
		s.changed.Wait()
	}
	if err := s.getCauseLocked(); err != nil {
		return err
	}
	if s.socket.HasBacklog() {
		// The server's handler reads no response until the client has read its notifications.
		return errSessionBusy
	}
	s.isClaimed = true
	defer func() { s.isClaimed = false }()
	attached := s.server
	return s.runUnlocked(func() error { return use(attached) })
}

// readState reads a claimed session. known holds the statements that an earlier read has validated.
func (s *session) readState(attached *server, known map[string]preparedStatement) (state sessionState, err error) {
	catalogNames, err := attached.route.copy.ReadSettingNames(s.ctx, time.Time{})
	if err != nil && catalogNames == nil {
		return state, err
	}
	// The scanner knows forms of set_config that the pattern of ReadSettingNames does not.
	catalogNames = slices.Concat(catalogNames, s.endpoint.functionEffects.Load().SettingNames)
	var query settingNames
	s.runLocked(func() {
		query, state.transactionCount = s.listSettingNamesLocked(catalogNames), s.transactionCount
		if unnamed := s.machine.Statements.Confirmed[""]; unnamed != nil && !unnamed.HasDroppedType &&
			unnamed.HasSameTokens(s.getSyntaxLocked()) {
			state.unnamed, state.unnamedSetup = formatDefinition(unnamed, &s.types), unnamed.FormatSetup(&s.machine.Statements)
		}
	})
	rows, err := attached.queryRows(s.ctx,
		strings.Join([]string{query.buildQuery(), channelsSQL, statementsSQL, moveBlockersSQL}, " UNION ALL "))
	if failure := protocol.FindError(err); failure != nil {
		rows = [][]string{{"blocker", fmt.Sprintf("state that the gateway cannot read (%s)", failure.Message)}}
	} else if err != nil {
		return state, err
	}
	state.settingsSQL, state.channels = s.parseSettings(rows, query, attached.route).formatReplacement(), selectNames(rows, "channel")
	if state.moveBlockers, err = s.recordMoveBlockers(attached, rows); err != nil {
		return state, err
	}
	state.statements = parseStatements(rows)
	s.runLocked(func() { s.addSetupsLocked(state.statements) })
	return state, validateStatements(s.ctx, attached, state.statements, known)
}

// addSetupsLocked adds to statements what only the gateway knows about them.
func (s *session) addSetupsLocked(statements map[string]preparedStatement) {
	for name, prepared := range statements {
		if parsed := s.machine.Statements.Confirmed[name]; parsed == nil {
			prepared.setup = s.machine.Statements.Setups[name]
		} else if parsed.HasSameTokens(protocol.TextSyntax{
			ClientEncoding: parsed.Syntax.ClientEncoding, HasBackslashEscapes: s.observations.hasBackslashEscapes,
		}) {
			// The server has converted the text to the current encoding.
			prepared.setup = parsed.FormatSetup(&s.machine.Statements)
		} else {
			prepared.failure = errSyntaxChanged
		}
		statements[name] = prepared
	}
}

// selectNames returns the sorted second column of the rows of kind.
func selectNames(rows [][]string, kind string) (names []string) {
	for _, row := range rows {
		if row[0] == kind {
			names = append(names, row[1])
		}
	}
	slices.Sort(names)
	return names
}

// recordMoveBlockers completes the rows of moveBlockersSQL, and stores the result for the gateway's status.
func (s *session) recordMoveBlockers(attached *server, rows [][]string) ([]string, error) {
	moveBlockers := selectNames(rows, "blocker")
	if len(moveBlockers) == 0 && len(selectNames(rows, "suspect")) > 0 {
		var err error
		if moveBlockers, err = s.findTemporaryPreparation(attached); err != nil {
			return nil, err
		}
	}
	var idleSince time.Time
	s.runLocked(func() { idleSince = s.transactionEndTime })
	holders, err := attached.route.copy.ListAdvisoryLockHolders(s.ctx, idleSince)
	if err != nil {
		return nil, fmt.Errorf("list advisory locks: %w", err)
	}
	if _, isHolder := slices.BinarySearch(holders, attached.Key.ProcessID); isHolder && !idleSince.IsZero() {
		moveBlockers = append(moveBlockers, advisoryLockMoveBlocker)
	}
	s.runLocked(func() {
		if s.observations.hiddenState != "" {
			moveBlockers = append(moveBlockers, s.observations.hiddenState)
		}
		s.observations.moveBlockers, s.observations.mayBeUnmovable = moveBlockers, false
		s.observations.inspectedCount = s.transactionCount
	})
	return moveBlockers, nil
}

func parseStatements(rows [][]string) map[string]preparedStatement {
	statements, typeNames := map[string]preparedStatement{}, map[string]string{}
	for _, row := range rows {
		if row[0] == "types" {
			typeNames[row[1]] = row[2]
		}
	}
	for _, row := range rows {
		if row[0] != "PREPARE" && row[0] != "Parse" {
			continue
		}
		parsed := preparedStatement{sql: row[2], isFromSQL: row[0] == "PREPARE", preparedAt: row[4]}
		for text := range strings.FieldsSeq(row[3]) {
			id, _ := strconv.ParseUint(text, 10, 32)
			parsed.typeIDs = append(parsed.typeIDs, uint32(id))
		}
		parsed.typeIDs, parsed.typeNames = limitParameterTypes(parsed.typeIDs), typeNames[row[1]]
		statements[row[1]] = parsed
	}
	return statements
}

// validateStatements sets the failure of each new statement that the server can no longer describe. Parsing it again
// could otherwise give rows of other types than the client expects.
func validateStatements(ctx context.Context, attached *server, statements, known map[string]preparedStatement) error {
	var names []string
	for name, prepared := range statements {
		if !prepared.isFromSQL && sqlscan.MayFetch([]byte(prepared.sql)) {
			// PostgreSQL crashes on Describe of a FETCH whose cursor has been closed since its Parse.
			prepared.failure = errCursorRequired
			statements[name] = prepared
		} else if prepared.failure == nil && !prepared.isSame(known[name]) {
			names = append(names, name)
		} else {
			prepared.columns = known[name].columns
			statements[name] = prepared
		}
	}
	for len(names) > 0 {
		var batches [][]byte
		for _, name := range names {
			batches = append(batches, formatWithSetup(statements[name].setup, protocol.NewDescribe(name))...)
		}
		replies, err := attached.exchange(ctx, batches...)
		if err != nil {
			return err
		}
		var retriedNames []string
		for index, name := range names {
			validated := statements[name]
			validated.columns = replies[2*index].Columns
			// The session may since have used the statement under another search_path or role.
			if validated.failure = replies[2*index].Err; validated.failure != nil && validated.isFromSQL && len(validated.setup) > 0 {
				validated.setup, retriedNames = nil, append(retriedNames, name)
			}
			statements[name] = validated
		}
		names = retriedNames
	}
	return nil
}

func (p preparedStatement) isSame(other preparedStatement) bool {
	return p.preparedAt == other.preparedAt && p.sql == other.sql && (p.isFromSQL || slices.Equal(p.setup, other.setup))
}

var errSessionBusy = errors.New("the session has an open transaction or unread output")
