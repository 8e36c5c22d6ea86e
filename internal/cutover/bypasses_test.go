package cutover

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/replica/undecoded"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestSourceDoesNotVoteWithAPreparedTransactionOrASubscription(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t, pgtest.WithSetting("max_prepared_transactions", "1")).DSN()
	database := postgres.Database{DSN: dsn}
	pool, err := postgres.NewPool(database, "test", 1)
	require.NoError(t, err)
	defer pool.Close()
	recordVote := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := (&Participant{Resolver: &Resolver{pool: pool}, undecoded: &undecoded.Service{}}).recordVote(ctx, voteRequest{})
		return err
	}
	pgtest.Exec(t, dsn, "CREATE SUBSCRIPTION feed CONNECTION 'host=/nonexistent' PUBLICATION feed WITH (connect = false)")
	pgtest.Exec(t, dsn, "BEGIN; PREPARE TRANSACTION 'branch'")
	require.ErrorIs(t, recordVote(time.Second), context.DeadlineExceeded)
	pgtest.Exec(t, dsn, "ALTER SUBSCRIPTION feed ENABLE")
	require.ErrorContains(t, recordVote(time.Minute), "subscription feed")

	require.NoError(t, fence.EndBypasses(t.Context(), database, func(string) {}))
	require.ErrorIs(t, recordVote(time.Minute), fence.ErrNotInstalled, "the vote reaches the fence")
}
