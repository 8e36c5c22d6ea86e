package throttle

import (
	"math"
	"time"
)

const (
	// throughputTolerance is the fraction of its throughput that the application may lose while reads run.
	throughputTolerance = 0.07
	// latencyTolerance is the natural logarithm of the factor by which reads may lengthen the application's statements.
	latencyTolerance = 0.2
	// A server is busy if it runs minBusyStatements of the application on average, or starts about minBusyStatementRate
	// a second, over at least minSampleCount samples.
	minBusyStatements    = 0.5
	minBusyStatementRate = 1000
	minSampleCount       = 10
	// The rate rises to at most growthFactor times the measured read rate. It starts at startFactor times the minimum,
	// and rises by that factor too after the first two observations, which weigh less than startWeight.
	growthFactor = 2
	startFactor  = 4
	startWeight  = 2
	// The rate does not rise after a slowdown of severeFactor times a tolerance, however uncertain the estimate is.
	severeFactor = 4
	// The rate counts as the limit of the reads while they use more than limitingFraction of it.
	limitingFraction = 0.7
)

// ageSum describes the ages of some statements.
type ageSum struct {
	// logSum sums the natural logarithms of the ages in seconds.
	count, logSum float64
}

func (s *ageSum) add(other ageSum) { s.count, s.logSum = s.count+other.count, s.logSum+other.logSum }

// getIncrease returns the logarithm of the factor by which the ages exceed those of baseline, or 0 if either has none.
func (s ageSum) getIncrease(baseline ageSum) float64 {
	if s.count == 0 || baseline.count == 0 {
		return 0
	}
	return s.logSum/s.count - baseline.logSum/baseline.count
}

// activity sums samples of the application.
type activity struct {
	sampleCount int
	// statements has the last statement of each open transaction. sessions has that of each session which has just begun
	// one, whether or not it has ended: a client that sends each statement after the result of the last gives ages that
	// are inversely proportional to its throughput, also if it only reads.
	statements, sessions ageSum
	// sessionCount counts the sessions that began a statement in the second before a sample.
	sessionCount float64
	// transactionCount is the number of transaction IDs that the application used in duration.
	transactionCount int64
	duration         time.Duration
}

func (a *activity) add(other activity) {
	a.sampleCount += other.sampleCount
	a.statements.add(other.statements)
	a.sessions.add(other.sessions)
	a.sessionCount += other.sessionCount
	a.transactionCount += other.transactionCount
	a.duration += other.duration
}

func (a activity) isBusy() bool {
	sampleCount := float64(max(a.sampleCount, minSampleCount))
	// A mean age is about half of the interval between a session's statements.
	interval := 2 * math.Exp(a.sessions.logSum/max(a.sessions.count, 1))
	return a.statements.count >= minBusyStatements*sampleCount || a.sessions.count/interval >= minBusyStatementRate*sampleCount
}

func (a activity) getTransactionRate() float64 {
	return float64(max(a.transactionCount, 0)) / a.duration.Seconds()
}

// controller chooses the highest rate at which the application stays within throughputTolerance and
// latencyTolerance while reads run, compared with the pause before them, and accumulates no queue. It performs no I/O.
type controller struct {
	minRate float64
	// rate is in bytes per second, or 0 for no limit.
	rate float64
	// hasSpareRate is true if something other than the rate limited the reads of the last cycle, and they are not
	// suspected of slowing the application.
	hasSpareRate bool
	// cycle holds all samples of the current cycle, and reading and paused its two parts.
	cycle, reading, paused              activity
	writeCost, sessionCost, latencyCost costEstimate
	queue                               queueDetector
}

// recordSample counts sample towards the detection of a busy server and, unless part is nil, towards part.
func (c *controller) recordSample(sample activity, part *activity) {
	c.cycle.add(sample)
	switch {
	case c.rate == 0 && c.cycle.isBusy():
		c.rate, c.hasSpareRate = startFactor*c.minRate, false
	case c.rate > 0 && part != nil:
		part.add(sample)
	}
}

