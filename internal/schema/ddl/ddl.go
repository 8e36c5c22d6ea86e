// Package ddl carries schema changes from the primary to the replicas.
//
// Event triggers on the primary emit each statement as a marker in the statement's own transaction,
// with the role and the settings that determine its meaning. The same transaction fences and
// publishes any new table. Replay runs the statement at the marker's position in the log. The logic
// is in the SQL files, because it has to run inside the application's transactions.
package ddl

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

var (
	//go:embed sql/statement.sql
	statementSQL string
	//go:embed sql/owner.sql
	ownerSQL string
	//go:embed sql/pinned_functions.sql
	pinnedFunctionsSQL string
	//go:embed sql/definitions.sql
	definitionsSQL string
	//go:embed sql/relink.sql
	relinkSQL string
	//go:embed sql/stale_views.sql
	staleViewsSQL string
	//go:embed sql/reconcile.sql
	reconcileSQL string
	//go:embed sql/deferred.sql
	deferredSQL string
	//go:embed sql/partial_copy.sql
	partialCopySQL string
	//go:embed sql/trial_replay.sql
	trialReplaySQL string
	//go:embed sql/side_effects.sql
	sideEffectsSQL string
	//go:embed sql/isolation.sql
	isolationSQL string
	//go:embed sql/edit.sql
	editSQL string
	//go:embed sql/resend.sql
	resendSQL string
	//go:embed sql/row_summaries.sql
	rowSummariesSQL string
	//go:embed sql/generated_names.sql
	generatedNamesSQL string
	//go:embed sql/index_builds.sql
	indexBuildsSQL string
	//go:embed sql/pending_indexes.sql
	pendingIndexesSQL string
	//go:embed sql/primary_only.sql
	primaryOnlySQL string
	//go:embed sql/stopped_sequences.sql
	stoppedSequencesSQL string
	//go:embed sql/dropped_objects.sql
	droppedObjectsSQL string
	//go:embed sql/capture.sql
	captureSQL string
	//go:embed sql/slot_gate.sql
	slotGateSQL string
	//go:embed sql/validation.sql
	validationSQL string
	//go:embed sql/replay.sql
	replaySQL string
	//go:embed sql/gateway_leases.sql
	gatewayLeasesSQL string
	//go:embed sql/selection.sql
	selectionSQL string
	//go:embed sql/reload.sql
	reloadSQL string
	//go:embed sql/unlogged.sql
	unloggedSQL string
)

// CreateTriggersSQL is the idempotent script that starts the capture of DDL. It needs the objects
// of BuildInstallSQL and the privilege to create event triggers.
//
//go:embed sql/triggers.sql
var CreateTriggersSQL string

// DropTriggersSQL undoes CreateTriggersSQL.
const DropTriggersSQL = `DROP EVENT TRIGGER IF EXISTS "!lagproof_ddl_2_capture", "!lagproof_ddl_1_session",
    lagproof_rewrite, "~lagproof_drop", lagproof_drop_index, lagproof_extension;
`

// BuildInstallSQL returns the idempotent script that creates this package's tables and functions.
// It needs the objects of package control.
func BuildInstallSQL() string {
	return catalog.ExpandSQL(strings.Join([]string{
		buildTableStatesFunction(), statementSQL, ownerSQL, relinkSQL, pinnedFunctionsSQL, definitionsSQL, staleViewsSQL,
		reconcileSQL, deferredSQL, isolationSQL, editSQL, sideEffectsSQL, resendSQL, rowSummariesSQL, generatedNamesSQL,
		indexBuildsSQL, pendingIndexesSQL, primaryOnlySQL, stoppedSequencesSQL, captureSQL, droppedObjectsSQL, replaySQL,
		partialCopySQL, trialReplaySQL, reloadSQL, gatewayLeasesSQL, slotGateSQL, selectionSQL, validationSQL, unloggedSQL,
	}, "\n"))
}

// Replay runs the statement of a change.MarkerDDL payload in the connection's open transaction. It
// does nothing if the copy already includes the statement. A statement that cannot succeed is
// recorded for LoadFailures, and is not an error. The caller must reload table definitions afterwards.
func Replay(ctx context.Context, connection *pgconn.PgConn, payload []byte) error {
	return executeReplay(ctx, connection, "SELECT lagproof.replay_on_any_rows($1, is_missed => false)", payload)
}

