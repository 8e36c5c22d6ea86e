package throttle

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// openLoopServer has clients that send at a fixed rate. Reads at linkRate cost it maxLoss of its capacity.
type openLoopServer struct {
	*simulation
	utilization, maxLoss float64
	// queueSeconds is the work that has accumulated.
	queueSeconds float64
	// standbySeconds is the time that each statement waits for another host.
	standbySeconds float64
}

// runCycles returns the mean read rate and the longest queue.
func (s *openLoopServer) runCycles(cycleCount int) (meanRate, maxQueueSeconds float64) {
	const serviceSeconds, maxStatementSeconds = 0.01, 0.09
	for range cycleCount {
		readRate := min(max(s.rate, s.minRate), linkRate)
		loss := s.maxLoss * readRate / linkRate
		s.queueSeconds = max(s.queueSeconds+(s.utilization+loss-1)*cycleDuration.Seconds(), 0)
		// The rest of a queue waits in the clients, where the server cannot see it.
		latency := math.Log(min(serviceSeconds+s.standbySeconds+s.queueSeconds, maxStatementSeconds))
		paused, reading := s.newSample(0, latency), s.newSample(loss, latency+loss)
		paused.sessionCount = paused.statements.count * maxStatementSeconds / math.Exp(latency)
		reading.sessionCount = paused.sessionCount
		s.recordSample(paused, &s.paused)
		s.recordSample(reading, &s.reading)
		s.endCycle(readRate)
		meanRate, maxQueueSeconds = meanRate+readRate/float64(cycleCount), max(maxQueueSeconds, s.queueSeconds)
	}
	return meanRate, maxQueueSeconds
}

func TestReadsWithinTheToleranceAccumulateNoQueue(t *testing.T) {
	server := &openLoopServer{simulation: newSimulation(), utilization: 0.95, maxLoss: 0.2}
	server.minRate = linkRate / 50
	meanRate, maxQueueSeconds := server.runCycles(2000)
	require.Less(t, maxQueueSeconds, 0.5)
	const sustainableRate = linkRate * 0.05 / 0.2
	require.Greater(t, meanRate, 0.5*sustainableRate)
}

func TestQueueThatReadsDoNotCauseLimitsThemOnlyBriefly(t *testing.T) {
	server := &openLoopServer{simulation: newSimulation(), utilization: 0.5}
	server.runCycles(100)
	server.utilization = 1.1
	server.runCycles(5)
	require.InDelta(t, server.minRate, server.rate, 0)
	server.runCycles(maxDrainCycleCount + 10)
	meanRate, _ := server.runCycles(200)
	require.Greater(t, meanRate, 0.9*linkRate)
}

func TestLatencyThatLeavesMostSessionsIdleIsNoQueue(t *testing.T) {
	server := &openLoopServer{simulation: newSimulation(), utilization: 0.5}
	server.runCycles(100)
	server.standbySeconds = 0.025
	meanRate, _ := server.runCycles(maxDrainCycleCount)
	require.Greater(t, meanRate, 0.9*linkRate)
}
