package checker

import (
	"slices"

	"lagproof.dev/lagproof/test/chaos/history"
)

// replacedDisk is the WAL of a server that its standby replaced.
//
// Its lost commits show what that copy once held, so they can justify a verdict, and they must satisfy P2, P3 and the
// check of resyncs. They are not part of the true log, keep no write for P1, and justify no cutover.
type replacedDisk struct {
	history.Disk
	// firstLostIndex is the index of the first commit that the site's surviving WAL lacks.
	firstLostIndex int
}

func (c *shardChecker) listReplacedDisks() []replacedDisk {
	survivingCommits := map[string][]history.Commit{}
	for _, disk := range c.disks {
		survivingCommits[disk.Site] = disk.Commits
	}
	var disks []replacedDisk
	for _, disk := range c.record.ReplacedDisks {
		if disk.Shard != c.shard {
			continue
		}
		index, surviving := 0, survivingCommits[disk.Site]
		for index < min(len(disk.Commits), len(surviving)) && disk.Commits[index].At.Equal(surviving[index].At) {
			index++
		}
		c.coverage[CoveredLostCommits] += len(disk.Commits) - index
		disks = append(disks, replacedDisk{Disk: disk, firstLostIndex: index})
	}
	return disks
}

func (d replacedDisk) getLostCommits() []history.Commit { return d.Commits[d.firstLostIndex:] }

// getLostTransitions returns the lost commits after the last one that survived, which is the state that they began in.
func (d replacedDisk) getLostTransitions() []history.Commit {
	return d.Commits[max(0, d.firstLostIndex-1):]
}

// listLostTerms returns the terms that began with a lost commit.
func (c *shardChecker) listLostTerms() []term {
	var terms []term
	for _, disk := range c.replacedDisks {
		survivingCount := len(findTerms(history.Disk{Site: disk.Site, Commits: disk.Commits[:disk.firstLostIndex]}))
		terms = append(terms, findTerms(disk.Disk)[survivingCount:]...)
	}
	return terms
}

// isReadOfLostCommit reports whether read saw exactly the state after a lost commit of its site.
func (c *shardChecker) isReadOfLostCommit(read history.Read) bool {
	return slices.ContainsFunc(c.replacedDisks, func(disk replacedDisk) bool {
		return disk.Site == read.Site && slices.ContainsFunc(disk.getLostCommits(), func(commit history.Commit) bool {
			return commit.Row.IsReported && commit.Row.Position == read.Row.Position && commit.Digest == read.Digest
		})
	})
}

// listAllDisks returns c.disks followed by c.replacedDisks.
func (c *shardChecker) listAllDisks() []history.Disk {
	disks := slices.Clone(c.disks)
	for _, disk := range c.replacedDisks {
		disks = append(disks, disk.Disk)
	}
	return disks
}
