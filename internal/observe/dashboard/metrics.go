package dashboard

import (
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// collector exports the latest sample. A value that is unknown has no series.
type collector struct{ service *Service }

// gaugeWriter emits gauges that have the same labels.
type gaugeWriter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w gaugeWriter) writeValue(name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("lagproof_cluster_"+name, help, nil, w.labels),
		prometheus.GaugeValue, value)
}

func (w gaugeWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeValue(name, help, value)
}

// Describe describes nothing, because sites can be added and removed.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(output chan<- prometheus.Metric) {
	latest, _ := c.service.latest.Get()
	cluster := latest.cluster
	if cluster == nil {
		return
	}
	writer := gaugeWriter{output: output}
	writer.writeFlag("quorum", "1 if this node reaches a coordinator quorum.", cluster.HasQuorum)
	if !cluster.HasQuorum {
		// This node may be the isolated one, and would report every other site as unreachable.
		return
	}
	writer.writeFlag("running", "1 from start to uninstall.", cluster.Phase == topology.PhaseRunning)
	writer.writeFlag("paused", "1 while the operator has paused the migration.", cluster.Controls.IsPaused)
	writer.writeValue("epoch", "The current primary epoch.", float64(cluster.Epoch))
	writer.writeValue("cutover_blockers", "Reasons that prevent a cutover; 0 means ready.",
		float64(len(cluster.Blockers)))
	for _, node := range cluster.Nodes {
		if !cluster.IsBehindSlowLink(node) {
			gaugeWriter{output, prometheus.Labels{"node": node.Name, "site": node.Site}}.writeFlag("node_up",
				"1 if the node answers.", node.Error == "")
		}
	}
	for _, site := range cluster.Sites {
		writer.labels = prometheus.Labels{"site": site.Name}
		writer.writeFlag("site_primary", "1 for the primary site.", site.Name == cluster.PrimarySite)
		writer.writeFlag("site_survives_disk_loss",
			"1 if every copy at the site has a synchronous standby or replicated storage.", site.SurvivesDiskLoss)
	}
	for _, shard := range cluster.Shards {
		gaugeWriter{output, prometheus.Labels{"shard": shard.Name}}.writeShard(shard)
		for _, shardCopy := range shard.Copies {
			c.collectCopy(gaugeWriter{output, prometheus.Labels{"shard": shard.Name, "site": shardCopy.Site}},
				shardCopy, latest.sampledAt)
		}
	}
}

func (w gaugeWriter) writeShard(shard status.Shard) {
	w.writeValue("position", "End of the shard's log, or 0 if unknown.", float64(shard.Position))
	w.writeValue("verified_position", "Last position at which every copy matched, or 0 if unknown.",
		float64(shard.VerifiedPosition))
	if shard.VerifiedPosition > 0 && !verdict.IsUndecidable(len(shard.Copies)) {
		w.writeValue("verified_age_seconds", "Time since every copy last matched.", shard.VerifiedAgeSeconds)
	}
	if shard.RetentionSecondsLeft > 0 {
		w.writeValue("retention_remaining_seconds", "Time until a stalled copy would fall off the log.",
			shard.RetentionSecondsLeft)
	}
	w.writeValue("capture_lag_seconds", "Part of each replica's lag that precedes the log.", shard.CaptureLagSeconds)
	w.writeFlag("direct_writer", "1 if a client recently wrote without a gateway or an epoch.",
		shard.DirectWriter != "")
}

func (c collector) collectCopy(writer gaugeWriter, shardCopy status.Copy, sampledAt time.Time) {
	configuration := c.service.env.Config
	if shardCopy.IsLagSecondsKnown {
		writer.writeValue("lag_seconds", "Time from the commit at the copy's position to the primary's latest commit.",
			shardCopy.LagSeconds)
	}
	if shardCopy.Position != nil && !shardCopy.IsLagUnknown {
		writer.writeValue("lag_changes", "Changes that the copy has not applied.", float64(shardCopy.LagChanges))
	}
	if !shardCopy.ScrubbedAt.IsZero() {
		writer.writeValue("scrub_age_ratio", "Age of the last complete scrub, divided by scrub.max_age.",
			sampledAt.Sub(shardCopy.ScrubbedAt).Seconds()/configuration.Scrub.MaxAge.Seconds())
	}
	if limit := shardCopy.Bottleneck; limit != nil {
		labels := maps.Clone(writer.labels)
		labels["stage"], labels["cause"] = string(limit.Stage), string(limit.Cause)
		gaugeWriter{writer.output, labels}.writeValue("bottleneck_info", "1 for what limits a copy that is behind or loading.", 1)
	}
	writer.labels["state"], writer.labels["condition"] = string(shardCopy.State), string(classifyCopy(shardCopy))
	writer.writeValue("copy_info", "Always 1; the labels give the copy's state and its condition on the dashboard.", 1)
}
