package verify

import (
	"cmp"
	"context"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// ReplicaState is what repair needs to know about the comparison of one replica.
type ReplicaState struct {
	// Position is the last localized checkpoint, and Outcomes has the tables that were not equal at it.
	Position   change.Position
	Outcomes   map[change.TableName]localize.Outcome
	IsInResync bool
	// DivergedTables are those of which the ledger has only ranges.
	DivergedTables map[change.TableName]ledger.DivergedTable
}

// HasCompared reports whether the ledger holds the replica's differing keys in table as of position or later.
func (s ReplicaState) HasCompared(table change.TableName, position change.Position) bool {
	outcome := s.Outcomes[table]
	_, hasRanges := s.DivergedTables[table]
	return s.Position >= position && !hasRanges && outcome != localize.OutcomePending && outcome != localize.OutcomeSchemaMismatch
}

// GetReplicaStates returns the state of each replica, by site.
func (v *Verifier) GetReplicaStates() map[string]ReplicaState {
	current, _ := v.progress.Get()
	states := map[string]ReplicaState{}
	for _, site := range v.GetReplicaSites() {
		states[site] = current.copies[site].getReplicaState(v.service.ledger.GetCounts().GetDivergedTables(site))
	}
	return states
}

func (p copyProgress) getReplicaState(divergedTables map[change.TableName]ledger.DivergedTable) ReplicaState {
	return ReplicaState{
		Position: p.cursor.Position, Outcomes: p.outcomes, IsInResync: p.isInResync(),
		DivergedTables: divergedTables,
	}
}

// WaitForDifferences waits until the replica at site is reachable and differs from the primary and, if
// isResyncOnly, is in a resync.
func (v *Verifier) WaitForDifferences(ctx context.Context, site string, isResyncOnly bool) error {
	_, err := v.progress.WaitUntil(ctx, func(current progress) bool {
		replica := current.copies[site]
		return v.service.ledger.GetCounts().Differences[site] > 0 && replica.err == nil && !replica.isCopying &&
			(!isResyncOnly || replica.isInResync())
	})
	return cmp.Or(err, ctx.Err())
}

// GetReplicaSites returns the sites that the verifier compares with the primary.
func (v *Verifier) GetReplicaSites() []string {
	return slices.DeleteFunc(slices.Clone(v.state.Sites), func(site string) bool { return site == v.state.PrimarySite })
}

// GetLedger returns the ledger, which stays open for as long as the verifier runs.
func (v *Verifier) GetLedger() *ledger.Ledger { return v.service.ledger }
