package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/host"
)

// A poll of readiness is a login, which takes processor time from the servers that are being filled.
const (
	readyPollInterval = 2 * time.Second
	readyQueryTimeout = 5 * time.Second
)

// selectUnreadyCopies returns those of copies that are not filled, or lack their synchronous standby.
func selectUnreadyCopies(ctx context.Context, copies []databaseCopy) []databaseCopy {
	ctx, cancel := context.WithTimeout(ctx, readyQueryTimeout)
	defer cancel()
	answers := make([]string, len(copies))
	var group sync.WaitGroup
	for index, database := range copies {
		group.Go(func() {
			answers[index], _ = database.servers[0].RunSQL(ctx, pgserver.MaintenanceDatabase, fmt.Sprintf(
				"SELECT %s AND count(*) = %d FROM pg_stat_replication WHERE sync_state = 'sync' AND state = 'streaming'",
				isFilledSQL, len(database.servers)-1))
		})
	}
	group.Wait()
	var unready []databaseCopy
	for index, database := range copies {
		if answers[index] != "t" {
			unready = append(unready, database)
		}
	}
	return unready
}

func describeUnreadyCopies(ctx context.Context, p *plan) string {
	var items []string
	for _, database := range selectUnreadyCopies(ctx, p.copies) {
		items = append(items, database.String()+" on "+strings.Join(database.listAddresses(), " and "))
	}
	return "the servers are starting" + formatList("unready copies", items)
}

func waitUntilReady(ctx context.Context, copies []databaseCopy) error {
	for {
		if copies = selectUnreadyCopies(ctx, copies); len(copies) == 0 {
			return nil
		}
		if err := host.Sleep(ctx, readyPollInterval); err != nil {
			return err
		}
	}
}

func waitForDatabases(ctx context.Context, p *plan, result *stepResult) error {
	if err := waitUntilReady(ctx, p.copies); err != nil {
		return err
	}
	var totalBytes atomic.Int64
	err := forEachCopy(ctx, p.listCopies(sourceSite), func(_ databaseCopy, connection *pgx.Conn) error {
		var byteCount int64
		err := connection.QueryRow(ctx, "SELECT pg_database_size(current_database())").Scan(&byteCount)
		totalBytes.Add(byteCount)
		return err
	})
	result.describef("%d shards, %d nodes, %.1f GB at the source",
		p.ShardCount, len(p.config.Nodes), float64(totalBytes.Load())/1e9)
	return err
}
