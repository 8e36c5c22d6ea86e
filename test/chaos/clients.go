package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/test/chaos/history"
)

const (
	stampedWriterCount   = 2
	readInterval         = 200 * time.Millisecond
	stampedWriteInterval = 60 * time.Millisecond
	statusInterval       = time.Second
	schemaChangeInterval = 9 * time.Second
	clientTimeout        = 10 * time.Second
)

// startClients starts the load, the status poller and, in a run that records a history, the other clients.
func (r *run) startClients(ctx context.Context) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for index, site := range devcluster.SitesWithStandby {
		group.Go(func() error { return r.runLoad(ctx, site, r.schedule.seed<<8|uint64(index)) })
	}
	streamCount := uint64(0)
	repeat := func(interval time.Duration, action func(*client, context.Context)) {
		streamCount++
		actor := r.newClient(streamCount)
		group.Go(func() error {
			actor.repeatAction(ctx, func() time.Duration { return interval }, action)
			return nil
		})
	}
	if !r.schedule.isPeakLoad {
		for range stampedWriterCount {
			repeat(stampedWriteInterval, (*client).sendStampedWrite)
		}
		repeat(readInterval, (*client).readSnapshot)
		repeat(resolveInterval, (*client).resolveAbandonedTransactions)
	}
	if r.schedule.changesSchema {
		repeat(schemaChangeInterval, (*client).changeSchema)
	}
	repeat(statusInterval, func(_ *client, ctx context.Context) { r.pollStatus(ctx) })
	if !r.schedule.isPeakLoad {
		repeat(stampedWriteInterval, (*client).sendUnstampedWrite)
	}
	return func() error {
		cancel()
		err := group.Wait()
		resolveCtx, cancelResolve := context.WithTimeout(context.WithoutCancel(ctx), clientTimeout)
		defer cancelResolve()
		resolver := r.newClient(0)
		defer resolver.closeConnections()
		resolver.resolveTransactions(resolveCtx, 0)
		return err
	}
}

func (r *run) newClient(randomStream uint64) *client {
	return &client{
		run: r, random: rand.New(rand.NewPCG(r.schedule.seed, randomStream)), connections: map[string]*pgx.Conn{},
	}
}

func getGatewayName(site string) string { return site + "-gateway" }

func (r *run) runLoad(ctx context.Context, site string, seed uint64) error {
	scanCount, bulkRowCount := 2, 0
	if r.schedule.isPeakLoad {
		scanCount, bulkRowCount = 1, peakBulkRowCount
	}
	options := workload.Options{
		Rate: r.schedule.loadRate / 2, ConnectionCount: max(3*shardCount, int(r.schedule.loadRate)/50),
		Seed: seed, Skew: workload.DefaultSkew, ScansPerTransaction: scanCount, BulkRowCount: bulkRowCount,
		Observe: func(record workload.Record) {
			write := history.Write{Record: record, Route: getGatewayName(site), ScanCount: scanCount}
			r.updateHistory(func(h *history.History) { h.Writes = append(h.Writes, write) })
		},
	}
	for _, shard := range r.endpoints.Shards {
		options.Targets = append(options.Targets, workload.Target{Shard: shard.Name, DSN: shard.Copies[site].Gateway})
	}
	// A fault can hit before the load has connected.
	for {
		if _, err := workload.Run(ctx, options); err == nil || host.Sleep(ctx, readInterval) != nil {
			return err
		}
	}
}
