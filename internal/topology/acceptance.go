package topology

import (
	"slices"
	"time"
)

// Acceptance is the operator's consent to a cutover despite the readiness conditions called Name.
type Acceptance struct {
	Name  string    `json:"name"`
	Actor string    `json:"actor"`
	Time  time.Time `json:"time"`
}

// IsAccepted reports whether the operator has accepted the conditions called name.
func (s State) IsAccepted(name string) bool {
	return slices.ContainsFunc(s.Acceptances, func(acceptance Acceptance) bool { return acceptance.Name == name })
}

// AddAcceptance keeps an earlier acceptance of the same name.
func (s *State) AddAcceptance(acceptance Acceptance) {
	if !s.IsAccepted(acceptance.Name) {
		s.Acceptances = append(s.Acceptances, acceptance)
	}
}

// RevokeAcceptance has no effect if name is not accepted.
func (s *State) RevokeAcceptance(name string) {
	s.Acceptances = slices.DeleteFunc(s.Acceptances, func(acceptance Acceptance) bool {
		return acceptance.Name == name
	})
}
