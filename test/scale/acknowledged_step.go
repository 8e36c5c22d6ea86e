package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

// checkAcknowledged looks for every acknowledged transaction in every surviving copy. The load must have stopped.
func (r *loadRecorder) checkAcknowledged(ctx context.Context, p *plan, result *stepResult) error {
	cluster, err := p.getStatus(ctx)
	if err := errors.Join(err, p.waitForMatch(ctx)); err != nil {
		return err
	}
	var promotion switchOutcome
	if isPromoted(cluster) {
		// The repeated command changes nothing, and reports the same positions.
		if err := p.runSuccessfully(ctx, &promotion, promoteArguments...); err != nil {
			return err
		}
	}
	copies := slices.DeleteFunc(p.listSurvivingCopies(cluster), func(database databaseCopy) bool {
		return r.histories[getShardName(database.shardIndex)] == nil
	})
	var transactionCount, lostCount atomic.Int64
	err = forEachCopy(ctx, copies, func(database databaseCopy, connection *pgx.Conn) error {
		shard := getShardName(database.shardIndex)
		shardHistory := r.histories[shard]
		isMissing, err := shardHistory.findMissing(ctx, connection, p.ScansPerTransaction)
		if database.site == targetSite {
			transactionCount.Add(int64(len(shardHistory.transactions)))
			lostCount.Add(int64(len(isMissing)))
		}
		switch {
		case err != nil:
			return err
		case len(shardHistory.transactions) == 0:
			return errors.New("no transaction was acknowledged")
		case isPromoted(cluster):
			return shardHistory.checkLoss(isMissing, promotion.FinalPositions[shard], promotion.StartTime)
		case len(isMissing) > 0:
			return fmt.Errorf("%d acknowledged transactions are missing", len(isMissing))
		}
		return nil
	})
	result.describef("%d acknowledged transactions are in all %d copies, except the %d after a promotion's positions",
		transactionCount.Load(), len(copies), lostCount.Load())
	return err
}
