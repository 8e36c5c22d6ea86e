package cutover

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
)

// minSlotDelay is the age from which a transaction that only delays the creation of a slot blocks a cutover.
// Writes continue during that wait, so a shorter one is harmless.
const minSlotDelay = 5 * time.Second

// Transaction is an open or prepared transaction on the server of a copy, in any database.
type Transaction struct {
	// Description names the backend or the prepared transaction.
	Description string `json:"description"`
	// ProcessID is 0 for a prepared transaction.
	ProcessID uint32        `json:"process_id,omitempty"`
	Age       time.Duration `json:"age_ns"`
	// HasWritten is true if it has a transaction ID, so that the creation of a slot waits for it.
	HasWritten bool `json:"has_written"`
	// IsInCopy is true if it belongs to the copy's database.
	IsInCopy bool `json:"is_in_copy"`
}

// listTransactions returns the oldest transactions. Without pg_read_all_stats, those of other roles have no start time.
func listTransactions(ctx context.Context, querier postgres.Querier) ([]Transaction, error) {
	rows, _ := querier.Query(ctx, `
		SELECT * FROM (
			SELECT format('the %s of backend %s (role %s, database %s)',
					CASE WHEN backend_xid IS NULL THEN 'transaction' ELSE 'write transaction' END, pid, rolname, datname),
				pid, clock_timestamp() - xact_start AS age, backend_xid IS NOT NULL, datname = current_database()
			FROM `+postgres.FormatActivity("pg_stat_get_backend_xact_start(backend_id) < clock_timestamp() - interval '100 ms'")+`
			JOIN pg_roles ON pg_roles.oid = usesysid JOIN pg_database ON pg_database.oid = datid
			WHERE NOT starts_with(application_name, $1)
			UNION ALL
			SELECT format('prepared transaction %L (database %s)', gid, database), 0, clock_timestamp() - prepared, true, database = current_database()
			FROM pg_prepared_xacts) AS open
		WHERE age > '100 ms' ORDER BY age DESC LIMIT 100`, postgres.ApplicationNamePrefix)
	transactions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Transaction])
	if err != nil {
		return nil, fmt.Errorf("look for long transactions: %w", err)
	}
	return transactions, nil
}

// ListTransactionConditions returns the transactions that would make an attempt abort. gatewayProcessIDs are the
// gateways' backends on this copy, and longRunningProcessIDs those that a cutover drains before its pause.
func (s Status) ListTransactionConditions(
	maxPause time.Duration, isPrimary bool, gatewayProcessIDs, longRunningProcessIDs []uint32,
) (conditions []readiness.Condition) {
	for _, open := range s.Transactions {
		condition := readiness.Condition{
			Kind: readiness.KindTransaction, IsTargetOnly: !isPrimary, Remedy: "commit it or roll it back",
		}
		delaysPause := isPrimary && open.IsInCopy &&
			(open.HasWritten || slices.Contains(gatewayProcessIDs, open.ProcessID))
		switch slotLimit := max(maxPause, minSlotDelay); {
		case isPrimary && open.Age < gateway.MaxDrainDuration && slices.Contains(longRunningProcessIDs, open.ProcessID):
			continue
		case delaysPause && open.Age > maxPause:
			condition.Message = fmt.Sprintf("%s has been open for longer than the maximum pause of %s",
				open.Description, maxPause)
		case open.HasWritten && open.Age > slotLimit:
			condition.Message = fmt.Sprintf(
				"%s has been open for longer than %s, and a new replication slot must wait for it", open.Description,
				slotLimit,
			)
		default:
			continue
		}
		conditions = append(conditions, condition)
	}
	return conditions
}
