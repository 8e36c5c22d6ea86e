package fence

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// planCyclicAdvance continues a CYCLE sequence in the longest run of unused values after the primary's sampledValue.
// The furthest row does not show the sequence's state, because it can belong to the previous cycle.
func (d sequenceDefinition) planCyclicAdvance(
	ctx context.Context, querier postgres.Querier, margin float64, ownValue, sampledValue int64, readsRows bool,
) (SequenceAdvance, error) {
	var base, gapStart, gapEnd int64
	err := querier.QueryRow(ctx, "SELECT * FROM lagproof.find_unused_range($1, $2, $3, $4)",
		d.OID, sampledValue, ownValue, readsRows).Scan(&base, &gapStart, &gapEnd)
	if errors.Is(err, pgx.ErrNoRows) {
		return d.planAdvanceFromSample(margin, sampledValue), nil
	} else if err != nil {
		return SequenceAdvance{}, err
	}
	if d.Increment > 0 {
		d.MaxValue = gapEnd
	} else {
		d.MinValue = gapEnd
	}
	return d.planAdvance(margin, gapStart, base), nil
}

// planAdvanceFromSample skips margin values after sampledValue, but at most half a cycle, and wraps around.
func (d sequenceDefinition) planAdvanceFromSample(margin float64, sampledValue int64) SequenceAdvance {
	first, last := d.getBounds()
	advance := d.newAdvance(margin, d.countSteps(first, last)/2)
	advance.LastValue = sampledValue + advance.Margin*d.Increment
	if remainingCount := d.countSteps(sampledValue, last); uint64(advance.Margin) > remainingCount {
		advance.LastValue = first + (advance.Margin-int64(remainingCount)-1)*d.Increment
	}
	return advance
}
