package localize

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
)

// maxConcurrentTables also bounds the batches of keys that a comparison holds in memory.
const maxConcurrentTables = 16

// Comparison localizes the differences between the local copy, which is the primary, and one replica.
type Comparison struct {
	Index    Index
	Client   *rpc.Client
	Replica  config.Node
	Interval Interval
	// RetryTimeout is how long a call is repeated while the replica is unreachable.
	RetryTimeout time.Duration
	// RangeTables have differences that were last reported as ranges. They are compared even with OutcomeUnchanged.
	RangeTables map[change.TableName]bool
	// Plan receives the outcomes other than OutcomeEqual before any other call.
	Plan func(map[change.TableName]Outcome)
	// ChooseMethod is called for each table for which NeedsDescent is true, and may block.
	ChooseMethod func(context.Context, TablePlan) (Method, error)
	// Report receives differences of one table, from several goroutines, in no particular order and possibly twice.
	Report func(context.Context, change.TableName, []Difference) error
	// ReportRanges replaces every Report of a table.
	ReportRanges func(context.Context, RangeReport) error
	// Reserve is called before the comparison of a table uses much memory, and may block.
	Reserve func(context.Context, change.TableName) error
	// FinishTable follows the last report of each table that ChooseMethod received, with the outcome of its Method.
	FinishTable func(change.TableName, Outcome)
}

// TablePlan describes a table whose roots differ.
type TablePlan struct {
	Primary *digest.TableSummary
	Outcome Outcome
	// RootDifference is the primary's root minus the replica's.
	RootDifference hashtree.Sum
}

// Method says how to compare one table.
type Method struct {
	// Outcome is that of the TablePlan, or OutcomeFull to ignore the base, or OutcomeUnchanged to skip the table.
	Outcome Outcome
	// NeedsKeys prevents a RangeReport, however many keys differ.
	NeedsKeys bool
	// HasRanges is true if the last report was a RangeReport.
	HasRanges bool
}

// NeedsDescent reports whether the table has differences to report, given the outcome that Plan received for it.
func (c *Comparison) NeedsDescent(table change.TableName, outcome Outcome) bool {
	return outcome.hasChanges() || outcome == OutcomeUnchanged && c.RangeTables[table]
}

// Run reports the outcomes and the differences.
func (c *Comparison) Run(ctx context.Context) error {
	states, err := loadTableStates(c.Index, c.Interval)
	if err != nil {
		return err
	}
	responses, err := callReplica(ctx, c, tablesEndpoint, tablesRequest{Interval: c.Interval, Tables: states})
	if err != nil {
		return err
	}
	outcomes := map[change.TableName]Outcome{}
	for name, response := range responses {
		outcomes[name] = response.Outcome
	}
	c.Plan(outcomes)
	group, ctx := errgroup.WithContext(ctx)
	exchanges := semaphore.NewWeighted(maxConcurrentTables)
	group.SetLimit(maxConcurrentTables + len(c.RangeTables))
	for name, response := range responses {
		if c.NeedsDescent(name, response.Outcome) {
			group.Go(func() error { return c.compareTable(ctx, states[name].Current, response, exchanges) })
		}
	}
	return group.Wait()
}

func (c *Comparison) compareTable(
	ctx context.Context, summary *digest.TableSummary, response tableResponse, exchanges *semaphore.Weighted,
) error {
	rootDifference := summary.Root.Subtract(response.Root)
	method, err := c.ChooseMethod(ctx, TablePlan{Primary: summary, Outcome: response.Outcome, RootDifference: rootDifference})
	if err != nil {
		return err
	}
	if !method.Outcome.hasChanges() {
		c.FinishTable(summary.Name, method.Outcome)
		return nil
	}
	tableDescent := c.newDescent(getTableInterval(summary.Name, c.Interval, method.Outcome), summary, exchanges)
	root := []hashtree.Range{{}}
	var differing []differingRange
	if method.Outcome == response.Outcome {
		differing, err = tableDescent.compareChildren(root, [][]rangeChange{response.Children})
	} else {
		differing, err = tableDescent.findDifferingChildren(ctx, root)
	}
	var report RangeReport
	if err == nil && !method.NeedsKeys {
		report, err = tableDescent.summarizeRanges(ctx, differing, method.HasRanges)
	}
	switch {
	case err != nil:
	case len(report.Ranges) > 0:
		report.RootDifference = rootDifference
		err = c.ReportRanges(ctx, report)
	default:
		err = tableDescent.descend(ctx, differing)
	}
	if err == nil {
		c.FinishTable(summary.Name, method.Outcome)
	}
	return err
}

// retryCall repeats call after a network failure, so that a break of the link costs one request.
func (c *Comparison) retryCall(ctx context.Context, call func() error) error {
	backoff := host.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	for endTime := time.Now().Add(c.RetryTimeout); ; {
		if err := call(); err == nil || rpc.GetCode(err) != "" || !time.Now().Before(endTime) || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

func callReplica[Request, Response any](
	ctx context.Context, c *Comparison, endpoint rpc.Endpoint[Request, Response], request Request,
) (response Response, err error) {
	err = c.retryCall(ctx, func() error {
		response, err = endpoint.Call(ctx, c.Client, c.Replica, request)
		return err
	})
	return response, err
}
