package digestindex

import (
	"slices"
	"time"
)

// SetTimeline names the WAL timeline of the copy's server. After a failover the rows are on a disk that no pass has read,
// which voids each table's last pass, and its current one as evidence.
func (x *Index) SetTimeline(timeline string) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if timeline == x.state.Timeline {
		return
	}
	x.state.Timeline = timeline
	for _, t := range x.trees.tables.byID {
		if t.IsBuilt {
			x.trees.markDirty(t)
			t.VoidedScrubbedAt, t.ScrubbedAt, t.Pass.PrecedesFailover = t.ScrubbedAt, time.Time{}, true
		}
	}
}

// HasVoidedPass reports whether only a failover keeps the table from having a complete pass.
func (s *TableState) HasVoidedPass() bool {
	return s.ScrubbedAt.IsZero() && !s.VoidedScrubbedAt.IsZero() && s.SuspensionReason == ""
}

// RestorePasses undoes SetTimeline for each element of tables, which it updates, whose rows were equal on the former and the
// current server at the result of getComparisonTime, unless that is zero.
func (x *Index) RestorePasses(tables []Table, getComparisonTime func(Table) time.Time) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for index, listed := range tables {
		t := x.trees.tables.byID[listed.ID]
		if t == nil || !t.HasVoidedPass() {
			continue
		}
		if comparedAt := getComparisonTime(t.Table); !comparedAt.IsZero() {
			getEarlier := func(other time.Time) time.Time {
				return slices.MinFunc([]time.Time{comparedAt, other}, time.Time.Compare)
			}
			x.trees.markDirty(t)
			t.ScrubbedAt, t.VoidedScrubbedAt = getEarlier(t.VoidedScrubbedAt), time.Time{}
			t.Pass.StartedAt, t.Pass.PrecedesFailover = getEarlier(t.Pass.StartedAt), false
			tables[index] = t.Table
		}
	}
}
