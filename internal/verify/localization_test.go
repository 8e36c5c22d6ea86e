package verify

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/internal/verify/localize"
)

// reportRow reports the only changed key of table.
func reportRow(ctx context.Context, comparison *localize.Comparison, table change.TableName, isDifferent bool) error {
	difference := localize.Difference{
		Table: table, KeyColumns: []string{"id"}, Key: change.AppendTuple(nil, change.NewText("1")),
	}
	if isDifferent {
		difference.Replica.Sum = hashtree.Sum{Low: 1, Count: 1}
	}
	defer comparison.FinishTable(table, localize.OutcomeIncremental)
	return comparison.Report(ctx, table, []localize.Difference{difference})
}

func TestUnfinishedTableDoesNotDelayOtherTables(t *testing.T) {
	t.Parallel()
	verifier := newTestVerifier(t)
	history, _, err := ledger.Open(t.Context(), t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	verifier.service.ledger, verifier.service.metrics = history, newMetrics(prometheus.NewRegistry(), nil)

	// The table event does not finish at position 1. The table invoice differs at position 2, is equal from 3, and
	// differs again at lastPosition, when every slot is taken. The row of event ceases to differ there.
	const lastPosition = maxConcurrentLocalizations + 1
	event, invoice := change.TableName{Schema: "public", Table: "event"}, change.TableName{Schema: "public", Table: "invoice"}
	finishEvent := make(chan struct{})
	runComparison := func(comparison *localize.Comparison, ctx context.Context) error {
		position := comparison.Interval.Position
		outcomes := map[change.TableName]localize.Outcome{event: localize.OutcomeUnchanged}
		if position == 1 || position == lastPosition {
			outcomes[event] = localize.OutcomeIncremental
		}
		if position == 2 || position == lastPosition {
			outcomes[invoice] = localize.OutcomeIncremental
		}
		comparison.Plan(outcomes)
		var err error
		if position == 1 {
			err = waitUntilClosed(ctx, finishEvent)
		}
		for table, outcome := range outcomes {
			if outcome == localize.OutcomeIncremental {
				err = errors.Join(err, reportRow(ctx, comparison, table, table == invoice || position == 1))
			}
		}
		return err
	}
	queue := make(chan *checkpointPair)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		comparer := &replicaComparer{verifier: verifier, agent: config.Node{Site: "replica"}}
		_ = comparer.scheduleLocalizations(ctx, ledger.Cursor{}, queue, runComparison)
	}()
	defer func() {
		cancel()
		<-stopped
		require.NoError(t, history.Close())
	}()
	for position := change.Position(1); position <= lastPosition; position++ {
		primary := digest.Checkpoint{Position: position, IsComplete: true, IsConsistent: true}
		pair := &checkpointPair{primary: primary, replica: primary, comparedAt: time.Now()}
		pair.replica.Root.Low = uint64(position)
		if position == lastPosition {
			pair.comparedAt = pair.comparedAt.Add(-maxLocalizationBacklog)
		}
		queue <- pair
	}
	waitForMismatches := func(table change.TableName, expected string) {
		require.Eventually(t, func() bool {
			mismatches, _ := history.ListMismatches(ledger.Filter{Table: table.String()})
			var periods string
			for _, mismatch := range mismatches {
				periods += fmt.Sprintf("[%d,%d)", mismatch.Position, mismatch.EndPosition)
			}
			return periods == expected
		}, time.Minute, 10*time.Millisecond, "table %s lacks the mismatches %s", table, expected)
	}

	invoicePeriods := fmt.Sprintf("[2,3)[%d,0)", lastPosition)
	waitForMismatches(invoice, invoicePeriods)
	cursor, err := history.GetCursor("replica")
	require.NoError(t, err)
	require.Equal(t, ledger.Cursor{UncertainPosition: lastPosition}, cursor)

	close(finishEvent)
	_, err = verifier.progress.WaitUntil(ctx, func(current progress) bool {
		return current.copies["replica"].cursor.Position == lastPosition
	})
	require.NoError(t, err)
	waitForMismatches(event, fmt.Sprintf("[1,%d)", lastPosition))
	waitForMismatches(invoice, invoicePeriods)
	cursor, err = history.GetCursor("replica")
	require.NoError(t, err)
	require.Zero(t, cursor.UncertainPosition)
}
