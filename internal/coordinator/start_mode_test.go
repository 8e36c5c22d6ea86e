package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChooseStartMode(t *testing.T) {
	t.Parallel()
	electingPeers := peerSummary{
		peerCount: 2, reachableCount: 2, runningCount: 2, runningVoterCount: 2, withDataCount: 2, voterCount: 3,
	}
	healthyPeers, fourVoters := electingPeers, electingPeers
	healthyPeers.withLeaderCount, fourVoters.voterCount = 2, 4
	onePeerDown := peerSummary{peerCount: 2, reachableCount: 1, runningCount: 1, runningVoterCount: 1, withDataCount: 1}
	for name, testCase := range map[string]struct {
		hasData      bool
		summary      peerSummary
		expectedMode startMode
	}{
		"only member, first start":          {false, peerSummary{}, startNewCluster},
		"only member, restart":              {true, peerSummary{}, startFromDisk},
		"every member is empty":             {false, peerSummary{peerCount: 2, reachableCount: 2}, startNewCluster},
		"an unreachable peer may have data": {false, peerSummary{peerCount: 2, reachableCount: 1}, startLater},
		"peers have a quorum":               {true, healthyPeers, startAsLearner},
		"peers are electing":                {true, electingPeers, startLater},
		"peers are too few of four voters":  {true, fourVoters, startFromDisk},
		"one running peer is a learner": {
			true, peerSummary{peerCount: 2, reachableCount: 2, runningCount: 2, runningVoterCount: 1, withDataCount: 1},
			startFromDisk,
		},
		"an unreachable peer may know more": {true, onePeerDown, startLater},
		"one of five members is unreachable": {
			true, peerSummary{peerCount: 4, reachableCount: 3, withDataCount: 3}, startFromDisk,
		},
		"two of five members are unreachable": {
			true, peerSummary{peerCount: 4, reachableCount: 2, withDataCount: 2}, startLater,
		},
		"an empty member never forms quorum": {false, onePeerDown, startLater},
		"a stopped peer has a later log": {
			true, peerSummary{peerCount: 2, reachableCount: 2, withDataCount: 2, precedingCount: 1}, startLater,
		},
		"every stopped peer has an earlier log": {
			true, peerSummary{peerCount: 2, reachableCount: 2, withDataCount: 2}, startFromDisk,
		},
		"removed, and no peer has data": {
			true, peerSummary{peerCount: 2, reachableCount: 2, isUnneeded: true}, startLater,
		},
		"the first cluster has a leader": {
			false, peerSummary{peerCount: 2, reachableCount: 2, runningCount: 2, formingCount: 1}, startLater,
		},
		"isolated": {true, peerSummary{peerCount: 2}, startLater},
		"peers lost their disks": {
			true, peerSummary{peerCount: 2, reachableCount: 2}, startSingleMember,
		},
	} {
		assert.Equal(t, testCase.expectedMode, chooseStartMode(testCase.hasData, testCase.summary), name)
	}
}
