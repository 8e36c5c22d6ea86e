package schema

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const clusteredIndexesSQL = `
	SELECT indexrelid, indrelid FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE indisclustered AND ` + catalog.UserSchemaCondition

// clusteringStatementsSQL returns the statements after which exactly the indexes in $1 are marked as clustered.
const clusteringStatementsSQL = `
	WITH expected AS (SELECT pg_index.* FROM unnest($1::text[]) AS name JOIN pg_index ON indexrelid = to_regclass(name))
	SELECT format('ALTER TABLE ONLY %s CLUSTER ON %I', indrelid::regclass, relname) FROM expected JOIN pg_class ON oid = indexrelid WHERE NOT indisclustered
	UNION ALL
	SELECT format('ALTER TABLE ONLY %s SET WITHOUT CLUSTER', indrelid::regclass) FROM (` + clusteredIndexesSQL +
	`) AS marked
	WHERE indrelid NOT IN (SELECT indrelid FROM expected)`

// clusteringLockTimeout is short because a busy table is tried again by the next call.
const clusteringLockTimeout = time.Millisecond

func listClusteredIndexes(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	rows, _ := connection.Query(ctx, "SELECT indexrelid::regclass::text FROM ("+clusteredIndexesSQL+") AS marked")
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// synchronizeClustering adopts the primary's clustered indexes. CLUSTER ... USING sets one without firing an event
// trigger.
func (s *Service) synchronizeClustering(ctx context.Context, connection *pgx.Conn) error {
	indexNames, err := callPrimary(ctx, s.environment, clusteredIndexesEndpoint, rpc.Empty{})
	if err != nil {
		return err
	}
	rows, _ := connection.Query(ctx, clusteringStatementsSQL, indexNames)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return fmt.Errorf("compare the clustered indexes: %w", err)
	}
	for _, statement := range statements {
		err := pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{
			BeginQuery: formatBeginSQL(clusteringLockTimeout),
		}, func(transaction pgx.Tx) error {
			_, err := transaction.Exec(ctx, statement)
			return err
		})
		// The mark affects no query, so the server's refusal blocks nothing.
		if err != nil && postgres.GetSQLState(err) == "" {
			return err
		}
	}
	return nil
}
