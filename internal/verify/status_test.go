package verify

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/localize"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func newTestVerifier(t *testing.T) *Verifier {
	service := &Service{env: &host.Environment{Config: config.NewDefault()}}
	return newVerifier(t.Context(), service, topology.State{
		PrimarySite: "primary", Sites: []string{"primary", "replica"},
	})
}

func TestCopyMatchesOnlyWhileItsLastComparisonIsCurrent(t *testing.T) {
	// A time in the future keeps the comparison current however slowly the test runs.
	recently, longAgo := time.Now().Add(time.Hour), time.Now().Add(-time.Hour)
	match, mismatch := verdict.Decision{Verdict: verdict.Match}, verdict.Decision{Verdict: verdict.Mismatch}
	networkError, refusal := errors.New("timeout"), rpc.Errorf(rpc.CodeRefused, "wrong epoch")

	for name, testCase := range map[string]struct {
		progress       copyProgress
		expected       verdict.Verdict
		expectedReason string
		isUnreachable  bool
	}{
		"current match": {
			copyProgress{decision: match, comparedAt: recently}, verdict.Match, "", false,
		},
		"never compared": {copyProgress{}, verdict.Pending, "has sealed no checkpoint", false},
		"silent match": {
			copyProgress{decision: match, comparedAt: longAgo}, verdict.Pending, "no checkpoint after", false,
		},
		"unreachable match": {
			copyProgress{decision: match, comparedAt: recently, err: networkError}, verdict.Pending, "timeout", true,
		},
		"refusing match": {
			copyProgress{decision: match, comparedAt: recently, err: refusal}, verdict.Pending, "wrong epoch", false,
		},
		"silent mismatch": {
			copyProgress{decision: mismatch, comparedAt: longAgo}, verdict.Mismatch, "differs", false,
		},
		"unreachable mismatch": {
			copyProgress{decision: mismatch, comparedAt: recently, err: networkError}, verdict.Mismatch, "differs",
			true,
		},
		"copied again after a mismatch": {
			copyProgress{decision: mismatch, comparedAt: recently, isCopying: true}, verdict.Pending, "initial copy",
			false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			status := newTestVerifier(t).describeCopy("replica", testCase.progress)
			require.Equal(t, testCase.expected, status.Verdict)
			require.Contains(t, status.Reason, testCase.expectedReason)
			require.Equal(t, testCase.isUnreachable, status.IsUnreachable)
		})
	}
}

func TestOldestRetentionLimitsTheReleaseOfCheckpoints(t *testing.T) {
	verifier := newTestVerifier(t)
	retainAfter := func(position change.Position) func() {
		verifier.updateCopy("primary", func(current *copyProgress) { current.releasablePosition = position })
		return verifier.RetainCheckpoints()
	}
	endFirst, endEqual, endLater := retainAfter(10), retainAfter(10), retainAfter(20)
	require.EqualValues(t, 5, verifier.limitToRetained(5))
	endFirst()
	require.EqualValues(t, 10, verifier.limitToRetained(30))
	endEqual()
	require.EqualValues(t, 20, verifier.limitToRetained(30))
	endLater()
	require.EqualValues(t, 30, verifier.limitToRetained(30))
}

func TestOldCheckpointsAreKeptWhileALateReplicaAdvances(t *testing.T) {
	verifier := newTestVerifier(t)
	longAgo := time.Now().Add(-2 * verifier.env.Config.Verify.MaxCheckpointAge)
	checkpoints := []digest.Checkpoint{{Position: 11, SealedAt: longAgo}, {Position: 21, SealedAt: longAgo}}
	verifier.updateCopy("primary", func(current *copyProgress) { current.releasablePosition = 30 })
	for expected, advancedAt := range map[change.Position]time.Time{10: time.Now(), 20: longAgo} {
		verifier.updateCopy("replica", func(current *copyProgress) { current.releasablePosition, current.advancedAt = 10, advancedAt })
		require.Equal(t, expected, verifier.chooseReleasedPosition(checkpoints))
	}
	verifier.updateCopy("replica", func(current *copyProgress) { current.advancedAt = time.Now() })
	checkpoints[1].SealedAt = time.Now().Add(-2 * verifier.env.Config.Verify.HistoryRetention)
	require.EqualValues(t, 20, verifier.chooseReleasedPosition(checkpoints))
}

func TestUndoRecordsTakeAtMostHalfOfTheirDisk(t *testing.T) {
	const diskBytes, changesPerStep = 100 << 30, 120_000 * 60
	var sealedPosition, releasedPosition change.Position
	for range 72 * 60 {
		sealedPosition += changesPerStep
		freeBytes := diskBytes - uint64(sealedPosition-releasedPosition)*undoBytesPerChange
		releasedPosition = max(releasedPosition, getUnaffordablePosition(sealedPosition, freeBytes))
	}
	require.InEpsilon(t, diskBytes/2, float64(sealedPosition-releasedPosition)*undoBytesPerChange, 0.01)
	require.Zero(t, getUnaffordablePosition(1000, 0))
}

func TestTableIsComparedOnlyAtALocalizedPosition(t *testing.T) {
	equal, pending, altered :=
		change.TableName{Table: "equal"}, change.TableName{Table: "pending"}, change.TableName{Table: "altered"}
	state := ReplicaState{Position: 10, Outcomes: map[change.TableName]localize.Outcome{
		pending: localize.OutcomePending, altered: localize.OutcomeSchemaMismatch,
	}}
	require.True(t, state.HasCompared(equal, 10))
	require.False(t, state.HasCompared(equal, 11))
	require.False(t, state.HasCompared(pending, 10))
	require.False(t, state.HasCompared(altered, 10))
}
