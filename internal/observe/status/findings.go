package status

import (
	"fmt"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

const (
	retentionWarningSeconds = 3600
	standbyWarningSeconds   = 5
)

// findingList holds messages, which formatLines merges for the shards of a site.
type findingList []readiness.Condition

// add records messages about a copy, or about the cluster if shard is empty. It ignores empty messages.
func (l *findingList) add(shard, site string, messages ...string) {
	*l = append(*l, readiness.NewConditions(readiness.Condition{Shard: shard, Site: site}, messages...)...)
}

func (l *findingList) formatLines() []string { return readiness.FormatLines(*l) }

func (s *summarizer) checkCluster(cluster *Cluster) {
	for _, site := range cluster.Sites {
		s.checkEquipment(site.Name)
	}
	if !cluster.HasQuorum {
		s.addBlockers(readiness.KindCluster, "",
			"", "the coordinator has no quorum; a majority of the nodes with role coordinator must run, "+
				"and reach each other over their links")
	}
	if s.state.Phase == topology.PhaseStopped {
		s.addBlockers(readiness.KindCluster, "",
			"", "the migration was uninstalled; stop the nodes and delete their data directories")
		return
	}
	if s.state.Phase == topology.PhaseIdle {
		if s.state.Revision > 0 || cluster.HasQuorum {
			s.addBlockers(readiness.KindCluster, "", "", "the migration has not started; run lagproof start")
		}
		return
	}
	for _, site := range s.state.LostSites {
		s.warnings.add("",
			"",
			fmt.Sprintf(
				"site %s was lost and rejoins when it returns; if it never will, run lagproof region remove %[1]s",
				site,
			))
	}
	if s.state.Controls.IsPaused {
		s.addBlockers(readiness.KindCluster, "", "", "the migration is paused; run lagproof resume")
	}
	if err := s.state.PendingHooks.Check(); err != nil && s.state.IsDecided(s.state.Cutover.Attempt) {
		s.addBlockers(readiness.KindCluster, "", "", err.Error())
	}
	for _, shard := range cluster.Shards {
		s.checkShard(shard)
	}
	for _, node := range cluster.Nodes {
		s.addConditions(node.listOtherConditions()...)
		s.checkDisk(node)
	}
	for _, site := range cluster.Sites {
		if site.HasSlowLink {
			s.addBlockers(readiness.KindCluster, "",
				"",
				fmt.Sprintf("nodes at %s need more than %s to respond; check the link to that site",
					site.Name, responseTimeout))
		}
	}
}

// addBlockers records conditions that block a cutover to any site. Each message includes its remedy.
func (s *summarizer) addBlockers(kind readiness.Kind, shard, site string, messages ...string) {
	s.addConditions(readiness.NewConditions(readiness.Condition{Kind: kind, Shard: shard, Site: site}, messages...)...)
}

// fillBlockers derives the texts from the conditions. Those of the first target are blockers if every target
// has some. Those of another target are warnings, unless they only say that it is not equipped to be a primary.
func (s *summarizer) fillBlockers(cluster *Cluster) {
	cluster.Conditions, cluster.AcceptedConditions =
		append([]readiness.Condition{}, s.conditions...), s.acceptedConditions
	for index, site := range cluster.Sites {
		cluster.Sites[index].TargetBlockers = readiness.FormatLines(slices.DeleteFunc(slices.Clone(s.conditions), func(condition readiness.Condition) bool {
			return !condition.IsTargetOnly || condition.Site != site.Name
		}))
	}
	var firstTarget string
	index := slices.IndexFunc(cluster.Sites, func(site Site) bool { return site.Name != s.state.PrimarySite })
	if index >= 0 && s.state.Phase == topology.PhaseRunning && len(cluster.ListCutoverTargets()) == 0 {
		firstTarget = cluster.Sites[index].Name
	}
	var blocking []readiness.Condition
	for _, condition := range s.conditions {
		if condition.AppliesTo(firstTarget) {
			blocking = append(blocking, condition)
		} else if condition.Kind != readiness.KindDurability && condition.Site != s.state.PrimarySite {
			s.warnings.add(condition.Shard, condition.Site, condition.Describe())
		}
	}
	cluster.Blockers = readiness.FormatLines(blocking)
}

// checkEquipment records why the configuration or the standbys keep a site from being the primary.
func (s *summarizer) checkEquipment(site string) {
	for _, agent := range s.config.SelectNodes(config.RoleAgent, "", site) {
		if report := s.nodesByName[agent.Name].Agent; report != nil {
			template := readiness.Condition{
				Kind: readiness.KindDurability, Shard: agent.Shard, Site: site, IsTargetOnly: true,
			}
			s.addConditions(readiness.NewConditions(template, report.Cutover.ListTargetBlockers(s.config, agent)...)...)
		}
	}
}

// checkServices records the conditions of a consistent copy. Those that concern only a cutover to it are left
// out while its state or the primary's explains them, which is a blocker itself.
func (s *summarizer) checkServices(shard Shard, site string) {
	node := s.getAgent(shard.Name, site)
	s.addBlockers(readiness.KindSchema, shard.Name, site, node.Agent.Schema.Blockers...)
	s.addBlockers(readiness.KindFence, shard.Name, site,
		node.Agent.Cutover.ListBlockers(s.config.Cutover, s.state, site)...)
	if node.Agent.Scrub.UnreadablePageCount > 0 {
		s.addBlockers(readiness.KindScrub, shard.Name, site,
			"the scrub found unreadable pages; see lagproof scrub, then run lagproof repair")
	}
	gatewayProcessIDs, longRunningProcessIDs := s.listGatewayProcessIDs(shard.Name)
	transactions := node.Agent.Cutover.ListTransactionConditions(s.config.Cutover.MaxPause,
		site == s.state.PrimarySite, gatewayProcessIDs, longRunningProcessIDs)
	s.addConditions(node.fillCopy(transactions)...)
	s.checkUnfencedTables(node, site == s.state.PrimarySite && len(longRunningProcessIDs) > 0)
	isExplained := slices.ContainsFunc(shard.Copies, func(shardCopy Copy) bool {
		return (shardCopy.Site == site || shardCopy.IsPrimary) &&
			(shardCopy.State != StateStreaming || shardCopy.IsBehind)
	})
	template := readiness.Condition{Kind: readiness.KindSchema, Shard: shard.Name, Site: site, IsTargetOnly: true}
	blockers := readiness.NewConditions(template, node.Agent.Schema.TargetBlockers...)
	blockers = append(blockers, node.fillCopy(node.Agent.Cutover.Undecoded.ListPauseConditions(s.config.Cutover.MaxPause))...)
	for _, condition := range append(blockers, node.listAgentConditions()...) {
		if !condition.IsTargetOnly || !isExplained {
			s.addConditions(condition)
		}
	}
}

// checkShard records causes rather than their consequences: a stale match only if no copy explains it.
func (s *summarizer) checkShard(shard Shard) {
	isPrimaryLate := s.isReportLate(shard.Name, s.state.PrimarySite)
	isExplained := isPrimaryLate || s.findLogStatus(shard.Name).Role != changelog.RoleLeader
	if isExplained && !isPrimaryLate {
		s.addBlockers(readiness.KindCluster, shard.Name, s.state.PrimarySite,
			"no log store is capturing changes; check the log store nodes and the database")
	}
	for _, shardCopy := range shard.Copies {
		blocker := s.getCopyBlocker(shard, shardCopy)
		isExplained = isExplained || blocker != "" || shardCopy.IsBehind
		s.addConditions(readiness.NewConditions(readiness.Condition{
			Kind: readiness.KindCopy, Shard: shard.Name, Site: shardCopy.Site, IsInitialCopy: shardCopy.State == StateCopying,
		}, blocker)...)
		if shardCopy.IsBehind && shardCopy.State != StateUnreachable {
			s.addBlockers(readiness.KindCopy, shard.Name, shardCopy.Site, s.describeLag(shardCopy))
		}
		agent := s.nodesByName[shardCopy.Node].Agent
		if agent != nil && (shardCopy.State == StateStreaming || shardCopy.State == StateRebuilding) {
			s.checkServices(shard, shardCopy.Site)
		}
	}
	if verdict.IsUndecidable(len(shard.Copies)) {
		s.addBlockers(readiness.KindCluster, "", "", "no other site takes part; add one with lagproof region add")
		return
	}
	maxLag := s.config.Cutover.MaxLag
	if !isExplained && (shard.Verdict != verdict.Match ||
		shard.VerifiedAgeSeconds > (maxLag+s.config.Verify.CheckpointInterval).Seconds()) {
		s.addBlockers(readiness.KindCluster, shard.Name, s.state.PrimarySite,
			fmt.Sprintf("no checkpoint has matched in the last %s; run lagproof verify for the reason", maxLag))
	}
}

// listGatewayProcessIDs returns the backends of every gateway on the primary of shard.
func (s *summarizer) listGatewayProcessIDs(shard string) (processIDs, longRunningProcessIDs []uint32) {
	for _, node := range s.nodesByName {
		if node.Gateway == nil {
			continue
		}
		for _, served := range node.Gateway.Shards {
			if served.Name == shard && served.Site == s.state.PrimarySite {
				processIDs = append(processIDs, served.ServerProcessIDs...)
				longRunningProcessIDs = append(longRunningProcessIDs, served.LongRunningProcessIDs...)
			}
		}
	}
	return processIDs, longRunningProcessIDs
}

func (s *summarizer) checkNode(node Node) {
	warn := func(service, message string) {
		if message != "" {
			s.warnings.add(node.Shard, node.Site, service+": "+message)
		}
	}
	if configured, _ := s.config.FindNode(node.Name); node.Error != "" && node.Shard == "" {
		s.warnings.add("", "", node.Error)
	} else if node.Error != "" && !configured.HasRole(config.RoleAgent) {
		warn("log store", "the mirror node is unreachable")
	}
	if node.Coordinator != nil {
		warn("coordinator "+node.Name, node.Coordinator.LastError)
	}
	if node.Gateway != nil {
		for _, served := range node.Gateway.Shards {
			if served.LastError != "" {
				s.warnings.add(served.Name, served.Site, "gateway "+node.Name+": "+served.LastError)
			}
		}
	}
	if node.LogStore != nil {
		for _, problem := range listLogProblems(node.LogStore) {
			warn("log store", problem)
		}
	}
	if agent := node.Agent; agent != nil && s.state.Phase != topology.PhaseStopped {
		warn("schema", agent.Schema.LastError)
		warn("apply", agent.Replica.LastError)
		warn("hasher", agent.Hasher.LastError)
		warn("scrub", agent.Scrub.LastError)
		if slices.ContainsFunc(agent.Verify.Copies, func(compared verify.CopyStatus) bool {
			return compared.DifferingRowCount > 0
		}) {
			s.warnings.add(node.Shard, node.Site, agent.Repair.LastError)
		}
		s.warnings.add(node.Shard, node.Site, agent.Schema.Warnings...)
		s.warnings.add(node.Shard, node.Site, agent.Cutover.Warnings...)
		s.warnings.add(node.Shard, node.Site, agent.Server.ListWarnings()...)
	}
}

func listLogProblems(log *changelog.Status) []string {
	problems := []string{log.LastError}
	if log.StandbyWaitSeconds > standbyWarningSeconds {
		problems = append(problems, "capture is waiting for the primary's synchronous standby")
	}
	if log.RetentionSecondsLeft > 0 && log.RetentionSecondsLeft < retentionWarningSeconds {
		problems = append(problems, fmt.Sprintf("a stalled copy would fall off the log within %s; add disk space, or raise log.max_size if it is set",
			retentionWarningSeconds*time.Second))
	}
	if !log.LossyFailoverTime.IsZero() {
		problems = append(problems, "a recent failover promoted a standby that lacked the end of the WAL; "+changelog.LossyFailoverEffect)
	}
	if log.IsMirrorStale {
		problems = append(problems, "the mirror is stale, so the log is on one disk")
	}
	return problems
}
