package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/internal/platform/loopback"
)

// minChangesPerScan is a lower bound for the freight workload, so that the load reaches changes_per_second.
const minChangesPerScan = 2.2

const exchangeFraction = 0.02

func newLatencyHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Hour.Microseconds(), 2)
}

type loadRecorder struct {
	mutex                   sync.Mutex
	sample                  loadSample
	latencies, hotLatencies *hdrhistogram.Histogram
	// histories is keyed by shard name.
	histories map[string]*history
}

// runLoad sends a client host's share of the load through its gateway, from when the sources are ready until ctx ends.
// It then looks for every acknowledged transaction at every site.
func runLoad(ctx context.Context, p *plan, operands []string) error {
	gateways := p.config.SelectNodes(config.RoleGateway, "", sourceSite)
	hostIndex := slices.IndexFunc(gateways, func(node config.Node) bool {
		return slices.Equal(operands, []string{getHostName(node.Address)})
	})
	if hostIndex < 0 {
		return fmt.Errorf("expected one of the client hosts %v, found %v", p.ClientHosts, operands)
	}
	if !p.isRerun {
		if err := waitUntilReady(ctx, p.listCopies(sourceSite)); err != nil {
			return err
		}
	}
	recorder := &loadRecorder{histories: map[string]*history{}}
	recorder.resetSample()
	group, loadContext := errgroup.WithContext(ctx)
	for shardIndex := hostIndex; shardIndex < p.ShardCount; shardIndex += len(gateways) {
		options := p.newWorkloadOptions(shardIndex, gateways[hostIndex])
		shardHistory := &history{startTime: time.Now()}
		recorder.histories[getShardName(shardIndex)] = shardHistory
		options.Observe = func(record workload.Record) {
			if p.Terminals == nil || p.Terminals.insertsScan(workload.GetIndex(record.RequestID)) {
				shardHistory.addRecord(record)
			}
			recorder.addRecord(record)
		}
		group.Go(func() error {
			shardHistory.probePositions(loadContext, options.Targets[0].DSN)
			return nil
		})
		if p.Terminals != nil {
			p.startJobs(loadContext, group, options.Targets[0])
		}
		group.Go(func() error {
			summary, err := workload.Run(loadContext, options)
			log.Printf("%s: %+v", getShardName(shardIndex), summary)
			return err
		})
	}
	group.Go(func() (err error) {
		for ticks := time.Tick(time.Second); err == nil && loadContext.Err() == nil; {
			<-ticks
			err = recorder.flushSample(p, fmt.Sprintf(loadFileTemplate, operands[0]))
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	check := step{name: "acknowledged", run: recorder.checkAcknowledged}
	return p.recordStep(context.WithoutCancel(ctx), fmt.Sprintf(checkFileTemplate, operands[0]), check)
}

func (p *plan) newWorkloadOptions(shardIndex int, gateway config.Node) workload.Options {
	share := 1 / (p.HotFactor + float64(p.ShardCount-1))
	if shardIndex == 0 {
		share *= p.HotFactor
	}
	_, port, _ := net.SplitHostPort(gateway.GatewayAddress)
	shard := getShardName(shardIndex)
	options := workload.Options{
		Targets: []workload.Target{
			{
				Shard: shard,
				DSN:   pgserver.FormatDSN(applicationRole, p.Password, shard, net.JoinHostPort(loopback.Host, port)),
			},
		},
		Rate:            share * p.ChangesPerSecond / (float64(p.ScansPerTransaction) * minChangesPerScan),
		ConnectionCount: int(share*float64(p.ConnectionCount)) + 1,
		Seed:            uint64(shardIndex), Skew: workload.DefaultSkew, ScansPerTransaction: p.ScansPerTransaction,
		ExchangeFraction: exchangeFraction,
	}
	if p.Terminals != nil {
		options.Rate = share * p.ChangesPerSecond * p.Terminals.getTransactionsPerChange()
		options.NewBuilder = func(shipmentCount uint64) workload.Builder {
			return p.Terminals.newBuilder(options.Seed, shipmentCount, p.DocumentCount)
		}
	}
	return options
}

func (r *loadRecorder) addRecord(record workload.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record.Outcome != workload.OutcomeAcknowledged {
		r.sample.FailureCount++
		r.sample.LastError = record.Shard + ": " + record.Error
		return
	}
	r.sample.ChangeCount += record.ChangeCount
	latency := min(record.FinishedAt.Sub(record.ScheduledAt), time.Hour)
	r.sample.MaxMilliseconds[record.Shard] = max(r.sample.MaxMilliseconds[record.Shard], latency.Milliseconds())
	_ = r.latencies.RecordValue(latency.Microseconds())
	if record.Shard == getShardName(0) {
		_ = r.hotLatencies.RecordValue(latency.Microseconds())
	}
}

func (r *loadRecorder) resetSample() {
	r.sample = loadSample{MaxMilliseconds: map[string]int64{}}
	r.latencies, r.hotLatencies = newLatencyHistogram(), newLatencyHistogram()
}

func (r *loadRecorder) flushSample(p *plan, fileName string) error {
	r.mutex.Lock()
	sample, latencies, hotLatencies := r.sample, r.latencies, r.hotLatencies
	r.resetSample()
	r.mutex.Unlock()
	encoded, err := latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	sample.Time, sample.Latencies = time.Now(), string(encoded)
	if err == nil && hotLatencies.TotalCount() > 0 {
		encoded, err = hotLatencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		sample.HotLatencies = string(encoded)
	}
	return errors.Join(err, p.appendRecord(fileName, sample))
}
