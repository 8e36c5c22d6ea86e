package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/harness"
)

const (
	// backlogDuration keeps the transactions that a cutover has delayed within its step.
	backlogDuration    = 5 * time.Second
	promoteGoalSeconds = 10
)

// switchOutcome is the output of cutover and of promote.
type switchOutcome struct {
	Attempt              uint64           `json:"attempt"`
	Epoch                uint64           `json:"epoch"`
	StartTime            time.Time        `json:"start_time"`
	FinalPositions       map[string]int64 `json:"final_positions"`
	WritableMilliseconds int64            `json:"writable_milliseconds"`
	VerifiedMilliseconds int64            `json:"verified_milliseconds"`
	Timings              map[string]struct {
		MedianMilliseconds float64 `json:"median_ms"`
		MaxMilliseconds    float64 `json:"max_ms"`
		Slowest            string  `json:"slowest"`
	} `json:"timings"`
}

func (p *plan) waitUntilCutoverIsPermitted(ctx context.Context, site string) error {
	return p.runSuccessfully(ctx, nil, "cutover", "--to", site, "--dry-run", "--timeout", commandTimeout)
}

func newCutoverStep(name, site string) step {
	return step{
		name:         name,
		waitForStart: func(ctx context.Context, p *plan) error { return p.waitUntilCutoverIsPermitted(ctx, site) },
		run: func(ctx context.Context, p *plan, result *stepResult) error {
			outcome, err := p.switchPrimary(ctx, result, "cutover", "--to", site, "--timeout", "2m")
			result.describef("attempt %d committed; every copy refuses the old epoch, and matches", outcome.Attempt)
			return err
		},
	}
}

// switchPrimary runs a command that starts an epoch, and checks the fence of every surviving copy.
func (p *plan) switchPrimary(ctx context.Context, result *stepResult, arguments ...string) (switchOutcome, error) {
	var outcome switchOutcome
	if err := p.runSuccessfully(ctx, &result.Outcome, arguments...); err != nil {
		return outcome, err
	}
	if err := errors.Join(json.Unmarshal(result.Outcome, &outcome), host.Sleep(ctx, backlogDuration)); err != nil {
		return outcome, err
	}
	cluster, err := p.getStatus(ctx)
	if err != nil {
		return outcome, err
	}
	staleWrite := fmt.Sprintf("SET lagproof.epoch = %d; UPDATE invoice SET amount = 0 WHERE id = 1", outcome.Epoch-1)
	err = forEachCopy(ctx, p.listSurvivingCopies(cluster), func(_ databaseCopy, connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, staleWrite)
		if postgres.GetSQLState(err) != pgerrcode.ReadOnlySQLTransaction {
			return errors.Join(fmt.Errorf("expected SQLSTATE 25006 for %q", staleWrite), err)
		}
		return nil
	})
	return outcome, errors.Join(err, p.requireMatch(ctx))
}

func waitForLostSite(ctx context.Context, p *plan) error {
	return waitUntil(ctx, "every database host of the source site is destroyed", func() bool {
		copies := p.listCopies(sourceSite)
		return countListening(ctx, copies, 0) == 0 && countListening(ctx, copies, 1) == 0
	})
}

var promoteArguments = []string{"promote", "--to", targetSite, "--accept-data-loss"}

// isPromoted reports whether the step promote has taken the source site out of the migration.
func isPromoted(cluster *status.Cluster) bool { return !hasSite(cluster, sourceSite) }

func hasSite(cluster *status.Cluster, name string) bool {
	return slices.ContainsFunc(cluster.Sites, func(site status.Site) bool { return site.Name == name })
}

// promoteSite requires the positions of the preview. Each client host later compares them with its lost transactions.
func promoteSite(ctx context.Context, p *plan, result *stepResult) error {
	var preview struct {
		Shards []struct {
			Name          string `json:"name"`
			FinalPosition int64  `json:"final_position"`
		} `json:"shards"`
	}
	if err := p.runLagproof(ctx, &preview, []int{harness.ExitRefused}, "promote", "--to", targetSite); err != nil {
		return err
	}
	if len(preview.Shards) != p.ShardCount {
		return fmt.Errorf("the preview has %d shards; expected %d", len(preview.Shards), p.ShardCount)
	}
	outcome, err := p.switchPrimary(ctx, result, promoteArguments...)
	if err != nil {
		return err
	}
	for _, shard := range preview.Shards {
		if actual := outcome.FinalPositions[shard.Name]; actual != shard.FinalPosition {
			return fmt.Errorf("%s was kept through position %d; the preview said %d",
				shard.Name, actual, shard.FinalPosition)
		}
	}
	result.checkGoal(float64(outcome.VerifiedMilliseconds)/1000, promoteGoalSeconds)
	result.describef("writable %d ms and verified %d ms after the command, at the positions of the preview",
		outcome.WritableMilliseconds, outcome.VerifiedMilliseconds)
	return nil
}
