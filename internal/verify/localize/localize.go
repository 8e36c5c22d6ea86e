// Package localize finds the keys at which a replica differs from the primary at a checkpoint.
//
// It compares changes instead of contents. Each copy subtracts its trees at the previously localized
// checkpoint, the base, from those at the position. Where the two copies changed equally, their
// difference is still the one that was found at the base. The work is therefore proportional to the rows
// that began or ceased to differ, however many others stay diverged. A table without a usable base is
// compared with the empty table as its base, which yields every difference.
//
// The primary's agent drives the descent, one round trip for each step:
//
//  1. It sends its table roots, and receives the changed ranges of 12 bits of each table that differs.
//  2. It asks for the children of each differing range that has too many rows to list.
//  3. It sends a fingerprint of each changed key of a range, and receives the entries that match none.
//     For many keys it sends a sketch of the fingerprints, whose size depends only on the number that differ.
//  4. It looks up the keys that changed only on the primary, unless they were few enough to send in step 3.
//
// If a sample shows more than MaxListedKeys in a table, only ranges with estimated counts are reported. Repair then lists
// the keys of one range at a time, and stores none of them.
package localize

import (
	"errors"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// Index gives access to the retained checkpoints of the local copy.
type Index interface {
	OpenView(change.Position) (*digestindex.View, error)
}

// Interval names the two checkpoints of a comparison. Base is 0 if there is none.
type Interval struct {
	Base     change.Position `json:"Base"`
	Position change.Position `json:"Position"`
	// InstanceID is that of the replica's index that sealed both. After a failover, another index can seal the same
	// positions with other rows.
	InstanceID uint64 `json:"InstanceID"`
}

// Version is what one copy holds under a key.
type Version struct {
	// Sum has the low half of the digest. Its count is 0 for an absent row, and above 1 for duplicates.
	Sum    hashtree.Sum       `json:"Sum"`
	Origin digestindex.Origin `json:"Origin"`
}

// Difference gives the versions of one key at the position. They are equal if the key ceased to differ.
type Difference struct {
	Table change.TableName
	// KeyColumns is empty for a table without a key, whose Key is the row digest.
	KeyColumns       []string
	KeyHash          uint32
	Key              change.Tuple
	Primary, Replica Version
	// Columns names the columns that differ, if both copies have the row.
	Columns []string
	// Base is the checkpoint through which the changes of the key were already reported, or 0.
	Base change.Position
}

// Outcome says how a table was compared.
type Outcome int

// Outcomes.
const (
	// OutcomeEqual means that no key differs. It also applies to a table that neither copy has.
	OutcomeEqual Outcome = iota
	// OutcomePending means that a copy cannot vouch for the table yet.
	OutcomePending
	// OutcomeSchemaMismatch means that the definitions differ, or that one copy lacks the table.
	OutcomeSchemaMismatch
	// OutcomeUnchanged means that the same keys differ as at the base.
	OutcomeUnchanged
	// OutcomeIncremental means that the keys whose difference changed after the base were reported.
	OutcomeIncremental
	// OutcomeFull means that every difference was reported.
	OutcomeFull
)

func (o Outcome) hasChanges() bool { return o == OutcomeIncremental || o == OutcomeFull }

// tableStates describes one table of one copy. A summary is nil if the table did not exist.
type tableStates struct {
	Base    *digest.TableSummary `json:"Base"`
	Current *digest.TableSummary `json:"Current"`
}

func (s tableStates) isPending() bool {
	return s.Current != nil && s.Current.PendingReason != ""
}

func (s tableStates) hasUsableBase() bool {
	return s.Base != nil && s.Base.PendingReason == "" && s.Base.IndexID == s.Current.IndexID &&
		s.Base.SchemaDigest == s.Current.SchemaDigest
}

// planTable is evaluated by both agents, on the same arguments.
func planTable(primary, replica tableStates) Outcome {
	switch {
	case primary.isPending() || replica.isPending():
		return OutcomePending
	case primary.Current == nil || replica.Current == nil ||
		primary.Current.SchemaDigest != replica.Current.SchemaDigest:
		return OutcomeSchemaMismatch
	case primary.Current.LineageDigest != replica.Current.LineageDigest:
		return OutcomePending
	case primary.Current.Root == replica.Current.Root:
		return OutcomeEqual
	case !primary.hasUsableBase() || !replica.hasUsableBase():
		return OutcomeFull
	case primary.Current.Root.Subtract(primary.Base.Root) == replica.Current.Root.Subtract(replica.Base.Root):
		return OutcomeUnchanged
	default:
		return OutcomeIncremental
	}
}

var errMalformedResponse = errors.New("the response of the replica does not correspond to the request")
