package rollforward

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const writerPollInterval = 20 * time.Millisecond

// preparedWriter is a prepared transaction of the primary's database.
type preparedWriter struct {
	identifier  string
	prepareTime time.Time
}

// waitForWriters waits for the transactions that passed the fence before it was held. It returns the prepared ones by
// XID.
func (r *recovery) waitForWriters(ctx context.Context) (map[uint32]preparedWriter, error) {
	var openTransactions []string // nil selects all
	for deadline := time.Now().Add(fenceLockTimeout); ; {
		var processIDs []int32
		if err := r.connection.QueryRow(ctx, `
			SELECT array_agg(virtualtransaction), array_agg(pid) FROM pg_locks
			WHERE relation = 'lagproof.accepted_epoch'::regclass
				AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
				AND pid IS NOT NULL AND ($1::text[] IS NULL OR virtualtransaction = ANY ($1))`, openTransactions,
		).Scan(&openTransactions, &processIDs); err != nil {
			return nil, err
		} else if len(processIDs) == 0 {
			break
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("the primary may lack logged transactions and is fenced; "+
				"its recovery waits for the open transactions of backends %v", processIDs)
		}
		if err := host.Sleep(ctx, writerPollInterval); err != nil {
			return nil, err
		}
	}
	rows, _ := r.connection.Query(ctx,
		"SELECT transaction, gid, prepared FROM pg_prepared_xacts WHERE database = current_database()")
	writers := map[uint32]preparedWriter{}
	var xid uint32
	var writer preparedWriter
	_, err := pgx.ForEachRow(rows, []any{&xid, &writer.identifier, &writer.prepareTime}, func() error {
		writers[xid] = writer
		return nil
	})
	return writers, err
}

// rollBackLoggedWriters rolls back the prepared transactions whose commits are in the log after fork, which then
// supplies their changes in the original order. It ends none if the outcome of one is unknown.
func (r *recovery) rollBackLoggedWriters(
	ctx context.Context, writers map[uint32]preparedWriter, fork change.Position,
) error {
	if len(writers) == 0 {
		return nil
	}
	unknown := maps.Clone(writers)
	err := r.readLog(ctx, fork, func(fragment *change.Transaction) error {
		// A transaction that was prepared after the restore can have the XID of a logged one.
		if writers[fragment.XID].prepareTime.Before(fragment.CommitTime) {
			delete(unknown, fragment.XID)
		}
		if len(unknown) == 0 {
			return errStopReading
		}
		return nil
	})
	if err != nil && !errors.Is(err, errStopReading) {
		return err
	}
	var identifiers []string
	for _, writer := range unknown {
		identifiers = append(identifiers, writer.identifier)
	}
	if slices.Sort(identifiers); len(identifiers) > 0 {
		return fmt.Errorf("the primary lacks logged transactions and is fenced; the log has no commit of its "+
			"prepared transactions %q, so it is rolled forward once they are rolled back", identifiers)
	}
	for _, writer := range writers {
		if _, err := r.connection.Exec(ctx, "ROLLBACK PREPARED "+postgres.QuoteLiteral(writer.identifier)); err != nil {
			return fmt.Errorf("the primary lacks logged transactions and is fenced; "+
				"roll back prepared transaction %q, which the log will repeat: %w", writer.identifier, err)
		}
	}
	return nil
}
