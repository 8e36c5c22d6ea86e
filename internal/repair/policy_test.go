package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

func TestPolicyChoosesTargetsAndBlockers(t *testing.T) {
	type differences = map[string]ledger.ReplicaDifference
	type targets = map[string]blocker
	wrong := ledger.ReplicaDifference{
		FirstPosition: 10, LatestPosition: 10, Replica: localize.Version{Sum: hashtree.Sum{Low: 1}},
	}
	resync, replicaDamage, primaryDamage := wrong, wrong, wrong
	resync.IsResync, replicaDamage.IsReplicaDamaged, primaryDamage.IsPrimaryDamaged = true, true, true
	incremental := wrong
	incremental.IsIncremental = true
	extra := wrong
	extra.Replica.Sum.Count = 1
	otherVersion := primaryDamage
	otherVersion.Replica.Sum.Low++
	staleResync := resync
	staleResync.Replica.Sum.Low++

	for name, testCase := range map[string]struct {
		differences       differences
		donorSite         string
		areOthersBehind   bool
		isPrimaryOutvoted bool
		expected          targets
	}{
		"confirmed primary":  {differences: differences{"a": wrong}, expected: targets{"a": ""}},
		"row of one replica": {differences: differences{"a": extra}, expected: targets{"a": ""}},
		"two equally wrong copies": {
			differences: differences{"a": wrong, "b": wrong}, expected: targets{"a": "", "b": ""},
		},
		"unconfirmed primary": {
			differences: differences{"a": wrong}, areOthersBehind: true, expected: targets{"a": blockerUnconfirmed},
		},
		"named primary": {
			differences: differences{"a": wrong}, areOthersBehind: true, donorSite: "primary",
			expected: targets{"a": ""},
		},
		"damaged replica": {
			differences: differences{"a": replicaDamage}, areOthersBehind: true, expected: targets{"a": ""},
		},
		"resync": {
			differences: differences{"a": resync}, areOthersBehind: true, expected: targets{"a": ""},
		},
		"outlier as donor": {
			differences: differences{"a": wrong}, donorSite: "a", expected: targets{"primary": blockerDonorOutlier},
		},
		"good replica as donor": {differences: differences{"a": wrong}, donorSite: "b", expected: targets{"a": ""}},
		"no confirmation": {
			differences: differences{"a": wrong, "b": incremental, "c": replicaDamage},
			expected:    targets{"a": blockerAmbiguous, "b": "", "c": ""},
		},
		"outvoted primary": {
			differences: differences{"a": wrong, "b": wrong, "c": wrong}, isPrimaryOutvoted: true,
			expected: targets{"primary": blockerPrimaryOutlier},
		},
		"damaged primary as donor": {
			differences: differences{"a": primaryDamage}, donorSite: "primary",
			expected: targets{"primary": blockerPrimaryDamaged},
		},
		"damaged primary": {
			differences: differences{"a": primaryDamage}, donorSite: "a", expected: targets{"primary": ""},
		},
		"donor in a resync with the version of a consistent replica": {
			differences: differences{"a": resync, "b": primaryDamage}, donorSite: "a", expected: targets{"primary": ""},
		},
		"donor in a resync with another version": {
			differences: differences{"a": staleResync, "b": primaryDamage}, donorSite: "a",
			expected: targets{"primary": blockerDonorInResync},
		},
		"outvoted donor": {
			differences: differences{"a": otherVersion, "b": primaryDamage, "c": primaryDamage}, donorSite: "a",
			expected: targets{"primary": blockerDonorOutlier},
		},
	} {
		t.Run(name, func(t *testing.T) {
			row := ledger.DivergedRow{
				KeyColumns: []string{"id"}, Key: change.AppendTuple(nil, change.NewText("1")),
				Differences: testCase.differences,
			}
			if testCase.isPrimaryOutvoted {
				row.MismatchIDs = map[string]ledger.ID{"primary": 1}
			}
			others := verify.ReplicaState{Position: 10}
			if testCase.areOthersBehind {
				others.Position--
			}
			tested := policy{
				primarySite: "primary", donorSite: testCase.donorSite,
				replicas: map[string]verify.ReplicaState{"a": {Position: 10}, "b": others, "c": others},
			}
			actual := targets{}
			for _, site := range []string{"primary", "a", "b", "c"} {
				if tested.isTarget(row, site) {
					actual[site] = tested.findBlocker(row, site)
				}
			}
			require.Equal(t, testCase.expected, actual)
		})
	}
}
