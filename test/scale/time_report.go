package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// minMeanCount hides an activity in which fewer goroutines or backends than this were, on average.
const minMeanCount = 0.05

func selectSamples(samples []hostSample, step stepRecord) []hostSample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample hostSample) bool {
		return !sample.Time.After(step.StartTime) || sample.Time.After(step.EndTime)
	})
}

// printHostUse shows, for each step and each key of database_hosts, the mean use of one such host.
func (p *plan) printHostUse(steps []stepRecord, samples []hostSample) {
	printTableHeader("Step", "Hosts", "Computing", "On disk", "Steal", "Sent MB/s", "Received MB/s", "Read MB/s", "Written MB/s")
	hostGroups := maps.Clone(p.DatabaseHosts)
	hostGroups["clients"] = p.ClientHosts
	for _, step := range steps {
		stepSamples := selectSamples(samples, step)
		for _, key := range slices.Sorted(maps.Keys(hostGroups)) {
			use := getMeanUse(stepSamples, hostGroups[key])
			fmt.Printf("| %s | %s | %.0f%% | %.0f%% | %.0f%% | %.0f | %.0f | %.0f | %.0f |\n", step.Name, key,
				use.busyPercent, use.ioWaitPercent, use.stealPercent,
				use.sentBytes/1e6, use.receivedBytes/1e6, use.readBytes/1e6, use.writtenBytes/1e6)
		}
	}
}

// hostUse has the means of the fields of hostSample.
type hostUse struct {
	busyPercent, ioWaitPercent, stealPercent          float64
	sentBytes, receivedBytes, readBytes, writtenBytes float64
}

func getMeanUse(samples []hostSample, hostNames []string) (use hostUse) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample hostSample) bool {
		return !slices.Contains(hostNames, sample.Host)
	})
	sampleCount := float64(len(samples))
	for _, sample := range samples {
		use.busyPercent += float64(sample.BusyPercent) / sampleCount
		use.ioWaitPercent += float64(sample.IOWaitPercent) / sampleCount
		use.stealPercent += float64(sample.StealPercent) / sampleCount
		use.sentBytes += float64(sample.SentBytes) / sampleCount
		use.receivedBytes += float64(sample.ReceivedBytes) / sampleCount
		use.readBytes += float64(sample.DiskReadBytes) / sampleCount
		use.writtenBytes += float64(sample.DiskWrittenBytes) / sampleCount
	}
	return use
}

// printStageTimes shows, for each step, site and stage, the mean number of goroutines and backends in each activity.
func printStageTimes(steps []stepRecord, samples []hostSample) {
	printTableHeader("Step", "Site", "Stage", "Goroutines", "Backends")
	for _, step := range steps {
		meanCounts := map[stageAccount]map[string]float64{}
		var rows []stageAccount
		for _, sample := range selectSamples(samples, step) {
			for _, growth := range sample.StageSeconds {
				key := stageAccount{Site: growth.Site, Stage: growth.Stage, IsBackend: growth.IsBackend}
				if meanCounts[key] == nil {
					meanCounts[key] = map[string]float64{}
					rows = append(rows, stageAccount{Site: key.Site, Stage: key.Stage})
				}
				meanCounts[key][growth.Activity] += growth.Seconds / step.EndTime.Sub(step.StartTime).Seconds()
			}
		}
		slices.SortFunc(rows, func(a, b stageAccount) int {
			return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Stage, b.Stage))
		})
		for _, row := range slices.Compact(rows) {
			backends := row
			backends.IsBackend = true
			fmt.Printf("| %s | %s | %s | %s | %s |\n", step.Name, row.Site, row.Stage,
				formatMeanCounts(meanCounts[row]), formatMeanCounts(meanCounts[backends]))
		}
	}
}

func formatMeanCounts(meanCounts map[string]float64) string {
	var parts []string
	for _, activity := range slices.SortedFunc(maps.Keys(meanCounts), func(a, b string) int {
		return cmp.Compare(meanCounts[b], meanCounts[a])
	}) {
		if meanCounts[activity] >= minMeanCount {
			parts = append(parts, fmt.Sprintf("%s %.2f", activity, meanCounts[activity]))
		}
	}
	return strings.Join(parts, ", ")
}
