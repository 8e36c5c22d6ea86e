package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// The measurements are files of JSON lines in the output directory of the host that takes them.
const (
	stepFileName     = "steps.jsonl"
	statusFileName   = "status.jsonl"
	copyFileName     = "copies.jsonl"
	loadFileTemplate = "load-%s.jsonl"
	hostFileTemplate = "host-%s.jsonl"
	// checkFileTemplate has the stepRecord of a client host's check of its acknowledged transactions.
	checkFileTemplate = "check-%s.jsonl"
)

// stepRecord is the outcome of one step, or of one phase of it.
type stepRecord struct {
	Name      string    `json:"name"`
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time"`
	stepResult
	// Failure is set if a promise did not hold.
	Failure string `json:"failure,omitempty"`
}

// stepResult is what a step measured.
type stepResult struct {
	Description string `json:"result"`
	// MissedGoal is set if the step took longer than its goal, which is no failure.
	MissedGoal   string       `json:"missed_goal,omitempty"`
	ShardSeconds shardSeconds `json:"shard_seconds,omitempty"`
	// Outcome is the output of cutover or promote, with the duration of each part on each shard.
	Outcome json.RawMessage `json:"outcome,omitempty"`
}

func (r *stepResult) describef(format string, arguments ...any) {
	r.Description = fmt.Sprintf(format, arguments...)
}

func (r *stepResult) checkGoal(seconds, goalSeconds float64) {
	if seconds > goalSeconds {
		r.MissedGoal = fmt.Sprintf("%.1f s instead of %.0f s", seconds, goalSeconds)
	}
}

// hostSample covers one host in the second before Time.
type hostSample struct {
	Time time.Time `json:"time"`
	Host string    `json:"host"`
	// The percentages are of the time of all processors.
	BusyPercent   int `json:"busy_percent"`
	IOWaitPercent int `json:"iowait_percent"`
	StealPercent  int `json:"steal_percent"`
	// The byte counts are those of the busiest network interface other than the loopback, and of the busiest disk.
	SentBytes        uint64 `json:"sent_bytes"`
	ReceivedBytes    uint64 `json:"received_bytes"`
	DiskReadBytes    uint64 `json:"disk_read_bytes"`
	DiskWrittenBytes uint64 `json:"disk_written_bytes"`
	// StageSeconds has the growth of the stage metrics of the host's nodes, in one of samplesPerScrape samples.
	StageSeconds []stageSample `json:"stage_seconds,omitempty"`
	// WaitEvents counts the samples of the application's running statements, by shard and wait event.
	WaitEvents map[string]map[string]int `json:"wait_events,omitempty"`
}

// statusSample sums the positions of all shards.
type statusSample struct {
	Time             time.Time `json:"time"`
	Position         int64     `json:"position"`
	VerifiedPosition int64     `json:"verified_position"`
	// VerifiedAgeSeconds is that of the shard with the oldest match.
	VerifiedAgeSeconds float64 `json:"verified_age_seconds"`
	CommandSeconds     float64 `json:"command_seconds"`
	// Blocker is the first reason why a cutover would be refused.
	Blocker string `json:"blocker,omitempty"`
}

// loadSample covers the transactions of one client host that finished in the second before Time.
type loadSample struct {
	Time         time.Time `json:"time"`
	ChangeCount  int64     `json:"changes"`
	FailureCount int64     `json:"failures"`
	LastError    string    `json:"last_error,omitempty"`
	// Latencies is an encoded HdrHistogram of microseconds since each transaction's scheduled time.
	Latencies string `json:"latencies"`
	// HotLatencies is the same for the hot shard alone, on its client host.
	HotLatencies string `json:"hot_latencies,omitempty"`
	// MaxMilliseconds is the longest latency of each shard.
	MaxMilliseconds map[string]int64 `json:"max_milliseconds"`
}

func (p *plan) appendRecord(fileName string, record any) error {
	file, err := os.OpenFile(filepath.Join(p.outputDirectory, fileName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(record), file.Close())
}

func readRecords[Record any](pathPattern string) ([]Record, error) {
	paths, _ := filepath.Glob(pathPattern)
	var records []Record
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(content)) {
			var record Record
			if err := json.Unmarshal([]byte(line), &record); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			records = append(records, record)
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("no records in %s", pathPattern)
	}
	return records, nil
}
