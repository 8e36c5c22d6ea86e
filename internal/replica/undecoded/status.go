package undecoded

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
)

// KindUnloggedTable is the kind of the conditions about unlogged tables. Accepting one empties its table on the replicas.
const KindUnloggedTable readiness.Kind = "unlogged_table"

const (
	// UnscannedTargetName accepts that the pause reads back only what lagproof writes on a target whose WAL is not readable.
	UnscannedTargetName = string(readiness.KindLargeObject) + ":unscanned_target"
	replacedObjectsName = string(readiness.KindLargeObject) + ":on_replica"
	// maxBacklogCount is the number of differing keys beyond which a replica is still copying.
	maxBacklogCount = 20000
)

// Status describes the large objects and unlogged tables of one copy.
type Status struct {
	Collections []CollectionStatus `json:"collections,omitempty"`
	// ReplacedCount is the number of objects in a replica's lagproof.replaced_large_object.
	ReplacedCount int64  `json:"replaced_count,omitempty"`
	LastError     string `json:"last_error,omitempty"`
	IsReplica     bool   `json:"is_replica,omitempty"`
}

// CollectionStatus describes one unlogged table, or with the name pg_catalog.pg_largeobject all large objects.
type CollectionStatus struct {
	Name string `json:"name"`
	// KeyCount is the number of objects or of distinct rows, and BacklogCount that of those which a replica must write.
	KeyCount     int `json:"key_count"`
	BacklogCount int `json:"backlog_count,omitempty"`
	// IsFollowed is false on a primary until it has read the collection, and on a replica until it has copied it.
	IsFollowed bool `json:"is_followed"`
	// Delay is the age of the oldest change that a replica may lack.
	Delay             time.Duration `json:"delay_ns,omitempty"`
	IsOversized       bool          `json:"is_oversized,omitempty"`
	IsAcceptedAsEmpty bool          `json:"is_accepted_as_empty,omitempty"`
	// Scan describes a refresh of this copy, and PrimaryScan one of a replica's primary. The pause includes both.
	Scan        Scan `json:"scan"`
	PrimaryScan Scan `json:"primary_scan,omitzero"`

	index        *index
	followedTime time.Time
}

// Scan is the expected cost of finding a collection's changes.
type Scan struct {
	Duration time.Duration `json:"duration_ns"`
	// FullScanReason says why every large object must be read.
	FullScanReason string `json:"full_scan_reason,omitempty"`
}

// publishState makes the result of a round visible to the replicas and in the status.
func (s *Service) publishState(known topology.State, err error) {
	s.publishCollections(known)
	status := Status{IsReplica: known.PrimarySite != s.environment.Node.Site, ReplacedCount: s.follower.replacedCount}
	names := slices.Collect(maps.Keys(s.collections))
	if status.IsReplica && s.follower.primary != nil {
		names = slices.Collect(maps.Keys(s.follower.primary))
	}
	slices.Sort(names)
	for _, name := range names {
		primary := s.follower.primary[name]
		entry := CollectionStatus{
			Name: name, IsAcceptedAsEmpty: isAcceptedAsEmpty(known, name), followedTime: s.follower.followedTimes[name],
			PrimaryScan: Scan{primary.RefreshDuration, primary.FullScanReason},
		}
		if c := s.collections[name]; c != nil {
			entry.index, entry.Scan.Duration = c.index, c.getRefreshDuration()
			if c.objects != nil && !c.refreshTime.IsZero() {
				entry.Scan.FullScanReason = c.objects.describeFullScan()
			}
			entry.IsFollowed, entry.IsOversized = !c.refreshTime.IsZero(), c.isOversized && !status.IsReplica
		}
		if status.IsReplica {
			entry.IsFollowed = !entry.followedTime.IsZero() && primary.IsIndexed
		}
		status.Collections = append(status.Collections, entry)
	}
	if err != nil && len(names) > 0 {
		status.LastError = err.Error()
	}
	s.status.Update(func(latest *Status) { *latest = status })
}

// GetStatus returns the result of the latest round, with the current counts.
func (s *Service) GetStatus() Status {
	status, _ := s.status.Get()
	status.Collections = slices.Clone(status.Collections)
	for position := range status.Collections {
		entry := &status.Collections[position]
		if entry.index != nil {
			state := entry.index.getState()
			entry.KeyCount, entry.BacklogCount = state.entryCount, state.differenceCount
		}
		if !entry.followedTime.IsZero() {
			entry.Delay = time.Since(entry.followedTime)
		}
	}
	return status
}

// IsLargeObjects reports whether the collection is not a table.
func (c CollectionStatus) IsLargeObjects() bool { return c.Name == largeObjectsName }

func (c CollectionStatus) getKind() readiness.Kind {
	if c.IsLargeObjects() {
		return readiness.KindLargeObject
	}
	return KindUnloggedTable
}

func (c CollectionStatus) newTableCondition(problem string) readiness.Condition {
	return readiness.Condition{
		Kind: KindUnloggedTable, Name: readiness.FormatName(KindUnloggedTable, c.Name),
		Message: fmt.Sprintf("unlogged table %s %s; if accepted, it is emptied on every copy except the primary", c.Name, problem),
		Remedy:  "run ALTER TABLE ... SET LOGGED",
	}
}

