package throttle

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	// A cycle starts with a pause. Cycles follow the wall clock, so that the agents of databases that share a
	// host pause together, and their duration is no multiple of the checkpoint interval.
	cycleDuration = 1300 * time.Millisecond
	pauseDuration = 350 * time.Millisecond
	// drainDuration is the start of a pause, in which earlier reads are still running.
	drainDuration = 80 * time.Millisecond
	// While the rate does not limit the reads, a pause costs time, so only one in sparsePauseInterval cycles has one.
	sparsePauseInterval = 4
	sampleInterval      = 15 * time.Millisecond
	// samplingDuration is how long sampling continues after the last read.
	samplingDuration = 10 * time.Second
)

// Governor paces all bulk reads of one copy by their effect on the application. An idle server is read
// without a limit. On a busy one the reads pause briefly, and the rate follows the difference in the
// application's throughput and latency between the pauses and the rest of the time.
type Governor struct {
	env     *host.Environment
	limiter *priorityLimiter
	// rate is in bytes per second, or 0 for no limit.
	rate                atomic.Int64
	byteCount           atomic.Int64
	hasSpareRate        atomic.Bool
	ownTransactionCount atomic.Int64
	// demand has an element if a read has waited since it was last received from.
	demand chan struct{}
	// isRateCurrent is false while no read needs the rate, until new samples classify the load or fail.
	isRateCurrent host.Watched[bool]
}

// NewGovernor returns the Governor of the node's copy. Reads wait until it runs.
func NewGovernor(env *host.Environment) (*Governor, error) {
	g := &Governor{env: env, demand: make(chan struct{}, 1)}
	g.limiter = newPriorityLimiter(g.GetRate)
	promauto.With(env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lagproof_pacing_bytes_per_second",
		Help: "Rate to which the application's load limits copy, scrub and repair, or 0 for no limit.",
	}, func() float64 { return float64(g.GetRate()) })
	return g, nil
}

// GetRate returns the permitted bytes per second, or 0 if there is no limit.
func (g *Governor) GetRate() int64 { return g.rate.Load() }

// WaitForBytes blocks until byteCount more bytes may be read.
func (g *Governor) WaitForBytes(ctx context.Context, byteCount int) error {
	return g.waitForLimiter(ctx, byteCount, g.limiter.waitForBytes)
}

// WaitForLowPriorityBytes is WaitForBytes for a read that leaves most of the rate to the others.
func (g *Governor) WaitForLowPriorityBytes(ctx context.Context, byteCount int) error {
	return g.waitForLimiter(ctx, byteCount, g.limiter.waitForLowPriorityBytes)
}

func (g *Governor) waitForLimiter(ctx context.Context, byteCount int, wait func(context.Context, int) error) error {
	defer stage.Enter(ctx, stage.WaitPacing)()
	select {
	case g.demand <- struct{}{}:
	default:
	}
	if _, err := g.isRateCurrent.WaitUntil(ctx, func(isCurrent bool) bool { return isCurrent }); err != nil {
		return err
	}
	if err := wait(ctx, byteCount); err != nil {
		return err
	}
	g.byteCount.Add(int64(byteCount))
	return g.WaitForPauseEnd(ctx)
}

// WaitForPauseEnd blocks while the reads pause.
func (g *Governor) WaitForPauseEnd(ctx context.Context) error {
	if remaining := g.getRemainingPause(time.Now()); remaining > 0 {
		defer stage.Enter(ctx, stage.WaitPacing)()
		return host.Sleep(ctx, remaining)
	}
	return nil
}

// RecordOwnTransaction keeps a write transaction that accompanies a read from counting as the application's.
func (g *Governor) RecordOwnTransaction() { g.ownTransactionCount.Add(1) }

func (g *Governor) getRemainingPause(now time.Time) time.Duration {
	period := cycleDuration
	if g.hasSpareRate.Load() {
		period *= sparsePauseInterval
	}
	if g.GetRate() == 0 {
		return 0
	}
	return max(pauseDuration-now.Sub(now.Truncate(period)), 0)
}

func getCycleOffset(now time.Time) time.Duration { return now.Sub(now.Truncate(cycleDuration)) }

// Run samples the copy whenever something reads it, until ctx ends.
func (g *Governor) Run(ctx context.Context) error {
	host.RunWithRetry(ctx, g.env.Logger, "measure the application's load", func(ctx context.Context) (err error) {
		defer func() { g.isRateCurrent.Update(func(isCurrent *bool) { *isCurrent = err != nil }) }()
		select {
		case <-g.demand:
		case <-ctx.Done():
			return nil
		}
		conn, err := postgres.Connect(ctx, g.env.GetDatabase(), "pacing")
		if err != nil {
			return err
		}
		defer postgres.Close(conn)
		return g.controlRate(ctx, conn)
	})
	return nil
}

// controlRate returns once nothing has read for samplingDuration. The last rate stays in force.
func (g *Governor) controlRate(ctx context.Context, conn *pgx.Conn) error {
	state := controller{minRate: float64(g.env.Config.Pacing.MinRate), rate: float64(g.GetRate())}
	g.byteCount.Store(0)
	application := sampler{conn: conn}
	g.ownTransactionCount.Store(0)
	var pausedDuration, previousPause time.Duration
	for cycleStart, demandTime := time.Now(), time.Now(); time.Since(demandTime) < samplingDuration; {
		now := time.Now()
		sample, err := application.readSample(ctx)
		if err != nil {
			return err
		}
		sample.transactionCount -= g.ownTransactionCount.Swap(0)
		if elapsed := now.Sub(cycleStart); elapsed > getCycleOffset(now) && elapsed > cycleDuration/2 {
			state.endCycle(float64(g.byteCount.Swap(0)) / (elapsed - pausedDuration).Seconds())
			cycleStart, pausedDuration = now, 0
		}
		remainingPause := g.getRemainingPause(now)
		switch {
		case remainingPause == 0 && previousPause == 0:
			state.recordSample(sample, &state.reading)
		case remainingPause > 0 && remainingPause < pauseDuration-drainDuration:
			state.recordSample(sample, &state.paused)
		default:
			state.recordSample(sample, nil)
		}
		previousPause = remainingPause
		pausedDuration = max(pausedDuration, remainingPause)
		g.hasSpareRate.Store(state.hasSpareRate)
		g.rate.Store(int64(state.rate))
		g.isRateCurrent.Update(func(isCurrent *bool) { *isCurrent = *isCurrent || state.hasClassifiedLoad() })
		if err := host.Sleep(ctx, sampleInterval); err != nil {
			return err
		}
		select {
		case <-g.demand:
			demandTime = now
		default:
		}
	}
	return nil
}
