package apply_test

import (
	"cmp"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

const previewXID = 7

// fixedPreview has all its chunks after one position. It closes exhausted when the last one is being written.
type fixedPreview struct {
	after     change.Position
	chunks    [][]change.Change
	exhausted chan struct{}
}

func (*fixedPreview) GetXID() change.XID       { return previewXID }
func (*fixedPreview) Removed() <-chan struct{} { return nil }
func (*fixedPreview) Abandon()                 {}

func (p *fixedPreview) ReadChunk(ctx context.Context, index int) (change.Position, []change.Change, error) {
	if index < len(p.chunks) {
		return p.after, p.chunks[index], nil
	}
	close(p.exhausted)
	<-ctx.Done()
	return 0, nil, ctx.Err()
}

// speculationCase applies earlier, lets the preview be written, and then applies concurrent and the fragments of logged.
type speculationCase struct {
	earlier, concurrent []change.Change
	predicted, logged   [][]change.Change

	expectedItems                        string
	expectedEarlyCount                   int
	expectedRollback, expectedApplyError string
}

func (c speculationCase) runPipeline(g *target) (earlyCount int, rollbackError, applyError error) {
	position := g.options.Start.AppliedPosition
	preview := &fixedPreview{after: position + change.Position(len(c.earlier)), chunks: c.predicted, exhausted: make(chan struct{})}
	g.options.OnCommit = func(commit apply.Commit) {
		earlyCount, g.options.Start = earlyCount+commit.SpeculatedCount, commit.Row
	}
	applyError = apply.Run(g.t.Context(), g.options, func(ctx context.Context, pipeline *apply.Pipeline) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		finished := make(chan struct{})
		defer func() { cancel(); <-finished }()
		go func() {
			defer close(finished)
			rollbackError = pipeline.Speculate(ctx, preview)
		}()
		appendFragment := func(xid change.XID, changes []change.Change, hasMore bool) {
			if len(changes) > 0 && err == nil {
				err = pipeline.Append(&change.Transaction{StartPosition: position, XID: xid, Changes: changes, HasMore: hasMore})
				position += change.Position(len(changes))
			}
		}
		appendFragment(1, c.earlier, false)
		<-preview.exhausted
		appendFragment(2, c.concurrent, false)
		if c.expectedRollback != "" {
			<-finished
		}
		for index, changes := range c.logged {
			appendFragment(previewXID, changes, index < len(c.logged)-1)
		}
		return cmp.Or(err, pipeline.Drain())
	})
	return earlyCount, rollbackError, applyError
}

func TestOnlyTheLogDecidesWhatASpeculationCommits(t *testing.T) {
	t.Parallel()
	first, second, third := insertItem("1", "a"), insertItem("2", "b"), insertItem("3", "c")
	const mismatch = "the log differs from the prediction"
	g := newTarget(t)
	g.options.Config.BatchSize = 1
	for name, testCase := range map[string]speculationCase{
		"other boundaries": {
			predicted: [][]change.Change{{first}, {second, third}}, logged: [][]change.Change{{first, second}, {third, deleteItem("2")}},
			expectedItems: "1a 3c", expectedEarlyCount: 3,
		},
		"nothing left to write": {
			predicted: [][]change.Change{{first, second}}, logged: [][]change.Change{{first}, {second}},
			expectedItems: "1a 2b", expectedEarlyCount: 2,
		},
		"an earlier transaction's row": {
			earlier:   []change.Change{first},
			predicted: [][]change.Change{{updateItem("1", "z")}}, logged: [][]change.Change{{updateItem("1", "z")}, {second}},
			expectedItems: "1z 2b", expectedEarlyCount: 1,
		},
		"another value": {
			predicted: [][]change.Change{{first}, {second}}, logged: [][]change.Change{{first, insertItem("2", "x")}, {third}},
			expectedApplyError: mismatch,
		},
		"a shorter transaction": {
			predicted: [][]change.Change{{first, second, third}}, logged: [][]change.Change{{first}, {second}},
			expectedApplyError: mismatch,
		},
		"a unique value that a short transaction needs": {
			predicted: [][]change.Change{{first}}, concurrent: []change.Change{insertItem("9", "a")},
			logged:        [][]change.Change{{second}, {third}},
			expectedItems: "2b 3c 9a", expectedRollback: "waits for one of its locks",
		},
		"a missing row": {
			predicted:     [][]change.Change{{second, updateItem("1", "z")}},
			logged:        [][]change.Change{{second, updateItem("1", "z")}, {third}},
			expectedItems: "2b 3c", expectedRollback: "found no row",
		},
	} {
		pgtest.Exec(t, g.options.Database.DSN, "TRUNCATE item")
		earlyCount, rollbackError, applyError := testCase.runPipeline(g)
		if testCase.expectedApplyError == "" {
			require.NoError(t, applyError, name)
		} else {
			require.ErrorContains(t, applyError, testCase.expectedApplyError, name)
		}
		if testCase.expectedRollback != "" {
			require.ErrorContains(t, rollbackError, testCase.expectedRollback, name)
		}
		require.Equal(t, testCase.expectedItems, g.readItems(), name)
		require.Equal(t, testCase.expectedEarlyCount, earlyCount, name)
	}
}

func TestCopyThatIsBeingLoadedWritesNothingEarly(t *testing.T) {
	t.Parallel()
	g := newTarget(t)
	g.options.Start.State = control.StateCopying
	require.NoError(t, apply.Run(t.Context(), g.options, func(ctx context.Context, pipeline *apply.Pipeline) error {
		preview := &fixedPreview{chunks: [][]change.Change{{insertItem("1", "a")}}}
		require.ErrorContains(t, pipeline.Speculate(ctx, preview), string(control.StateCopying))
		return nil
	}))
}
