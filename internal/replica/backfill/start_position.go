package backfill

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// committingEndpoint serves listPossibleCommits.
const committingEndpoint rpc.Endpoint[[]uint64, []uint64] = "/backfill/committing"

// possibleCommitsQuery omits from $1 the transactions that have ended, those of other databases, and those whose backend is in a wait
// that cannot occur between a commit record and the end of the transaction. A role that may not see the waits omits only the first.
var possibleCommitsQuery = `
	SELECT open_xid FROM unnest($1::bigint[]) AS open_xid WHERE NOT pg_visible_in_snapshot(open_xid::text::xid8, pg_current_snapshot())
	EXCEPT
	SELECT open_xid FROM ` + postgres.FormatActivity("pg_stat_get_backend_xact_start(backend_id) IS NOT NULL") + `
	JOIN unnest($1::bigint[]) AS open_xid ON backend_xid::text::bigint = open_xid & 4294967295
	WHERE datid <> (SELECT oid FROM pg_database WHERE datname = current_database()) OR wait_event_type = 'Lock'
		OR wait_event IN ('ClientRead', 'PgSleep', 'DataFileRead', 'DataFileExtend', 'DataFileWrite')`

// listPossibleCommits returns those of xids that the log can already have although a new snapshot would lack them.
func listPossibleCommits(ctx context.Context, querier postgres.Querier, xids []uint64) ([]uint64, error) {
	rows, _ := querier.Query(ctx, possibleCommitsQuery, xids)
	remaining, err := pgx.CollectRows(rows, pgx.RowTo[uint64])
	if err != nil {
		return nil, fmt.Errorf("read the state of %d open transactions: %w", len(xids), err)
	}
	return remaining, nil
}

// waitForLoggedCommits returns once new snapshots include each transaction up to the barrier of start. A commit is logged before it
// is visible, for as long as it waits for a standby.
func (c *Copier) waitForLoggedCommits(ctx context.Context, start snapshot.Snapshot) (err error) {
	backoff := host.Backoff{Min: minSnapshotPollInterval, Max: maxSnapshotPollInterval}
	for xids := start.InProgress; len(xids) > 0; {
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
		if xids, err = committingEndpoint.Call(ctx, c.env.Client, c.donor, xids); err != nil {
			return err
		}
	}
	return nil
}
