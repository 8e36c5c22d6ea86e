package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	maxSecondPhaseDelay = 300 * time.Millisecond
	// abandonedAge, with resolveInterval, lets some prepared transactions outlast the default cutover.max_pause.
	abandonedAge    = 1500 * time.Millisecond
	resolveInterval = time.Second
)

// preparedTransaction is a global identifier. It starts with the decision, COMMIT or ROLLBACK, so that any session can
// finish the transaction. Once it is prepared, a decision to commit counts as an acknowledged write.
type preparedTransaction string

// choosePreparedTransaction returns nil for a transaction that commits in one phase.
func (c *client) choosePreparedTransaction(requestID int64) *preparedTransaction {
	if c.random.IntN(5) > 0 || c.run.schedule.restoresPrimaries {
		return nil
	}
	return new(preparedTransaction(fmt.Sprintf("%s %d",
		chooseItem(c.random, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"), requestID)))
}

func (p preparedTransaction) getDecision() string { return strings.Fields(string(p))[0] }

func (p preparedTransaction) getOutcome() workload.Outcome {
	if p.getDecision() == "COMMIT" {
		return workload.OutcomeAcknowledged
	}
	return workload.OutcomeRefused
}

func (p preparedTransaction) formatSQL(command string) string {
	return fmt.Sprintf("%s '%s'", command, p)
}

// finish ignores errors, because resolveAbandonedTransactions retries.
func (p preparedTransaction) finish(ctx context.Context, connection *pgx.Conn) {
	_, _ = connection.Exec(ctx, p.formatSQL(p.getDecision()+" PREPARED"))
}

// finishPreparedTransaction runs the second phase after a delay or, one time in ten, abandons the transaction.
func (c *client) finishPreparedTransaction(ctx context.Context, connection *pgx.Conn, prepared preparedTransaction) {
	if c.random.IntN(10) > 0 && host.Sleep(ctx, time.Duration(c.random.Int64N(int64(maxSecondPhaseDelay)))) == nil {
		prepared.finish(ctx, connection)
	}
}

// resolveAbandonedTransactions does the work of a transaction manager.
func (c *client) resolveAbandonedTransactions(ctx context.Context) {
	c.resolveTransactions(ctx, abandonedAge)
}

func (c *client) resolveTransactions(ctx context.Context, minAge time.Duration) {
	for _, shard := range c.run.endpoints.Shards {
		for _, site := range devcluster.SitesWithStandby {
			connection := c.getConnection(ctx, shard.Copies[site].DSN)
			if connection == nil {
				continue
			}
			rows, _ := connection.Query(ctx,
				"SELECT gid FROM pg_prepared_xacts WHERE prepared <= now() - $1::interval", minAge)
			abandoned, _ := pgx.CollectRows(rows, pgx.RowTo[preparedTransaction]) // The next call retries.
			for _, prepared := range abandoned {
				prepared.finish(ctx, connection)
			}
		}
	}
}
