package reconcile

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

// DROP INDEX CONCURRENTLY stops enforcing a unique index one transaction before its marker, or without any marker if it
// is interrupted. It must be the first write of its transaction, so no event trigger can announce it. A replica therefore
// asks the primary before it takes a duplicate for its own fault.

const indexStateEndpoint rpc.Endpoint[change.TableName, indexState] = "/schema/index-state"

const droppedIndexError = "the index was dropped for a duplicate while the primary was lost, " +
	"which may have been dropping it too"

// indexState is the primary's evidence that it has stopped enforcing an index, from one snapshot.
type indexState struct {
	// IsBeingDropped is true if the index exists and receives no entries.
	IsBeingDropped bool `json:"is_being_dropped"`
	// DropTokens identify the captured statements that dropped an index of this name.
	DropTokens []string `json:"drop_tokens"`
}

func loadIndexState(ctx context.Context, connection *pgx.Conn, index change.TableName) (state indexState, err error) {
	err = connection.QueryRow(ctx, `
		SELECT EXISTS (
				SELECT FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
				WHERE nspname = $1::text AND relname = $2::text AND NOT indisready),
			ARRAY(
				SELECT token::text FROM lagproof.ddl_history
				WHERE replace(payload ->> 'statement', '"', '') = replace(format('DROP INDEX IF EXISTS %s.%s', $1, $2), '"', ''))`,
		index.Schema, index.Table).Scan(&state.IsBeingDropped, &state.DropTokens)
	return state, err
}

// droppableIndexSQL returns, if DROP INDEX CONCURRENTLY could drop index $1, the payload that creates it again.
const droppableIndexSQL = `
	SELECT jsonb_build_object('token', gen_random_uuid(), 'tag', 'CREATE INDEX', 'objects', ARRAY[$1::text],
		'statement', pg_get_indexdef(indexrelid), 'role', pg_get_userbyid(relowner),
		'settings', jsonb_build_object('search_path', lagproof.get_search_path(indrelid)))::text
	FROM pg_index JOIN pg_class ON oid = indexrelid
	WHERE indexrelid = to_regclass($1) AND NOT relispartition AND NOT indisreplident
	  AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid)`

// DropReleasedIndex drops a unique index in the open transaction of connection if the primary may not have enforced it
// for a row that the log has delivered. It fails while the primary does not answer, except during a promotion. It then
// keeps both rows, and records the index as a failed statement.
func DropReleasedIndex(
	ctx context.Context, environment *host.Environment, connection *pgx.Conn, index change.TableName,
) (isDropped bool, err error) {
	if topology, _ := environment.Topology.Get(); topology.IsPromoting() {
		return DropAndRecordIndex(ctx, connection, index)
	}
	return dropIndexIf(ctx, connection, index, func(string) (bool, error) {
		return askIfIndexIsReleased(ctx, environment, connection, index)
	})
}

// DropAndRecordIndex is DropReleasedIndex if the server that wrote the log is lost.
func DropAndRecordIndex(ctx context.Context, connection *pgx.Conn, index change.TableName) (isDropped bool, err error) {
	return dropIndexIf(ctx, connection, index, func(creationPayload string) (bool, error) {
		_, err := connection.Exec(ctx, "INSERT INTO lagproof.ddl_failure (error, payload) VALUES ($1, $2::text::jsonb)",
			droppedIndexError, creationPayload)
		return true, err
	})
}

// ForgetDroppedIndexes deletes the records of DropAndRecordIndex whose index a statement of the log has dropped too.
func ForgetDroppedIndexes(ctx context.Context, connection *pgx.Conn) error {
	_, err := connection.Exec(ctx, `
		DELETE FROM lagproof.ddl_failure AS failure USING lagproof.ddl_history AS history
		WHERE error = $1 AND replace(history.payload ->> 'statement', '"', '')
			= replace('DROP INDEX IF EXISTS ' || (failure.payload #>> '{objects,0}'), '"', '')`, droppedIndexError)
	return err
}

func dropIndexIf(
	ctx context.Context, connection *pgx.Conn, index change.TableName, checkReleased func(creationPayload string) (bool, error),
) (isDropped bool, err error) {
	var creationPayload string
	err = connection.QueryRow(ctx, droppableIndexSQL, index.SQL()).Scan(&creationPayload)
	if errors.Is(err, pgx.ErrNoRows) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read the definition of index %s: %w", index, err)
	}
	isReleased, err := checkReleased(creationPayload)
	if err == nil && isReleased {
		_, err = connection.Exec(ctx, "DROP INDEX "+index.SQL())
	}
	if err != nil {
		return false, fmt.Errorf("resolve a duplicate in index %s: %w", index, err)
	}
	return isReleased, nil
}

func askIfIndexIsReleased(
	ctx context.Context, environment *host.Environment, connection *pgx.Conn, index change.TableName,
) (isReleased bool, err error) {
	state, err := agent.CallPrimary(ctx, environment, indexStateEndpoint, index)
	if err != nil || state.IsBeingDropped {
		return err == nil, err
	}
	err = connection.QueryRow(ctx,
		"SELECT EXISTS (SELECT unnest($1::text[])::uuid EXCEPT SELECT token FROM lagproof.ddl_history)",
		state.DropTokens).Scan(&isReleased)
	return isReleased, err
}
