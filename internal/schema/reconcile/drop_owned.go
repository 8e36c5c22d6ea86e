package reconcile

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/inventory"
)

// The marker of a DROP OWNED from release fe3df62 or earlier does not say what the statement dropped, so its replay
// fails. Once a replica has every other statement of the primary, the primary's inventory shows which objects remain.

// unlistedDropSQL returns the oldest failed statement and the size of the history, if every failed statement is such a
// DROP OWNED. Another failure could explain why the primary lacks a name.
const unlistedDropSQL = `
	SELECT min(id), (SELECT count(*) FROM lagproof.ddl_history) FROM lagproof.ddl_failure
	HAVING bool_and(payload ->> 'tag' = 'DROP OWNED' AND NOT payload ? 'dropped_objects'
			AND (payload ->> 'token')::uuid NOT IN (SELECT token FROM lagproof.discarded_ddl))
		AND NOT EXISTS (SELECT FROM lagproof.schema_restore WHERE is_loading)`

// replayUnrestrictedSQL relies on lagproof.get_expected_drops, for which an empty text restricts nothing.
const replayUnrestrictedSQL = `
	SELECT lagproof.execute_captured_statement(payload || '{"dropped_objects": ""}') FROM lagproof.ddl_failure WHERE id = $1`

var ownerPattern = regexp.MustCompile(`\bowner=(\S+)`)

var errDropsRemainingObject = errors.New("it would drop an object that the primary has")

// RetryUnlistedDrop replays the statement of unlistedDropSQL, after any REASSIGN OWNED that preceded it on the primary.
// It changes nothing while the copy is behind in DDL, or if the replay would drop an object that the primary has.
func RetryUnlistedDrop(ctx context.Context, environment *host.Environment, connection *pgx.Conn) error {
	var failureID, historySize int64
	err := connection.QueryRow(ctx, unlistedDropSQL).Scan(&failureID, &historySize)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read lagproof.ddl_failure: %w", err)
	}
	primary, err := agent.CallPrimary(ctx, environment, inventory.Endpoint,
		inventory.Request{LockTimeout: environment.Config.Schema.LockTimeout})
	if err != nil {
		return err
	}
	history, err := FetchHistory(ctx, environment)
	if err != nil {
		return err
	}
	options := pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL statement_timeout = '30s'; " +
		"LOCK TABLE lagproof.ddl_history IN SHARE MODE"}
	return pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
		var hasSameHistory bool
		err := transaction.QueryRow(ctx, `
			SELECT count(*) = $1 AND NOT EXISTS (
				SELECT (unnest($2::text[])::jsonb ->> 'token')::uuid EXCEPT SELECT token FROM `+ddl.ValidHistorySQL+`)
			FROM lagproof.ddl_history`, historySize, history).Scan(&hasSameHistory)
		if err != nil || !hasSameHistory {
			return err
		}
		reassignments, err := tryDropOwned(ctx, transaction, failureID, primary, "")
		if errors.Is(err, errDropsRemainingObject) && len(reassignments) == 1 {
			for reassignSQL := range reassignments {
				_, err = tryDropOwned(ctx, transaction, failureID, primary, reassignSQL)
			}
		}
		if err == nil {
			_, err = transaction.Exec(ctx, "DELETE FROM lagproof.ddl_failure WHERE id = $1", failureID)
		}
		return err
	})
}

// tryDropOwned runs reassignSQL and the failed statement under a savepoint. If that drops an object of primary, it
// returns errDropsRemainingObject and the REASSIGN OWNED statements that would give such objects the primary's owner.
func tryDropOwned(
	ctx context.Context, transaction pgx.Tx, failureID int64, primary inventory.Inventory, reassignSQL string,
) (reassignments map[string]bool, err error) {
	reassignments = map[string]bool{}
	err = pgx.BeginFunc(ctx, transaction, func(savepoint pgx.Tx) (result error) {
		var before, after inventory.Inventory
		if err := before.ReadObjects(ctx, savepoint); err != nil {
			return err
		}
		if _, err := savepoint.Exec(ctx, reassignSQL); err != nil {
			return err
		}
		if _, err := savepoint.Exec(ctx, replayUnrestrictedSQL, failureID); err != nil {
			return postgres.RedactError(err)
		}
		if err := after.ReadObjects(ctx, savepoint); err != nil {
			return err
		}
		for name, own := range before.Objects {
			expected, isExpected := primary.Objects[name]
			if _, remains := after.Objects[name]; remains || !isExpected {
				continue
			}
			result = errDropsRemainingObject
			owner, successor := ownerPattern.FindSubmatch(own.Properties), ownerPattern.FindSubmatch(expected.Properties)
			if owner != nil && successor != nil && string(owner[1]) != string(successor[1]) {
				reassignments[fmt.Sprintf("SELECT lagproof.reassign_local_objects(%s, %s)",
					postgres.QuoteLiteral(string(owner[1])), postgres.QuoteLiteral(string(successor[1])))] = true
			}
		}
		return result
	})
	return reassignments, err
}