// ReplayMissed is Replay for a statement in a gap of the log.
func ReplayMissed(ctx context.Context, connection *pgconn.PgConn, payload []byte) error {
	return executeReplay(ctx, connection, "SELECT lagproof.replay_on_any_rows($1, is_missed => true)", payload)
}

func executeReplay(ctx context.Context, connection *pgconn.PgConn, sql string, payload []byte) error {
	_, err := connection.ExecParams(ctx, sql, [][]byte{payload}, nil, nil, nil).Close()
	if err != nil {
		return fmt.Errorf("replay DDL: %w", postgres.RedactError(err))
	}
	return nil
}

// ValidHistorySQL is a FROM item with the rows of lagproof.ddl_history that MarkDiscarded has not marked.
const ValidHistorySQL = `(SELECT * FROM lagproof.ddl_history AS history
	WHERE NOT EXISTS (SELECT FROM lagproof.discarded_ddl WHERE token = history.token)) AS valid_history`

// MarkDiscarded marks exactly those statements of the copy that primaryHistory lacks, so that no other copy receives them
// when this one becomes the primary. The copy's applier must have stopped before primaryHistory was read.
// The rows stay, because a restored primary can regain a statement, which must then not be replayed again.
func MarkDiscarded(ctx context.Context, connection *pgx.Conn, primaryHistory [][]byte) error {
	_, err := connection.Exec(ctx, `
		WITH discarded AS (
			SELECT token FROM lagproof.ddl_history
			EXCEPT SELECT (payload::jsonb ->> 'token')::uuid FROM unnest($1::text[]) AS payload
		), regained AS (DELETE FROM lagproof.discarded_ddl WHERE token NOT IN (TABLE discarded))
		INSERT INTO lagproof.discarded_ddl TABLE discarded ON CONFLICT DO NOTHING`, primaryHistory)
	if err != nil {
		return fmt.Errorf("write lagproof.discarded_ddl: %w", err)
	}
	return nil
}

// LoadHistory returns the payload of every captured statement that the copy includes, oldest first. It omits
// those that MarkDiscarded has marked.
func LoadHistory(ctx context.Context, querier postgres.Querier) ([][]byte, error) {
	rows, _ := querier.Query(ctx, "SELECT payload::text FROM "+ValidHistorySQL+" ORDER BY local_lsn")
	payloads, err := pgx.CollectRows(rows, pgx.RowTo[[]byte])
	if err != nil {
		return nil, fmt.Errorf("read lagproof.ddl_history: %w", err)
	}
	return payloads, nil
}

// RemoveStatements returns the payloads of history whose token is not in tokens.
func RemoveStatements(history [][]byte, tokens map[string]bool) (remaining [][]byte, err error) {
	for _, payload := range history {
		var statement struct {
			Token string `json:"token"`
		}
		if err := json.Unmarshal(payload, &statement); err != nil {
			return nil, fmt.Errorf("parse a payload of lagproof.ddl_history: %w", err)
		}
		if !tokens[statement.Token] {
			remaining = append(remaining, payload)
		}
	}
	return remaining, nil
}

// SaveHistory records that the copy includes the given statements, so that Replay skips them.
func SaveHistory(ctx context.Context, querier postgres.Querier, payloads [][]byte) error {
	_, err := querier.Exec(ctx, `
		INSERT INTO lagproof.ddl_history (token, payload)
		SELECT (payload ->> 'token')::uuid, payload FROM unnest($1::text[]::jsonb[]) AS payload`, payloads)
	if err != nil {
		return fmt.Errorf("write lagproof.ddl_history: %w", err)
	}
	return nil
}

// Failure is a captured statement that failed on one copy.
type Failure struct {
	// ID is the key of its row in lagproof.ddl_failure.
	ID      int64
	Tag     string
	Objects []string
	Error   string
}

// LoadFailures returns the copy's failed statements, oldest first.
func LoadFailures(ctx context.Context, querier postgres.Querier) ([]Failure, error) {
	rows, _ := querier.Query(
		ctx, "SELECT id, payload ->> 'tag', payload -> 'objects', error FROM lagproof.ddl_failure ORDER BY id",
	)
	failures, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Failure])
	if err != nil {
		return nil, fmt.Errorf("read lagproof.ddl_failure: %w", err)
	}
	return failures, nil
}
