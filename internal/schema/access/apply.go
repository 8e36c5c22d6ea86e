package access

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

// Result is what remains of the differences between primary and local after Apply.
type Result struct {
	primary, local State
	conditions     []readiness.Condition
	// warnings describe the refused statements whose differences block nothing.
	warnings []string
	// shouldRetry is true if a statement failed because of a concurrent transaction.
	shouldRetry bool
}

// Apply makes the roles and database properties of a copy follow the primary's.
func Apply(ctx context.Context, transaction pgx.Tx, primary State) (Result, error) {
	if err := createMissingRoles(ctx, transaction, primary); err != nil {
		return Result{}, err
	}
	stored, err := loadBaseline(ctx, transaction)
	if err != nil {
		return Result{}, err
	}
	if stored.primary == nil || stored.epoch != primary.OpenEpoch {
		stored = baseline{primary: primary.Baseline, restoreID: primary.RestoreID}
	}
	local, err := Load(ctx, transaction)
	if err != nil {
		return Result{}, err
	}
	pair := newStatePair(primary, local, stored.primary)
	reverted := pair.findReverted(stored)
	outcomes, err := adoptDifferences(ctx, transaction, pair, reverted)
	if err == nil && len(outcomes) > 0 {
		local, err = Load(ctx, transaction)
	}
	if err != nil {
		return Result{}, err
	}
	pair = newStatePair(primary, local, stored.primary)
	// A password that cannot be read back is known to be the one that was just written.
	remaining := slices.DeleteFunc(pair.listDifferences(), func(d difference) bool {
		outcome, wasAttempted := outcomes[d.name]
		return d.localValue == valueUnknown && wasAttempted && outcome == nil
	})
	result := pair.describeDifferences(slices.DeleteFunc(slices.Clone(remaining), reverted.hasProperty), outcomes)
	result.conditions = append(result.conditions, describeReverted(remaining, reverted)...)
	if primary.RecordVersion != 0 {
		stored.received = primary.getRecord()
	}
	return result, saveBaseline(ctx, transaction, baseline{
		primary.OpenEpoch, pair.advanceBase(remaining), pair.localProperties.computeDigests(), primary.RestoreID, reverted,
		stored.received,
	})
}

// ListRoleNames returns the roles that a copy creates if it lacks them.
func (a State) ListRoleNames() (names []string) {
	for _, expected := range a.Roles {
		if expected.LoginOptions != "" {
			names = append(names, expected.Name)
		}
	}
	return names
}

func createMissingRoles(ctx context.Context, transaction pgx.Tx, primary State) error {
	names := primary.ListRoleNames()
	_, err := transaction.Exec(ctx, "SELECT lagproof.create_missing_role(name) FROM unnest($1::name[]) AS name", names)
	if err != nil {
		return fmt.Errorf("create the primary's roles: %w", err)
	}
	return nil
}

// adoptDifferences returns, by property name, nil or the server's error for each statement that it ran.
func adoptDifferences(
	ctx context.Context, transaction pgx.Tx, pair *statePair, reverted propertyDigests,
) (map[string]error, error) {
	outcomes := map[string]error{}
	for _, d := range pair.listDifferences() {
		if !pair.shouldAdopt(d) || reverted.hasProperty(d) {
			continue
		}
		err := agent.ExecAtomically(ctx, transaction, d.getSQL())
		if err != nil && postgres.GetSQLState(err) == "" {
			return nil, fmt.Errorf("change %s: %w", d.description, err)
		}
		outcomes[d.name] = err
	}
	return outcomes, nil
}

// isConcurrencyError includes "tuple concurrently updated", which is an internal error.
func isConcurrencyError(err error) bool {
	sqlState := postgres.GetSQLState(err)
	return pgerrcode.IsTransactionRollback(sqlState) || pgerrcode.IsInternalError(sqlState) ||
		sqlState == pgerrcode.UniqueViolation
}
