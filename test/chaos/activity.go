package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/platform/host"
)

// activityLeadTime lets an activity's clients log in and cache their plans before the step's faults begin.
const activityLeadTime = 700 * time.Millisecond

// An activity is a set of clients that runs on the first shard for the duration of a step.
const (
	activityGatewayCommits = "gateway commits"
	activityDirectWrites   = "direct writes"
	activityBacklog        = "backlog"
	activityHighRate       = "high rate"
	activityRowMovement    = "row movement"

	activityLargeTransactions           = "large transactions"
	activityOccasionalLargeTransactions = "occasional large transactions"
	activityIndexBuilds                 = "index builds"
	activityShortCharges                = "short transactions on charges"
	activitySlowTransactions            = "slow transactions"
	activityChargeUpdates               = "updates of charges"
	activityTickets                     = "values of sequences"
	activityObjectWrites                = "writes of large objects"
	activityGapWrites                   = "writes of every kind"
	activityHeldCharges                 = "long transactions on charges"
)

var activityStarters = map[string]func(*activityClients){
	activityGatewayCommits: (*activityClients).startGatewayCommits,
	activityDirectWrites:   (*activityClients).startDirectWrites,
	activityBacklog:        (*activityClients).startBacklog,
	activityHighRate:       (*activityClients).startHighRate,
	activityRowMovement:    (*activityClients).startRowMovement,

	activityLargeTransactions:           (*activityClients).startLargeTransactions,
	activityOccasionalLargeTransactions: (*activityClients).startOccasionalLargeTransactions,
	activityIndexBuilds:                 (*activityClients).startIndexBuilds,
	activityShortCharges:                (*activityClients).startShortCharges,
	activitySlowTransactions:            (*activityClients).startSlowTransactions,
	activityChargeUpdates:               (*activityClients).startChargeUpdates,
	activityTickets:                     (*activityClients).startTickets,
	activityObjectWrites:                (*activityClients).startObjectWrites,
	activityGapWrites:                   (*activityClients).startGapWrites,
	activityHeldCharges:                 (*activityClients).startHeldCharges,
}

// activityClients are the running clients of one activity.
type activityClients struct {
	run   *run
	shard devcluster.ShardEndpoints
	// primarySite is the primary at the start of the activity.
	primarySite string
	ctx         context.Context
	group       sync.WaitGroup
}

// startActivity returns after activityLeadTime. stop waits for each client's current action.
func (r *run) startActivity(ctx context.Context, activity string) (stop func()) {
	r.logf("activity: %s", activity)
	ctx, cancel := context.WithCancel(ctx)
	clients := &activityClients{
		run: r, shard: r.endpoints.Shards[0], primarySite: r.getPrimarySite(), ctx: ctx,
	}
	activityStarters[activity](clients)
	_ = host.Sleep(ctx, activityLeadTime) // The step's faults report a canceled ctx.
	return func() {
		cancel()
		clients.group.Wait()
	}
}

// repeatAction starts a client that calls action at random intervals with the given mean.
func (a *activityClients) repeatAction(meanInterval time.Duration, action func(*client, context.Context)) {
	actor := a.run.newClient(a.run.random.Uint64())
	a.group.Go(func() {
		actor.repeatAction(a.ctx, func() time.Duration { return chooseDuration(actor.random, 2*meanInterval) }, action)
	})
}

// repeatStatements starts a client that runs a random one of statements at dsn. Faults explain its errors.
func (a *activityClients) repeatStatements(meanInterval time.Duration, dsn string, statements ...string) {
	a.repeatAction(meanInterval, func(c *client, ctx context.Context) {
		if connection := c.getConnection(ctx, dsn); connection != nil {
			statement := chooseItem(c.random, statements...)
			if _, err := connection.Exec(ctx, statement, pgx.QueryExecModeSimpleProtocol); err != nil {
				a.run.logf("%q: error %v", statement, err)
			}
		}
	})
}

func chooseDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
