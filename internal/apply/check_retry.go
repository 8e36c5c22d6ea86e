package apply

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
)

// RunInTransactionDespiteChecks runs write, which stores rows of the primary in table, in a transaction. If a check
// constraint of the table or of a domain rejects one, it runs write again without those checks that depend on more
// than the row or are NOT VALID. Only a superuser can suspend them.
func RunInTransactionDespiteChecks(
	ctx context.Context, conn *pgx.Conn, table change.TableName, write func(pgx.Tx) error,
) error {
	failure := pgx.BeginFunc(ctx, conn, write)
	if !isCheckFailure(failure) {
		return failure
	}
	return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
		var checkCount int
		row := transaction.QueryRow(ctx, "SELECT lagproof.suspend_checks($1::text::regclass)", table.SQL())
		if err := row.Scan(&checkCount); err != nil {
			return fmt.Errorf("suspend the check constraints of table %s: %w", table, err)
		} else if checkCount == 0 {
			return failure
		}
		if err := write(transaction); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, "SELECT lagproof.restore_checks($1::text::regclass, $2)", table.SQL(), checkCount)
		return err
	})
}
