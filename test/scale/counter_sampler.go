package main

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	clientmodel "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"lagproof.dev/lagproof/internal/config"
)

const (
	sectorSize    = 512
	scrapeTimeout = 500 * time.Millisecond
	// samplesPerScrape and minStageGrowth keep a host's records small enough to collect from hundreds of hosts.
	samplesPerScrape = 5
	minStageGrowth   = 0.01
)

// stageAccount identifies one series of a node's stage metrics.
type stageAccount struct {
	Node      string `json:"node"`
	Site      string `json:"site"`
	Stage     string `json:"stage"`
	IsBackend bool   `json:"is_backend,omitempty"`
	// Activity is the wait event if the series has one.
	Activity string `json:"activity"`
}

type stageSample struct {
	stageAccount
	Seconds float64 `json:"seconds"`
}

// counterSampler turns the counters of a host and its nodes into their growth between two calls.
type counterSampler struct {
	nodes        []config.Node
	byteCounts   *hostSample
	stageSeconds map[stageAccount]float64
	sampleCount  int
}

func newCounterSampler(p *plan, hostNames []string) *counterSampler {
	return &counterSampler{
		nodes: slices.DeleteFunc(slices.Clone(p.config.Nodes), func(node config.Node) bool {
			return node.Shard == "" || !slices.Contains(hostNames, getHostName(node.Address))
		}),
		stageSeconds: map[stageAccount]float64{},
	}
}

// addGrowth leaves out a node that does not answer, whose growth then counts for a later sample.
func (s *counterSampler) addGrowth(ctx context.Context, files procfs.FS, sample *hostSample) {
	current := readByteCounts(files)
	if previous := s.byteCounts; previous != nil {
		sample.SentBytes, sample.ReceivedBytes = current.SentBytes-previous.SentBytes, current.ReceivedBytes-previous.ReceivedBytes
		sample.DiskReadBytes = current.DiskReadBytes - previous.DiskReadBytes
		sample.DiskWrittenBytes = current.DiskWrittenBytes - previous.DiskWrittenBytes
	}
	s.byteCounts = &current
	if s.sampleCount++; s.sampleCount%samplesPerScrape != 0 {
		return
	}
	for _, node := range s.nodes {
		for account, seconds := range scrapeStageSeconds(ctx, node) {
			growth := seconds - s.stageSeconds[account]
			if growth >= minStageGrowth {
				sample.StageSeconds = append(sample.StageSeconds, stageSample{account, math.Round(growth*100) / 100})
			}
			// A restarted node counts from zero again, and a smaller growth counts for a later sample.
			if growth >= minStageGrowth || growth < 0 {
				s.stageSeconds[account] = seconds
			}
		}
	}
}

// readByteCounts takes the busiest interface and the busiest disk, so that it counts nothing again in a tunnel or a
// partition.
func readByteCounts(files procfs.FS) (counts hostSample) {
	interfaces, _ := files.NetDev()
	for name, line := range interfaces {
		if name != "lo" {
			counts.SentBytes, counts.ReceivedBytes = max(counts.SentBytes, line.TxBytes), max(counts.ReceivedBytes, line.RxBytes)
		}
	}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			counts.DiskReadBytes = max(counts.DiskReadBytes, disk.ReadSectors*sectorSize)
			counts.DiskWrittenBytes = max(counts.DiskWrittenBytes, disk.WriteSectors*sectorSize)
		}
	}
	return counts
}

// scrapeMetrics returns nil if node does not answer.
func scrapeMetrics(ctx context.Context, node config.Node) map[string]*clientmodel.MetricFamily {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MonitoringAddress+"/metrics", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	return families
}

func scrapeStageSeconds(ctx context.Context, node config.Node) map[stageAccount]float64 {
	families, seconds := scrapeMetrics(ctx, node), map[stageAccount]float64{}
	for _, name := range []string{"lagproof_stage_seconds_total", "lagproof_stage_backend_seconds_total"} {
		for _, metric := range families[name].GetMetric() {
			labels := map[string]string{}
			for _, label := range metric.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			account := stageAccount{
				Node: node.Name, Site: node.Site, Stage: labels["stage"], IsBackend: strings.Contains(name, "backend"),
				Activity: labels["activity"],
			}
			if labels["wait_event"] != "" {
				account.Activity = labels["wait_event"]
			}
			seconds[account] += metric.GetCounter().GetValue()
		}
	}
	return seconds
}
