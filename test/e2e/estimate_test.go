package e2e

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/observe/estimate"
	"lagproof.dev/lagproof/test/harness"
)

func TestCheckEstimatesCopyAndAdoptionFromMeasuredSpeeds(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Variables: []string{"documents=1200"}})
	var result struct {
		Estimate map[string]int64 `json:"estimate"`
	}
	// An overloaded machine can exceed the timeout of a measurement.
	harness.WaitUntil(t, "check measures both speeds", func() bool {
		cluster.MustRun("check", "--json").DecodeJSON(t, &result)
		return result.Estimate["read_bytes_per_second"] > 0 && result.Estimate["link_bytes_per_second"] > 0
	})
	require.Positive(t, result.Estimate["adoption_seconds"])
	require.GreaterOrEqual(t, result.Estimate["duration_seconds"], result.Estimate["adoption_seconds"])
}

func TestCheckRefusesALinkThatCannotCarryTheWrites(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{InitSQL: `
		CREATE EXTENSION pgcrypto; CREATE TABLE document (id int PRIMARY KEY, content bytea);
		INSERT INTO document SELECT generate_series(1, 300)`})
	writer := pgtest.Connect(t, cluster.GetDSN(0, "onprem"))
	ctx, stopWriter := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopWriter()
	group.Go(func() {
		// Up to 3 MB/s.
		for ctx.Err() == nil {
			_, _ = writer.Exec(ctx, "UPDATE document SET content = gen_random_bytes(1000); SELECT pg_sleep(0.1)")
		}
	})
	cluster.InjectFault("bandwidth", "cloud-b", "100kB")
	var result struct{ Capacity estimate.Capacity }
	cluster.Run("check", "--json").RequireExit(t, harness.ExitRefused).DecodeJSON(t, &result)
	lowest, sample := result.Capacity.Headrooms[0], result.Capacity.Changes["shard0"]
	require.Equal(t, []any{estimate.ResourceLink, "cloud-b", false}, []any{lowest.Resource, lowest.Site, result.Capacity.KeepsUp})
	require.InEpsilon(t, 1000, sample.LogBytesPerSecond/sample.ChangesPerSecond, 0.2)
	require.InEpsilon(t, 300, sample.ChangesPerSecond/sample.TransactionsPerSecond, 0.01)
	for _, site := range harness.Sites {
		require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, site), `SELECT count(*) FROM (
			SELECT nspname FROM pg_namespace UNION ALL SELECT slot_name FROM pg_replication_slots) AS object (name)
			WHERE name ^@ 'lagproof'`), site)
	}
}
