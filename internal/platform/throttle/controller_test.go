package throttle

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const linkRate = 1000

// simulation is a server whose throughput varies by 10%, and its latency by 20%, between a pause and the reads.
type simulation struct {
	controller
	random *rand.Rand
}

func newSimulation() *simulation {
	return &simulation{controller: controller{minRate: 1}, random: rand.New(rand.NewPCG(1, 2))}
}

func (s *simulation) newSample(throughputLoss, latencyIncrease float64) activity {
	const statementCount = 200
	return activity{
		sampleCount: 20, duration: time.Second,
		statements:       ageSum{statementCount, statementCount * (latencyIncrease + 0.14*s.random.NormFloat64())},
		transactionCount: int64(1000 * math.Exp(0.07*s.random.NormFloat64()-throughputLoss)),
	}
}

// runCycles takes the slowdowns for each unit of the rate, and returns the mean read rate.
func (s *simulation) runCycles(cycleCount int, throughputCost, latencyCost float64) (meanRate float64) {
	for range cycleCount {
		s.recordSample(s.newSample(0, 0), &s.paused)
		readRate := min(s.rate, linkRate)
		s.recordSample(s.newSample(throughputCost*readRate, latencyCost*readRate), &s.reading)
		s.endCycle(readRate)
		meanRate += readRate / float64(cycleCount)
	}
	return meanRate
}

func TestRateFollowsTheSlowdownOfTheApplication(t *testing.T) {
	require.InDelta(t, 125, newSimulation().runCycles(2000, throughputTolerance/100, 0), 25)
	require.InDelta(t, 125, newSimulation().runCycles(2000, 0, latencyTolerance/100), 25)
	require.InEpsilon(t, 1, newSimulation().runCycles(2000, 1, 0), 0.01)
}

func TestRateFollowsTheThroughputOfClientsThatOnlyRead(t *testing.T) {
	c := &controller{minRate: 1, rate: 1}
	for range 30 {
		sample := activity{sampleCount: 20, sessions: ageSum{640, 640 * math.Log(0.001)}, duration: time.Second}
		c.recordSample(sample, &c.paused)
		sample.sessions.logSum += 640 * throughputTolerance / 100 * c.rate
		c.recordSample(sample, &c.reading)
		c.endCycle(c.rate)
	}
	require.InDelta(t, 100, c.rate, 1)
}

func TestNoiseDoesNotLimitHarmlessReads(t *testing.T) {
	server := newSimulation()
	server.runCycles(15, 0, 0)
	require.Greater(t, server.runCycles(2000, 0, 0), 0.99*linkRate)
	require.True(t, server.hasSpareRate)
}

func TestRateFollowsAChangeOfTheLoad(t *testing.T) {
	const peakCost = 0.5 / linkRate
	server := newSimulation()
	server.runCycles(100, 0, 0)
	server.runCycles(15, peakCost, 0)
	require.Less(t, peakCost*server.runCycles(100, peakCost, 0), 2*throughputTolerance)
	require.False(t, server.hasSpareRate)
	server.runCycles(25, 0, 0)
	require.Greater(t, server.runCycles(100, 0, 0), 0.95*linkRate)
}

func TestPausesBecomeFrequentAfterASevereSlowdown(t *testing.T) {
	server := newSimulation()
	server.runCycles(100, 0, 0)
	require.True(t, server.hasSpareRate)
	server.runCycles(1, 0.5/linkRate, 0)
	require.Greater(t, server.rate, 1.5*linkRate, "one observation does not decide the rate")
	require.False(t, server.hasSpareRate)
}

func TestLightLoadDoesNotLimitReads(t *testing.T) {
	c := &controller{minRate: 1, rate: 1}
	for range 12 {
		c.recordSample(activity{sampleCount: 50, statements: ageSum{count: 5}}, &c.reading)
		c.endCycle(min(c.rate, linkRate))
	}
	require.Greater(t, c.rate, float64(linkRate))
	c.recordSample(activity{sampleCount: 50}, &c.reading)
	c.endCycle(linkRate)
	require.Zero(t, c.rate)
}

func TestModerateLoadIsClassifiedOnlyOnceItCountsAsBusy(t *testing.T) {
	c := &controller{minRate: 1}
	for c.rate == 0 {
		require.Equal(t, c.cycle.sampleCount == 0, c.hasClassifiedLoad())
		c.recordSample(activity{sampleCount: 1, statements: ageSum{count: 1}}, nil)
	}
	require.True(t, c.hasClassifiedLoad())
}

// With the default minimum of 8 MiB/s, 30 times that is the rate of a copy and a scrub on a link of 1 Gbit/s.
func TestHarmlessReadsReachAHighRateInAFewCycles(t *testing.T) {
	const runCount = 1000
	var cycleCount int
	for seed := range uint64(runCount) {
		server := &simulation{controller: controller{minRate: 1}, random: rand.New(rand.NewPCG(seed, 2))}
		for ; server.rate < 30; cycleCount++ {
			server.runCycles(1, 0, 0)
		}
	}
	require.Less(t, float64(cycleCount)/runCount, 2.5)
}
