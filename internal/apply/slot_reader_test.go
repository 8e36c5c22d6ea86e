package apply_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestBacklogWaitsForTheReaderOfTheSlot(t *testing.T) {
	t.Parallel()
	const rowCount = 150_000
	server := pgtest.Start(t, pgtest.WithSetting("max_slot_wal_keep_size", "2MB"), pgtest.WithSetting("max_wal_size", "1GB"))
	target := newTargetOn(t, server)
	// Each transaction fills a batch, and the slot is never read.
	target.options.SlotName, target.options.Config.BatchSize, target.options.Config.Connections = "unread", 1000, 2
	pgtest.Exec(t, server.DSN(), "SELECT pg_create_logical_replication_slot('unread', 'pgoutput')")
	var changes []change.Change
	for id := range rowCount {
		changes = append(changes, insertItem(fmt.Sprint(id), fmt.Sprint(id)))
	}
	result := make(chan error, 1)
	go func() { result <- target.applyTransactions(0, slices.Collect(slices.Chunk(changes, 3000))...) }()

	observer := pgtest.Connect(t, server.DSN())
	for pollTimes := map[time.Time]bool{}; len(pollTimes) < 4; time.Sleep(20 * time.Millisecond) {
		if len(result) > 0 {
			require.FailNow(t, "the applier did not wait", "error: %v", <-result)
		}
		var pollTime time.Time
		if observer.QueryRow(t.Context(), "SELECT query_start FROM pg_stat_activity WHERE query ~ 'max_size' AND pid <> pg_backend_pid()").
			Scan(&pollTime) == nil {
			pollTimes[pollTime] = true
		}
	}
	require.Less(t, pgtest.QueryValue[int](t, server.DSN(), "SELECT count(*) FROM item"), rowCount/2)
	pgtest.Exec(t, server.DSN(), "SELECT pg_drop_replication_slot('unread')")
	require.NoError(t, <-result)
	require.Equal(t, rowCount, pgtest.QueryValue[int](t, server.DSN(), "SELECT count(*) FROM item"))
}
