package scrub

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/throttle"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// minChunkCost is the least that a chunk counts against the rate, for its queries and its barrier.
	minChunkCost = 128 << 10
	// The continuous scrub reads a copy of at most smallCopySize at smallCopyRate, in bytes per second, because
	// measuring the application's load would cost more than the reads.
	smallCopySize = 16 << 20
	smallCopyRate = 2 << 20
	// minBusyChangeRate, in changes per second, exceeds the rate of lagproof's own markers.
	minBusyChangeRate = 500
	// roundIntervalFactor keeps a continuous scrub without a configured rate idle for most of the time.
	roundIntervalFactor = 4
	// tablesPerInterval is the number of tables above which scrub.interval grows in proportion, because a pass costs
	// milliseconds of CPU time even if the table is empty.
	tablesPerInterval = 200
	// bufferTurnoverDuration is the least time in which the continuous scrub reads as much as a busy server's shared
	// buffers hold. PostgreSQL has no ring buffer for ranges of pages or for TOAST, so each read replaces a buffer. The
	// clock sweep keeps a page that the application uses about ten times in this duration; see
	// journal/decisions/scrub-window.md.
	bufferTurnoverDuration = 10 * time.Minute
)

// rates paces all reads of a scheduler.
type rates struct {
	service                              *Service
	foregroundLimiter, backgroundLimiter *throttle.Limiter
	tableCount                           atomic.Int64
	// isApplying is true on a replica that receives at least minBusyChangeRate. The governor does not count the applier.
	isApplying atomic.Bool
	// sampledPosition was the hasher's at sampleTime.
	sampledPosition change.Position
	sampleTime      time.Time
}

// measureChangeRate updates isApplying. Calls must not overlap.
func (r *rates) measureChangeRate(position change.Position) {
	if elapsed := time.Since(r.sampleTime); elapsed >= scheduleInterval {
		changeRate := (float64(position) - float64(r.sampledPosition)) / elapsed.Seconds()
		r.isApplying.Store(changeRate >= minBusyChangeRate && !r.service.isPrimary())
		r.sampledPosition, r.sampleTime = position, time.Now()
	}
}

func newRates(service *Service) *rates {
	created := &rates{service: service}
	created.foregroundLimiter = throttle.NewLimiter(func() int64 {
		return created.getRate(int64(service.env.Config.Scrub.ForegroundRate))
	})
	created.backgroundLimiter = throttle.NewLimiter(func() int64 {
		return cmp.Or(created.getFixedRate(), created.getBufferRate(service.governor.GetRate() > 0 || created.isApplying.Load()))
	})
	return created
}

// getFixedRate returns the continuous scrub's rate if that does not depend on the load, and otherwise 0.
func (r *rates) getFixedRate() int64 {
	if status, _ := r.service.status.Get(); status.TotalBytes <= smallCopySize {
		return cmp.Or(r.getBackgroundRate(), smallCopyRate)
	}
	return r.getBackgroundRate()
}

// getBufferRate returns the rate that keeps the application's pages in the shared buffers, unless scrub.max_age needs a
// higher one, or 0 for no limit. The governor cannot measure that cost, because it outlasts a pause.
func (r *rates) getBufferRate(isBusy bool) int64 {
	status, _ := r.service.status.Get()
	server, _ := r.service.server.Get()
	if !isBusy || status.TotalBytes <= server.sharedBuffersSize {
		return 0
	}
	settings := r.service.env.Config
	// The comparison with each standby reads the server once more.
	readBytes := float64(status.TotalBytes) * float64(max(1, len(r.service.addresses)))
	requiredRate := readBytes * passesPerMaxAge / settings.Scrub.MaxAge.Seconds()
	turnoverRate := float64(server.sharedBuffersSize) / bufferTurnoverDuration.Seconds()
	return max(int64(requiredRate), int64(turnoverRate), int64(settings.Pacing.MinRate))
}

// getRate returns the rate of the throttle command, or else configuredRate.
func (r *rates) getRate(configuredRate int64) int64 {
	state, _ := r.service.env.Topology.Get()
	return cmp.Or(state.Controls.ScrubRate, configuredRate)
}

func (r *rates) getBackgroundRate() int64 { return r.getRate(int64(r.service.env.Config.Scrub.Rate)) }

// getPassInterval returns the time between the starts of two continuous passes, if one over all tables takes
// roundDuration.
func (r *rates) getPassInterval(roundDuration time.Duration) time.Duration {
	settings := r.service.env.Config.Scrub
	interval := min(settings.Interval, settings.MaxAge/passesPerMaxAge)
	if r.getBackgroundRate() == 0 {
		interval = max(interval, interval/tablesPerInterval*time.Duration(r.tableCount.Load()),
			roundIntervalFactor*roundDuration)
	}
	return min(interval, settings.MaxAge/passesPerMaxAge)
}

// waitForRate also suspends the continuous scrub during a cutover attempt and its backlog.
func (r *rates) waitForRate(ctx context.Context, byteCount int64, isBackground bool) error {
	env, cost := r.service.env, int(max(byteCount, minChunkCost))
	if !isBackground {
		err := r.foregroundLimiter.WaitForBytes(ctx, cost)
		return cmp.Or(err, r.service.governor.WaitForLowPriorityBytes(ctx, cost))
	}
	err := r.backgroundLimiter.WaitForBytes(ctx, cost)
	// The governor would permit a lower rate anyway, and would sample the server for as long as the scrub runs.
	if rate := r.getFixedRate(); err == nil && (rate == 0 || rate > int64(env.Config.Pacing.MinRate)) {
		err = r.service.governor.WaitForLowPriorityBytes(ctx, cost)
	}
	if state, _ := env.Topology.Get(); err != nil || isOutsideCutover(state) {
		return err
	}
	_, err = topology.WaitUntil(ctx, env.Topology, isOutsideCutover)
	if status, _ := r.service.status.Get(); err == nil && status.TotalBytes > smallCopySize {
		err = host.Sleep(ctx, topology.BacklogDuration)
	}
	return err
}

func isOutsideCutover(state topology.State) bool { return !state.IsPreparing(state.Cutover.Attempt) }
