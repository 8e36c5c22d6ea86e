package throttle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	benchmarkSchema = `
		CREATE ROLE application LOGIN PASSWORD 'secret';
		CREATE TABLE account WITH (fillfactor = 70) AS SELECT generate_series(1, 100000) AS id, 0 AS balance;
		ALTER TABLE account ADD PRIMARY KEY (id);
		GRANT ALL ON account TO application;
		CREATE TABLE archive AS SELECT id, repeat(md5(id::text), 6) AS body FROM generate_series(1, 18000) AS id`
	// readSize is that of table archive.
	readSize       = 4 << 20
	clientCount    = 32
	readerCount    = 8
	windowDuration = 5 * time.Second
)

// runWorkers repeats step on each of conns until the result is called, and counts the steps in count.
func runWorkers(b *testing.B, conns []*pgx.Conn, count *atomic.Int64, step func(*pgx.Conn) error) (stop func()) {
	var isStopped atomic.Bool
	var group errgroup.Group
	for _, conn := range conns {
		group.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); count.Add(1) {
				err = step(conn)
			}
			return err
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(b, group.Wait())
	}
}

func connectAll(b *testing.B, dsn string, count int) []*pgx.Conn {
	conns := make([]*pgx.Conn, count)
	var group sync.WaitGroup
	for first := range 4 {
		group.Go(func() {
			for index := first; index < count; index += 4 {
				conns[index] = pgtest.Connect(b, dsn)
			}
		})
	}
	group.Wait()
	return conns
}

func measureRate(count *atomic.Int64, duration time.Duration) float64 {
	startCount := count.Load()
	time.Sleep(duration)
	return float64(count.Load()-startCount) / duration.Seconds()
}

// BenchmarkPacing runs an application and paced reads on one server, which has further idle connections. Each iteration
// has a window of the application alone and two with the reads. It reports the application's throughput in those against
// the first, and the read rate against that of an idle server. Run it on a few processors, with -benchtime 6x.
func BenchmarkPacing(b *testing.B) {
	for _, idleCount := range []int{0, 9000} {
		b.Run(fmt.Sprintf("idle=%d", idleCount), func(b *testing.B) {
			server := pgtest.Start(b, pgtest.WithSetting("max_connections", strconv.Itoa(idleCount+100)))
			pgtest.Exec(b, server.DSN(), benchmarkSchema)
			connectAll(b, server.DSN(), idleCount)
			const updateSQL, selectSQL = "UPDATE account SET balance = balance + 1 WHERE id = $1",
				"SELECT sum(balance) FROM account WHERE id BETWEEN $1 AND $1 + 50"
			b.Run("saturated_writes", func(b *testing.B) { benchmarkPacing(b, server, updateSQL) })
			b.Run("saturated_reads", func(b *testing.B) { benchmarkPacing(b, server, selectSQL) })
			b.Run("light_writes", func(b *testing.B) { benchmarkPacing(b, server, updateSQL+" AND pg_sleep(0.05) IS NOT NULL") })
		})
	}
}

func benchmarkPacing(b *testing.B, server *pgtest.Server, applicationSQL string) {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	env := &host.Environment{Config: config.NewDefault(), Metrics: prometheus.NewRegistry()}
	governor, err := NewGovernor(env)
	require.NoError(b, err)
	const ownName = "&application_name=lagproof%20benchmark"
	samplerConn := pgtest.Connect(b, server.DSN()+ownName)
	var sampling sync.WaitGroup
	defer sampling.Wait()
	defer cancel()
	sampling.Go(func() {
		for ctx.Err() == nil {
			_ = governor.controlRate(ctx, samplerConn)
		}
	})

	var readCount, transactionCount atomic.Int64
	readers := connectAll(b, server.DSN()+ownName, readerCount)
	startReads := func() (stop func()) {
		return runWorkers(b, readers, &readCount, func(conn *pgx.Conn) error {
			if err := governor.WaitForBytes(ctx, readSize); err != nil {
				return err
			}
			_, err := conn.Exec(ctx, "SELECT max(md5(archive::text)) FROM archive")
			return err
		})
	}
	stopReads := startReads()
	idleReadRate := measureRate(&readCount, windowDuration)
	stopReads()

	clients := connectAll(b, server.GetRoleDSN("application", "secret"), clientCount)
	defer runWorkers(b, clients, &transactionCount, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, applicationSQL, rand.IntN(100_000))
		return err
	})()
	var aloneSum, sharedSum, readSum float64
	for b.Loop() {
		aloneSum += measureRate(&transactionCount, windowDuration)
		startCount := readCount.Load()
		stopReads := startReads()
		sharedSum += measureRate(&transactionCount, 2*windowDuration)
		readSum += float64(readCount.Load()-startCount) / (2 * windowDuration).Seconds()
		stopReads()
	}
	b.ReportMetric(sharedSum/aloneSum, "application/alone")
	b.ReportMetric(readSum/float64(b.N)/idleReadRate, "reads/idle")
	b.ReportMetric(readSum/float64(b.N)*readSize/1e6, "read-MB/s")
}
