package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

const (
	dialTimeout         = 1500 * time.Millisecond
	healGoalSeconds     = 45
	failoverGoalSeconds = 30
)

// logWait tells the operator what the step expects next.
func logWait(description string) { log.Print("waiting until ", description) }

// waitUntil polls condition until it holds or ctx ends.
func waitUntil(ctx context.Context, description string, condition func() bool) error {
	logWait(description)
	for !condition() {
		if err := host.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func isListening(ctx context.Context, address string) bool {
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	return err == nil && connection.Close() == nil
}

// isIsolated must run in the source site.
func (p *plan) isIsolated(ctx context.Context) bool {
	return !isListening(ctx, p.getCopy(0, "cloud-b").servers[0].Address())
}

func waitForIsolation(ctx context.Context, p *plan) error {
	return waitUntil(ctx, "the source site is cut off", func() bool { return p.isIsolated(ctx) })
}

// observeIsolation lasts until the links are restored.
func observeIsolation(ctx context.Context, p *plan, result *stepResult) error {
	result.describef("verify and cutover exit with status 3")
	return errors.Join(
		p.runLagproof(ctx, nil, []int{harness.ExitRefused}, "verify", "--timeout", "10s"),
		p.runLagproof(ctx, nil, []int{harness.ExitRefused}, "cutover", "--to", "cloud-a", "--timeout", "10s"),
		waitUntil(ctx, "the links are restored", func() bool { return !p.isIsolated(ctx) }))
}

// observeHeal times the proof of the backlog, and then waits until the changes since have been proven too.
func observeHeal(ctx context.Context, p *plan, result *stepResult) error {
	healTime := time.Now()
	healed, err := p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		return !slices.ContainsFunc(cluster.Shards, func(shard status.Shard) bool { return shard.Position == 0 })
	})
	if err != nil {
		return err
	}
	var recopyErr error
	result.ShardSeconds = shardSeconds{}
	_, err = p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		for index, shard := range cluster.Shards {
			isProven := shard.VerifiedPosition >= healed.Shards[index].Position
			result.ShardSeconds.recordFirst(shard.Name, healTime, isProven)
			for _, replica := range shard.Copies {
				if replica.State != status.StateStreaming && replica.State != status.StateUnreachable {
					recopyErr = fmt.Errorf("node %s was in state %s during the drain", replica.Node, replica.State)
				}
			}
		}
		return cluster.CutoverReady && len(result.ShardSeconds) == p.ShardCount
	})
	if err := errors.Join(err, recopyErr); err != nil {
		return err
	}
	first, seconds := newStatusSample(healed), result.ShardSeconds.getMaximum()
	backlog := first.Position - first.VerifiedPosition
	result.checkGoal(seconds, healGoalSeconds)
	result.describef("a backlog of %d changes was proven at %.0f changes/s (%s); cutover was permitted after %.1f s",
		backlog, float64(backlog)/seconds, result.ShardSeconds, time.Since(healTime).Seconds())
	return p.requireMatch(ctx)
}

// countListening returns how many of copies have a server with serverIndex that accepts connections.
func countListening(ctx context.Context, copies []databaseCopy, serverIndex int) int {
	var serverCount atomic.Int64
	var group sync.WaitGroup
	for _, database := range copies {
		group.Go(func() {
			if isListening(ctx, database.servers[serverIndex].Address()) {
				serverCount.Add(1)
			}
		})
	}
	group.Wait()
	return int(serverCount.Load())
}

func waitForLostServer(ctx context.Context, p *plan) error {
	return waitUntil(ctx, "a database host of the source site fails", func() bool {
		return countListening(ctx, p.listCopies(sourceSite), 0) < p.ShardCount
	})
}

// observeOutage waits for the match that follows the restart of the failed hosts.
func observeOutage(ctx context.Context, p *plan, result *stepResult) (err error) {
	result.ShardSeconds, err = p.timeNextMatches(ctx, time.Now())
	result.describef("every shard matches again (%s)", result.ShardSeconds)
	// A failover is safe only once every standby is synchronous again.
	return errors.Join(err, p.requireMatch(ctx), p.waitForStandbys(ctx))
}

func (p *plan) listLostCopies() []databaseCopy {
	return slices.DeleteFunc(p.listCopies(sourceSite), func(database databaseCopy) bool {
		return !slices.Contains(p.LostHosts, database.servers[0].Config().Host)
	})
}

func waitForLostHosts(ctx context.Context, p *plan) error {
	if len(p.LostHosts) == 0 {
		return errors.New("the step failover needs lost_hosts in the plan")
	}
	return waitUntil(ctx, fmt.Sprintf("the hosts %v are destroyed", p.LostHosts), func() bool {
		return countListening(ctx, p.listLostCopies(), 0) == 0
	})
}

// promoteStandbys does an HA manager's work after the permanent loss of hosts of the source site, and
// waits for the match. A shard whose agent was lost too matches only after the start of the replacement host.
func promoteStandbys(ctx context.Context, p *plan, result *stepResult) error {
	copies, agentStates := p.listLostCopies(), map[string]string{}
	readPause, err := p.measureRegionalReads(ctx, copies, func() (err error) {
		var group errgroup.Group
		for _, database := range copies {
			group.Go(func() error { return promoteStandby(ctx, database) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, database := range copies {
			shard := getShardName(database.shardIndex)
			agentStates[shard] = "survived"
			if slices.Contains(p.LostHosts, getHostName(p.config.SelectNodes(config.RoleAgent, shard, sourceSite)[0].Address)) {
				agentStates[shard] = "lost"
			}
		}
		logWait("the hosts are replaced; their standbys are promoted")
		result.ShardSeconds, err = p.timeNextMatches(ctx, time.Now())
		return err
	})
	if err != nil {
		return err
	}
	var matches []string
	for _, database := range copies {
		shard := getShardName(database.shardIndex)
		matches = append(matches, fmt.Sprintf("%s %.1f s (agent %s)", shard, result.ShardSeconds[shard], agentStates[shard]))
	}
	result.checkGoal(result.ShardSeconds.getMaximum(), failoverGoalSeconds)
	result.describef("match after the promotion: %s; their regional reads paused for %.1f s",
		strings.Join(matches, ", "), readPause.Seconds())
	return p.requireMatch(ctx)
}

func observeStandbys(ctx context.Context, p *plan, result *stepResult) error {
	result.describef("each primary and target has a synchronous standby")
	return p.waitForStandbys(ctx)
}

// promoteStandby does nothing if the standby has been promoted before.
func promoteStandby(ctx context.Context, database databaseCopy) error {
	primary, standby := database.servers[0], database.servers[1]
	isInRecovery, err := standby.RunSQL(ctx, pgserver.MaintenanceDatabase, "SELECT pg_is_in_recovery()")
	if err != nil || isInRecovery == "f" {
		return err
	}
	if isListening(ctx, primary.Address()) {
		return fmt.Errorf("the primary of %s still accepts connections at %s", database, primary.Address())
	}
	_, err = standby.RunSQL(ctx, pgserver.MaintenanceDatabase,
		"ALTER SYSTEM SET synchronous_standby_names = ''", "SELECT pg_reload_conf()", "SELECT pg_promote()")
	return err
}

// waitForStandbys returns once every copy with two servers has a synchronous standby.
func (p *plan) waitForStandbys(ctx context.Context) error {
	_, err := p.waitForStatus(ctx, func(cluster *status.Cluster) bool {
		return !slices.ContainsFunc(cluster.Sites, func(site status.Site) bool {
			return slices.Contains(devcluster.SitesWithStandby, site.Name) && !site.SurvivesDiskLoss
		})
	})
	return err
}
