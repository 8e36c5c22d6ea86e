package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/replica/backfill"
)

// copyPhase ends for a copy when it leaves the last of its states.
type copyPhase struct {
	name     string
	isSource bool
	states   []string
}

var copyPhases = []copyPhase{
	{name: "Load rows", states: []string{string(backfill.PhaseRows)}},
	{name: "Build indexes and catch up", states: []string{string(backfill.PhaseIndexes), string(backfill.PhaseLog)}},
	{name: "Hash the replicas", states: []string{string(status.StateRebuilding)}},
	{name: "Hash the sources", isSource: true, states: []string{string(status.StateRebuilding)}},
}

// findEnds returns, for each node whose copy has left the phase during step, the time since the start of step.
func (c copyPhase) findEnds(step stepRecord, samples []copySample, nodes map[string]config.Node) map[string]time.Duration {
	ends, isInPhase := map[string]time.Duration{}, map[string]bool{}
	for _, sample := range samples {
		if sample.Time.After(step.EndTime.Add(time.Second)) || (nodes[sample.Node].Site == sourceSite) != c.isSource {
			continue
		}
		if isInPhase[sample.Node] {
			ends[sample.Node] = sample.Time.Sub(step.StartTime)
		}
		isInPhase[sample.Node] = slices.Contains(c.states, sample.Phase)
	}
	return ends
}

// printCopyPhases shows when the copies finished each phase of the step copy, and the use of their hosts from the start
// until 90% had.
func (p *plan) printCopyPhases(step stepRecord, samples []copySample, hostSamples []hostSample) {
	nodes := map[string]config.Node{}
	for _, node := range p.config.Nodes {
		nodes[node.Name] = node
	}
	printTableHeader("Phase", "Half", "90%", "Last", "Computing", "On disk", "Steal", "The last copy", "Its host's steal")
	for _, phase := range copyPhases {
		ends := phase.findEnds(step, samples, nodes)
		names := slices.SortedFunc(maps.Keys(ends), func(a, b string) int { return int(ends[a] - ends[b]) })
		if len(names) == 0 {
			continue
		}
		getEnd := func(percent int) time.Duration { return ends[names[(len(names)*percent+99)/100-1]] }
		getUse := func(nodeNames []string, percent int) hostUse {
			var hostNames []string
			for _, name := range nodeNames {
				hostNames = append(hostNames, getHostName(nodes[name].Address))
			}
			interval := stepRecord{StartTime: step.StartTime, EndTime: step.StartTime.Add(getEnd(percent))}
			return getMeanUse(selectSamples(hostSamples, interval), hostNames)
		}
		use, last := getUse(names, 90), names[len(names)-1:]
		fmt.Printf("| %s | %.0f s | %.0f s | %.0f s | %.0f%% | %.0f%% | %.0f%% | %s | %.0f%% |\n", phase.name,
			getEnd(50).Seconds(), getEnd(90).Seconds(), getEnd(100).Seconds(),
			use.busyPercent, use.ioWaitPercent, use.stealPercent, last[0], getUse(last, 100).stealPercent)
	}
	p.printTransferLimit(step, selectSamples(hostSamples, step))
}

func (p *plan) printTransferLimit(step stepRecord, samples []hostSample) {
	const windowSeconds = 10
	hostNames := slices.Concat(p.DatabaseHosts["cloud-b"], p.DatabaseHosts["cloud-c"])
	bytesByWindow := map[time.Duration]uint64{}
	var totalBytes, maxWindowBytes uint64
	for _, sample := range samples {
		if slices.Contains(hostNames, sample.Host) {
			window := sample.Time.Sub(step.StartTime) / (windowSeconds * time.Second)
			bytesByWindow[window] += sample.ReceivedBytes
			totalBytes, maxWindowBytes = totalBytes+sample.ReceivedBytes, max(maxWindowBytes, bytesByWindow[window])
		}
	}
	fmt.Printf("\nThe read regions received %.1f GB, which takes %.0f s at the %.0f MB/s of their best %d seconds.\n",
		float64(totalBytes)/1e9, windowSeconds*float64(totalBytes)/float64(max(1, maxWindowBytes)),
		float64(maxWindowBytes)/1e6/windowSeconds, windowSeconds)
}
