package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// printWaitEvents shows where the application's statements spent their time in each step, and around its longest one.
func printWaitEvents(reported []reportedStep, samples []hostSample) {
	printTableHeader("Step", "Running statements of all shards", "Of the hot shard",
		"Longest latency", "Its shard then")
	for _, current := range reported {
		load := current.load
		if load.slowestShard == "" {
			continue
		}
		slowestStartTime := load.slowestTime.Add(-time.Second - time.Duration(load.maxMilliseconds)*time.Millisecond)
		fmt.Printf("| %s | %s | %s | %d ms on %s at %s | %s |\n", current.Name,
			describeWaitEvents(samples, "", current.StartTime, current.EndTime),
			describeWaitEvents(samples, getShardName(0), current.StartTime, current.EndTime),
			load.maxMilliseconds, load.slowestShard, load.slowestTime.Format(time.TimeOnly),
			describeWaitEvents(samples, load.slowestShard, slowestStartTime, load.slowestTime))
	}
}

// describeWaitEvents gives the mean number of statements in each of the most frequent wait events, and the mean use of
// the processors of the hosts that ran them. An empty shard selects all shards.
func describeWaitEvents(samples []hostSample, shard string, startTime, endTime time.Time) string {
	const maxEventCount = 4
	endTime = endTime.Add(time.Second)
	counts := map[string]int{}
	var busy, ioWait, steal, sampleCount int
	for _, sample := range samples {
		if !sample.Time.After(startTime) || sample.Time.After(endTime) {
			continue
		}
		for name, events := range sample.WaitEvents {
			if shard != "" && name != shard {
				continue
			}
			for event, count := range events {
				counts[event] += count
			}
			busy, ioWait, steal = busy+sample.BusyPercent, ioWait+sample.IOWaitPercent, steal+sample.StealPercent
			sampleCount++
		}
	}
	if sampleCount == 0 {
		return "none sampled"
	}
	events := slices.SortedFunc(maps.Keys(counts), func(left, right string) int { return counts[right] - counts[left] })
	var parts []string
	for _, event := range events[:min(maxEventCount, len(events))] {
		mean := float64(counts[event]) * float64(waitEventInterval) / float64(endTime.Sub(startTime))
		parts = append(parts, fmt.Sprintf("%s %.1f", event, mean))
	}
	return fmt.Sprintf("%s; busy %d%%, I/O wait %d%%, steal %d%%",
		strings.Join(parts, ", "), busy/sampleCount, ioWait/sampleCount, steal/sampleCount)
}

// printTimings shows the parts of each cutover and promotion; docs/cutover.md explains them.
func printTimings(records []stepRecord) error {
	printTableHeader("Step", "Part", "Median ms", "Longest ms", "Slowest")
	for _, record := range records {
		if record.Outcome == nil {
			continue
		}
		var outcome switchOutcome
		if err := json.Unmarshal(record.Outcome, &outcome); err != nil {
			return err
		}
		for _, part := range slices.Sorted(maps.Keys(outcome.Timings)) {
			timing := outcome.Timings[part]
			fmt.Printf("| %s | %s | %.0f | %.0f | %s |\n",
				record.Name, part, timing.MedianMilliseconds, timing.MaxMilliseconds, timing.Slowest)
		}
	}
	return nil
}
