package changelog

import (
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

const (
	// relayStallTimeout is how long a replica waits for the relay to deliver a change that a store already serves.
	relayStallTimeout = time.Second
	// maxRelayCatchUpTime is how soon an advancing relay must reach a replica's position for that replica to wait.
	maxRelayCatchUpTime = 10 * time.Second

	// A replica whose backlog, at the rate of the last slowRelayWindow, would outlast maxDrainTime probes the direct
	// route. It keeps that route if it is minDirectSpeedup times as fast, and otherwise waits for probeInterval.
	slowRelayWindow  = 4 * time.Second
	maxDrainTime     = time.Minute
	minDirectSpeedup = 1.25
	probeInterval    = time.Minute

	// The minimum time on the direct route doubles each time that the relay fails within maxBypassDuration.
	minBypassDuration = 2 * time.Second
	maxBypassDuration = time.Minute
)

// routeSample is what a replica knows at one time.
type routeSample struct {
	time time.Time
	// position is the end of the replica's buffer, and head the end of the stores' log.
	position, head change.Position
	isBufferFull   bool
	// relay is what the relay held at relayTime, or zero.
	relay     segment.Range
	relayTime time.Time
}

// routePolicy chooses between the relay and the stores. It affects only speed and traffic, and performs no I/O.
// A slow relay looks the same as a saturated uplink of the primary's site, where reading directly makes every
// replica slower, so the policy compares the two rates. The zero value reads directly.
type routePolicy struct {
	isRelayed bool
	// samples cover at most slowRelayWindow, and none precedes switchTime.
	samples        []routeSample
	switchTime     time.Time
	bypassDuration time.Duration

	isProbing      bool
	relayedRate    float64 // positions per second before the probe
	isDirectFaster bool
	nextProbeTime  time.Time
}

// sampleWindow is the interval between two samples.
type sampleWindow struct{ first, last routeSample }

func (w sampleWindow) getRate(first, last change.Position) float64 {
	return (float64(last) - float64(first)) / w.last.time.Sub(w.first.time).Seconds()
}

func (w sampleWindow) getOwnRate() float64 { return w.getRate(w.first.position, w.last.position) }

func (w sampleWindow) hasBacklog() bool { return w.last.position < w.first.head }

// isRelayCatchingUp reports whether the relay was behind the replica and will reach it within maxRelayCatchUpTime.
func (w sampleWindow) isRelayCatchingUp() bool {
	first, last := w.first.relay.Through, w.last.relay.Through
	return first != 0 && first <= w.last.position && first < last &&
		float64(last)+w.getRate(first, last)*maxRelayCatchUpTime.Seconds() >= float64(w.last.position)
}

// getWindow returns the shortest window of at least duration that ends now, or else the longest one.
func (p *routePolicy) getWindow(duration time.Duration) (window sampleWindow, isComplete bool) {
	last := p.samples[len(p.samples)-1]
	for _, first := range slices.Backward(p.samples) {
		if last.time.Sub(first.time) >= duration {
			return sampleWindow{first, last}, true
		}
	}
	return sampleWindow{p.samples[0], last}, false
}

func (p *routePolicy) addSample(sample routeSample) {
	if sample.isBufferFull {
		// The applier sets the rate, so earlier samples say nothing about the route.
		p.samples = nil
	}
	p.samples = append(p.samples, sample)
	for len(p.samples) > 1 && sample.time.Sub(p.samples[1].time) >= slowRelayWindow {
		p.samples = p.samples[1:]
	}
	if p.isRelayed {
		p.evaluateRelay(sample)
	} else {
		p.evaluateDirectRoute(sample)
	}
}

func (p *routePolicy) evaluateRelay(now routeSample) {
	window, isComplete := p.getWindow(relayStallTimeout)
	if isComplete && window.hasBacklog() && window.getOwnRate() == 0 && !window.isRelayCatchingUp() {
		p.bypassRelay(now.time)
		return
	}
	window, isComplete = p.getWindow(slowRelayWindow)
	if !isComplete || !window.hasBacklog() || now.time.Before(p.nextProbeTime) {
		return
	}
	drainRate := window.getOwnRate() - window.getRate(window.first.head, now.head)
	if drainRate*maxDrainTime.Seconds() < float64(now.head-now.position) {
		p.bypassRelay(now.time)
		p.isProbing, p.relayedRate = true, window.getOwnRate()
	}
}

func (p *routePolicy) evaluateDirectRoute(now routeSample) {
	window, isComplete := p.getWindow(relayStallTimeout)
	if p.isProbing && now.time.Sub(p.switchTime) >= minBypassDuration {
		p.isProbing = false
		p.isDirectFaster = isComplete && (!window.hasBacklog() || window.getOwnRate() > minDirectSpeedup*p.relayedRate)
		if !p.isDirectFaster {
			p.nextProbeTime, p.bypassDuration = now.time.Add(probeInterval), 0
		}
	}
	isRelayUsable := now.relay.Through != 0 && now.relay.After < now.position &&
		now.time.Sub(now.relayTime) < relayStallTimeout
	if !isRelayUsable || now.time.Sub(p.switchTime) < p.bypassDuration {
		return
	}
	isRelayCurrent := now.relay.Through > window.first.position || now.relay.Through >= now.head
	maySharePrimaryUplink := isComplete && window.hasBacklog() && !p.isDirectFaster
	if isRelayCurrent || maySharePrimaryUplink && window.isRelayCatchingUp() {
		p.isRelayed, p.switchTime, p.samples, p.isDirectFaster = true, now.time, nil, false
	}
}

// bypassRelay selects the direct route.
func (p *routePolicy) bypassRelay(now time.Time) {
	if !p.isRelayed {
		return
	}
	if now.Sub(p.switchTime) >= maxBypassDuration {
		p.bypassDuration = 0
	}
	p.bypassDuration = min(max(2*p.bypassDuration, minBypassDuration), maxBypassDuration)
	p.isRelayed, p.switchTime, p.samples = false, now, nil
}
