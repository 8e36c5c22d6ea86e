package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/observe/status"
)

// shardSeconds maps the name of each shard to the time at which it reached a step's condition.
type shardSeconds map[string]float64

// recordFirst stores the time since startTime at the first call for shard with isReached.
func (s shardSeconds) recordFirst(shard string, startTime time.Time, isReached bool) {
	if _, isRecorded := s[shard]; isReached && !isRecorded {
		s[shard] = time.Since(startTime).Seconds()
	}
}

func (s shardSeconds) getMaximum() (maximum float64) {
	for _, seconds := range s {
		maximum = max(maximum, seconds)
	}
	return maximum
}

func (s shardSeconds) String() string {
	names := slices.SortedFunc(maps.Keys(s), func(left, right string) int { return cmp.Compare(s[left], s[right]) })
	if len(names) == 0 {
		return "no shard"
	}
	slowest := names[len(names)-1]
	return fmt.Sprintf("median shard %.1f s; slowest, %s, %.1f s", s[names[len(names)/2]], slowest, s[slowest])
}

// timeNextMatches waits until every shard has matched at a position that its log reached after startTime.
func (p *plan) timeNextMatches(ctx context.Context, startTime time.Time) (shardSeconds, error) {
	seconds, firstReports := shardSeconds{}, map[string]status.Shard{}
	_, err := p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		for _, shard := range cluster.Shards {
			if first := firstReports[shard.Name]; first.Position == 0 {
				firstReports[shard.Name] = shard
			} else {
				seconds.recordFirst(shard.Name, startTime, shard.VerifiedPosition > first.Position)
			}
		}
		return len(seconds) == p.ShardCount
	})
	return seconds, err
}
