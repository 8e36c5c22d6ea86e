package pool

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A server that receives the whole backlog of a pause at once can fall into queues for row locks, in which it completes
// fewer transactions than arrive. So a resumed pool grants permits only somewhat faster than the requests arrived.
// That lengthens no wait beyond the pause. See journal/cutover-backlog.md.
const (
	// unpacedPermitCount permits may be held at any rate.
	unpacedPermitCount = 32
	// catchUpFactor is the rate of the grants relative to that of the arrivals. It ends a backlog in twice its pause.
	catchUpFactor = 1.5
	// maxDrainDuration bounds the time until the backlog has been granted, if its arrival rate was underestimated.
	maxDrainDuration = time.Second
	// Pacing ends after pacingPauseCount times the length of the pause, and at the latest after maxPacingDuration.
	pacingPauseCount  = 4
	maxPacingDuration = 6 * time.Second
	pacingInterval    = 2 * time.Millisecond
	// burstDuration lets the grants make up for a late timer.
	burstDuration = 20 * time.Millisecond
)

// backlog has the arrival times of the requests that a pause has queued, in ascending order.
type backlog []time.Time

// getGrantRate returns permits per second. It uses the middle half of the arrivals, because the last ones are delayed
// once most clients wait.
func (b backlog) getGrantRate() float64 {
	first, last := len(b)/4, len(b)*3/4
	arrivalRate := float64(last-first) / max(b[last].Sub(b[first]), time.Microsecond).Seconds()
	return max(catchUpFactor*arrivalRate, float64(len(b))/maxDrainDuration.Seconds())
}

// pacer limits the rate of the grants until endTime.
type pacer struct {
	limiter *rate.Limiter
	endTime time.Time
	// hasTimer is set while a dispatch is scheduled.
	hasTimer bool
}

// newPacer returns nil if queued needs no pacing.
func newPacer(queued backlog) *pacer {
	if len(queued) <= unpacedPermitCount {
		return nil
	}
	grantRate := queued.getGrantRate()
	return &pacer{
		limiter: rate.NewLimiter(rate.Limit(grantRate), 1+int(grantRate*burstDuration.Seconds())),
		endTime: time.Now().Add(min(pacingPauseCount*time.Since(queued[0]), maxPacingDuration)),
	}
}

// InheritBacklog paces the resumption of p for the requests of previous, which may reach p only after it.
func (p *Pool[K, C]) InheritBacklog(previous *Pool[K, C]) {
	previous.mutex.Lock()
	queued := previous.getBacklogLocked()
	previous.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inheritedBacklog = queued
}

func (p *Pool[K, C]) getBacklogLocked() (queued backlog) {
	for _, queue := range p.queues {
		for _, request := range queue {
			queued = append(queued, request.EnqueuedAt)
		}
	}
	slices.SortFunc(queued, time.Time.Compare)
	return queued
}

func (p *Pool[K, C]) startPacingLocked() {
	queued := p.getBacklogLocked()
	if len(p.inheritedBacklog) > len(queued) {
		queued = p.inheritedBacklog
	}
	p.pacer, p.inheritedBacklog = newPacer(queued), nil
}

// isGrantDueLocked counts a grant if one is due, and otherwise schedules a dispatch.
func (p *Pool[K, C]) isGrantDueLocked() bool {
	current := p.pacer
	if current == nil || !time.Now().Before(current.endTime) {
		p.pacer = nil
		return true
	}
	if current.limiter.Allow() || p.activeCount < unpacedPermitCount {
		return true
	}
	if !current.hasTimer {
		current.hasTimer = true
		time.AfterFunc(pacingInterval, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			current.hasTimer = false
			p.dispatchLocked()
		})
	}
	return false
}
