package digestindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

func TestScrubTransitions(t *testing.T) {
	t.Parallel()
	first, second := rowhash.Digest{1}, rowhash.Digest{2}
	building := scrubState{passNumber: 2, buildOrigin: OriginBuild}
	built := scrubState{passNumber: 2, isBuilt: true}
	afterGap := scrubState{passNumber: 2, isBuilt: true, isGapOpen: true}
	indexed := row{digest: first, count: 1, pass: 1}
	updated := row{digest: second, count: 1, pass: 2}
	equal, different := storedRow{digest: first}, storedRow{digest: second}
	for name, test := range map[string]struct{ actual, expected transition }{
		"the build adds a row": {
			building.decidePageRead(&row{}, &equal, nil),
			transition{next: row{digest: first, count: 1, pass: 2, origin: OriginBuild, isRead: true}},
		},
		"an equal row is visited": {
			built.decidePageRead(&indexed, &equal, nil),
			transition{next: row{digest: first, count: 1, pass: 2, isRead: true}},
		},
		"a different row is damage": {
			built.decideKeyRead(&indexed, []storedRow{different}, nil),
			transition{next: row{digest: second, count: 1, pass: 2, origin: OriginScrub}, isCorrection: true},
		},
		"a queued row receives its digest": {
			built.decideKeyRead(&row{count: 1, isQueued: true}, []storedRow{different}, nil),
			transition{next: updated},
		},
		"a second occurrence in one pass is queued": {
			built.decidePageRead(&row{count: 1, pass: 2, isRead: true}, &equal, nil),
			transition{next: row{count: 1, pass: 2, isRead: true, hasDuplicate: true, isQueued: true}},
		},
		"an update outside the snapshot is kept": {
			built.decidePageRead(&updated, &equal, &changedKey{visibleRow: indexed}),
			transition{next: updated},
		},
		"a delete outside the snapshot does not hide damage": {
			built.decidePageRead(&row{}, &different, &changedKey{visibleRow: indexed}),
			transition{next: row{hasDuplicate: true, isQueued: true}, isCorrection: true},
		},
		"an absent row is damage": {
			built.decideKeyRead(&indexed, nil, nil),
			transition{next: row{pass: 2, origin: OriginScrub}, isCorrection: true},
		},
		"an absent row is undecided after a gap": {
			afterGap.decideKeyRead(&indexed, nil, nil),
			transition{next: row{pass: 2, origin: originAbsentAfterGap}, isAbsentAfterGap: true},
		},
		"a gap does not explain the absence of a row that was written after it": {
			afterGap.decideKeyRead(&updated, nil, nil),
			transition{next: row{pass: 2, origin: OriginScrub}, isCorrection: true},
		},
		"a gap explains a row that was written in it": {
			afterGap.decideKeyRead(&indexed, []storedRow{different}, nil),
			transition{next: updated},
		},
		"a gap does not explain an older row": {
			afterGap.decideKeyRead(&indexed, []storedRow{{digest: second, precedesGap: true}}, nil),
			transition{next: row{digest: second, count: 1, pass: 2, origin: OriginScrub}, isCorrection: true},
		},
		"a gap does not explain an unreadable row": {
			afterGap.decideKeyRead(&indexed, []storedRow{{digest: second, isUnreadable: true}}, nil),
			transition{next: row{digest: second, count: 1, pass: 2, origin: OriginUnreadable}, isCorrection: true},
		},
		"an older key keeps its digest": {
			afterGap.decidePageRead(&indexed, &storedRow{isKeyOnly: true}, nil),
			transition{next: row{digest: first, count: 1, pass: 2, isRead: true}},
		},
		"an older key that the index lacks is damage": {
			afterGap.decidePageRead(&row{}, &storedRow{isKeyOnly: true}, nil),
			transition{
				next: row{count: 1, pass: 2, origin: OriginScrub, isQueued: true, isRead: true}, isCorrection: true,
			},
		},
		"an older keyless row that the index lacks is damage": {
			decideKeylessPageRead(row{}, &storedRow{precedesGap: true}),
			transition{next: row{readCount: 1, origin: OriginScrub}, isCorrection: true},
		},
		"a lower keyless count is damage": {
			built.decideKeylessCount(row{count: 3, readCount: 2}),
			transition{next: row{count: 2, readCount: 2, origin: OriginScrub}, isCorrection: true},
		},
		"a lower keyless count is undecided after a gap": {
			afterGap.decideKeylessCount(row{count: 3, readCount: 2}),
			transition{next: row{count: 2, readCount: 2, origin: originAbsentAfterGap}, isAbsentAfterGap: true},
		},
	} {
		require.Equal(t, test.expected, test.actual, name)
	}
	require.Equal(t, row{digest: first, count: 1, pass: 1}, indexed, "a transition modified its argument")
}
