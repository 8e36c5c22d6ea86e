package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lagproof.dev/lagproof/internal/observe/status"
)

// recopyDetector follows the status for a copy that loses its progress.
type recopyDetector struct {
	seededSite string
	// latestReports has the last status of each reachable copy, by the name of its node.
	latestReports map[string]status.Copy
	// maxLostBytes is the largest decrease of one copy's progress between two reports.
	maxLostBytes int64
	err          error
}

func (d *recopyDetector) addReport(current status.Copy) {
	if current.State == status.StateUnreachable || current.State == status.StateIdle {
		return
	}
	previous := d.latestReports[current.Node]
	before, after := previous.CopyProgress, current.CopyProgress
	if current.State == status.StateCopying && (after == nil || after.CompletedBytes == 0) {
		// A restarted agent has not read its progress yet.
		return
	}
	d.latestReports[current.Node] = current
	if current.State != status.StateCopying {
		return
	}
	if current.Site == d.seededSite || previous.State != "" && previous.State != status.StateCopying {
		d.err = fmt.Errorf("node %s copies rows although its database already had them", current.Node)
	}
	if before != nil && before.Step == after.Step {
		d.maxLostBytes = max(d.maxLostBytes, before.CompletedBytes-after.CompletedBytes)
	}
}

func copyToTargets(ctx context.Context, p *plan, result *stepResult) error {
	startTime, arguments := time.Now(), []string{"start"}
	if p.SeededSite != "" {
		arguments = append(arguments, "--adopt")
	}
	if err := p.runSuccessfully(ctx, nil, arguments...); err != nil {
		return err
	}
	logWait("every shard matches; inject the faults of the copy now")
	detector := recopyDetector{seededSite: p.SeededSite, latestReports: map[string]status.Copy{}}
	adoptionSeconds := shardSeconds{}
	result.ShardSeconds = shardSeconds{}
	_, err := p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		for _, shard := range cluster.Shards {
			result.ShardSeconds.recordFirst(shard.Name, startTime, shard.VerifiedPosition > 0)
			for _, replica := range shard.Copies {
				detector.addReport(replica)
				isAdopted := replica.Site == p.SeededSite && replica.State == status.StateStreaming
				adoptionSeconds.recordFirst(shard.Name, startTime, isAdopted)
			}
		}
		return len(result.ShardSeconds) == p.ShardCount
	})
	// A crash may lose the chunks that were being loaded, and no others.
	if limit := int64(p.config.Copy.Workers) * int64(p.config.Copy.ChunkSize); detector.maxLostBytes > limit {
		result.MissedGoal = fmt.Sprintf("a copy lost more progress than its open chunks of %d bytes", limit)
	}
	result.describef("cutover is permitted; first match: %s; adoption: %s; no copy lost over %d bytes of progress",
		result.ShardSeconds, adoptionSeconds, detector.maxLostBytes)
	return errors.Join(err, detector.err, p.waitUntilCutoverIsPermitted(ctx, targetSite))
}