// hasClassifiedLoad is false while the samples show statements, but are too few to tell a busy server from an idle one.
func (c *controller) hasClassifiedLoad() bool {
	return c.rate > 0 || c.cycle.statements.count == 0 || c.cycle.sampleCount >= minSampleCount
}

// endCycle takes the bytes per second that were read outside the cycle's pause.
func (c *controller) endCycle(readRate float64) {
	wasLimiting := readRate > limitingFraction*c.rate
	var needsObservation bool
	switch {
	case c.rate == 0:
	case c.cycle.isBusy():
		isSevere := c.recordSlowdown(readRate)
		if !isSevere {
			c.rate = c.getGrownRate(readRate)
		}
		needsObservation = isSevere || c.writeCost.weight < startWeight
		if c.queue.recordCycle(c.cycle); c.queue.isDraining() {
			c.rate = c.minRate
		}
		c.rate = max(c.minRate, min(c.rate, c.writeCost.findMaxRate(throughputTolerance),
			c.sessionCost.findMaxRate(throughputTolerance), c.latencyCost.findMaxRate(latencyTolerance)))
	case c.cycle.statements.count == 0:
		c.rate, c.queue = 0, queueDetector{}
	default:
		c.rate, c.queue = c.getGrownRate(readRate), queueDetector{}
	}
	c.hasSpareRate = !needsObservation && !wasLimiting && readRate <= limitingFraction*c.rate
	c.cycle, c.reading, c.paused = activity{}, activity{}, activity{}
}

func (c *controller) getGrownRate(readRate float64) float64 {
	if weight := c.writeCost.weight; weight > 0 && weight < startWeight {
		return max(c.rate, startFactor*readRate)
	}
	return max(c.rate, growthFactor*readRate)
}

func (c *controller) recordSlowdown(readRate float64) (isSevere bool) {
	if c.paused.duration == 0 || c.reading.duration == 0 || readRate == 0 {
		return false
	}
	var writeLoss float64
	if paused, reading := c.paused.getTransactionRate(), c.reading.getTransactionRate(); paused+reading > 0 {
		// The divisor is symmetric, so that noise has no bias.
		writeLoss = 2 * (paused - reading) / (paused + reading)
	}
	sessionLoss := c.reading.sessions.getIncrease(c.paused.sessions)
	latencyIncrease := c.reading.statements.getIncrease(c.paused.statements)
	c.writeCost.addObservation(readRate, writeLoss)
	c.sessionCost.addObservation(readRate, sessionLoss)
	c.latencyCost.addObservation(readRate, latencyIncrease)
	return max(writeLoss, sessionLoss) > severeFactor*throughputTolerance || latencyIncrease > severeFactor*latencyTolerance
}

// observationDecay is the factor by which each observation reduces the weight of the earlier ones.
const observationDecay = 0.92

// costEstimate fits slowdown = cost * rate by exponentially weighted least squares. The noise of one observation
// is usually larger than the tolerance, so no single one may decide the rate.
type costEstimate struct {
	weight, rateSquareSum, productSum, slowdownSquareSum float64
}

func (e *costEstimate) addObservation(rate, slowdown float64) {
	e.weight = observationDecay*e.weight + 1
	e.rateSquareSum = observationDecay*e.rateSquareSum + rate*rate
	e.productSum = observationDecay*e.productSum + rate*slowdown
	e.slowdownSquareSum = observationDecay*e.slowdownSquareSum + slowdown*slowdown
}

// findMaxRate returns the rate at which the slowdown reaches tolerance, or infinity. It subtracts the standard
// error from the cost: at a low rate noise looks like a high cost, and only a higher rate can refute that.
func (e costEstimate) findMaxRate(tolerance float64) float64 {
	if e.weight <= 1 {
		return math.Inf(1)
	}
	cost := e.productSum / e.rateSquareSum
	variance := max(e.slowdownSquareSum-cost*e.productSum, 0) / (e.weight - 1)
	// A few observations often underestimate the variance, as in Student's distribution.
	smallSampleFactor := 1 + 3/((e.weight-1)*(e.weight-1))
	return tolerance / max(cost-smallSampleFactor*math.Sqrt(variance/e.rateSquareSum), 0)
}
