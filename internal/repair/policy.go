package repair

import (
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// blocker says why a row is not repaired. The zero value permits the repair.
type blocker string

// Blockers that go away without an operator.
const (
	blockerPendingTable blocker = "the table is being scrubbed"
	blockerUnconfirmed  blocker = "no other replica has confirmed the primary's row yet"
	blockerUndecided    blocker = "the rows have just become mismatches of the primary"
)

// Blockers that need an operator.
const (
	blockerManualMode     blocker = "repair.mode is manual"
	blockerSchema         blocker = "the table definitions differ; correct the outlier with SQL"
	blockerPrimaryDamaged blocker = "the primary is damaged; name a replica as the donor with 'repair --from SITE'"
	blockerPrimaryOutlier blocker = "the primary is the outlier; name the donor with 'repair --from SITE'"
	blockerDonorInResync  blocker = "the donor has missed part of the log; name a replica that has not"
	blockerAmbiguous      blocker = "nothing shows which copy is right; name the donor with 'repair --from SITE'"
	blockerUnexplained    blocker = "no write in the gap of the log explains the primary's rows; " +
		"restore them with 'repair --from REPLICA', or accept them with 'repair --from PRIMARY'"
	blockerMayBeDeleted blocker = "the evidence is missing: the application may have deleted these rows, " +
		"but no write in the gap of the log is known to explain them; decide with SQL which were lost, insert those " +
		"and run 'repair --from PRIMARY', or undo any deletes with 'repair --from REPLICA --restore-deleted'"
	blockerMayBeWritten blocker = "the evidence is missing: the application may have written these rows, " +
		"but no write in the gap of the log is known to explain them; decide with SQL which are wrong, correct those " +
		"and run 'repair --from PRIMARY', or undo any writes with 'repair --from REPLICA --revert-written'"
	blockerMayBeReplaced blocker = "the table has no key, and the application has updated or deleted a damaged row, " +
		"so these rows can be obsolete; restore them with 'repair --from REPLICA --restore-deleted', " +
		"and then delete or correct the wrong versions with SQL"
	blockerDonorReloaded blocker = "a statement has moved the replicas' rows to their quarantine; " +
		"correct the primary with 'quarantine restore' or SQL, and run 'repair --from PRIMARY'"
	blockerOverwritten blocker = "no copy has the replicas' version any more; " +
		"compare the primary's rows with 'quarantine export', " +
		"correct them with SQL, and run 'repair --accept-overwritten'"
	blockerDonorUnverified blocker = "the donor has never matched the primary; " +
		"name a replica that has, or correct the primary with SQL"
	blockerDonorRefused blocker = "the donor has rejected a row or failed a statement of the log, so the primary is right; " +
		"remove the cause on the donor, and run 'repair'"
	blockerDonorOutlier blocker = "the donor's row is damaged or outvoted; name another donor"
)

func (b blocker) isTemporary() bool {
	return b == blockerPendingTable || b == blockerUnconfirmed || b == blockerUndecided
}

// policy decides which copy of a diverged row is overwritten. It performs no I/O.
type policy struct {
	primarySite string
	// donorSite is the operator's choice, or empty.
	donorSite string
	// isDonorUnverified is true if the donor is a replica that has never been consistent, such as a newly adopted one.
	isDonorUnverified bool
	isResyncOnly      bool
	replicas          map[string]verify.ReplicaState
	refusals          map[string]ledger.Refusals
}

// isTarget reports whether the copy at site is one whose row must change.
func (p policy) isTarget(row ledger.DivergedRow, site string) bool {
	_, differsAtDonor := row.Differences[p.donorSite]
	isAccepted := p.donorSite == p.primarySite && (!row.IsPrimaryDamaged() || row.IsUnexplained())
	if !isAccepted && !row.IsResyncOnly() &&
		(differsAtDonor || row.IsPrimaryDamaged() || row.IsOutlier(p.primarySite)) {
		return site == p.primarySite
	}
	_, differs := row.Differences[site]
	return differs
}

// findBlocker says what prevents the repair of the target at site.
func (p policy) findBlocker(row ledger.DivergedRow, site string) blocker {
	difference := row.Differences[site]
	switch {
	case row.IsSchema():
		return blockerSchema
	case site == p.primarySite:
		return p.findPrimaryBlocker(row)
	case !p.replicas[site].HasCompared(row.Table, difference.LatestPosition):
		return blockerPendingTable
	case difference.IsResync:
		return ""
	case p.isResyncOnly && !p.replicas[site].IsInResync:
		return blockerManualMode
	case p.donorSite == p.primarySite || difference.IsReplicaDamaged || p.countConfirmations(row, site) > 0:
		return ""
	case !p.differsEverywhere(row):
		return blockerUnconfirmed
	case difference.IsCausedByReplica():
		return ""
	default:
		return blockerAmbiguous
	}
}

func (p policy) findPrimaryBlocker(row ledger.DivergedRow) blocker {
	donor, isDonorReplica := p.replicas[p.donorSite]
	difference, differsAtDonor := row.Differences[p.donorSite]
	switch {
	case !isDonorReplica && row.IsUnexplained():
		return blockerUnexplained
	case !isDonorReplica && row.IsPrimaryDamaged():
		return blockerPrimaryDamaged
	case !isDonorReplica:
		return blockerPrimaryOutlier
	case p.isDonorUnverified:
		return blockerDonorUnverified
	case !donor.HasCompared(row.Table, difference.LatestPosition):
		return blockerPendingTable
	case !differsAtDonor || difference.IsReplicaDamaged || p.isDonorOutvoted(row):
		return blockerDonorOutlier
	case row.MayBeRefused(p.donorSite, p.refusals) && !row.IsOutlier(p.primarySite):
		return blockerDonorRefused
	case difference.IsResync && p.hasBetterDonor(row):
		return blockerDonorInResync
	default:
		return ""
	}
}

// getReferenceSite returns the replica whose version of row would replace the primary's: the donor, or else any that differs.
func (p policy) getReferenceSite(row ledger.DivergedRow) string {
	if _, isDonorReplica := p.replicas[p.donorSite]; isDonorReplica {
		return p.donorSite
	}
	return slices.Min(slices.Collect(maps.Keys(row.Differences)))
}

// hasBetterDonor reports whether a replica that has missed no write of row has an undamaged version that is not the donor's.
// Of two replicas with the same version and the same gap, only one may have been compared before that gap.
func (p policy) hasBetterDonor(row ledger.DivergedRow) bool {
	for _, difference := range row.Differences {
		if !difference.IsResync && !difference.IsReplicaDamaged && difference.Replica.Sum != row.Differences[p.donorSite].Replica.Sum {
			return true
		}
	}
	return false
}

func (p policy) isDonorOutvoted(row ledger.DivergedRow) bool {
	for site := range row.Differences {
		if row.CountVotes(site, p.refusals) > max(1, row.CountVotes(p.donorSite, p.refusals)) {
			return true
		}
	}
	return !row.IsPrimaryDamaged() && !p.differsEverywhere(row)
}

// countConfirmations returns the number of replicas that equal the primary at the row since the replica at site began
// to differ.
func (p policy) countConfirmations(row ledger.DivergedRow, site string) int {
	confirmationCount := 0
	for otherSite, state := range p.replicas {
		if _, differs := row.Differences[otherSite]; !differs && state.HasCompared(row.Table, row.Differences[site].FirstPosition) {
			confirmationCount++
		}
	}
	return confirmationCount
}

// differsEverywhere reports whether every replica differs from the primary at row.
func (p policy) differsEverywhere(row ledger.DivergedRow) bool {
	return len(row.Differences) >= len(p.replicas)
}
