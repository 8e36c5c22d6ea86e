package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
)

const steadyDuration = 30 * time.Second

type step struct {
	name string
	// waitForStart, if set, returns once the operator has acted or the preconditions hold.
	// The step is timed from then on.
	waitForStart func(context.Context, *plan) error
	// run stores what it measured in the result, and returns an error if a promise did not hold.
	run func(context.Context, *plan, *stepResult) error
	// describeDelays, if set, replaces describeClusterDelays in the step's progress messages.
	describeDelays func(context.Context, *plan) string
}

var steps = []step{
	{name: "ready", run: waitForDatabases, describeDelays: describeUnreadyCopies},
	{name: "steady", waitForStart: waitForLoad, run: observeSteadyLoad},
	{name: "copy", run: copyToTargets},
	{name: "lag", run: corruptLaggingSite},
	{name: "isolation", waitForStart: waitForIsolation, run: observeIsolation},
	{name: "heal", run: observeHeal},
	{name: "subtree", run: corruptSubtree},
	{name: "outage", waitForStart: waitForLostServer, run: observeOutage},
	{name: "failover", waitForStart: waitForLostHosts, run: promoteStandbys},
	{name: "standbys", run: observeStandbys},
	{name: "lost_slot", run: dropLogSlots},
	{name: "upgrade", run: observeUpgrade},
	newCutoverStep("cutover", targetSite),
	newCutoverStep("rollback", sourceSite),
	{name: "promote", waitForStart: waitForLostSite, run: promoteSite},
	{name: "compare", waitForStart: waitForEndOfLoad, run: compareCopies},
	{name: "throughput", waitForStart: waitForEndOfLoad, run: measureThroughput},
}

// runSteps stops at the first failure, but not at a missed goal.
func runSteps(ctx context.Context, p *plan, names []string) error {
	var selected []step
	for _, name := range names {
		index := slices.IndexFunc(steps, func(s step) bool { return s.name == name })
		if index < 0 {
			return fmt.Errorf("unknown step %q; docs/scale-test.md lists the steps", name)
		}
		selected = append(selected, steps[index])
	}
	for index, current := range selected {
		if current.waitForStart != nil && (index > 0 || !p.isRerun) {
			// The last sample of the previous step must not include the fault.
			err := p.runWithProgress(ctx, current, func(ctx context.Context) error {
				return errors.Join(host.Sleep(ctx, time.Second), current.waitForStart(ctx, p))
			})
			if err != nil {
				return fmt.Errorf("%s FAILED to start: %w", current.name, err)
			}
		}
		if err := p.recordStep(ctx, stepFileName, current); err != nil {
			return err
		}
	}
	return nil
}

func (p *plan) recordStep(ctx context.Context, fileName string, current step) error {
	log.Printf("%s has started", current.name)
	record := stepRecord{Name: current.name, StartTime: time.Now()}
	err := p.runWithProgress(ctx, current, func(ctx context.Context) error {
		return current.run(ctx, p, &record.stepResult)
	})
	record.EndTime = time.Now()
	if err != nil {
		record.Description, record.Failure = "", joinLines(err.Error())
		err = fmt.Errorf("%s FAILED: %w", current.name, err)
	} else {
		log.Printf("%s took %.1f s: %s",
			current.name, record.EndTime.Sub(record.StartTime).Seconds(), record.Description)
	}
	if record.MissedGoal != "" {
		log.Printf("%s missed its goal: %s", current.name, record.MissedGoal)
	}
	return errors.Join(err, p.appendRecord(fileName, record))
}

func joinLines(text string) string { return strings.Join(strings.Fields(text), " ") }

// countClients returns the number of connections to the client hosts' gateways, or -1 if one does not answer.
// The status would omit those gateways after a promotion, because their site is lost.
func (p *plan) countClients(ctx context.Context) (clientCount int) {
	for _, gateway := range p.config.SelectNodes(config.RoleGateway, "", sourceSite) {
		series := scrapeMetrics(ctx, gateway)["lagproof_gateway_clients"].GetMetric()
		if len(series) != 1 {
			return -1
		}
		clientCount += int(series[0].GetGauge().GetValue())
	}
	return clientCount
}

func waitForLoad(ctx context.Context, p *plan) error {
	return waitUntil(ctx, fmt.Sprintf("the load has %d connections", p.ConnectionCount), func() bool {
		return p.countClients(ctx) >= p.ConnectionCount
	})
}

func waitForEndOfLoad(ctx context.Context, p *plan) error {
	return waitUntil(ctx, "the load has stopped", func() bool { return p.countClients(ctx) == 0 })
}

func observeSteadyLoad(ctx context.Context, _ *plan, result *stepResult) error {
	result.describef("no fault")
	return host.Sleep(ctx, steadyDuration)
}

// compareCopies has each server compute a full-scan MD5 checksum, which shares nothing with the verifier.
func compareCopies(ctx context.Context, p *plan, result *stepResult) error {
	cluster, err := p.getStatus(ctx)
	if err := errors.Join(err, p.requireMatch(ctx)); err != nil {
		return err
	}
	type checksum struct {
		rowCount int64
		sum      string
	}
	var mutex sync.Mutex
	var rowCount int64
	checksumsByShard := map[int]checksum{}
	err = forEachCopy(ctx, p.listSurvivingCopies(cluster), func(database databaseCopy, connection *pgx.Conn) error {
		var actual checksum
		err := connection.QueryRow(ctx, `
			SELECT count(*), sum(('x' || left(md5(row_text), 16))::bit(64)::bigint)::text FROM (
				SELECT 's' || t::text FROM shipment t UNION ALL SELECT 'e' || t::text FROM scan_event t UNION ALL
				SELECT 'i' || t::text FROM invoice t UNION ALL SELECT 'd' || t::text FROM document t) AS rows (row_text)`,
		).Scan(&actual.rowCount, &actual.sum)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if expected, isKnown := checksumsByShard[database.shardIndex]; !isKnown {
			checksumsByShard[database.shardIndex] = actual
			rowCount += actual.rowCount
		} else if actual != expected {
			return fmt.Errorf("checksum %v differs from %v at another site", actual, expected)
		}
		return nil
	})
	result.describef("%d rows have the same checksums at %d sites", rowCount,
		len(p.listSurvivingCopies(cluster))/p.ShardCount)
	return err
}
