package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/observe/status"
)

const changesPerTransaction = 10

// measureThroughput drains an equal backlog on the last 1, 8, 64... shards.
func measureThroughput(ctx context.Context, p *plan, result *stepResult) error {
	var results []string
	for shardCount := 1; shardCount <= p.ShardCount; shardCount *= 8 {
		if err := p.writeBacklog(ctx, shardCount); err != nil {
			return err
		}
		durations, err := p.measureDrain(ctx, shardCount)
		if err != nil {
			return err
		}
		var rateSum float64
		for _, duration := range durations {
			rateSum += float64(p.BacklogChangeCount) / duration.Seconds()
		}
		results = append(results, fmt.Sprintf("%d shards took %.1f to %.1f s: %.0f verified changes/s as the sum of "+
			"their rates, %.0f until the last finished",
			shardCount, slices.Min(durations).Seconds(), slices.Max(durations).Seconds(), rateSum,
			float64(shardCount*p.BacklogChangeCount)/slices.Max(durations).Seconds()))
		log.Print(results[len(results)-1])
	}
	result.Description = strings.Join(results, "; ")
	return nil
}

// writeBacklog pauses the migration and writes BacklogChangeCount changes to each of the last shardCount shards.
func (p *plan) writeBacklog(ctx context.Context, shardCount int) error {
	cluster, err := p.getStatus(ctx)
	if err := errors.Join(err, p.runSuccessfully(ctx, nil, "pause")); err != nil {
		return err
	}
	// Each transaction updates one random row in each tenth of the table.
	return executeOnCopies(ctx, p.listCopies(cluster.PrimarySite)[p.ShardCount-shardCount:],
		fmt.Sprintf("SET lagproof.epoch = %d; SET synchronous_commit = off", cluster.Epoch),
		fmt.Sprintf(`DO $$ BEGIN FOR n IN 1..%d LOOP
			UPDATE shipment SET updated_at = now()
			WHERE id = ANY (ARRAY(SELECT (part + 1) * %[2]d - floor(random() * %[2]d)::bigint FROM generate_series(0, %d) AS part));
			COMMIT; END LOOP; END $$`, p.BacklogChangeCount/changesPerTransaction,
			p.ShipmentCount/changesPerTransaction, changesPerTransaction-1))
}

// measureDrain resumes the migration, and returns the time that each of the last shardCount shards took to verify its
// backlog.
func (p *plan) measureDrain(ctx context.Context, shardCount int) ([]time.Duration, error) {
	firstIndex := p.ShardCount - shardCount
	paused, err := p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		return !slices.ContainsFunc(cluster.Shards[firstIndex:], func(shard status.Shard) bool {
			return int(shard.Position-shard.VerifiedPosition) < p.BacklogChangeCount
		})
	})
	startTime := time.Now()
	if err := errors.Join(err, p.runSuccessfully(ctx, nil, "resume")); err != nil {
		return nil, err
	}
	durations := make([]time.Duration, shardCount)
	_, err = p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		for index, shard := range cluster.Shards[firstIndex:] {
			if durations[index] == 0 && shard.VerifiedPosition >= paused.Shards[firstIndex+index].Position {
				durations[index] = time.Since(startTime)
			}
		}
		return !slices.Contains(durations, 0)
	})
	return durations, errors.Join(err, p.requireMatch(ctx))
}
