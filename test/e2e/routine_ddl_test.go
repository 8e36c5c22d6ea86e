package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestPartitionRotationKeepsEveryCopyStreaming(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE event (hour int, id int, PRIMARY KEY (hour, id)) PARTITION BY LIST (hour);
		CREATE TABLE event_0 PARTITION OF event FOR VALUES IN (0)`})
	primaryDSN := cluster.GetDSN(0, "onprem")
	// A chunk of the scrub now takes minutes, so the copies stay in the state that follows the DDL.
	cluster.MustRun("throttle", "--scrub", "1kB")
	for hour := 1; hour <= 3; hour++ {
		pgtest.Exec(t, primaryDSN, fmt.Sprintf(`
			CREATE TABLE event_%[1]d PARTITION OF event FOR VALUES IN (%[1]d);
			INSERT INTO event SELECT %[1]d, generate_series(1, 1000);
			CREATE INDEX ON event_%[1]d (id);
			DROP TABLE event_%[2]d`, hour, hour-1))
	}
	position := cluster.GetStatus().Shards[0].Position
	harness.WaitUntil(t, "several checkpoints have followed the DDL", func() bool {
		shard := cluster.GetStatus().Shards[0]
		for _, shardCopy := range shard.Copies {
			require.NotEqual(t, "rebuilding", shardCopy.State, shardCopy.Site)
		}
		return shard.Position >= shard.VerifiedPosition+5 && shard.Position >= position+5
	})
	cluster.MustRun("throttle", "--scrub", "1GB")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}
