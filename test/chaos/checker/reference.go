package checker

import (
	"maps"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
)

// term is one uninterrupted period in which a site is a shard's primary. Term n of a shard is epoch n+1.
type term struct {
	site    string
	commits []history.Commit
	// endIndex is the log index of its last commit.
	endIndex int64
}

func (t term) getStartTime() time.Time { return t.commits[0].At }

// logEntry is a transaction of a primary.
type logEntry struct {
	history.Commit
	site string
}

// referenceLog is the true log of a shard: the primaries' own transactions, term after term.
//
// An index counts changes from the creation of the source, whereas a position counts them from the creation of a
// slot. The two differ by one constant for each log generation.
type referenceLog struct {
	terms              []term
	entryByIndex       map[int64]logEntry
	offsetByGeneration map[int64]int64
	finalDigest        history.Digest
}

func buildReferenceLog(disks []history.Disk) *referenceLog {
	log := &referenceLog{entryByIndex: map[int64]logEntry{}}
	for _, disk := range disks {
		log.terms = append(log.terms, findTerms(disk)...)
	}
	slices.SortFunc(log.terms, func(a, b term) int { return a.getStartTime().Compare(b.getStartTime()) })
	var index int64
	for termIndex, term := range log.terms {
		for _, commit := range term.commits {
			if commit.ChangeCount > 0 {
				index += commit.ChangeCount
				log.entryByIndex[index], log.finalDigest = logEntry{Commit: commit, site: term.site}, commit.Digest
			}
		}
		log.terms[termIndex].endIndex = index
	}
	return log
}

func isPrimaryCommit(site string, commit history.Commit) bool {
	return commit.Row.State == history.StatePrimary || (commit.Row.State == "" && site == devcluster.SourceSite)
}

func findTerms(disk history.Disk) []term {
	var terms []term
	wasPrimary := false
	for _, commit := range disk.Commits {
		isPrimary := isPrimaryCommit(disk.Site, commit)
		if isPrimary && !wasPrimary {
			terms = append(terms, term{site: disk.Site})
		}
		wasPrimary = isPrimary
		if isPrimary {
			terms[len(terms)-1].commits = append(terms[len(terms)-1].commits, commit)
		}
	}
	return terms
}

// inferOffsets chooses for each generation the offset that explains the most replica states. The choice cannot
// hide a violation: the checks then require that this one offset explains every state.
func (l *referenceLog) inferOffsets(disks []history.Disk) {
	indexesByDigest := map[uint64][]int64{}
	for index, entry := range l.entryByIndex {
		indexesByDigest[entry.Digest.Intact] = append(indexesByDigest[entry.Digest.Intact], index)
	}
	votes := map[int64]map[int64]int{}
	for _, disk := range disks {
		for _, commit := range disk.Commits {
			if !commit.Row.IsReported {
				continue
			}
			if votes[commit.Row.Generation] == nil {
				votes[commit.Row.Generation] = map[int64]int{0: 0}
			}
			for _, index := range indexesByDigest[commit.Digest.Intact] {
				if !commit.Row.IsCheckpoint || l.entryByIndex[index].isCheckpoint() {
					votes[commit.Row.Generation][index-commit.Row.Position]++
				}
			}
		}
	}
	l.offsetByGeneration = map[int64]int64{}
	for generation, counts := range votes {
		l.offsetByGeneration[generation] = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b int64) int {
			return counts[a] - counts[b]
		})
	}
}

func (e logEntry) isCheckpoint() bool {
	return e.MarkerKind == "checkpoint" || e.MarkerKind == finalMarkerKind
}

const finalMarkerKind = "final"

func (l *referenceLog) getIndex(row history.PositionRow) int64 {
	return row.Position + l.offsetByGeneration[row.Generation]
}
