package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	// DefaultSkew is the Zipf exponent of `lagproof dev load`.
	DefaultSkew = 1.1

	connectTimeout        = 30 * time.Second
	reconnectInterval     = 50 * time.Millisecond
	maxConcurrentConnects = 32
	// drainTimeout is how long open transactions may continue after the end of the run.
	drainTimeout = 30 * time.Second
	// requestIndexBits and runIDBits keep a request identifier exact in a JSON number.
	requestIndexBits = 30
	runIDBits        = 23
)

// Target is one shard's database, or the gateway in front of it.
type Target struct {
	Shard string
	DSN   string
}

// Options describe a run. Rate and ConnectionCount are divided equally between the targets.
type Options struct {
	Targets []Target
	// Rate is the number of transactions scheduled per second; 0 sends each as soon as a connection is free.
	Rate            float64
	ConnectionCount int
	// Duration is the length of the run; 0 runs until the context ends.
	Duration time.Duration
	Seed     uint64
	// Skew is the Zipf exponent of the shipment keys, above 1; 0 makes them uniform.
	Skew float64
	// ScansPerTransaction is the number of scans in a transaction. A scan changes two or three rows.
	ScansPerTransaction int
	// BulkRowCount is the number of further shipments that each transaction updates, uniformly and in one statement.
	BulkRowCount int
	// ExchangeFraction is the fraction of the transactions that exchange the unique tracking numbers of two shipments.
	ExchangeFraction float64
	// NewBuilder, if set, gives each connection other transactions than the freight sample's.
	NewBuilder func(shipmentCount uint64) Builder
	// Observe, if set, receives the record of every transaction, one call at a time.
	Observe func(Record)
}

// Builder returns the statements of transaction index of a shard.
type Builder func(index, requestID int64) *pgx.Batch

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	switch {
	case len(o.Targets) == 0:
		return errors.New("the load has no target")
	case o.ConnectionCount < len(o.Targets):
		return fmt.Errorf("connections is %d; expected at least one for each of the %d shards",
			o.ConnectionCount, len(o.Targets))
	case !(o.Rate >= 0) || o.Duration < 0:
		return fmt.Errorf("rate is %v and duration is %s; neither may be negative", o.Rate, o.Duration)
	case o.Skew != 0 && !(o.Skew > 1):
		return fmt.Errorf("skew is %v; expected 0 for uniform keys or a Zipf exponent above 1", o.Skew)
	case o.ScansPerTransaction < 1:
		return fmt.Errorf("scans per transaction is %d; expected at least 1", o.ScansPerTransaction)
	}
	return nil
}

// Run connects, then sends transactions until options.Duration has passed or ctx ends. It never retries a
// transaction. Latency counts from a transaction's scheduled time, so a stall shows in every delayed transaction.
func Run(ctx context.Context, options Options) (Summary, error) {
	if err := options.Validate(); err != nil {
		return Summary{}, err
	}
	clients, err := connectClients(ctx, options)
	defer func() {
		for _, client := range clients {
			client.disconnect(ctx)
		}
	}()
	if err != nil {
		return Summary{}, err
	}
	if options.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, options.Duration)
		defer cancel()
	}
	drainCtx, cancelDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelDrain()

	recorder := newRecorder(options.Observe)
	startedAt := time.Now()
	var running sync.WaitGroup
	for _, client := range clients {
		running.Go(func() { client.run(ctx, drainCtx, startedAt, recorder) })
	}
	<-ctx.Done()
	elapsed := time.Since(startedAt)
	defer time.AfterFunc(drainTimeout, cancelDrain).Stop()
	running.Wait()
	return recorder.summarize(elapsed, options.Rate), nil
}

// GetIndex returns the index of the transaction with requestID among those of its shard.
func GetIndex(requestID int64) int64 { return requestID & (1<<requestIndexBits - 1) }

// shardSchedule hands out one shard's transactions to its clients.
type shardSchedule struct {
	target         Target
	rate           float64
	firstRequestID int64
	nextIndex      atomic.Int64
}

type client struct {
	schedule   *shardSchedule
	builder    Builder
	connection *pgx.Conn
}

func connectClients(ctx context.Context, options Options) ([]*client, error) {
	firstRequestID := rand.Int64N(1<<runIDBits) << requestIndexBits
	schedules := make([]*shardSchedule, len(options.Targets))
	for index, target := range options.Targets {
		schedules[index] = &shardSchedule{
			target: target, rate: options.Rate / float64(len(schedules)), firstRequestID: firstRequestID,
		}
	}
	clients := make([]*client, options.ConnectionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentConnects)
	for index := range clients {
		shardIndex := index % len(schedules)
		client := &client{schedule: schedules[shardIndex]}
		clients[index] = client
		group.Go(func() error {
			var shipmentCount uint64
			err := client.connect(ctx)
			if err == nil {
				err = client.connection.QueryRow(ctx, countShipmentsSQL).Scan(&shipmentCount)
			}
			if err != nil {
				return fmt.Errorf("read the freight sample schema of %s: %w", client.schedule.target.Shard, err)
			}
			if options.NewBuilder != nil {
				client.builder = options.NewBuilder(shipmentCount)
			} else {
				client.builder = newTransactionBuilder(options, shardIndex, shipmentCount).buildTransaction
			}
			return nil
		})
	}
	return clients, group.Wait()
}

// countShipmentsSQL finds the last shipment of the sample data, whose identifiers have no gap.
const countShipmentsSQL = `SELECT id FROM shipment WHERE tracking_number < 'RT' ORDER BY tracking_number DESC LIMIT 1`

func (c *client) connect(ctx context.Context) error {
	if c.connection != nil && !c.connection.IsClosed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var err error
	c.connection, err = pgx.Connect(ctx, c.schedule.target.DSN)
	return err
}

func (c *client) disconnect(ctx context.Context) {
	if c.connection != nil {
		_ = c.connection.Close(context.WithoutCancel(ctx))
	}
}

func (c *client) run(ctx, drainCtx context.Context, startedAt time.Time, recorder *recorder) {
	for ctx.Err() == nil {
		if c.connect(ctx) != nil {
			sleepUntil(ctx, time.Now().Add(reconnectInterval))
			continue
		}
		index := c.schedule.nextIndex.Add(1) - 1
		record := Record{
			Shard: c.schedule.target.Shard, RequestID: c.schedule.firstRequestID + index, ScheduledAt: time.Now(),
		}
		if c.schedule.rate > 0 {
			record.ScheduledAt = startedAt.Add(time.Duration(float64(index) / c.schedule.rate * float64(time.Second)))
		}
		batch := c.builder(index, record.RequestID)
		if !sleepUntil(ctx, record.ScheduledAt) {
			return
		}
		record.SentAt = time.Now()
		record.setResult(c.sendTransaction(drainCtx, batch))
		recorder.add(record)
	}
}

// sendTransaction runs batch as one implicit transaction, and returns the number of rows that it changed.
func (c *client) sendTransaction(ctx context.Context, batch *pgx.Batch) (int64, error) {
	results := c.connection.SendBatch(ctx, batch)
	var changeCount int64
	for range batch.Len() {
		tag, err := results.Exec()
		if err != nil {
			break // Close returns the error.
		}
		if !tag.Select() {
			changeCount += tag.RowsAffected()
		}
	}
	return changeCount, results.Close()
}

// sleepUntil returns false if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(deadline)):
		return true
	}
}
