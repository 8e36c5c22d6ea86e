package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// WithConnection calls use with a new connection to the agent's database, and closes it.
func WithConnection(ctx context.Context, environment *host.Environment, use func(*pgx.Conn) error) error {
	connection, err := postgres.Connect(ctx, environment.GetDatabase(), "schema")
	if errors.Is(err, postgres.ErrOtherCopy) {
		return err
	} else if err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "connect to the database of %s at %s: %v",
			environment.Node.Shard, environment.Node.Site, err)
	}
	defer postgres.Close(connection)
	return use(connection)
}

// TransactionStarter is a *pgx.Conn, or a pgx.Tx, whose Begin creates a savepoint.
type TransactionStarter interface {
	Begin(ctx context.Context) (pgx.Tx, error)
}

// ExecAtomically runs script so that its failure leaves an enclosing transaction usable.
func ExecAtomically(ctx context.Context, starter TransactionStarter, script string, arguments ...any) error {
	return pgx.BeginFunc(ctx, starter, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, script, arguments...)
		return err
	})
}

// FormatBeginSQL starts a transaction with lockTimeout, rounded up to whole milliseconds.
func FormatBeginSQL(lockTimeout time.Duration) string {
	return fmt.Sprintf("BEGIN; SET LOCAL lock_timeout = %d", (lockTimeout + time.Millisecond - 1).Milliseconds())
}
