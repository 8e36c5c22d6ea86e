package cutover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/changelog/lostchange"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const preparedPollInterval = 5 * time.Millisecond

func describeSubscription(name string) string {
	return fmt.Sprintf("subscription %s would keep writing through the fence; run ALTER SUBSCRIPTION %[1]s DISABLE, "+
		"and create it on the new primary after the cutover", name)
}

// waitUntilNothingBypasses precedes a vote. A close does not wait for a prepared transaction that has only locked rows,
// which could then be ended only on the old primary.
func waitUntilNothingBypasses(ctx context.Context, querier postgres.Querier) error {
	if names, err := fence.ListSubscriptions(ctx, querier); err != nil {
		return err
	} else if len(names) > 0 {
		return errors.New(describeSubscription(names[0]))
	}
	for {
		transactions, err := fence.ListPreparedTransactions(ctx, querier)
		if err != nil || len(transactions) == 0 {
			return err
		}
		if err := host.Sleep(ctx, preparedPollInterval); err != nil {
			return fmt.Errorf("prepared transaction %q has not ended: %w", transactions[0].GID, err)
		}
	}
}

// savePreparedTransactions only logs a failure, because they could commit until endBypasses, which logs them too.
func (r *Resolver) savePreparedTransactions(ctx context.Context, lostEpoch uint64) {
	if err := lostchange.SavePreparedTransactions(ctx, r.pool, r.environment.Node, lostEpoch); err != nil {
		r.environment.Logger.Error("lagproof lost-changes will omit the prepared transactions", "error", err)
	}
}

// endBypasses only logs a failure, so that the fence is superseded anyway.
func (r *Resolver) endBypasses(ctx context.Context) {
	logger := r.environment.Logger
	err := fence.EndBypasses(ctx, r.environment.GetDatabase(), func(statement string) {
		logger.Warn("ran a statement that keeps a former primary from committing", "statement", statement)
	})
	if err != nil {
		logger.Error("a former primary can still commit; run the statement as a superuser", "error", err)
	}
}

// runDespiteBlockers gives transition a session whose wait for a client's lock is bounded.
func (r *Resolver) runDespiteBlockers(ctx context.Context, transition func(session *pgx.Conn) error) error {
	session, err := r.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer session.Release()
	blockerIDs, err := fence.RunDespiteBlockers(ctx, r.environment.GetDatabase(), session.Conn(), func() error {
		return transition(session.Conn())
	})
	if err == nil && len(blockerIDs) > 0 {
		r.environment.Logger.Warn("terminated the sessions that delayed the fence", "backends", blockerIDs)
	}
	return err
}
