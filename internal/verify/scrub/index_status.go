package scrub

import (
	"cmp"
	"slices"

	"lagproof.dev/lagproof/internal/readiness"
)

// describeIndexes returns the conditions, and a warning for each damaged index.
func (c *indexChecker) describeIndexes(server serverStorage) (conditions []readiness.Condition, warnings []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// An index that the list lacks was built after it, which is evidence only if the list is.
	if !c.isListed || !server.isCoveredBy(c.state.ListedAt) {
		return []readiness.Condition{notStartedCondition}, nil
	}
	for position := range c.state.Indexes {
		if record := &c.state.Indexes[position]; record.IsDamaged {
			warnings = append(warnings, record.describeDamage().Describe())
		}
	}
	unchecked := c.service.newScrubCondition(server)
	return c.state.listConditions(server, c.service.env.Config.Scrub.MaxAge, unchecked), warnings
}

// listUnchecked returns the indexes that are neither known to be damaged, nor checked or built within scrub.max_age.
func (c *indexChecker) listUnchecked(server serverStorage) (findings []IndexFinding) {
	defaultReason := "the scrub has yet to check it"
	if c.service.isPrimary() {
		defaultReason = "only lagproof scrub checks the indexes of the primary"
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position := range c.state.Indexes {
		record := &c.state.Indexes[position]
		if record.Name != "" && !record.IsDamaged && !record.hasEvidence(server, c.service.env.Config.Scrub.MaxAge) {
			reason := cmp.Or(record.limitation, record.failure, defaultReason)
			findings = append(findings, IndexFinding{Name: record.Name, Reason: reason})
		}
	}
	return findings
}

// listFindings returns the results of the attempts since the start of polled.
func (c *indexChecker) listFindings(polled *request) (findings []IndexFinding, isDone bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isDone = c.isListed && !c.state.ListedAt.Before(polled.startTime)
	for _, record := range c.state.Indexes {
		isRebuilt := !c.rebuildTimes[record.Name].Before(polled.startTime)
		finding := IndexFinding{
			Name: record.Name, IsDamaged: record.IsDamaged || isRebuilt, IsRebuilt: isRebuilt,
			Reason: cmp.Or(record.failure, record.limitation),
		}
		switch {
		case polled.excludesName(record.Table):
		case record.awaitsAttempt(polled.startTime):
			isDone = false
		case finding.IsDamaged || finding.Reason != "":
			findings = append(findings, finding)
		}
	}
	slices.SortFunc(findings, func(a, b IndexFinding) int { return cmp.Compare(a.Name, b.Name) })
	return findings, isDone
}
