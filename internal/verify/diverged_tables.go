package verify

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

const (
	// rangeReportInterval is how long the counts of a ledger.DivergedTable stay before they are estimated again.
	rangeReportInterval = 2 * time.Second
	// confirmationTimeout bounds the wait of ListDifferences for another replica.
	confirmationTimeout = time.Minute
)

// replicaTable is one table of the replica at site.
type replicaTable struct {
	site  string
	table change.TableName
}

// RequireKeys makes the next localization replace the ranges of a ledger.DivergedTable by their keys.
func (v *Verifier) RequireKeys(site string, table change.TableName) {
	v.keyRequests.Store(replicaTable{site, table}, nil)
}

// chooseMethod compares a table without a base if the ledger has only its ranges, which no change of a key can update.
func (l *localization) chooseMethod(ctx context.Context, plan localize.TablePlan) (localize.Method, error) {
	table, site := plan.Primary.Name, l.comparer.agent.Site
	if !l.rangeTables[table] {
		return localize.Method{Outcome: plan.Outcome, NeedsKeys: l.needsKeys(plan)}, nil
	}
	if err := l.waitForTable(ctx, table); err != nil {
		return localize.Method{}, err
	}
	_, isRequested := l.comparer.verifier.keyRequests.LoadAndDelete(replicaTable{site, table})
	diverged, hasRanges := l.cursors.ledger.GetCounts().GetDivergedTables(site)[table]
	method := localize.Method{Outcome: plan.Outcome, NeedsKeys: isRequested || l.needsKeys(plan), HasRanges: hasRanges}
	isCurrent := diverged.RootDifference == plan.RootDifference || time.Since(diverged.RecordedAt) < rangeReportInterval
	switch {
	case !hasRanges:
	case method.NeedsKeys || !isCurrent:
		method.Outcome = localize.OutcomeFull
	case plan.Outcome == localize.OutcomeIncremental:
		method.Outcome = localize.OutcomeUnchanged
	}
	return method, nil
}

// needsKeys reports whether the primary may be the outlier, which only the ledger's keys can show, or whether the ledger
// already has more keys than a range would save.
func (l *localization) needsKeys(plan localize.TablePlan) bool {
	counts, table, site := l.cursors.ledger.GetCounts(), plan.Primary.Name, l.comparer.agent.Site
	// The localizations that began before the ranges were recorded have listed the keys that the application wrote meanwhile.
	maxKeyCount := max(localize.MaxListedKeys, counts.GetDivergedTables(site)[table].CountKeys()/2)
	if plan.Primary.HasDamage || counts.CountListedKeys(site, table) > maxKeyCount {
		return true
	}
	sites := l.comparer.verifier.GetReplicaSites()
	return !l.pair.isResync() && len(sites) > 1 && !slices.ContainsFunc(sites, func(otherSite string) bool {
		diverged, hasRanges := counts.GetDivergedTables(otherSite)[table]
		mayVote := hasRanges && !diverged.IsResync || counts.CountListedKeys(otherSite, table) > localize.MaxListedKeys/2
		return otherSite != site && !mayVote
	})
}

func (l *localization) recordRanges(ctx context.Context, report localize.RangeReport) error {
	if err := l.flushTable(ctx, report.Table); err != nil {
		return err
	}
	return l.cursors.ledger.RecordRanges(l.describeComparison(&l.primaryRows), report)
}

// ListDifferences returns the differences in ranges of diverged at the last localized checkpoint, with the arguments of
// ledger.DescribeRows. Outside a resync it waits until another replica can confirm the primary's rows.
func (v *Verifier) ListDifferences(
	ctx context.Context, diverged ledger.DivergedTable, ranges []hashtree.Range,
) (ledger.Comparison, []localize.Difference, error) {
	// No release can pass the cursor that is read after this.
	defer v.retainCheckpointsAfter(0)()
	current, _ := v.progress.Get()
	replica := current.copies[diverged.Site]
	comparison := v.newComparison(replica.cursor.Position)
	comparison.Site, comparison.IsResync = diverged.Site, replica.isCursorInResync
	if !replica.getReplicaState(nil).HasCompared(diverged.Table, diverged.LatestPosition) {
		return comparison, nil, digestindex.ErrTableUnavailable
	}
	agent, _ := v.env.Config.FindAgent(v.env.Node.Shard, diverged.Site)
	lister := localize.Comparison{
		Index: v.service.hasher, Client: v.env.Client, Replica: agent,
		Interval: localize.Interval{Position: comparison.Position, InstanceID: replica.cursorInstanceID},
	}
	densest := slices.MaxFunc(diverged.Ranges, func(a, b ledger.DivergedRange) int { return cmp.Compare(a.MaxKeyCount, b.MaxKeyCount) })
	differences, summary, err := lister.ListDifferences(ctx, diverged.Table, ranges, densest.MaxKeyCount<<densest.Range.Bits)
	if err != nil {
		return comparison, nil, err
	}
	if summary.BuildPosition < diverged.BasePosition {
		for index := range differences {
			differences[index].Base = diverged.BasePosition
		}
	}
	if !comparison.IsResync {
		v.waitForOtherReplica(ctx, diverged.Site, comparison.Position)
	}
	return comparison, differences, nil
}

// waitForOtherReplica returns once a replica other than that at site has been localized through position, or none can be.
func (v *Verifier) waitForOtherReplica(ctx context.Context, site string, position change.Position) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	_, _ = v.progress.WaitUntil(ctx, func(current progress) bool {
		isAnyAdvancing := false
		for _, otherSite := range v.GetReplicaSites() {
			if other := current.copies[otherSite]; otherSite != site && other.err == nil && !other.isCopying {
				if isAnyAdvancing = true; other.cursor.Position >= position {
					return true
				}
			}
		}
		return !isAnyAdvancing
	})
}
