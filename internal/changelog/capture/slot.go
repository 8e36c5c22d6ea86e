package capture

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	slotPollInterval = 10 * time.Millisecond
	// failoverSlotVersion is the first server_version_num that can synchronize a slot to a standby.
	failoverSlotVersion = 170000
)

// ErrContinuity reports that a slot cannot deliver exactly the transactions that follow a Cursor:
// it is missing, invalidated or further ahead, or the server's WAL has another history.
var ErrContinuity = errors.New("replication slot continuity is lost")

// ReadSlot returns the location from which the slot can deliver transactions, or ErrContinuity if
// the slot is missing or invalidated.
func ReadSlot(ctx context.Context, querier postgres.Querier, name string) (change.Cursor, error) {
	var confirmedLSN *uint64
	err := querier.QueryRow(ctx, `
		SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots
		WHERE slot_name = $1 AND database = current_database() AND wal_status IS DISTINCT FROM 'lost'`, name).Scan(&confirmedLSN)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return change.Cursor{}, fmt.Errorf("%w: slot %s is missing or invalidated", ErrContinuity, name)
	case err != nil:
		return change.Cursor{}, fmt.Errorf("read slot %s: %w", name, err)
	case confirmedLSN == nil:
		return change.Cursor{}, fmt.Errorf("another session is creating slot %s", name)
	}
	return change.Cursor{CommitLSN: change.LSN(*confirmedLSN)}, nil
}

// CreateSlot creates the slot unless a valid one exists, and returns its location. Every transaction
// is then either delivered by the slot or visible to each later snapshot. CreateSlot waits for the
// transactions that are open when it is called; querier must not be in one.
func CreateSlot(ctx context.Context, querier postgres.Querier, name string) (change.Cursor, error) {
	cursor, err := ReadSlot(ctx, querier, name)
	if errors.Is(err, ErrContinuity) {
		if err := replaceSlot(ctx, querier, name); err != nil {
			return change.Cursor{}, fmt.Errorf("create slot %s: %w", name, err)
		}
		cursor, err = ReadSlot(ctx, querier, name)
	}
	if err != nil {
		return change.Cursor{}, err
	}
	return cursor, WaitForOpenTransactions(ctx, querier)
}

func replaceSlot(ctx context.Context, querier postgres.Querier, name string) error {
	// Only an invalidated slot is dropped here: a concurrent caller may have just created a valid one.
	_, err := querier.Exec(
		ctx,
		"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 "+
			"AND wal_status = 'lost'",
		name,
	)
	if err != nil {
		return err
	}
	var version int
	if err := querier.QueryRow(ctx, "SELECT current_setting('server_version_num')::int").Scan(&version); err != nil {
		return err
	}
	statement := postgres.FormatSlotCreation("$1", "")
	if version >= failoverSlotVersion {
		statement = postgres.FormatSlotCreation("$1", ", failover => true")
	}
	if _, err = querier.Exec(ctx, statement, name); postgres.GetSQLState(err) == pgerrcode.DuplicateObject {
		return nil
	}
	return err
}

// WaitForOpenTransactions blocks until every write transaction that is open now has ended. A commit
// record can precede a location in the WAL while its transaction is still invisible, because it waits
// for the synchronous standby.
func WaitForOpenTransactions(ctx context.Context, querier postgres.Querier) error {
	var newestXID string
	err := querier.QueryRow(ctx, "SELECT pg_current_xact_id()::text").Scan(&newestXID)
	for hasEnded := false; err == nil; err = host.Sleep(ctx, slotPollInterval) {
		err = querier.QueryRow(
			ctx, "SELECT pg_snapshot_xmin(pg_current_snapshot()) > $1::text::xid8", newestXID,
		).Scan(&hasEnded)
		if err != nil || hasEnded {
			break
		}
	}
	return err
}

// DropSlot disconnects the slot's reader and drops the slot, if it exists.
func DropSlot(ctx context.Context, querier postgres.Querier, name string) error {
	for {
		if err := DisconnectReader(ctx, querier, name); err != nil {
			return err
		}
		_, err := querier.Exec(
			ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", name,
		)
		if state := postgres.GetSQLState(err); err == nil || state == pgerrcode.UndefinedObject {
			return nil
		} else if state != pgerrcode.ObjectInUse {
			return fmt.Errorf("drop slot %s: %w", name, err)
		}
	}
}

// DisconnectReader terminates the session that holds the slot, if there is one.
func DisconnectReader(ctx context.Context, querier postgres.Querier, name string) error {
	_, err := querier.Exec(
		ctx, "SELECT pg_terminate_backend(active_pid, 2000) FROM pg_replication_slots WHERE slot_name = $1 AND active",
		dialect.Adapter, name,
	)
	if err != nil {
		return fmt.Errorf("disconnect the reader of slot %s: %w", name, err)
	}
	return nil
}
