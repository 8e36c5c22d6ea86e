package topology

import (
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/readiness"
)

// Acceptance is the operator's consent to a cutover despite the readiness conditions called Name.
type Acceptance struct {
	Name  string    `json:"name"`
	Actor string    `json:"actor"`
	Time  time.Time `json:"time"`
	// ValueDigests holds the readiness.Condition.ValueDigests that were accepted. It does not say which copy had which
	// value, so that it covers the rollback too. If it is empty, every value is accepted.
	ValueDigests []string `json:"value_digests,omitempty"`
}

// IsConditionAccepted reports whether the operator has accepted condition with its present values.
func (s State) IsConditionAccepted(condition readiness.Condition) bool {
	return slices.ContainsFunc(s.Acceptances, func(acceptance Acceptance) bool {
		isNew := func(digest string) bool { return !slices.Contains(acceptance.ValueDigests, digest) }
		return acceptance.Name == condition.Name &&
			(len(acceptance.ValueDigests) == 0 || !slices.ContainsFunc(strings.Fields(condition.ValueDigests), isNew))
	})
}

// IsAccepted reports whether the operator has accepted the conditions called name.
func (s State) IsAccepted(name string) bool {
	return slices.ContainsFunc(s.Acceptances, func(acceptance Acceptance) bool { return acceptance.Name == name })
}

// AddAcceptance restricts acceptance to the values of the conditions of its name. It keeps an earlier acceptance that
// covers the same values, and replaces any other.
func (s *State) AddAcceptance(acceptance Acceptance, conditions ...readiness.Condition) {
	for _, condition := range conditions {
		if condition.Name == acceptance.Name {
			acceptance.ValueDigests = append(acceptance.ValueDigests, strings.Fields(condition.ValueDigests)...)
		}
	}
	slices.Sort(acceptance.ValueDigests)
	acceptance.ValueDigests = slices.Compact(acceptance.ValueDigests)
	if !slices.ContainsFunc(s.Acceptances, func(earlier Acceptance) bool {
		return earlier.Name == acceptance.Name &&
			(len(acceptance.ValueDigests) == 0 || slices.Equal(earlier.ValueDigests, acceptance.ValueDigests))
	}) {
		s.RevokeAcceptance(acceptance.Name)
		s.Acceptances = append(s.Acceptances, acceptance)
	}
}

// RevokeAcceptance has no effect if name is not accepted.
func (s *State) RevokeAcceptance(name string) {
	s.Acceptances = slices.DeleteFunc(s.Acceptances, func(acceptance Acceptance) bool {
		return acceptance.Name == name
	})
}
