package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

const (
	pollInterval   = 250 * time.Millisecond
	commandTimeout = "20m"
)

// runLagproof runs a command, requires one of expectedStatuses, and decodes its output into result unless that is nil.
func (p *plan) runLagproof(ctx context.Context, result any, expectedStatuses []int, arguments ...string) error {
	command := p.newLagproofCommand(ctx, append(arguments, "--json")...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if command.ProcessState == nil {
		return err
	}
	if exitStatus := command.ProcessState.ExitCode(); !slices.Contains(expectedStatuses, exitStatus) {
		return fmt.Errorf("lagproof %v: expected exit status %v, found %d: %s",
			arguments, expectedStatuses, exitStatus, stderr.Bytes()[max(0, stderr.Len()-2000):])
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

func (p *plan) runSuccessfully(ctx context.Context, result any, arguments ...string) error {
	return p.runLagproof(ctx, result, []int{harness.ExitSuccess}, arguments...)
}

func (p *plan) getStatus(ctx context.Context) (*status.Cluster, error) {
	var cluster status.Cluster
	return &cluster, p.runSuccessfully(ctx, &cluster, "status")
}

func (p *plan) waitForStatus(ctx context.Context, condition func(*status.Cluster) bool) (*status.Cluster, error) {
	for {
		cluster, err := p.getStatus(ctx)
		if err != nil || condition(cluster) {
			return cluster, err
		}
		if err := host.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

// waitForMatch repeats verify for as long as it reports a mismatch.
func (p *plan) waitForMatch(ctx context.Context) error {
	for {
		var verification harness.Verification
		err := p.runLagproof(ctx, &verification, []int{harness.ExitSuccess, harness.ExitMismatch},
			"verify", "--timeout", commandTimeout)
		if err != nil || verification.Verdict == "match" {
			return err
		}
		if err := host.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

func (p *plan) requireMatch(ctx context.Context) error {
	return p.runSuccessfully(ctx, nil, "verify", "--timeout", commandTimeout)
}

// listMismatchesSince returns the mismatches that were found after the verified positions of before.
func (p *plan) listMismatchesSince(ctx context.Context, before *status.Cluster) ([]harness.Mismatch, error) {
	positions := map[string]int64{}
	for _, shard := range before.Shards {
		positions[shard.Name] = int64(shard.VerifiedPosition)
	}
	var reported harness.MismatchList
	err := p.runLagproof(ctx, &reported, []int{harness.ExitSuccess, harness.ExitMismatch}, "mismatches")
	return slices.DeleteFunc(reported.Mismatches, func(mismatch harness.Mismatch) bool {
		return mismatch.Position <= positions[mismatch.Shard]
	}), err
}

// listSurvivingCopies leaves out the sites that a promotion has replaced or the operator has removed.
func (p *plan) listSurvivingCopies(cluster *status.Cluster) []databaseCopy {
	return slices.DeleteFunc(slices.Clone(p.copies), func(database databaseCopy) bool {
		return !hasSite(cluster, database.site)
	})
}

// forEachCopy runs action on every one of copies at once, and returns all their errors.
func forEachCopy(ctx context.Context, copies []databaseCopy, action func(databaseCopy, *pgx.Conn) error) error {
	var group sync.WaitGroup
	failures := make([]error, len(copies))
	for index, database := range copies {
		group.Go(func() {
			connection, err := pgx.Connect(ctx, database.getDSN())
			if err == nil {
				defer postgres.Close(connection)
				err = action(database, connection)
			}
			if err != nil {
				failures[index] = fmt.Errorf("%s: %w", database, err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

func executeOnCopies(ctx context.Context, copies []databaseCopy, statements ...string) error {
	return forEachCopy(ctx, copies, func(_ databaseCopy, connection *pgx.Conn) error {
		for _, statement := range statements {
			if _, err := connection.Exec(ctx, statement); err != nil {
				return err
			}
		}
		return nil
	})
}

func newStatusSample(cluster *status.Cluster) statusSample {
	sample := statusSample{Time: time.Now()}
	if len(cluster.Blockers) > 0 {
		sample.Blocker = cluster.Blockers[0]
	}
	for _, shard := range cluster.Shards {
		sample.Position += int64(shard.Position)
		sample.VerifiedPosition += int64(shard.VerifiedPosition)
	}
	return sample
}

// runMonitor records the status every second until ctx ends.
func runMonitor(ctx context.Context, p *plan, _ []string) error {
	// An agent that is down or has lost its disk reports no match, so the monitor remembers each shard's last one.
	matchTimes, copyStates := map[string]time.Time{}, map[string]copyState{}
	for host.Sleep(ctx, time.Second) == nil {
		startTime := time.Now()
		cluster, err := p.getStatus(ctx)
		if err != nil {
			log.Print(err)
			continue
		}
		sample := newStatusSample(cluster)
		for _, shard := range cluster.Shards {
			if shard.VerifiedPosition > 0 {
				matchTimes[shard.Name] = startTime.Add(-time.Duration(shard.VerifiedAgeSeconds * float64(time.Second)))
			}
			if matchTime, hasMatched := matchTimes[shard.Name]; hasMatched {
				sample.VerifiedAgeSeconds = max(sample.VerifiedAgeSeconds, startTime.Sub(matchTime).Seconds())
			}
		}
		sample.CommandSeconds = time.Since(startTime).Seconds()
		if err := errors.Join(p.appendRecord(statusFileName, sample), p.recordCopyStates(cluster, copyStates)); err != nil {
			return err
		}
	}
	return nil
}
