package control

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// FormatMayHaveLostWAL returns a condition that holds if the server has restarted since startTimeSQL, and no
// synchronous standby guarantees that it kept every commit.
func FormatMayHaveLostWAL(startTimeSQL string) string {
	return "pg_postmaster_start_time() <> " + startTimeSQL + " AND current_setting('synchronous_standby_names') = ''"
}

// ErrUnconfirmed reports a primary whose rows and sequences may be those of a backup.
var ErrUnconfirmed = errors.New("since the server started, no log store has confirmed that it is the current primary")

// CheckLogContinuity returns ErrUnconfirmed until a log store has confirmed that a restarted primary holds every logged
// transaction, or has rolled it forward and reopened it. A closed fence can reopen in the same run of the server.
func CheckLogContinuity(ctx context.Context, querier postgres.Querier) error {
	tag, err := querier.Exec(ctx, `
		SELECT FROM lagproof.log_anchor, lagproof.fence
		WHERE mode = 'held' OR mode <> 'replica' AND pg_sequence_last_value('lagproof.confirmed_run') <> lagproof.get_run_id()`)
	if state := postgres.GetSQLState(err); state == pgerrcode.UndefinedTable || state == pgerrcode.UndefinedFunction {
		return nil
	} else if err == nil && tag.RowsAffected() > 0 {
		return ErrUnconfirmed
	}
	return err
}

// ReadLogStoreXIDs returns the latest transactions that have written lagproof.log_anchor or lagproof.logged_lsn, and
// nothing else. An unknown one is 0.
func ReadLogStoreXIDs(ctx context.Context, querier postgres.Querier) (xids []uint64, err error) {
	err = querier.QueryRow(ctx, `
		SELECT ARRAY[coalesce((SELECT (anchor ->> 'xid')::int8 FROM lagproof.log_anchor), 0),
			coalesce(pg_sequence_last_value(to_regclass('lagproof.logged_xid')), 0)]`).Scan(&xids)
	return xids, err
}
