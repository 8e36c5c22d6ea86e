package digestindex_test

import (
	"context"
	"flag"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/localize"
)

var (
	rowCountFlag      = flag.Int("localization-rows", 20_000_000, "rows of BenchmarkLocalization")
	splitRowCountFlag = flag.Int64("split-rows", 4096, "rows above which BenchmarkLocalization splits a leaf")
)

// frozenIndex is a replica that has applied nothing since position.
type frozenIndex struct {
	*digestindex.Index
	position change.Position
}

func (f frozenIndex) OpenView(change.Position) (*digestindex.View, error) {
	return f.Index.OpenView(f.position)
}

// reportCounts has what a comparison reported, as keys and as the estimates of ranges.
type reportCounts struct{ keyCount, rangeKeyCount atomic.Int64 }

// newComparison compares index with its own state at replicaPosition.
func newComparison(t testing.TB, index *digestindex.Index, replicaPosition change.Position) (*localize.Comparison, *reportCounts, *pki.Identity) {
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "a"}, hosttest.Site{Name: "b"})
	primary, replica := cluster.Environments["a-0"], cluster.Environments["b-0"]
	localize.RegisterEndpoints(replica.Server, frozenIndex{index, replicaPosition})
	counts := &reportCounts{}
	return &localize.Comparison{
		Index: index, Client: primary.Client, Replica: replica.Node,
		Plan:        func(map[change.TableName]localize.Outcome) {},
		Reserve:     func(context.Context, change.TableName) error { return nil },
		FinishTable: func(change.TableName, localize.Outcome) {},
		ChooseMethod: func(_ context.Context, plan localize.TablePlan) (localize.Method, error) {
			return localize.Method{Outcome: plan.Outcome}, nil
		},
		Report: func(_ context.Context, _ change.TableName, differences []localize.Difference) error {
			counts.keyCount.Add(int64(len(differences)))
			return nil
		},
		ReportRanges: func(_ context.Context, report localize.RangeReport) error {
			for _, reported := range report.Ranges {
				counts.rangeKeyCount.Add(reported.KeyCount)
			}
			return nil
		},
	}, counts, primary.Identity
}

func TestLocalizationNamesEachKeyThroughBreaksAndRefusesAnotherIndex(t *testing.T) {
	t.Parallel()
	index := digestindex.NewSyntheticIndex(t, 200_000, 1)
	replicaPosition, position := index.UpdateRows(0), index.UpdateRows(3000)
	index.UpdateRows(3000)
	comparison, counts, identity := newComparison(t, index.Index, replicaPosition)
	comparison.Interval = localize.Interval{Position: position, InstanceID: index.GetInstanceID()}
	require.NoError(t, comparison.Run(t.Context()))
	expectedCount := counts.keyCount.Swap(0)
	require.InDelta(t, 3000, expectedCount, 60, "some rows are chosen twice")

	var dialCount atomic.Int64
	comparison.Client = rpc.NewClient(identity, func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1)%2 == 1 {
			return nil, syscall.ECONNREFUSED
		}
		return rpc.NewDialer(nil)(ctx, network, address)
	})
	defer comparison.Client.Close()
	comparison.RetryTimeout = time.Minute
	report := comparison.Report
	comparison.Report = func(ctx context.Context, table change.TableName, differences []localize.Difference) error {
		comparison.Client.Close()
		return report(ctx, table, differences)
	}
	require.NoError(t, comparison.Run(t.Context()))
	require.Equal(t, expectedCount, counts.keyCount.Load())
	require.Greater(t, dialCount.Load(), int64(3))

	comparison.Interval.InstanceID++
	require.ErrorContains(t, comparison.Run(t.Context()), "another digest index")
}

// BenchmarkLocalization runs both copies in this process. Two seconds of the peak rate follow the compared checkpoint. Run
// it with -benchtime 1x.
func BenchmarkLocalization(b *testing.B) {
	const sparseCount, denseCount, laterCount = 15_000, 1_000_000, 240_000
	index := digestindex.NewSyntheticIndex(b, *rowCountFlag, *splitRowCountFlag)
	base := index.UpdateRows(0)
	comparison, counts, _ := newComparison(b, index.Index, base)
	runCase := func(name string, interval localize.Interval, count *atomic.Int64, expectedCount int, tolerance float64) {
		b.Run(name, func(b *testing.B) {
			count.Store(0)
			comparison.Interval = interval
			comparison.Interval.InstanceID = index.GetInstanceID()
			require.NoError(b, comparison.Run(b.Context()))
			require.InEpsilon(b, expectedCount, count.Load(), tolerance)
			b.ReportMetric(float64(count.Load()), "reported-keys")
			b.ReportMetric(float64(index.GetDiskUsage()>>20), "index-MiB")
		})
	}
	position := index.UpdateRows(sparseCount)
	index.UpdateRows(laterCount)
	runCase("sparse_with_base", localize.Interval{Base: base, Position: position}, &counts.keyCount, sparseCount, 0.01)
	runCase("sparse_without_base", localize.Interval{Position: position}, &counts.keyCount, sparseCount, 0.01)
	position = index.UpdateRows(denseCount - sparseCount - laterCount)
	runCase("dense_with_base", localize.Interval{Base: base, Position: position}, &counts.rangeKeyCount, denseCount, 0.4)
	runCase("dense_without_base", localize.Interval{Position: position}, &counts.rangeKeyCount, denseCount, 0.4)
}
