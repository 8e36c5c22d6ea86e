package fence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// ListSubscriptions returns the quoted names of the database's enabled subscriptions, which fire no statement trigger
// and therefore write through the fence.
func ListSubscriptions(ctx context.Context, querier postgres.Querier) ([]string, error) {
	rows, _ := querier.Query(ctx, `
		SELECT quote_ident(subname) FROM pg_subscription
		WHERE subenabled AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database()) ORDER BY 1`)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("list the subscriptions: %w", err)
	}
	return names, nil
}

// PreparedTransaction is a row of pg_prepared_xacts. No trigger fires for its commit.
type PreparedTransaction struct{ GID, Owner string }

// ListPreparedTransactions returns those of the database.
func ListPreparedTransactions(ctx context.Context, querier postgres.Querier) ([]PreparedTransaction, error) {
	rows, _ := querier.Query(ctx, `
		SELECT gid, coalesce(owner, current_user)::text FROM pg_prepared_xacts
		WHERE database = current_database() ORDER BY prepared`)
	transactions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[PreparedTransaction])
	if err != nil {
		return nil, fmt.Errorf("list the prepared transactions: %w", err)
	}
	return transactions, nil
}

// EndBypasses ends what could still write to a primary after RevokeEpoch: it rolls back the prepared transactions and
// disables the subscriptions. It passes each statement that succeeded to report, and continues after one that failed.
func EndBypasses(ctx context.Context, database postgres.Database, report func(statement string)) error {
	connection, err := postgres.Connect(ctx, database, "cutover")
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	// A lost site may have returned without its standby.
	if _, err := connection.Exec(ctx, "SET synchronous_commit = local"); err != nil {
		return err
	}
	transactions, transactionsError := ListPreparedTransactions(ctx, connection)
	subscriptions, subscriptionsError := ListSubscriptions(ctx, connection)
	failures := []error{transactionsError, subscriptionsError}
	runStatement := func(role, statement string) {
		_, err := connection.Exec(ctx, "SELECT set_config('role', $1, false)", role)
		if err == nil {
			_, err = connection.Exec(ctx, statement)
		}
		if err == nil {
			report(statement)
		} else if postgres.GetSQLState(err) != pgerrcode.UndefinedObject {
			failures = append(failures, fmt.Errorf("%s: %w", statement, err))
		}
	}
	for _, transaction := range transactions {
		runStatement(transaction.Owner, "ROLLBACK PREPARED "+postgres.QuoteLiteral(transaction.GID))
	}
	for _, name := range subscriptions {
		runStatement("none", "ALTER SUBSCRIPTION "+name+" DISABLE")
	}
	return errors.Join(failures...)
}
