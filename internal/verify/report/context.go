package report

import (
	"slices"

	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/topology"
)

// Context says which servers a report concerns, and what its verdict does not cover. It is empty in a report
// of a release that did not record it.
type Context struct {
	Servers []Server `json:"servers,omitempty"`
	// Unproved are the conditions that lagproof could not prove harmless, whether accepted or not.
	Unproved    []readiness.Condition `json:"unproved,omitempty"`
	Acceptances []topology.Acceptance `json:"acceptances,omitempty"`
	// LostSites were not compared, because a promotion removed them and they have not rejoined.
	LostSites []string `json:"lost_sites,omitempty"`
	// NotCovered is what no verdict covered when the report was created, or before its cutover.
	NotCovered []observable.Omission `json:"not_covered,omitempty"`
}

// Server identifies the server of one copy.
type Server struct {
	Shard string `json:"shard"`
	Site  string `json:"site"`
	// AgentVersion is the lagproof version of the copy's agent.
	AgentVersion string `json:"agent_version,omitempty"`
	observable.Server
}

// NewContext keeps those of conditions that the operator can accept.
func NewContext(servers []Server, conditions []readiness.Condition, state topology.State) Context {
	unproved := slices.DeleteFunc(slices.Clone(conditions), func(condition readiness.Condition) bool {
		return condition.Name == ""
	})
	return Context{Servers: servers, Unproved: unproved, Acceptances: state.Acceptances, LostSites: state.LostSites}
}
