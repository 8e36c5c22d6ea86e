package status

import (
	"cmp"
	"slices"

	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/observable"
)

func (n Node) listAgentConditions() []readiness.Condition {
	agent := n.Agent
	return n.collectConditions(agent.Schema, agent.Replica, agent.Hasher, agent.Scrub, agent.Verify, agent.Repair,
		agent.Cutover, agent.Server)
}

func (n Node) listOtherConditions() (conditions []readiness.Condition) {
	if n.Gateway != nil {
		conditions = n.collectConditions(n.Gateway)
	}
	if n.LogStore != nil {
		conditions = append(conditions, n.collectConditions(n.LogStore)...)
	}
	return conditions
}

// collectConditions returns the conditions of each of statuses that is a readiness.Source.
func (n Node) collectConditions(statuses ...any) (conditions []readiness.Condition) {
	for _, serviceStatus := range statuses {
		if source, isSource := serviceStatus.(readiness.Source); isSource {
			conditions = append(conditions, source.ListConditions()...)
		}
	}
	return n.fillCopy(conditions)
}

// fillCopy gives the node's shard and site to each of conditions that has none.
func (n Node) fillCopy(conditions []readiness.Condition) []readiness.Condition {
	for index := range conditions {
		condition := &conditions[index]
		condition.Shard, condition.Site = cmp.Or(condition.Shard, n.Shard), cmp.Or(condition.Site, n.Site)
	}
	return conditions
}

// addConditions records each condition as accepted or as blocking.
func (s *summarizer) addConditions(conditions ...readiness.Condition) {
	for _, condition := range conditions {
		list := &s.conditions
		if s.state.IsConditionAccepted(condition) {
			list = &s.acceptedConditions
		}
		if !slices.Contains(*list, condition) {
			*list = append(*list, condition)
		}
	}
}

// listOmissions returns what the node's agent knows to be outside the verdicts.
func (n Node) listOmissions(primarySite string) (omissions []observable.Omission) {
	if n.Agent != nil && n.Site == primarySite {
		for _, omission := range n.Agent.Cutover.Omissions {
			omission.Shard = n.Shard
			omissions = append(omissions, omission)
		}
	}
	if n.Agent != nil && n.Agent.Scrub.UncheckedIndexCount > 0 {
		omissions = append(omissions,
			observable.Omission{Kind: observable.OmissionUncheckedIndex, Shard: n.Shard, Site: n.Site})
	}
	return omissions
}
