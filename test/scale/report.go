package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// loadTotal merges the samples of every client host over an interval.
type loadTotal struct {
	changesPerSecond        float64
	failureCount            int64
	latencies, hotLatencies *hdrhistogram.Histogram
	// The longest transaction was on slowestShard, and is in the sample of slowestTime.
	maxMilliseconds int64
	slowestShard    string
	slowestTime     time.Time
}

func (t loadTotal) getMilliseconds(percentile float64) float64 {
	return float64(t.latencies.ValueAtQuantile(percentile)) / 1000
}

// sumLoad merges the samples taken after startTime and up to endTime.
func (p *plan) sumLoad(samples []loadSample, startTime, endTime time.Time) (loadTotal, error) {
	total := loadTotal{latencies: newLatencyHistogram(), hotLatencies: newLatencyHistogram()}
	var changeCount, sampleCount int64
	for _, sample := range samples {
		if !sample.Time.After(startTime) || sample.Time.After(endTime) {
			continue
		}
		err := errors.Join(mergeEncoded(total.latencies, sample.Latencies),
			mergeEncoded(total.hotLatencies, sample.HotLatencies))
		if err != nil {
			return total, err
		}
		for shard, milliseconds := range sample.MaxMilliseconds {
			if milliseconds > total.maxMilliseconds {
				total.maxMilliseconds, total.slowestShard, total.slowestTime = milliseconds, shard, sample.Time
			}
		}
		total.failureCount += sample.FailureCount
		changeCount += sample.ChangeCount
		sampleCount++
	}
	total.changesPerSecond = float64(changeCount) * float64(len(p.ClientHosts)) / float64(max(1, sampleCount))
	return total, nil
}

func mergeEncoded(total *hdrhistogram.Histogram, encoded string) error {
	if encoded == "" {
		return nil
	}
	latencies, err := hdrhistogram.Decode([]byte(encoded))
	if err == nil {
		total.Merge(latencies)
	}
	return err
}

// reportedStep is a step with the load during it.
type reportedStep struct {
	stepRecord
	load loadTotal
}

// formatVerdict adds the goals that need the samples of every client host. steady is the latest load without a fault.
func (s reportedStep) formatVerdict(steady loadTotal) string {
	const cutoverGoalMilliseconds, repairGoalRatio = 1000, 1.1
	isCutover := s.Name == "cutover" || s.Name == "rollback"
	switch {
	case s.Failure != "":
		return "FAILED: " + s.Failure
	case isCutover && s.load.failureCount > 0:
		return "FAILED: clients received errors"
	case isCutover && s.load.maxMilliseconds >= cutoverGoalMilliseconds:
		return "goal missed: the longest latency is over 1 s"
	case s.Name == "subtree" && s.load.getMilliseconds(99) > repairGoalRatio*steady.getMilliseconds(99):
		return fmt.Sprintf("goal missed: p99 was %.1f ms without a fault", steady.getMilliseconds(99))
	case s.MissedGoal != "":
		return "goal missed: " + s.MissedGoal
	}
	return "passed"
}

// writeReport prints tables of the steps and writes timeline.svg.
// The output directory must hold the files of every host.
func writeReport(_ context.Context, p *plan, _ []string) error {
	getPattern := func(template string) string { return filepath.Join(p.outputDirectory, fmt.Sprintf(template, "*")) }
	records, stepErr := readRecords[stepRecord](filepath.Join(p.outputDirectory, stepFileName))
	statusSamples, statusErr := readRecords[statusSample](filepath.Join(p.outputDirectory, statusFileName))
	loadSamples, loadErr := readRecords[loadSample](getPattern(loadFileTemplate))
	if err := errors.Join(stepErr, statusErr, loadErr); err != nil {
		return err
	}
	slices.SortFunc(loadSamples, func(a, b loadSample) int { return a.Time.Compare(b.Time) })
	var reported []reportedStep
	for _, record := range records {
		// The last second of a step is in a sample taken up to one second later.
		load, err := p.sumLoad(loadSamples, record.StartTime, record.EndTime.Add(time.Second))
		if err != nil {
			return err
		}
		reported = append(reported, reportedStep{record, load})
	}
	printSteps(reported)
	checks, checkErr := readRecords[stepRecord](getPattern(checkFileTemplate))
	fmt.Printf("\n%d checks of acknowledged transactions from %d client hosts:\n\n", len(checks), len(p.ClientHosts))
	for _, check := range checks {
		fmt.Println("-", cmp.Or(check.Description, "FAILED: "+check.Failure))
	}
	hostSamples, hostErr := readRecords[hostSample](getPattern(hostFileTemplate))
	printWaitEvents(reported, hostSamples)
	copySamples, copyErr := readRecords[copySample](filepath.Join(p.outputDirectory, copyFileName))
	if index := slices.IndexFunc(records, func(record stepRecord) bool { return record.Name == "copy" }); index >= 0 {
		p.printCopyPhases(records[index], copySamples, hostSamples)
	}
	p.printHostUse(records, hostSamples)
	printStageTimes(records, hostSamples)
	return errors.Join(checkErr, hostErr, copyErr, printTimings(records), p.writeTimeline(records, statusSamples, loadSamples))
}

func printTableHeader(columns ...string) {
	fmt.Printf("\n| %s |\n%s|\n", strings.Join(columns, " | "), strings.Repeat("|---", len(columns)))
}

func printSteps(reported []reportedStep) {
	printTableHeader("Step", "Seconds", "Acknowledged changes/s", "p50 ms", "p99 ms", "p99 of the hot shard",
		"p99.9 ms",
		"Longest ms", "Failed", "Verdict", "Result")
	steady := loadTotal{latencies: newLatencyHistogram()}
	for _, current := range reported {
		load := current.load
		if current.Name == "steady" {
			steady = load
		}
		fmt.Printf("| %s | %.0f | %.0f | %.1f | %.1f | %.1f | %.0f | %d | %d | %s | %s |\n",
			current.Name, current.EndTime.Sub(current.StartTime).Seconds(), load.changesPerSecond,
			load.getMilliseconds(50), load.getMilliseconds(99), float64(load.hotLatencies.ValueAtQuantile(99))/1000,
			load.getMilliseconds(99.9), load.maxMilliseconds, load.failureCount,
			current.formatVerdict(steady), current.Description)
	}
}
