package verdict_test

import (
	"slices"
	"strings"
	"testing"

	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func TestDecide(t *testing.T) {
	type checkpoints = map[string]digest.Checkpoint
	equal := digest.Checkpoint{Position: 7, Root: hashtree.Sum{Low: 1, Count: 1}, IsComplete: true, IsConsistent: true}
	otherRoot, otherCount, otherSchema, otherPosition, incomplete, inconsistent, stale :=
		equal, equal, equal, equal, equal, equal, equal
	otherRoot.Root.High++
	otherCount.Root.Count++
	otherSchema.SchemaDigest[0]++
	otherPosition.Position++
	incomplete.IsComplete, incomplete.Root = false, otherRoot.Root
	inconsistent.IsConsistent = false
	stale.IsCatalogStale = true
	otherVersion, firstVersion := otherRoot, equal
	otherVersion.DigestVersion, firstVersion.DigestVersion = 2, 1

	for name, testCase := range map[string]struct {
		checkpoints      checkpoints
		expectedVerdict  verdict.Verdict
		expectedOutliers []string
		expectedReason   string
	}{
		"all equal": {checkpoints{"a": equal, "b": equal, "primary": equal}, verdict.Match, nil, ""},
		"silent copy": {
			checkpoints{"a": equal, "primary": equal}, verdict.Pending, nil, "b: has not sealed",
		},
		"other position": {
			checkpoints{"a": otherPosition, "b": equal, "primary": equal}, verdict.Pending, nil, "a: has not sealed",
		},
		"incomplete index": {
			checkpoints{"a": incomplete, "b": equal, "primary": equal}, verdict.Pending, nil, "a: the digest index",
		},
		"resync": {
			checkpoints{"a": inconsistent, "b": equal, "primary": equal}, verdict.Pending, nil, "a: resync",
		},
		"stale catalog": {
			checkpoints{"a": equal, "b": equal, "primary": stale}, verdict.Pending, nil, "primary: the catalog",
		},
		"other digest version": {
			checkpoints{"a": otherVersion, "b": equal, "primary": equal}, verdict.Pending, nil,
			"a: its digest version 2",
		},
		"upgraded primary": {
			checkpoints{"a": equal, "b": equal, "primary": otherVersion}, verdict.Pending, nil,
			"a: its digest version 1",
		},
		"omitted digest version": {
			checkpoints{"a": firstVersion, "b": equal, "primary": equal}, verdict.Match, nil, "",
		},
		"different root": {
			checkpoints{"a": otherRoot, "b": equal, "primary": equal}, verdict.Mismatch, []string{"a"}, "a",
		},
		"different row count": {
			checkpoints{"a": equal, "b": otherCount, "primary": equal}, verdict.Mismatch, []string{"b"}, "b",
		},
		"different schema": {
			checkpoints{"a": equal, "b": otherSchema, "primary": equal}, verdict.Mismatch, []string{"b"}, "b",
		},
		"outvoted primary": {
			checkpoints{"a": equal, "b": equal, "primary": otherRoot}, verdict.Mismatch, []string{"primary"}, "primary",
		},
		"tie without the primary": {
			checkpoints{"a": otherRoot, "b": equal, "primary": incomplete}, verdict.Mismatch, []string{"a", "b"}, "a, b",
		},
		"mismatch despite a silence": {
			checkpoints{"a": otherRoot, "primary": equal}, verdict.Mismatch, []string{"a"}, "a",
		},
	} {
		t.Run(name, func(t *testing.T) {
			record := verdict.Record{
				Position: 7, PrimarySite: "primary", Sites: []string{"a", "primary", "b"},
				Checkpoints: testCase.checkpoints,
			}
			decision := record.Decide()
			if decision.Verdict != testCase.expectedVerdict ||
				!slices.Equal(decision.OutlierSites, testCase.expectedOutliers) ||
				!strings.Contains(decision.Reason, testCase.expectedReason) {
				t.Errorf("decision = %+v, expected %s, outliers %v and a reason with %q",
					decision, testCase.expectedVerdict, testCase.expectedOutliers, testCase.expectedReason)
			}
		})
	}
}

func TestSingleCopyIsPending(t *testing.T) {
	record := verdict.Record{Position: 7, PrimarySite: "primary", Sites: []string{"primary"},
		Checkpoints: map[string]digest.Checkpoint{"primary": {Position: 7, IsComplete: true, IsConsistent: true}}}
	decision := record.Decide()
	if decision.Verdict != verdict.Pending || !strings.Contains(decision.Reason, "nothing to compare") {
		t.Errorf("decision = %+v, expected pending with nothing to compare", decision)
	}
}

func TestEmptyRecordIsPending(t *testing.T) {
	if decision := (verdict.Record{}).Decide(); decision.Verdict != verdict.Pending {
		t.Errorf("verdict = %s, expected pending", decision.Verdict)
	}
}
