package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	regionalReadInterval = 50 * time.Millisecond
	// lastReadTimeout is how long after the end of a measurement each shard must have answered.
	lastReadTimeout = 30 * time.Second
)

// measureRegionalReads reads the shards of copies at readSite, through its gateway, while action runs and then until
// each has answered again. It returns the longest time in which one of them did not answer.
func (p *plan) measureRegionalReads(ctx context.Context, copies []databaseCopy, action func() error) (time.Duration, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	address := p.config.SelectNodes(config.RoleGateway, "", readSite)[0].ReadAddress
	pauses, failures := make([]time.Duration, len(copies)), make([]error, len(copies))
	var hasEnded atomic.Bool
	var readers sync.WaitGroup
	for index, database := range copies {
		// A gateway refuses a remote client without TLS.
		dsn := strings.Replace(pgserver.FormatDSN(applicationRole, p.Password, getShardName(database.shardIndex), address),
			"sslmode=disable", "sslmode=require", 1)
		readers.Go(func() { pauses[index], failures[index] = measureLongestPause(ctx, dsn, &hasEnded) })
	}
	err := action()
	hasEnded.Store(true)
	defer time.AfterFunc(lastReadTimeout, cancel).Stop()
	readers.Wait()
	return slices.Max(pauses), errors.Join(err, errors.Join(failures...))
}

// measureLongestPause returns at the first answer after hasEnded is set. If ctx ends first, it returns the last error.
func measureLongestPause(ctx context.Context, dsn string, hasEnded *atomic.Bool) (longestPause time.Duration, err error) {
	var connection *pgx.Conn
	for answerTime := time.Now(); ; {
		if connection == nil || connection.IsClosed() {
			if connection, err = pgx.Connect(ctx, dsn); err == nil {
				defer postgres.Close(connection)
			}
		}
		if connection != nil {
			_, err = connection.Exec(ctx, "SELECT status FROM shipment WHERE id = 1")
		}
		if err == nil {
			answerTime, longestPause = time.Now(), max(longestPause, time.Since(answerTime))
			if hasEnded.Load() {
				return longestPause, nil
			}
		}
		if sleepErr := host.Sleep(ctx, regionalReadInterval); sleepErr != nil {
			return 0, fmt.Errorf("read at %s: %w", readSite, errors.Join(err, sleepErr))
		}
	}
}
