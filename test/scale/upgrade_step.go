package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/observe/status"
)

// observeUpgrade lasts until the operator has restarted every node with the new binary.
func observeUpgrade(ctx context.Context, p *plan, result *stepResult) error {
	if p.UpgradedVersion == "" {
		return errors.New("the step upgrade needs upgraded_version in the plan")
	}
	before, err := p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		return !slices.ContainsFunc(cluster.Shards, func(shard status.Shard) bool {
			return shard.VerifiedPosition == 0
		})
	})
	if err != nil {
		return err
	}
	logWait("every node runs version " + p.UpgradedVersion)
	after, err := p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		return cluster.CutoverReady && !slices.ContainsFunc(cluster.Nodes, func(node status.Node) bool {
			return node.Versions.Binary != p.UpgradedVersion
		})
	})
	if err := errors.Join(err, p.requireMatch(ctx)); err != nil {
		return err
	}
	for index, shard := range after.Shards {
		if expected := before.Shards[index].Generation; shard.Generation != expected {
			return fmt.Errorf("the log of %s has generation %d; expected %d", shard.Name, shard.Generation, expected)
		}
	}
	mismatches, err := p.listMismatchesSince(ctx, before)
	if len(mismatches) > 0 {
		return fmt.Errorf("%d mismatches were reported; the first is %+v", len(mismatches), mismatches[0])
	}
	result.describef("%d nodes run %s, with no mismatch and no gap in a log", len(after.Nodes), p.UpgradedVersion)
	return err
}
