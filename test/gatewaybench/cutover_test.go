package gatewaybench

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

const (
	// transactionInterval is the mean time between two transactions of a session, unless -rate is set.
	transactionInterval = 4500 * time.Millisecond
	settleDuration      = 3 * time.Second
)

var shardCount = flag.Int("shards", 1, "number of shards in BenchmarkCutover")

// BenchmarkCutover measures the longest latency of any transaction during one cutover. Each session has a custom
// setting and a prepared statement, and any error or wrong answer fails the run.
func BenchmarkCutover(b *testing.B) {
	for _, mode := range poolModes {
		b.Run(mode, func(b *testing.B) {
			cluster := startCluster(b, mode, *shardCount)
			cluster.MustRun("start")
			cluster.RequireMatch()
			connections := connectSessions(b, cluster)
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			var sessions errgroup.Group
			stalls := make([]stall, len(connections))
			for index, connection := range connections {
				sessions.Go(func() (err error) {
					stalls[index], err = runSession(ctx, connection, index)
					return err
				})
			}
			time.Sleep(settleDuration)
			startTime := time.Now()
			fmt.Println(cluster.MeasureCutover("cloud-a"))
			b.ReportMetric(time.Since(startTime).Seconds(), "command-s")
			time.Sleep(settleDuration)
			stop()
			require.NoError(b, sessions.Wait())
			b.ReportMetric(0, "ns/op")
			slices.SortFunc(stalls, func(left, right stall) int { return cmp.Compare(left.duration, right.duration) })
			longest := stalls[len(stalls)-1]
			b.ReportMetric(float64(stalls[len(stalls)/2].duration.Milliseconds()), "stall-median-ms")
			b.ReportMetric(float64(longest.duration.Milliseconds()), "stall-max-ms")
			b.ReportMetric(longest.startTime.Sub(startTime).Seconds(), "stall-max-start-s")
		})
	}
}

// connectSessions divides the sessions among the shards and two gateways.
func connectSessions(b *testing.B, cluster *harness.Cluster) []*pgx.Conn {
	shards, connections := cluster.GetEndpoints().Shards, make([]*pgx.Conn, *clientCount)
	var logins errgroup.Group
	logins.SetLimit(64)
	for index := range connections {
		dsn, err := url.Parse(shards[index/2%len(shards)].Copies[[]string{"onprem", "cloud-a"}[index%2]].Gateway)
		require.NoError(b, err)
		dsn.User = url.UserPassword(role, password)
		logins.Go(func() (err error) {
			if connections[index], err = pgx.Connect(b.Context(), dsn.String()); err != nil {
				return err
			}
			b.Cleanup(func() { postgres.Close(connections[index]) })
			_, err = connections[index].Exec(b.Context(), fmt.Sprint("SET app.terminal = ", index))
			return err
		})
	}
	require.NoError(b, logins.Wait())
	return connections
}

// stall is the slowest transaction of a session.
type stall struct {
	startTime time.Time
	duration  time.Duration
}

func runSession(ctx context.Context, connection *pgx.Conn, terminal int) (longest stall, err error) {
	const sql = "UPDATE account SET balance = 3 * id WHERE id = $1 + 1 RETURNING current_setting('app.terminal')::int"
	interval := transactionInterval
	if *rate > 0 {
		interval = time.Duration(*clientCount) * time.Second / time.Duration(*rate)
	}
	for host.Sleep(ctx, rand.N(2*interval)) == nil {
		var actual int
		startTime := time.Now()
		err := connection.QueryRow(context.WithoutCancel(ctx), sql, terminal).Scan(&actual)
		if err != nil || actual != terminal {
			return longest, fmt.Errorf("terminal %d read %d: %w", terminal, actual, err)
		}
		if duration := time.Since(startTime); duration > longest.duration {
			longest = stall{startTime, duration}
		}
	}
	return longest, nil
}
