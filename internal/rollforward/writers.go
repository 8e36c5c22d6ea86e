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

// waitForTransactions waits for the transactions that now have a row of pg_locks that satisfies condition. If terminates is set,
// it terminates each of their sessions that lagproof's role may signal, and has no timeout: another attempt would also wait for
// the transactions that have begun meanwhile.
func (r *attempt) waitForTransactions(ctx context.Context, condition string, terminates bool) error {
	var openTransactions []string // nil selects all
	for deadline := time.Now().Add(fenceLockTimeout); ; {
		var processIDs []int32
		if err := r.connection.QueryRow(ctx, `
			SELECT array_agg(virtualtransaction), array_agg(pid) FROM pg_locks
			WHERE pid IS NOT NULL AND ($1::text[] IS NULL OR virtualtransaction = ANY ($1)) AND `+condition, openTransactions,
		).Scan(&openTransactions, &processIDs); err != nil || len(processIDs) == 0 {
			return err
		} else if time.Now().After(deadline) {
			err := fmt.Errorf("the primary may lack logged transactions and is fenced; "+
				"its recovery waits for the open transactions of backends %v", processIDs)
			if !terminates {
				return err
			}
			r.ReportWait(err)
		}
		if terminates {
			if _, err := r.connection.Exec(ctx, "SELECT lagproof.terminate_sessions($1)", processIDs); err != nil {
				return err
			}
		}
		if err := host.Sleep(ctx, writerPollInterval); err != nil {
			return err
		}
	}
}

// endStaleTransactions ends the clients' open transactions. Each may have read rows before the roll-forward changed them, and
// with the unchanged epoch could write after the fence has reopened. Autovacuum has no user.
func (r *attempt) endStaleTransactions(ctx context.Context) error {
	return r.waitForTransactions(ctx, `locktype = 'virtualxid' AND granted AND pid IN (
		SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
			AND (usename = session_user AND application_name LIKE 'lagproof %') IS NOT TRUE)`, true)
}

// waitForWriters waits for the transactions that passed the fence before it was held. It returns the prepared ones by
// XID.
func (r *attempt) waitForWriters(ctx context.Context) (map[uint32]preparedWriter, error) {
	// A transaction can pass from the first condition to the second.
	for _, condition := range []string{
		"virtualtransaction IN (SELECT virtualtransaction FROM lagproof.list_shortcut_writers())",
		`relation = 'lagproof.accepted_epoch'::regclass
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`,
	} {
		if err := r.waitForTransactions(ctx, condition, false); err != nil {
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
func (r *attempt) rollBackLoggedWriters(
	ctx context.Context, writers map[uint32]preparedWriter, fork change.Position,
) error {
	if len(writers) == 0 {
		return nil
	}
	unknown := maps.Clone(writers)
	err := r.readLog(ctx, fork, func(fragment *change.Transaction) error {
		// A transaction that was prepared after the restore can have the XID of a logged one.
		if writers[uint32(fragment.XID)].prepareTime.Before(fragment.CommitTime) {
			delete(unknown, uint32(fragment.XID))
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
