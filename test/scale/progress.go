package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	progressInterval = 30 * time.Second
	// maxListedCount and maxItemLength bound each list of a progress message.
	maxListedCount = 5
	maxItemLength  = 250
)

// runWithProgress calls action, and logs after each progressInterval which hosts and copies can be delaying it.
// It ends action after the plan's stepTimeout, with the last such description.
func (p *plan) runWithProgress(ctx context.Context, current step, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, p.stepTimeout)
	defer cancel()
	describeDelays := p.describeClusterDelays
	if current.describeDelays != nil {
		describeDelays = func(ctx context.Context) string { return current.describeDelays(ctx, p) }
	}
	var reporter sync.WaitGroup
	var lastDescription string
	reporter.Go(func() {
		for startTime := time.Now(); host.Sleep(ctx, progressInterval) == nil; {
			if description := describeDelays(ctx); ctx.Err() == nil {
				lastDescription = description
				log.Printf("%s after %.0f s: %s", current.name, time.Since(startTime).Seconds(), description)
			}
		}
	})
	err := action(ctx)
	cancel()
	reporter.Wait()
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("-timeout of %s: %s: %w", p.stepTimeout, lastDescription, err)
	}
	return err
}

func (p *plan) describeClusterDelays(ctx context.Context) string {
	cluster, err := p.getStatus(ctx)
	if err != nil {
		return joinLines(err.Error())
	}
	var silentHosts, lateCopies []string
	for _, node := range cluster.Nodes {
		if hostName := p.getNodeHost(node.Name); node.Error != "" && !slices.Contains(silentHosts, hostName) {
			silentHosts = append(silentHosts, hostName)
		}
	}
	for _, late := range listLateCopies(cluster) {
		description := fmt.Sprintf("%s on %s: %s, lag %.0f s", late.Node, p.getNodeHost(late.Node), late.State, late.LagSeconds)
		if progress := cmp.Or(late.CopyProgress, late.ScrubProgress); progress != nil {
			description += fmt.Sprintf(", %s %d%%", progress.Step, progress.GetPercent())
		}
		if late.Bottleneck != nil {
			description += fmt.Sprintf(", %s:%s", late.Bottleneck.Stage, late.Bottleneck.Cause)
		}
		lateCopies = append(lateCopies, description)
	}
	return fmt.Sprintf("%d clients", p.countClients(ctx)) + formatList("hosts with a silent node", silentHosts) +
		formatList("late copies", lateCopies) + formatList("blockers", listBlockers(cluster))
}

// listLateCopies returns the reachable copies that are behind or not streaming, the least advanced first.
func listLateCopies(cluster *status.Cluster) (late []status.Copy) {
	for _, shard := range cluster.Shards {
		for _, current := range shard.Copies {
			isCurrent := current.State == status.StateStreaming && !current.IsBehind
			if !isCurrent && current.State != status.StateUnreachable {
				late = append(late, current)
			}
		}
	}
	getPercent := func(current status.Copy) int64 {
		return cmp.Or(current.CopyProgress, &status.Progress{CompletedBytes: 1}).GetPercent()
	}
	slices.SortStableFunc(late, func(a, b status.Copy) int {
		return cmp.Or(cmp.Compare(getPercent(a), getPercent(b)), cmp.Compare(b.LagSeconds, a.LagSeconds))
	})
	return late
}

// listBlockers returns what prevents a cutover to any site, or to one of the two sites that can be the primary.
func listBlockers(cluster *status.Cluster) []string {
	blockers := slices.Clone(cluster.Blockers)
	for _, site := range cluster.Sites {
		if site.Name == sourceSite || site.Name == targetSite {
			blockers = append(blockers, site.TargetBlockers...)
		}
	}
	return blockers
}

func formatList(title string, items []string) string {
	if len(items) == 0 {
		return ""
	}
	var list strings.Builder
	fmt.Fprintf(&list, "; %d %s:", len(items), title)
	for _, item := range items[:min(maxListedCount, len(items))] {
		fmt.Fprintf(&list, " [%.*s]", maxItemLength, item)
	}
	return list.String()
}

func (p *plan) getNodeHost(nodeName string) string {
	for _, node := range p.config.Nodes {
		if node.Name == nodeName {
			return getHostName(node.Address)
		}
	}
	return "an unknown host"
}
