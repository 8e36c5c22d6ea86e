package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

// probeSchemaSQL defines a write that stamps itself with the epoch of whichever fence it meets.
const probeSchemaSQL = `
	CREATE TABLE probe (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, epoch bigint NOT NULL);
	CREATE FUNCTION write_probe() RETURNS probe LANGUAGE plpgsql AS $$
	DECLARE
		stamp bigint := (SELECT set_config('lagproof.epoch', epoch::text, true) FROM lagproof.fence);
		written probe;
	BEGIN
		INSERT INTO probe (epoch) VALUES (stamp) RETURNING * INTO written;
		RETURN written;
	END $$`

// probeWrite is a write that a database acknowledged.
type probeWrite struct {
	shardIndex         int
	site               string
	id, epoch          int64
	startTime, endTime time.Time
}

// writeProbe writes directly to every copy that can be a primary, as a gateway that missed the cutover would.
type writeProbe struct {
	stop   func()
	mutex  sync.Mutex
	writes []probeWrite
}

func startWriteProbe(t *testing.T, cluster *harness.Cluster) *writeProbe {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	probe := &writeProbe{stop: func() { cancel(); group.Wait() }}
	t.Cleanup(probe.stop)
	for shardIndex := range cluster.GetEndpoints().Shards {
		for _, site := range primaryCapableSites {
			pool, err := pgxpool.New(ctx, cluster.GetDSN(shardIndex, site))
			require.NoError(t, err)
			group.Go(func() {
				defer pool.Close()
				probe.writeRepeatedly(ctx, pool, probeWrite{shardIndex: shardIndex, site: site})
			})
		}
	}
	return probe
}

func (p *writeProbe) writeRepeatedly(ctx context.Context, pool *pgxpool.Pool, write probeWrite) {
	for host.Sleep(ctx, 10*time.Millisecond) == nil {
		write.startTime = time.Now()
		if pool.QueryRow(ctx, "SELECT id, epoch FROM write_probe()").Scan(&write.id, &write.epoch) == nil {
			write.endTime = time.Now()
			p.mutex.Lock()
			p.writes = append(p.writes, write)
			p.mutex.Unlock()
		}
	}
}

// requireConsistentHistory checks the order of the writes and that site holds them all. Stop the probe first.
func (p *writeProbe) requireConsistentHistory(t *testing.T, cluster *harness.Cluster, site string) {
	require.NoError(t, checkEpochOrder(p.writes))
	idsByShard := map[int][]int64{}
	for _, write := range p.writes {
		idsByShard[write.shardIndex] = append(idsByShard[write.shardIndex], write.id)
	}
	require.Len(t, idsByShard, len(cluster.GetEndpoints().Shards))
	for shardIndex, ids := range idsByShard {
		storedCount := pgtest.QueryValue[int](t, cluster.GetDSN(shardIndex, site),
			"SELECT count(*) FROM probe WHERE id = ANY($1)", ids)
		require.Equal(t, len(ids), storedCount, "acknowledged probe writes of shard %d", shardIndex)
	}
}

// checkEpochOrder requires one site per epoch, and that no shard accepted a write of an older epoch
// that began after any shard had acknowledged a write of a newer one.
func checkEpochOrder(writes []probeWrite) error {
	slices.SortFunc(writes, func(left, right probeWrite) int { return left.endTime.Compare(right.endTime) })
	firstWrites := map[int64]probeWrite{}
	for _, write := range writes {
		if _, isFound := firstWrites[write.epoch]; !isFound {
			firstWrites[write.epoch] = write
		}
		for epoch, first := range firstWrites {
			if (epoch == write.epoch && first.site != write.site) ||
				(epoch > write.epoch && first.endTime.Before(write.startTime)) {
				return fmt.Errorf("write %+v was accepted after write %+v", write, first)
			}
		}
	}
	return nil
}

func TestEpochOrderCheckRejectsSplitAndPartialCutovers(t *testing.T) {
	t.Parallel()
	newWrite := func(shardIndex int, site string, epoch, startSecond, endSecond int64) probeWrite {
		return probeWrite{
			shardIndex: shardIndex, site: site, epoch: epoch, startTime: time.Unix(startSecond, 0),
			endTime: time.Unix(endSecond, 0),
		}
	}
	require.NoError(t, checkEpochOrder([]probeWrite{newWrite(0, "a", 1, 0, 5), newWrite(0, "b", 2, 2, 3)}))
	require.Error(t, checkEpochOrder([]probeWrite{newWrite(1, "a", 1, 4, 5), newWrite(0, "b", 2, 2, 3)}))
	require.Error(t, checkEpochOrder([]probeWrite{newWrite(0, "a", 2, 0, 1), newWrite(0, "b", 2, 2, 3)}))
}
