package apply_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// evictPages removes the pages of server from its buffers and from the operating system's cache.
func evictPages(t testing.TB, server *pgtest.Server) {
	server.Stop(t.Context())
	require.NoError(t, server.Start(t.Context()))
	require.NoError(t, filepath.WalkDir(filepath.Join(server.Config().DataDirectory, "base"),
		func(path string, _ fs.DirEntry, _ error) error {
			file, err := os.Open(path)
			require.NoError(t, err)
			require.NoError(t, file.Sync())
			// The catalogs stay cached.
			if info, _ := file.Stat(); info.Size() > 4<<20 {
				require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			}
			return file.Close()
		}))
}

// BenchmarkUncachedRows updates the indexed name of random rows whose pages are on disk, with the pipeline and with plain
// SQL on several numbers of connections. TMPDIR must be on that disk.
func BenchmarkUncachedRows(b *testing.B) {
	const rowCount, changeCount, statementSize = 6_000_000, 40_000, 100
	server := pgtest.Start(b, pgtest.WithSetting("shared_buffers", "1GB"), pgtest.WithSetting("max_connections", "300"),
		pgtest.WithSetting("max_wal_size", "600MB"), pgtest.WithSetting("full_page_writes", "off"),
		pgtest.WithSetting("autovacuum", "off"))
	target := newTargetOn(b, server)
	const nameSQL = "md5(%[1]s::text) || repeat('x', 60)"
	pgtest.Exec(b, server.DSN(), fmt.Sprintf(`SET maintenance_work_mem = '1GB'; DROP TABLE item;
		CREATE TABLE item AS SELECT id, `+nameSQL+` COLLATE "C" AS name FROM generate_series(1, %[2]d) AS id;
		ALTER TABLE item ADD PRIMARY KEY (id); CREATE INDEX ON item (name)`, "id", rowCount))
	pgtest.Exec(b, server.DSN(), "VACUUM (FREEZE, ANALYZE) item")
	random := rand.New(rand.NewPCG(1, 1))
	measure := func(name string, write func(ids []int, names []string)) {
		evictPages(b, server)
		ids, names := random.Perm(rowCount)[:changeCount], make([]string, changeCount)
		for index := range ids {
			ids[index], names[index] = ids[index]+1, fmt.Sprintf("%016x", random.Uint64())+strings.Repeat("y", 76)
		}
		startTime := time.Now()
		write(ids, names)
		b.ReportMetric(changeCount/time.Since(startTime).Seconds(), name+"-changes/s")
		require.Equal(b, changeCount, pgtest.QueryValue[int](b, server.DSN(),
			"SELECT count(*) FROM item JOIN unnest($1::int[], $2::text[]) AS input (id, name) USING (id) WHERE item.name = input.name",
			ids, names))
	}
	for _, connectionCount := range []int{8, 32, 128} {
		measure(fmt.Sprint("sql", connectionCount), func(ids []int, names []string) {
			slices.Sort(ids)
			var group errgroup.Group
			for index := range connectionCount {
				group.Go(func() (err error) {
					conn := pgtest.Connect(b, server.DSN())
					defer postgres.Close(conn)
					for start := index * statementSize; err == nil && start < changeCount; start += connectionCount * statementSize {
						_, err = conn.Exec(b.Context(), "UPDATE item SET name = input.name FROM unnest($1::int[], $2::text[]) "+
							"AS input (id, name) WHERE item.id = input.id", ids[start:start+statementSize], names[start:start+statementSize])
					}
					return err
				})
			}
			require.NoError(b, group.Wait())
		})
	}
	measure("apply", func(ids []int, names []string) {
		transactions := make([][]change.Change, len(ids))
		for index, id := range ids {
			transactions[index] = []change.Change{updateItem(fmt.Sprint(id), names[index])}
		}
		require.NoError(b, target.applyTransactions(0, transactions...))
	})
	b.ReportMetric(0, "ns/op")
}
