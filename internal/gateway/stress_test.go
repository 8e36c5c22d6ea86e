package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/gateway"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// runDisruptiveSession leaves state behind, cancels a statement and disconnects at an arbitrary point.
// A cutover may end the session, so only a hang is an error.
func runDisruptiveSession(dsn string, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	statements := []string{
		"SET app.tenant = 'other'", "BEGIN", "COMMIT", "LISTEN events", "SELECT pg_sleep(0.002)", "DISCARD ALL",
		"PREPARE p AS SELECT 1", "SELECT missing",
	}
	for range random.IntN(6) {
		result := connection.PgConn().Exec(ctx, statements[random.IntN(len(statements))])
		if random.IntN(2) == 0 {
			_ = connection.PgConn().CancelRequest(ctx)
		}
		if postgres.GetSQLState(result.Close()) == pgerrcode.AdminShutdown {
			break
		}
	}
	if random.IntN(4) == 0 {
		connection.PgConn().Exec(ctx, "SELECT repeat('x', 1000000)")
	}
	_ = connection.PgConn().Conn().Close()
	return ctx.Err()
}

func TestOrdinaryClientsAreUnaffectedByCancelsDisconnectsAndCutovers(t *testing.T) {
	runInBothModes(t, 3, func(t *testing.T, f *fixture) {
		var queryCount atomic.Int64
		var isStopped atomic.Bool
		clients, failed := errgroup.WithContext(t.Context())
		for tenant := range uint64(4) {
			client := f.connectClient()
			executeSQL(t, client, fmt.Sprint("SET app.tenant = ", tenant))
			clients.Go(func() error {
				for ; !isStopped.Load(); queryCount.Add(1) {
					var actual uint64
					err := client.QueryRow(t.Context(), "SELECT current_setting('app.tenant')::int").Scan(&actual)
					if err != nil || actual != tenant {
						return fmt.Errorf("tenant %d read %d: %w", tenant, actual, err)
					}
				}
				return nil
			})
			clients.Go(func() (err error) {
				for random := rand.New(rand.NewPCG(tenant, 0)); err == nil && !isStopped.Load(); {
					err = runDisruptiveSession(f.getDSN("sslmode=disable"), random)
				}
				return err
			})
		}
		for index := range 6 {
			expectedCount := queryCount.Load() + 200
			waitUntil(t, func() bool { return failed.Err() != nil || queryCount.Load() > expectedCount })
			f.cutOver([]string{targetSite, sourceSite}[index%2])
		}
		isStopped.Store(true)
		require.NoError(t, clients.Wait())
		f.waitForStatus(func(status gateway.ShardStatus) bool {
			return status.ActiveCount+status.WaitingCount+status.UnmovableCount == 0
		})
		waitUntil(t, func() bool { return f.service.GetStatus().ClientCount == 4 })
	})
}
