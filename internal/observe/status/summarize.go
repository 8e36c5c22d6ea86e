package status

import (
	"cmp"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

type summarizer struct {
	config      *config.Config
	state       topology.State
	now         time.Time
	hasQuorum   bool
	nodesByName map[string]Node
	warnings    findingList

	conditions, acceptedConditions []readiness.Condition
}

// Summarize derives the status of the cluster from the reports of its nodes, without I/O.
func Summarize(
	configuration *config.Config, state topology.State, hasQuorum bool, nodes []Node, now time.Time,
) *Cluster {
	s := &summarizer{
		config: configuration, state: state, now: now, hasQuorum: hasQuorum, nodesByName: map[string]Node{},
	}
	cluster := &Cluster{
		Phase: state.Phase, Epoch: state.Epoch, PrimarySite: state.PrimarySite,
		HasQuorum: hasQuorum, Cutover: state.Cutover, Controls: state.Controls, Nodes: nodes,
	}
	for _, node := range nodes {
		s.nodesByName[node.Name] = node
		cluster.NotCovered = append(cluster.NotCovered, node.listOmissions(state.PrimarySite)...)
		if node.Gateway != nil {
			cluster.ClientCount += node.Gateway.ClientCount
			for _, served := range node.Gateway.Shards {
				cluster.UnmovableCount += served.UnmovableCount
			}
		}
	}
	for _, gateway := range configuration.SelectNodes(config.RoleGateway, "", "") {
		if node, isAsked := s.nodesByName[gateway.Name]; isAsked && node.Gateway == nil {
			cluster.SilentGatewayCount++
		}
	}
	for _, shard := range configuration.Shards {
		cluster.Shards = append(cluster.Shards, s.summarizeShard(shard.Name))
	}
	for _, site := range state.Sites {
		cluster.Sites = append(cluster.Sites, s.summarizeSite(site))
	}
	for _, node := range nodes {
		if !cluster.IsBehindSlowLink(node) {
			s.checkNode(node)
		}
	}
	s.checkCluster(cluster)
	s.checkVersions(nodes)
	s.checkMembership(nodes)
	s.fillBlockers(cluster)
	cluster.Warnings = s.warnings.formatLines()
	cluster.CutoverReady = len(cluster.Blockers) == 0

	// Without either report, the state can come from a coordinator's old disk.
	if !hasQuorum && state.Phase == topology.PhaseRunning &&
		!slices.ContainsFunc(nodes, func(node Node) bool { return node.Agent != nil || node.LogStore != nil }) {
		cluster.PrimarySite = ""
	}
	epochStart, _ := state.FindEpochStart(state.Epoch)
	if index := slices.Index(state.Sites, epochStart.PreviousSite); index >= 0 && state.Phase == topology.PhaseRunning {
		cluster.RollbackSite = epochStart.PreviousSite
		cluster.RollbackReady = cluster.CutoverReady && len(cluster.Sites[index].TargetBlockers) == 0
	}
	return cluster
}

func (s *summarizer) summarizeSite(name string) Site {
	configuredSite, _ := s.config.FindSite(name)
	hasStandbys, hasWeakCommits, hasSlowLink := true, false, false
	for _, agent := range s.config.SelectNodes(config.RoleAgent, "", name) {
		report := s.nodesByName[agent.Name].Agent
		hasStandbys = hasStandbys && report != nil && report.Cutover.HasSynchronousStandby
		hasWeakCommits = hasWeakCommits || (report != nil && report.Server.IsWeakened())
		hasSlowLink = hasSlowLink || s.isReportLate(agent.Shard, name)
	}
	return Site{
		Name: name,
		SurvivesDiskLoss: !hasWeakCommits &&
			(hasStandbys || configuredSite.Durability == config.DurabilityReplicatedStorage),
		HasSlowLink: hasSlowLink,
	}
}

func (s *summarizer) summarizeShard(name string) Shard {
	log, capture := s.findLogStatus(name), s.getCaptureState(name)
	primary := cmp.Or(s.getAgent(name, s.state.PrimarySite).Agent, &AgentReport{})
	shard := Shard{
		Name: name, Epoch: s.state.Epoch, Generation: log.Generation,
		Position:             max(log.Position, primary.Verify.VerifiedPosition),
		VerifiedPosition:     primary.Verify.VerifiedPosition,
		VerifiedAgeSeconds:   primary.Verify.VerifiedAge.Seconds(),
		Verdict:              cmp.Or(primary.Verify.Verdict, verdict.Pending),
		RetentionSecondsLeft: log.RetentionSecondsLeft,
		CaptureLagSeconds:    capture.lag.Seconds(),
		DirectWriter:         primary.Cutover.DirectWriter,
	}
	for _, site := range s.state.Sites {
		shardCopy := s.summarizeCopy(name, site, capture)
		s.fillBottleneck(&shardCopy, shard)
		shard.Copies = append(shard.Copies, shardCopy)
		// The nodes answer at slightly different times, so a replica can appear to be ahead of the log.
		if shardCopy.Position != nil {
			shard.Position = max(shard.Position, *shardCopy.Position)
		}
		if shard.Verdict == verdict.Match {
			shard.Verdict = shardCopy.Verdict
		}
	}
	return shard
}

func (s *summarizer) getAgent(shard, site string) Node {
	agent, isFound := s.config.FindAgent(shard, site)
	if !isFound {
		return Node{Error: "the site is missing from this configuration file"}
	}
	return s.nodesByName[agent.Name]
}

// findLogStore returns the shard's leading log store, or else its mirror, or else the zero value.
func (s *summarizer) findLogStore(shard string) (found Node) {
	for _, store := range s.config.SelectNodes(config.RoleLogStore, shard, s.state.PrimarySite) {
		if node := s.nodesByName[store.Name]; node.LogStore != nil {
			if found = node; node.LogStore.Role == changelog.RoleLeader {
				break
			}
		}
	}
	return found
}

func (s *summarizer) findLogStatus(shard string) changelog.Status {
	return *cmp.Or(s.findLogStore(shard).LogStore, &changelog.Status{})
}
