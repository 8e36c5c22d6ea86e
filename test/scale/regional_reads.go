package main

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgserver"
)

const regionalReadInterval = 50 * time.Millisecond

// startRegionalReads reads the first shard at readSite through its gateway. The returned function stops that, and returns
// the longest time without an answer.
func (p *plan) startRegionalReads(ctx context.Context) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(ctx)
	address := p.config.SelectNodes(config.RoleGateway, "", readSite)[0].ReadAddress
	dsn := pgserver.FormatDSN(applicationRole, p.Password, getShardName(0), address)
	answerTime, longestPause := time.Now(), time.Duration(0)
	var reader sync.WaitGroup
	reader.Go(func() {
		pollDatabase(ctx, dsn, regionalReadInterval, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, "SELECT status FROM shipment WHERE id = 1")
			if err == nil {
				answerTime, longestPause = time.Now(), max(longestPause, time.Since(answerTime))
			}
			return err
		})
	})
	return sync.OnceValue(func() time.Duration {
		cancel()
		reader.Wait()
		return max(longestPause, time.Since(answerTime))
	})
}
