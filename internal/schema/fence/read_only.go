package fence

import (
	"context"
	_ "embed"
	"fmt"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed read_only.sql
var readOnlySQL string

// KeepReplicaReadOnly makes a replica report itself as read-only to new sessions. It has no effect on any other copy,
// nor on one that is ready for a later attempt than decidedAttempt.
func KeepReplicaReadOnly(ctx context.Context, querier postgres.Querier, decidedAttempt uint64) error {
	if _, err := querier.Exec(ctx, "SELECT lagproof.keep_replica_read_only($1)", decidedAttempt); err != nil {
		return fmt.Errorf("set default_transaction_read_only: %w", err)
	}
	return nil
}

// ResetReadOnly undoes KeepReplicaReadOnly. A fence that becomes ready does so too.
func ResetReadOnly(ctx context.Context, querier postgres.Querier) error {
	if _, err := querier.Exec(ctx, "SELECT lagproof.set_read_only(false)"); err != nil {
		return fmt.Errorf("reset default_transaction_read_only: %w", err)
	}
	return nil
}
