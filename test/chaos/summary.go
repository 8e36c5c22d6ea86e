package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/test/chaos/checker"
)

func printResult(output io.Writer, outcome result) {
	fmt.Fprintf(output, "seed %d: %d violations in %.0f s; %d faults, %d cutovers, %d divergences, %d resyncs %s\n",
		outcome.Seed, len(outcome.Violations), outcome.Seconds, outcome.FaultCount,
		outcome.Coverage[checker.CoveredCutovers],
		outcome.Coverage[checker.CoveredDivergences], outcome.Coverage[checker.CoveredResyncs], outcome.Directory)
	for _, violation := range outcome.Violations {
		fmt.Fprintf(output, "  %s: %s\n", violation.Promise, violation.Description)
	}
}

func readResults(input io.Reader) ([]result, error) {
	var results []result
	for decoder := json.NewDecoder(input); decoder.More(); {
		var outcome result
		if err := decoder.Decode(&outcome); err != nil {
			return nil, err
		}
		results = append(results, outcome)
	}
	return results, nil
}

// printSummary prints totals and a Markdown table of the recoveries. It returns an error if any run had a violation.
func printSummary(output io.Writer, results []result) error {
	var failedSeeds []uint64
	totals := checker.Coverage{}
	recoveriesByFault := map[string][]recovery{}
	for _, outcome := range results {
		if len(outcome.Violations) > 0 {
			failedSeeds = append(failedSeeds, outcome.Seed)
		}
		totals["faults"] += outcome.FaultCount
		for name, count := range outcome.Coverage {
			totals[name] += count
		}
		for _, measured := range outcome.Recoveries {
			recoveriesByFault[measured.Fault] = append(recoveriesByFault[measured.Fault], measured)
		}
	}
	if len(recoveriesByFault) > 0 {
		fmt.Fprintln(output, "\nSeconds, as median (maximum):")
		fmt.Fprintln(output, "| Fault | Runs | Client stall | Stall after removal | Longest time without a verdict | "+
			"First verdict after removal | "+
			"Next match after removal | Failed writes | Lowest changes/s |\n|---|---|---|---|---|---|---|---|---|")
	}
	for _, name := range slices.Sorted(maps.Keys(recoveriesByFault)) {
		printRecoveryRow(output, name, recoveriesByFault[name])
	}
	fmt.Fprintf(output, "\n%d of %d schedules passed. Checked:\n", len(results)-len(failedSeeds), len(results))
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(output, "%10d %s\n", totals[name], name)
	}
	if len(failedSeeds) > 0 {
		return fmt.Errorf("violations with seeds %v", failedSeeds)
	}
	return nil
}

func printRecoveryRow(output io.Writer, name string, recoveries []recovery) {
	failedWriteCount, lowestRate := 0, recoveries[0].ChangeRate
	var columns [5][]time.Duration
	for _, measured := range recoveries {
		for index, duration := range []time.Duration{
			measured.Stall, measured.StallAfterRemoval, measured.VerdictGap, measured.TimeToVerdict,
			measured.TimeToMatch,
		} {
			columns[index] = append(columns[index], duration)
		}
		failedWriteCount, lowestRate = failedWriteCount+measured.FailedWriteCount, min(lowestRate, measured.ChangeRate)
	}
	fmt.Fprintf(output, "| %s | %d |", name, len(recoveries))
	for _, durations := range columns {
		slices.Sort(durations)
		fmt.Fprintf(output, " %.1f (%.1f) |", durations[len(durations)/2].Seconds(), slices.Max(durations).Seconds())
	}
	fmt.Fprintf(output, " %d | %.0f |\n", failedWriteCount, lowestRate)
}
