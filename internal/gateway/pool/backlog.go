package pool

import (
	"math"
	"slices"
	"time"
)

// A server that receives the whole backlog of a pause at once can fall into queues for row locks, in which it completes
// fewer transactions than arrive. So a resumed pool first grants only as many permits as the earlier request rate
// needs, and the rest of the backlog waits in order. See journal/decisions/cutover-backlog.md.
const (
	minSlowStartLimit = 24
	// The limit grows at the arrival rate of the requests until probeReleaseCount permits have been returned.
	// By Little's law, it then exceeds the permits that this rate needs by minSlowStartLimit.
	probeReleaseCount = 8
	// The limit also doubles in each doublingInterval, so that long transactions cannot hold back the others.
	doublingInterval  = 3 * time.Second
	slowStartDuration = 12 * time.Second
	dispatchInterval  = 5 * time.Millisecond
)

// backlog describes the load that a pause has interrupted.
type backlog struct {
	// arrivalTimes are those of the queued requests, in ascending order.
	arrivalTimes []time.Time
	// activeCount permits were held at the start of the pause.
	activeCount int
}

// getArrivalRate returns requests per second. It uses the middle half of the arrivals, because the last ones are
// delayed once most clients wait. The result suffices to grant the whole backlog in one second.
func (b backlog) getArrivalRate() float64 {
	first, last := len(b.arrivalTimes)/4, len(b.arrivalTimes)*3/4
	duration := max(b.arrivalTimes[last].Sub(b.arrivalTimes[first]), time.Microsecond)
	return max(float64(last-first)/duration.Seconds(), float64(len(b.arrivalTimes)))
}

// slowStart limits the permits after a pause.
type slowStart struct {
	startTime             time.Time
	minLimit, arrivalRate float64
	releaseCount          int
	// probeDuration is the time until release number probeReleaseCount, or 0 before it.
	probeDuration time.Duration
	// hasTimer is set while a dispatch is scheduled.
	hasTimer bool
}

func (s *slowStart) getLimit(elapsed time.Duration) float64 {
	probeDuration := s.probeDuration
	if probeDuration == 0 {
		probeDuration = elapsed
	}
	limit := max(s.minLimit, minSlowStartLimit+s.arrivalRate*probeDuration.Seconds())
	return limit * math.Exp2(elapsed.Seconds()/doublingInterval.Seconds())
}

// InheritBacklog prepares the resumption of p for the requests of previous, which may reach p only after it.
func (p *Pool[K, C]) InheritBacklog(previous *Pool[K, C]) {
	previous.mutex.Lock()
	inherited := backlog{previous.listArrivalTimesLocked(), previous.backlog.activeCount}
	previous.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.backlog = inherited
}

func (p *Pool[K, C]) listArrivalTimesLocked() (times []time.Time) {
	for _, queue := range p.queues {
		for _, request := range queue {
			times = append(times, request.EnqueuedAt)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

func (p *Pool[K, C]) beginSlowStartLocked() {
	queued := p.backlog
	if times := p.listArrivalTimesLocked(); len(times) > len(queued.arrivalTimes) {
		queued.arrivalTimes = times
	}
	p.backlog, p.slowStart = backlog{}, nil
	if len(queued.arrivalTimes) > minSlowStartLimit {
		p.slowStart = &slowStart{
			startTime: time.Now(), minLimit: float64(queued.activeCount), arrivalRate: queued.getArrivalRate(),
		}
	}
}

func (p *Pool[K, C]) returnPermitLocked() {
	p.activeCount--
	if current := p.slowStart; current != nil {
		if current.releaseCount++; current.releaseCount == probeReleaseCount {
			current.probeDuration = max(1, time.Since(current.startTime))
		}
	}
}

// isBelowSlowStartLimitLocked schedules a dispatch if it returns false.
func (p *Pool[K, C]) isBelowSlowStartLimitLocked() bool {
	current := p.slowStart
	if current == nil {
		return true
	}
	elapsed := time.Since(current.startTime)
	if elapsed >= slowStartDuration {
		p.slowStart = nil
		return true
	}
	if float64(p.activeCount) < current.getLimit(elapsed) {
		return true
	}
	if !current.hasTimer {
		current.hasTimer = true
		time.AfterFunc(dispatchInterval, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			current.hasTimer = false
			p.dispatchLocked()
		})
	}
	return false
}
