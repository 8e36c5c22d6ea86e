package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/workload"
)

// terminalJob runs its statements in turn on a session of its own, and then sleeps for interval.
type terminalJob struct {
	interval       time.Duration
	listStatements func() []string
}

// terminalJobs compress what the target database does hourly or daily into minutes. No job waits for a terminal's row.
var terminalJobs = map[string]terminalJob{
	"long_transactions": {time.Millisecond, func() []string {
		return []string{fmt.Sprintf("UPDATE invoice SET amount = amount + 1 WHERE id = 1; SELECT pg_sleep(%d)", 3+rand.IntN(8))}
	}},
	"sequences": {time.Second, func() []string {
		return []string{"SELECT count(nextval(seqrelid)) FROM pg_sequence WHERE seqrelid::regclass::text LIKE 'counter%'"}
	}},
	"batches": {2 * time.Minute, func() []string {
		return []string{"UPDATE invoice SET amount = amount + 1 WHERE id > 1"}
	}},
	"partitions": {30 * time.Second, func() []string {
		// The range lies beyond scan_event_current, so that a late job fails no insert.
		start := time.Now().UTC().AddDate(100, 0, 0)
		name := "scan_event_" + start.Format("20060102_150405")
		return []string{fmt.Sprintf(
			"CREATE TABLE %[1]s (LIKE scan_event INCLUDING ALL); ALTER TABLE scan_event ATTACH PARTITION %[1]s FOR VALUES FROM ('%s') TO ('%s')",
			name, start.Format(time.DateTime), start.Add(time.Second).Format(time.DateTime),
		)}
	}},
	"index_builds": {3 * time.Minute, func() []string {
		return []string{
			"DROP INDEX CONCURRENTLY IF EXISTS shipment_origin",
			"CREATE INDEX CONCURRENTLY shipment_origin ON shipment (origin, customer_id)",
		}
	}},
}

// startJobs runs the plan's jobs through the gateway of target, as the owner of the tables, until ctx ends.
func (p *plan) startJobs(ctx context.Context, group *errgroup.Group, target workload.Target) {
	for _, name := range p.Terminals.Jobs {
		group.Go(func() error {
			job, isKnown := terminalJobs[name]
			address, err := url.Parse(target.DSN)
			if !isKnown || err != nil {
				return fmt.Errorf("terminals.jobs lists the unknown job %q", name)
			}
			address.User = url.UserPassword(pgserver.Superuser, p.Password)
			pollDatabase(ctx, address.String(), job.interval, func(connection *pgx.Conn) error {
				for _, statement := range job.listStatements() {
					if _, err := connection.Exec(ctx, statement); err != nil {
						log.Printf("job %s of %s: %v", name, target.Shard, err)
						return err
					}
				}
				return nil
			})
			return nil
		})
	}
}