// ListConditions returns what keeps the collections from being proved equal in a pause of any length.
func (s Status) ListConditions() (conditions []readiness.Condition) {
	if s.ReplacedCount > 0 {
		conditions = append(conditions, readiness.Condition{
			Kind: readiness.KindLargeObject, Name: replacedObjectsName, IsTargetOnly: true,
			Message: fmt.Sprintf("this copy held %s that differed from the primary's without proof of a write there; "+
				"that content may exist nowhere else, and is now in table lagproof.replaced_large_object", english.Plural(int(s.ReplacedCount), "large object", "")),
			Remedy: "write what the primary lacks or has lost there, and delete the rows of that table here",
		})
	}
	for _, c := range s.Collections {
		condition := readiness.Condition{Kind: c.getKind(), IsTargetOnly: s.IsReplica}
		switch {
		case c.IsAcceptedAsEmpty && !s.IsReplica:
			condition = c.newTableCondition("is not copied")
		case c.IsOversized:
			condition = c.newTableCondition(fmt.Sprintf("is not copied, because it exceeds %d MiB, or %d GiB with its TOAST table",
				catalog.MaxUnloggedHeapBytes>>20, catalog.MaxUnloggedTableBytes>>30))
		case c.IsAcceptedAsEmpty, c.IsFollowed && c.BacklogCount <= maxBacklogCount:
			continue
		case c.BacklogCount > 0:
			condition.Message = fmt.Sprintf("the copy of %s has %d items left; wait", describeCollection(c.Name), c.BacklogCount)
		case s.IsReplica:
			condition.Message = fmt.Sprintf("the copy of %s has not begun; wait", describeCollection(c.Name))
		default:
			condition.Message = fmt.Sprintf("the first scan of %s has not finished; wait", describeCollection(c.Name))
		}
		conditions = append(conditions, condition)
	}
	if s.LastError != "" && len(s.Collections) > 0 {
		conditions = append(conditions, readiness.Condition{
			Kind: s.Collections[0].getKind(), IsTargetOnly: s.IsReplica,
			Message: "large objects or unlogged tables are not being followed: " + s.LastError,
		})
	}
	return conditions
}

// DescribeLoss says what a promotion of this replica may lose.
func (s Status) DescribeLoss() (lines []string) {
	for _, c := range s.Collections {
		switch subject := describeCollection(c.Name); {
		case c.IsAcceptedAsEmpty:
		case c.IsFollowed:
			lines = append(lines, fmt.Sprintf("it may lack the changes of %s from the last %s, even where a row refers to them",
				subject, c.Delay.Round(time.Second)))
		case c.BacklogCount > 0:
			lines = append(lines, fmt.Sprintf("its copy of %s is incomplete, and lacks %d items", subject, c.BacklogCount))
		default:
			lines = append(lines, fmt.Sprintf("it is unknown how much of %s it has", subject))
		}
	}
	return lines
}

// ListPauseConditions names the slowest collections, until the proof of the others on this replica needs at most half of
// maxPause.
func (s Status) ListPauseConditions(maxPause time.Duration) (conditions []readiness.Condition) {
	getDuration := func(c CollectionStatus) time.Duration { return c.PrimaryScan.Duration + c.Scan.Duration }
	collections := slices.DeleteFunc(slices.Clone(s.Collections), func(c CollectionStatus) bool { return !s.IsReplica || c.IsAcceptedAsEmpty })
	slices.SortStableFunc(collections, func(left, right CollectionStatus) int { return cmp.Compare(getDuration(left), getDuration(right)) })
	var total time.Duration
	for _, c := range collections {
		previousTotal := total
		if total += getDuration(c); total <= maxPause/2 {
			continue
		}
		remedy := fmt.Sprintf("pass --max-pause %s", (2*total).Truncate(time.Second)+time.Second)
		problem := fmt.Sprintf("adds about %s to the pause, whose maximum is %s", getDuration(c).Round(10*time.Millisecond), maxPause)
		condition := readiness.Condition{Kind: readiness.KindLargeObject, Remedy: remedy}
		switch {
		case !c.IsLargeObjects() && len(collections) > 1 && getDuration(c) < maxPause/20:
			// No one of many small tables is the cause.
			conditions = conditions[:0]
			condition.Kind = KindUnloggedTable
			condition.Message = fmt.Sprintf("small unlogged tables add about %s to the pause, whose maximum is %s", total.Round(10*time.Millisecond), maxPause)
		case !c.IsLargeObjects():
			condition = c.newTableCondition(problem)
			condition.Remedy = remedy + ", " + condition.Remedy
		case c.Scan.FullScanReason != "" && previousTotal+c.PrimaryScan.Duration <= maxPause/2:
			condition.Name = UnscannedTargetName
			condition.Message = fmt.Sprintf("a full scan of this copy's large objects %s, because %s; if accepted, the pause "+
				"reads back only what lagproof writes, and misses what a client has written here since the last scan", problem, c.Scan.FullScanReason)
		case c.PrimaryScan.FullScanReason != "":
			condition.Message = fmt.Sprintf("a full scan of the large objects %s, because on the primary %s", problem, c.PrimaryScan.FullScanReason)
		default:
			condition.Message = "reading the changed large objects " + problem
		}
		condition.IsTargetOnly = true
		conditions = append(conditions, condition)
	}
	return conditions
}
