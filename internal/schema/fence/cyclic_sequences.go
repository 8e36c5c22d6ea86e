package fence

import (
	"context"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// planCyclicAdvance continues a CYCLE sequence in the longest run of unused values after the primary's sampledValue.
// The furthest row does not show the sequence's state, because it can belong to the previous cycle. The search wraps
// around only if the gap before the end of the range is negligible.
func (d sequenceDefinition) planCyclicAdvance(
	ctx context.Context, querier postgres.Querier, margin float64, ownValue, sampledValue int64,
) (SequenceAdvance, error) {
	base := sampledValue
	gapStart, gapEnd, err := d.findLongestGap(ctx, querier, base, ownValue)
	if err == nil && d.isGapNegligible(gapStart, gapEnd, sampledValue) {
		base, _ = d.getBounds()
		gapStart, gapEnd, err = d.findLongestGap(ctx, querier, base, ownValue)
	}
	if err != nil {
		return SequenceAdvance{}, err
	}
	if d.isGapNegligible(gapStart, gapEnd, sampledValue) {
		return d.planAdvanceFromSample(margin, sampledValue), nil
	}
	if d.Increment > 0 {
		d.MaxValue = gapEnd
	} else {
		d.MinValue = gapEnd
	}
	return d.planAdvance(margin, gapStart, base), nil
}

// isGapNegligible reports whether a gap has no unused value, or is shorter than 1% of the cycle and starts more than 1%
// of it after sampledValue. Rollbacks leave such gaps anywhere, so they do not show the sequence's state.
func (d sequenceDefinition) isGapNegligible(gapStart, gapEnd, sampledValue int64) bool {
	cycleLength := d.countSteps(d.getBounds())
	distance := d.countSteps(sampledValue, gapStart)
	if gapStart != sampledValue && (gapStart < sampledValue) == (d.Increment > 0) {
		distance = cycleLength - d.countSteps(gapStart, sampledValue)
	}
	gapLength := d.countSteps(gapStart, gapEnd)
	return gapLength < 2 || gapLength < cycleLength/100 && distance > cycleLength/100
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

// findLongestGap returns the two consecutive used values that are furthest apart between base and the end of the
// range. Those two limits, ownValue and the values of RowQueries count as used.
func (d sequenceDefinition) findLongestGap(
	ctx context.Context, querier postgres.Querier, base, ownValue int64,
) (gapStart, gapEnd int64, err error) {
	_, last := d.getBounds()
	queries := append([]string{"VALUES ($1::bigint), ($2::bigint), ($3::bigint)"}, d.RowQueries...)
	err = querier.QueryRow(ctx, `
		SELECT value, next_value FROM (
			SELECT value, lead(value, 1, value) OVER (ORDER BY value::numeric * $4::bigint) AS next_value
			FROM (`+strings.Join(queries, " UNION ALL ")+`) AS used (value)
			WHERE value BETWEEN least($1, $2) AND greatest($1, $2)
		) AS gap ORDER BY abs(next_value::numeric - value) DESC, value::numeric * $4 DESC LIMIT 1`,
		base, last, ownValue, d.Increment).Scan(&gapStart, &gapEnd)
	return gapStart, gapEnd, err
}
