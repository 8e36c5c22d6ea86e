package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// successor is the connection to a cutover's target that will replace a session's own.
type successor struct {
	server *server
	// state is what server has.
	state sessionState
	// isComplete is set if state is a whole read of the session, and the target has accepted all of it.
	isComplete bool
	// placeholderNames holds the statements of Parse messages that server has only as placeholders.
	placeholderNames map[string]bool
	// channelCheckCount is the session's transactionCount when it last had exactly state.channels.
	channelCheckCount uint64
	// hasUnnamed is set while server has state.unnamed.
	hasUnnamed bool
	// idleTimeout is the idle_session_timeout of server, or 0.
	idleTimeout time.Duration
}

// replayState changes the successor's state to that of a session of source. An error of the server is a *clientError.
func (n *successor) replayState(ctx context.Context, state sessionState, source *route) error {
	n.isComplete, n.hasUnnamed = false, false
	// The channels and statements are in the client_encoding that the settings select.
	var queries []string
	if state.settingsSQL != n.state.settingsSQL {
		queries = append(queries, state.settingsSQL)
	}
	queries = append(queries, formatChannelCommands("LISTEN", state.channels, n.state.channels)...)
	queries = append(queries, formatChannelCommands("UNLISTEN", n.state.channels, state.channels)...)
	if err := n.server.runQueries(ctx, queries...); err != nil {
		n.server.Close()
		return err
	}
	n.state.settingsSQL, n.state.channels, n.state.transactionCount =
		state.settingsSQL, state.channels, state.transactionCount
	n.state.unnamed, n.state.unnamedSetup, n.channelCheckCount = state.unnamed, state.unnamedSetup, state.transactionCount
	return n.replayStatements(ctx, state.statements, source)
}

func formatChannelCommands(command string, channels, excluded []string) (queries []string) {
	for _, channel := range channels {
		if _, isExcluded := slices.BinarySearch(excluded, channel); !isExcluded {
			queries = append(queries, command+" "+postgres.QuoteIdentifier(channel))
		}
	}
	return queries
}

func (n *successor) replayStatements(
	ctx context.Context, statements map[string]preparedStatement, source *route,
) error {
	var closes []pgproto3.Message
	for name, previous := range n.state.statements {
		if current, exists := statements[name]; !exists || !previous.isSame(current) {
			closes = append(closes, protocol.NewClose(name))
			delete(n.placeholderNames, name)
		}
	}
	var names []string
	batches := [][]byte{formatBatch(closes...)}
	for name, prepared := range statements {
		if prepared.isSame(n.state.statements[name]) {
			continue
		}
		messages, err := prepared.listCreationMessages(ctx, name, source, n.server.route)
		if err != nil {
			return err
		}
		names, batches = append(names, name), append(batches, formatWithSetup(prepared.setup, append(messages, protocol.NewDescribe(name))...)...)
	}
	if len(closes)+len(names) == 0 {
		n.isComplete = true
		return nil
	}
	replies, err := n.server.exchange(ctx, batches...)
	if err != nil {
		return err
	}
	n.state.statements, batches = statements, nil
	isComplete := true
	for index, name := range names {
		prepared, failure := statements[name], replies[1+2*index].Err
		if !prepared.isFromSQL && (failure != nil || prepared.failure != nil) {
			n.placeholderNames[name] = true
		}
		if failure != nil {
			batches = append(batches, formatBatch(prepared.newPlaceholder(name, failure)))
		}
		if failure != nil || prepared.failure == nil &&
			!hasSameColumns(ctx, prepared.columns, replies[1+2*index].Columns, source, n.server.route) {
			// The target may not have applied the statement's DDL yet, so the next replay tries again.
			statements[name], isComplete = preparedStatement{}, false
		}
	}
	_, err = n.server.exchange(ctx, batches...)
	n.isComplete = isComplete
	return err
}

// warmCaches plans every statement under the session's own settings. That can convert the literals of a statement with a
// setup again, so it then repeats the creation of those.
func (n *successor) warmCaches(ctx context.Context, source *route) {
	n.readIdleTimeout(ctx, protocol.FormatQuery(fence.WarmSessionSQL))
	statements, wasComplete := maps.Clone(n.state.statements), n.isComplete
	for name, prepared := range statements {
		if len(prepared.setup) > 0 {
			n.state.statements[name] = preparedStatement{}
		}
	}
	err := n.replayStatements(ctx, statements, source)
	n.isComplete = n.isComplete && wasComplete && err == nil
}

// listCreationMessages returns the messages that create the statement on a connection of target.
func (p preparedStatement) listCreationMessages(ctx context.Context, name string, source, target *route) ([]pgproto3.Message, error) {
	switch {
	case p.failure != nil:
		return []pgproto3.Message{p.newPlaceholder(name, p.failure)}, nil
	case p.isFromSQL:
		// sql is the whole query string, which may hold further statements.
		if sql := sqlscan.FindPrepare([]byte(p.sql), name); sql != nil {
			return listExecutionMessages(sqlscan.DeclareParameterTypes(sql, p.typeNames)), nil
		}
		return []pgproto3.Message{p.newPlaceholder(name, protocol.NewStatementError(pgerrcode.InvalidSQLStatementName,
			"its text is unknown"))}, nil
	}
	typeIDs, err := translateTypeIDs(ctx, p.typeIDs, source, target)
	return []pgproto3.Message{&pgproto3.Parse{Name: name, Query: p.sql, ParameterOIDs: typeIDs}}, err
}

// newPlaceholder returns the message that creates a statement whose execution fails. As on a direct connection, the
// session continues and the name stays in use. If a Parse message created the statement, its next use replaces the
// placeholder.
func (p preparedStatement) newPlaceholder(name string, cause *protocol.Error) *pgproto3.Parse {
	const textID = 25
	code := pgerrcode.InvalidSQLStatementName
	if p.isFromSQL {
		code = cause.Code
	}
	typeIDs := slices.Clone(p.typeIDs)
	for index, id := range typeIDs {
		if id >= protocol.FirstUserObjectID {
			typeIDs[index] = textID
		}
	}
	message := fmt.Sprintf("prepared statement %q was invalid when the primary changed: %s", name, cause.Message)
	body := fmt.Sprintf("BEGIN RAISE SQLSTATE '%s' USING MESSAGE = %s; END",
		code, postgres.QuoteLiteral(strings.ToValidUTF8(message, "?")))
	return &pgproto3.Parse{Name: name, Query: "DO " + postgres.QuoteLiteral(body), ParameterOIDs: typeIDs}
}

// replayUnnamed must be the last use of the successor, because each Query message destroys the unnamed statement.
// If the statement is no longer valid, its next use fails.
func (n *successor) replayUnnamed(ctx context.Context, source *route) error {
	var parse pgproto3.Parse
	if n.hasUnnamed || n.state.unnamed == "" || parse.Decode(wire.AppendParse(nil, "", n.state.unnamed)[wire.HeaderSize:]) != nil {
		return nil
	}
	var replies []protocol.Reply
	var err error
	if parse.ParameterOIDs, err = translateTypeIDs(ctx, parse.ParameterOIDs, source, n.server.route); err == nil {
		replies, err = n.server.exchange(ctx, formatWithSetup(n.state.unnamedSetup, &parse)...)
	}
	// The target may not have applied the statement's DDL yet.
	n.hasUnnamed = err == nil && findFailure(replies) == nil
	return err
}
