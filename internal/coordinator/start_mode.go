package coordinator

// startMode says how a member starts etcd.
type startMode string

const (
	// startLater waits for more peers.
	startLater startMode = "wait"
	// startNewCluster bootstraps the first cluster.
	startNewCluster startMode = "bootstrap"
	// startAsLearner discards the local data and joins under a new identity that votes only after catching up.
	startAsLearner startMode = "join as learner"
	// startFromDisk resumes from the local data.
	startFromDisk startMode = "resume"
	// startSingleMember makes the only member with data a cluster of one, which the others then join.
	startSingleMember startMode = "restart as the only member"
)

// peerSummary counts the other members by their reported Status.
type peerSummary struct {
	peerCount       int
	reachableCount  int
	runningCount    int
	withDataCount   int
	withLeaderCount int
	// formingCount is the number of peers that know a leader, but have yet to become voters with data.
	formingCount int
	// runningVoterCount excludes learners. voterCount is the largest number of voters that a running peer knows.
	runningVoterCount, voterCount int
	// precedingCount is the number of stopped peers whose log is more recent; the name breaks a tie.
	precedingCount int
	// isUnneeded is true if this member is not selected, and no running peer counts it among the voters.
	isUnneeded bool
}

func (s peerSummary) getQuorumSize() int {
	return max(s.peerCount+1, s.voterCount)/2 + 1
}

// isComplete reports that every quorum that may have committed an entry has two members among this one
// and its reachable peers. One of them still has the entry if the other returned with an old disk.
func (s peerSummary) isComplete() bool {
	return s.peerCount-s.reachableCount <= max(s.getQuorumSize()-2, 0)
}

// isEveryPeerEmpty reports that no other member can ever take part in a quorum of the old cluster.
func (s peerSummary) isEveryPeerEmpty() bool {
	return s.peerCount > 0 && s.reachableCount == s.peerCount && s.runningCount == 0 && s.withDataCount == 0
}

// chooseStartMode keeps a member from voting with a log that lacks entries it once acknowledged.
// An old disk cannot be told from a current one, so a member discards its data whenever the other
// members form a quorum without it. Otherwise members wait for the status of every peer, and then resume one
// at a time, the most recent log first, until there is a quorum. Its leader needs every one of their votes.
func chooseStartMode(hasData bool, summary peerSummary) startMode {
	switch {
	case summary.withLeaderCount > 0:
		return startAsLearner
	case summary.isUnneeded:
		return startLater
	case !hasData && summary.withDataCount == 0 && summary.formingCount == 0 &&
		summary.reachableCount == summary.peerCount:
		// Every bootstrap gives this member the same ID, so a leader could take it for one that acknowledged entries.
		return startNewCluster
	case !hasData:
		return startLater
	case summary.isEveryPeerEmpty():
		return startSingleMember
	case !summary.isComplete(), summary.precedingCount > 0, summary.runningVoterCount >= summary.getQuorumSize():
		return startLater
	default:
		return startFromDisk
	}
}
