package postgres_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestPoolDoesNotWaitForACancelRequestToASilentDeposedServer(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.StartStandby(t)
	database := postgres.Database{DSN: primary.GetFailoverDSN(standby)}
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		assert.NoError(t, postgres.WatchFailover(t.Context(), database, slog.New(slog.DiscardHandler)))
	})

	config, err := postgres.ParsePoolConfig(database, "test")
	require.NoError(t, err)
	var isSilent atomic.Bool
	dialErrors, dial := make(chan error, 10), config.ConnConfig.DialFunc
	config.ConnConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if isSilent.Load() && address == primary.Address() {
			<-ctx.Done()
			dialErrors <- ctx.Err()
			return nil, ctx.Err()
		}
		return dial(ctx, network, address)
	}
	config.MaxConns = 1
	pool, err := pgxpool.NewWithConfig(t.Context(), config)
	require.NoError(t, err)
	defer pool.Close()
	connection, err := pool.Acquire(t.Context())
	require.NoError(t, err)

	isSilent.Store(true)
	require.NoError(t, standby.Promote(t.Context()))
	_, err = connection.Exec(t.Context(), "SELECT pg_sleep(120)")
	connection.Release()
	require.Error(t, err)

	require.ErrorIs(t, <-dialErrors, context.Canceled, "the cancel request waited for its deadline")
	var port int
	require.NoError(t, pool.QueryRow(t.Context(), "SELECT inet_server_port()").Scan(&port))
	require.Equal(t, standby.Config().Port, port)
}
