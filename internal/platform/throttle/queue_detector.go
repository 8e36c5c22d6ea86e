package throttle

import "math"

const (
	// The application has a queue while its statements take queueLatencyFactor times as long as usual, and has
	// recovered once they take less than recoveredLatencyFactor times as long.
	queueLatencyFactor     = 2.5
	recoveredLatencyFactor = 1.5
	// Requests wait in the clients only once their connections are all in use, and a pause drains a short queue in the
	// server. So a queue also needs that share of the sessions to be in a transaction, or statements of that age.
	// It has ended once both are below recoveredSaturation times their limit.
	saturatedSessionShare = 0.5
	saturatedAgeSeconds   = 0.1
	recoveredSaturation   = 0.5
	// These are the weights of one cycle in a usual latency that is lower or higher than that.
	risingWeight, fallingWeight = 0.01, 0.1
	// A latency that maxDrainCycleCount cycles at the minimum rate do not lower is the application's own.
	maxDrainCycleCount = 25
)

// queueDetector finds the slowdown that a pause does not end. An application whose clients send at a fixed rate
// accumulates requests once reads leave it too little capacity, however small the loss. Its latency is then as high in a
// pause as outside it. The zero value is ready for use.
type queueDetector struct {
	// usualLatency is a mean logarithm of the ages of statements, once hasLatency is true.
	usualLatency float64
	hasLatency   bool
	// drainCycleCount is the number of cycles since a queue was detected, or 0 if there is none.
	drainCycleCount int
}

func (d *queueDetector) isDraining() bool { return d.drainCycleCount > 0 }

// recordCycle takes a cycle in which the server was busy.
func (d *queueDetector) recordCycle(cycle activity) {
	statements := cycle.statements
	if statements.count == 0 {
		return
	}
	latency := statements.logSum / statements.count
	if !d.hasLatency {
		d.usualLatency, d.hasLatency = latency, true
	}
	increase := latency - d.usualLatency
	saturation := max(statements.count/(saturatedSessionShare*cycle.sessionCount), math.Exp(latency)/saturatedAgeSeconds)
	switch {
	case d.isDraining():
		d.continueDrain(increase, saturation)
	case saturation >= 1 && increase > math.Log(queueLatencyFactor):
		d.drainCycleCount = 1
	case increase > 0:
		d.usualLatency += risingWeight * increase
	default:
		d.usualLatency += fallingWeight * increase
	}
}

func (d *queueDetector) continueDrain(latencyIncrease, saturation float64) {
	d.drainCycleCount++
	switch {
	case saturation < recoveredSaturation || latencyIncrease < math.Log(recoveredLatencyFactor):
		d.drainCycleCount = 0
	case d.drainCycleCount > maxDrainCycleCount:
		d.drainCycleCount, d.usualLatency = 0, d.usualLatency+latencyIncrease
	}
}
