package fence_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	costClientCount = 8
	costRowCount    = 10_000
	costBlockSize   = 200
)

// costVariant is one state of the fence and of its clients. Each has its own database.
type costVariant struct {
	name, sessionSQL                        string
	isFenced, hasShortcut, guardsAllCommits bool
}

func (v costVariant) connectClients(b *testing.B, server *pgtest.Server) (clients []*pgx.Conn) {
	dsn := server.CreateDatabase(b)
	agent := pgtest.Connect(b, dsn)
	require.NoError(b, execute(agent, fmt.Sprintf(`SET lagproof.agent = on;
		CREATE TABLE item (id int PRIMARY KEY, amount bigint, note text) WITH (fillfactor = 80); GRANT ALL ON item TO PUBLIC;
		INSERT INTO item SELECT id, 0, repeat('x', 100) FROM generate_series(0, %d) AS id`, costRowCount)))
	for range costClientCount {
		clients = append(clients, pgtest.Connect(b, dsn))
		require.NoError(b, execute(clients[len(clients)-1], "SET ROLE application;"+v.sessionSQL))
	}
	if v.isFenced {
		require.NoError(b, control.Install(b.Context(), agent, control.StatePrimary))
		require.NoError(b, fence.Install(b.Context(), agent, fence.Options{IsPrimary: true}))
		require.NoError(b, execute(agent, "SELECT lagproof.fence_table('item')"))
		require.NoError(b, fence.RefreshShortcut(b.Context(), agent, v.guardsAllCommits))
		require.NoError(b, fence.DisableShortcut(b.Context(), agent))
	}
	if v.hasShortcut {
		require.True(b, enableShortcutOn(b, agent, clients...))
	}
	return clients
}

// updateRows commits costBlockSize one-row transactions, and returns the nanoseconds for which the backend ran.
func updateRows(b *testing.B, client *pgx.Conn) int64 {
	readTime := func() int64 {
		backend, err := procfs.NewProc(int(client.PgConn().PID()))
		assert.NoError(b, err)
		statistics, err := backend.Schedstat()
		assert.NoError(b, err)
		return int64(statistics.RunningNanoseconds)
	}
	startTime := readTime()
	for range costBlockSize {
		_, err := client.Exec(b.Context(), "UPDATE item SET amount = amount + 1 WHERE id = $1", rand.IntN(costRowCount))
		assert.NoError(b, err)
	}
	return readTime() - startTime
}

// BenchmarkUpdateTransaction reports the backend's processor time for a one-row transaction with a synchronous standby, and
// what each variant adds to it. The variants take turns in random order, so that noise affects them alike.
func BenchmarkUpdateTransaction(b *testing.B) {
	const stampSQL = "SET lagproof.epoch = 1;"
	variants := []costVariant{
		{name: "unfenced"},
		{name: "direct", isFenced: true, hasShortcut: true},
		{name: "stamped", isFenced: true, hasShortcut: true, sessionSQL: stampSQL},
		{name: "reporting", isFenced: true, hasShortcut: true, sessionSQL: stampSQL + "SET lagproof.reports_writes = on"},
		{name: "asynchronous", isFenced: true, hasShortcut: true, sessionSQL: "SET synchronous_commit = off"},
		{name: "direct-without-shortcut", isFenced: true},
		{name: "stamped-without-shortcut", isFenced: true, sessionSQL: stampSQL},
		{name: "guarded", isFenced: true, guardsAllCommits: true},
	}
	for _, version := range []int{15, 18} {
		b.Run(fmt.Sprint("postgres", version), func(b *testing.B) {
			server := pgtest.Start(b, pgtest.WithVersion(version), pgtest.WithSetting("synchronous_commit", "on"))
			server.StartStandby(b)
			pgtest.Exec(b, server.DSN(), "CREATE ROLE application")
			var clients [][]*pgx.Conn
			for _, variant := range variants {
				clients = append(clients, variant.connectClients(b, server))
			}
			totals := make([]atomic.Int64, len(variants))
			runBlocks := func(totals []atomic.Int64) {
				var group sync.WaitGroup
				for clientIndex := range costClientCount {
					group.Go(func() {
						for _, index := range rand.Perm(len(variants)) {
							totals[index].Add(updateRows(b, clients[index][clientIndex]))
						}
					})
				}
				group.Wait()
			}
			runBlocks(make([]atomic.Int64, len(variants)))
			for b.Loop() {
				runBlocks(totals)
			}
			divisor := float64(b.N * costClientCount * costBlockSize * 1000)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(totals[0].Load())/divisor, "unfenced-µs")
			for index := 1; index < len(variants); index++ {
				b.ReportMetric(float64(totals[index].Load()-totals[0].Load())/divisor, variants[index].name+"-added-µs")
			}
		})
	}
}
