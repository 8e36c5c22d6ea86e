package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
	"lagproof.dev/lagproof/test/harness"
)

const (
	corruptedSite  = "cloud-b"
	lagDuration    = 30 * time.Second
	bypassFenceSQL = "SET lagproof.bypass_fence = on"
)

// corruptLaggingSite blocks the appliers of one site, changes one row in each of its shards meanwhile,
// and requires that exactly those rows are reported.
func corruptLaggingSite(ctx context.Context, p *plan, result *stepResult) error {
	copies, corruptedID := p.listCopies(corruptedSite), strconv.Itoa(p.ShipmentCount-1)
	before, err := p.getStatus(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		return executeOnCopies(ctx, copies,
			fmt.Sprintf("SELECT FROM lagproof.position FOR UPDATE; SELECT pg_sleep(%f)", lagDuration.Seconds()+3))
	})
	var lag status.SiteSummary
	group.Go(func() error {
		err := errors.Join(host.Sleep(ctx, lagDuration/2),
			executeOnCopies(ctx, copies, bypassFenceSQL,
				"UPDATE shipment SET origin = 'corrupted' WHERE id = "+corruptedID))
		if err != nil {
			return err
		}
		waitContext, cancel := context.WithTimeout(ctx, lagDuration)
		defer cancel()
		_, err = p.waitForStatus(waitContext, func(cluster *status.Cluster) bool {
			lag = cluster.SummarizeSites()[slices.Index(devcluster.Sites, corruptedSite)]
			return lag.LagSeconds >= lagDuration.Seconds()
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if err := p.waitForMatch(ctx); err != nil {
		return err
	}
	mismatches, err := p.listMismatchesSince(ctx, before)
	reportedShards := map[string]bool{}
	for _, mismatch := range mismatches {
		if mismatch.Site != corruptedSite || mismatch.Table != "public.shipment" || mismatch.Key["id"] != corruptedID {
			return fmt.Errorf("false alarm: %+v", mismatch)
		}
		reportedShards[mismatch.Shard] = true
	}
	if err == nil && len(reportedShards) != p.ShardCount {
		err = fmt.Errorf("%d of %d corrupted rows were reported", len(reportedShards), p.ShardCount)
	}
	result.describef("%s was %.1f s and %d changes behind; exactly the %d corrupted rows were named and repaired",
		corruptedSite, lag.LagSeconds, lag.LagChanges, len(reportedShards))
	return err
}

// corruptSubtree changes every invoice of the hot shard whose key is under one node of the hash tree, an eighth of the
// table.
func corruptSubtree(ctx context.Context, p *plan, result *stepResult) error {
	const subtreeBits, rowsPerTransaction = 3, 1000
	layout, err := rowhash.NewLayout(nil, change.TableName{}, []string{"id"}, []string{"id"})
	if err != nil {
		return err
	}
	var ids []string
	for index := range p.getInvoiceCount() {
		id := strconv.Itoa(index + 1)
		key, err := layout.EncodeKey(change.AppendTuple(nil, change.NewText(id)))
		if err != nil {
			return err
		}
		if rowhash.HashKey(key)>>(hashtree.MaxBits-subtreeBits) == 0 {
			ids = append(ids, id)
		}
	}
	// Short transactions and a long deadlock_timeout let the applier, which retries, lose any lock conflict.
	statements := []string{bypassFenceSQL, "SET deadlock_timeout = '1min'"}
	for chunk := range slices.Chunk(ids, rowsPerTransaction) {
		statements = append(
			statements, "UPDATE invoice SET currency = 'XXX' WHERE id IN ("+strings.Join(chunk, ",")+")",
		)
	}
	var repairSeconds []float64
	// A single repair can be too short for a percentile of the clients' latency.
	for startTime := time.Now(); time.Since(startTime) < steadyDuration/2; {
		if err := executeOnCopies(ctx, []databaseCopy{p.getCopy(0, corruptedSite)}, statements...); err != nil {
			return err
		}
		corruptionTime := time.Now()
		err := p.runLagproof(ctx, nil, []int{harness.ExitMismatch}, "verify", "--timeout", commandTimeout)
		if err := errors.Join(err, p.waitForMatch(ctx)); err != nil {
			return err
		}
		repairSeconds = append(repairSeconds, time.Since(corruptionTime).Seconds())
	}
	result.describef("a subtree of %d keys was repaired %.1f s after its last row was damaged", len(ids), repairSeconds)
	return nil
}
