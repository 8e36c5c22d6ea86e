package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
)

// client repeats one kind of action, on connections that it keeps across faults and cutovers.
type client struct {
	run         *run
	random      *rand.Rand
	connections map[string]*pgx.Conn
}

// getConnection returns nil if the server cannot be reached.
func (c *client) getConnection(ctx context.Context, dsn string) *pgx.Conn {
	if connection := c.connections[dsn]; connection == nil || connection.IsClosed() {
		c.connections[dsn], _ = pgx.Connect(ctx, dsn)
	}
	return c.connections[dsn]
}

func (c *client) closeConnections() {
	for _, connection := range c.connections {
		if connection != nil {
			_ = connection.Close(context.Background())
		}
	}
}

// repeatAction calls action after each interval until ctx ends, which does not interrupt action.
func (c *client) repeatAction(
	ctx context.Context, getInterval func() time.Duration, action func(*client, context.Context),
) {
	defer c.closeConnections()
	for host.Sleep(ctx, getInterval()) == nil {
		actionCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clientTimeout)
		action(c, actionCtx)
		cancel()
	}
}

// largeUpdateSQL exceeds logical_decoding_work_mem and an apply batch, and rolls part of itself back.
const largeUpdateSQL = `UPDATE scan_event SET terminal_id = terminal_id + 1 WHERE id <= 400;
	SAVEPOINT discarded; UPDATE scan_event SET status = 'discarded' WHERE id <= 400; ROLLBACK TO discarded`

// sendStampedWrite sends a slow transaction with its own epoch, current or not, to any copy or gateway.
func (c *client) sendStampedWrite(ctx context.Context) { c.sendSlowWrite(ctx, true) }

// sendUnstampedWrite sends a slow transaction without an epoch directly to any copy, as a background job does.
func (c *client) sendUnstampedWrite(ctx context.Context) { c.sendSlowWrite(ctx, false) }

func (c *client) sendSlowWrite(ctx context.Context, isStamped bool) {
	shard := chooseItem(c.random, c.run.endpoints.Shards...)
	site := chooseItem(c.random, slices.Concat(devcluster.Sites, devcluster.SitesWithStandby,
		devcluster.SitesWithStandby)...)
	epoch := max(1, c.run.epoch.Load()+chooseItem[int64](c.random, -2, -1, 0, 0, 0, 1))
	write, dsn := history.Write{Route: shard.Copies[site].Node, ScanCount: 1, Epoch: epoch}, shard.Copies[site].DSN
	// A direct client must itself avoid an unrelated database at the copy's address.
	setupSQL, scanStatus := fmt.Sprint("SET lagproof.epoch = ", epoch), "stamped"
	if !isStamped {
		write.Epoch, setupSQL, scanStatus = history.NoEpoch, "RESET lagproof.epoch", history.UnstampedStatus
	}
	if isStamped && c.random.IntN(4) == 0 {
		write.Route, dsn = getGatewayName(site), shard.Copies[site].Gateway
	} else if c.run.schedule.hasFault(fault.replacesDatabase) {
		setupSQL += "; SELECT FROM lagproof.fence"
	}
	connection := c.getConnection(ctx, dsn)
	if _, isSeed := c.run.unadoptedNodes.Load(write.Route); connection == nil || isSeed {
		return
	}
	if _, err := connection.Exec(ctx, setupSQL); err != nil {
		return
	}
	write.Shard, write.RequestID, write.SentAt = shard.Name, c.run.lastStampedRequestID.Add(-1), time.Now()
	// The first sleep lets the snapshot precede a closing of the fence, and the second lets the write do so.
	statements := []string{
		fmt.Sprintf("SELECT pg_sleep(%de-3)", c.random.IntN(60)),
		fmt.Sprintf(insertScanPrefix+"VALUES (%d, 1, 0, '%s')", write.RequestID, scanStatus),
		fmt.Sprintf("SELECT pg_sleep(%de-3)", c.random.IntN(60)),
	}
	if c.random.IntN(20) == 0 {
		statements = append(statements, largeUpdateSQL)
	}
	options := pgx.TxOptions{IsoLevel: chooseItem(c.random, pgx.ReadCommitted, pgx.RepeatableRead)}
	prepared := c.choosePreparedTransaction(write.RequestID)
	if prepared != nil {
		options.CommitQuery = prepared.formatSQL("PREPARE TRANSACTION")
	}
	err := pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) (err error) {
		for index := 0; err == nil && index < len(statements); index++ {
			_, err = transaction.Exec(ctx, statements[index])
		}
		return err
	})
	write.FinishedAt, write.Outcome = time.Now(), workload.ClassifyOutcome(err)
	if err != nil {
		write.Error = err.Error()
	} else if prepared != nil {
		write.IsPrepared, write.Outcome = true, prepared.getOutcome()
		c.finishPreparedTransaction(ctx, connection, *prepared)
	}
	c.run.updateHistory(func(h *history.History) { h.Writes = append(h.Writes, write) })
}

func (c *client) readSnapshot(ctx context.Context) {
	shard := chooseItem(c.random, c.run.endpoints.Shards...)
	read := history.Read{
		Shard: shard.Name, Site: chooseItem(c.random, devcluster.Sites...), IsThroughGateway: c.random.IntN(2) == 0,
		At: time.Now(),
	}
	dsn := shard.Copies[read.Site].DSN
	if read.IsThroughGateway {
		dsn = shard.Copies[read.Site].ReadGateway
	}
	// One unavailable copy must not keep the reader from the others.
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	connection := c.getConnection(ctx, dsn)
	if connection == nil {
		return
	}
	var err error
	if read.Row, read.Digest, err = history.ReadSnapshot(ctx, connection); err == nil {
		c.run.updateHistory(func(h *history.History) { h.Reads = append(h.Reads, read) })
	}
}

// schemaChanges leave the text of the columns that history digests as it is.
var schemaChanges = []string{
	"ALTER TABLE invoice DROP COLUMN IF EXISTS note; ALTER TABLE invoice ADD COLUMN note text DEFAULT 'none'",
	"ALTER TABLE document ADD COLUMN page_count integer; ALTER TABLE document DROP COLUMN page_count",
	"DROP INDEX IF EXISTS shipment_origin; CREATE INDEX shipment_origin ON shipment (origin)",
	"ALTER TABLE document ALTER revision TYPE bigint",
	"ALTER TABLE document ALTER revision TYPE integer",
	"VACUUM FULL invoice",
}

func (c *client) changeSchema(ctx context.Context) {
	c.changeShardSchema(ctx, chooseItem(c.random, c.run.endpoints.Shards...))
}

func (c *client) changeShardSchema(ctx context.Context, shard devcluster.ShardEndpoints) {
	record := history.Fault{
		Description: chooseItem(c.random, schemaChanges...), Shard: shard.Name, LosesState: true,
		InjectedAt: time.Now(),
	}
	connection := c.getConnection(ctx, shard.Gateway)
	if connection == nil {
		return
	}
	_, err := connection.Exec(ctx, record.Description)
	record.RecoveredAt = time.Now()
	c.run.logf("schema change of %s: %q: error %v", shard.Name, record.Description, err)
	c.run.updateHistory(func(h *history.History) { h.Faults = append(h.Faults, record) })
}
