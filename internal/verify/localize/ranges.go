package localize

import (
	"context"
	"fmt"
	"math"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	// MaxListedKeys is the estimated number of differing keys of one table above which they are reported as ranges.
	MaxListedKeys = 20_000
	// maxRemainingKeys applies instead to a table that has ranges, so that their repair is not handed to the ledger halfway.
	maxRemainingKeys = 500
	// reportedRangeBits is the prefix length of those ranges.
	reportedRangeBits = 4
	// minSampledRanges is the number of differing ranges of the first level from which their keys are estimated before
	// they are listed. The estimate costs a round trip.
	minSampledRanges = 128
	// sampleSize is the number of ranges that the estimate follows on each level.
	sampleSize = 32
)

// RangeReport describes the differences of a table that has too many to list.
type RangeReport struct {
	Table  change.TableName
	Ranges []RangeCount
	// RootDifference is that of the TablePlan.
	RootDifference hashtree.Sum
	// Base is the checkpoint after which the differences began, or 0.
	Base change.Position
	// Sample has some of the differences.
	Sample []Difference
}

// RangeCount is a range that differs, with the estimated number of its differing keys.
type RangeCount struct {
	Range    hashtree.Range
	KeyCount int64
}

// summarizeRanges returns the zero value if the keys of differing are few enough to list.
func (d *descent) summarizeRanges(ctx context.Context, differing []differingRange, hasRanges bool) (RangeReport, error) {
	maxKeyCount := float64(MaxListedKeys)
	if hasRanges {
		maxKeyCount = maxRemainingKeys
	}
	if len(differing) < minSampledRanges && !hasRanges || sumRowCounts(differing) <= maxKeyCount {
		return RangeReport{}, nil
	}
	sample, keysPerRow, err := d.sampleDifferences(ctx, differing)
	if err != nil || keysPerRow*sumRowCounts(differing) <= maxKeyCount {
		return RangeReport{}, err
	}
	var rowCounts [1 << reportedRangeBits]int64
	for _, counted := range differing {
		rowCounts[hashtree.Range{}.GetChildIndex(reportedRangeBits, counted.Prefix)] += counted.rowCount
	}
	report := RangeReport{Table: d.interval.Table, Base: d.interval.Base, Sample: sample}
	for index, rowCount := range rowCounts {
		if rowCount > 0 {
			report.Ranges = append(report.Ranges, RangeCount{
				Range:    hashtree.Range{}.GetChild(reportedRangeBits, index),
				KeyCount: int64(math.Ceil(keysPerRow * float64(rowCount))),
			})
		}
	}
	return report, nil
}

// sampleDifferences lists the keys of a few small ranges under differing, and estimates the number of differing keys
// for each row of differing. Keys are hashed, so evenly spaced ranges are a random sample.
func (d *descent) sampleDifferences(
	ctx context.Context, differing []differingRange,
) (sample []Difference, keysPerRow float64, err error) {
	for keysPerRow = 1; ; {
		var batch rangeBatch
		count := min(sampleSize, len(differing))
		for index := range count {
			sampled := differing[index*len(differing)/count]
			batch.ranges, batch.rowCount = append(batch.ranges, sampled.Range), batch.rowCount+sampled.rowCount
		}
		if count == 0 {
			return nil, 0, errMalformedResponse
		}
		if batch.rowCount <= sampleSize*maxListedRows || batch.ranges[0].Bits == hashtree.MaxBits {
			collector, getDifferences := d.newCollector(d.interval, d.summary)
			collector.density.Store(new(math.Inf(1)))
			err = collector.compareKeys(ctx, &batch)
			sample = getDifferences()
			return sample, keysPerRow * float64(len(sample)) / float64(max(1, batch.rowCount)), err
		}
		if differing, err = d.findDifferingChildren(ctx, batch.ranges); err != nil {
			return nil, 0, err
		}
		keysPerRow *= sumRowCounts(differing) / float64(batch.rowCount)
	}
}

func sumRowCounts(ranges []differingRange) (total float64) {
	for _, counted := range ranges {
		total += float64(counted.rowCount)
	}
	return total
}

// ListDifferences returns every difference in ranges of table at c.Interval.Position, in the order of their key hashes,
// and the primary's summary of that table. ranges have the same length, and are about as dense in differences as a table
// with tableKeyCount of them. It calls no function of c, and may omit Columns.
func (c *Comparison) ListDifferences(
	ctx context.Context, table change.TableName, ranges []hashtree.Range, tableKeyCount int64,
) ([]Difference, *digest.TableSummary, error) {
	interval := Interval{Position: c.Interval.Position, InstanceID: c.Interval.InstanceID}
	states, err := loadTableStates(c.Index, interval)
	if err != nil {
		return nil, nil, err
	}
	summary := states[table].Current
	if summary == nil {
		return nil, nil, fmt.Errorf("%s: %w", table, digestindex.ErrTableUnavailable)
	}
	collector, getDifferences := c.newCollector(tableInterval{table, interval}, summary)
	collector.omitsColumns = true
	collector.density.Store(new(max(initialDensity, 2*float64(tableKeyCount)/float64(1+summary.Root.Count))))
	err = collector.splitRanges(ctx, ranges)
	return getDifferences(), summary, err
}
