package hasher

import (
	"context"
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/logstore"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// recordedGapEndpoint returns, on a log store without an agent, the gap with the given bounds if it has read that, or nil.
const recordedGapEndpoint rpc.Endpoint[gapBounds, *walscan.Gap] = "/hasher/recorded-gap"

const (
	gapPollInterval = time.Second
	// recordDelay keeps a second read of the WAL from competing with that of an agent that is present.
	recordDelay = time.Second
	// recordedGapTimeout bounds the transfer of a gap within the site.
	recordedGapTimeout  = 30 * time.Second
	maxRecordedGapCount = 2
)

// gapBounds are the last transaction before a gap of the log, and the commit of the first after it.
type gapBounds struct {
	Last change.Cursor `json:"last"`
	End  change.LSN    `json:"end"`
}

type recordedGap struct {
	bounds gapBounds
	gap    *walscan.Gap
}

// GapRecorder runs on a log store without an agent. It reads the WAL of each gap of the log and keeps the result in memory,
// because the server can remove that WAL before the site's agent returns.
type GapRecorder struct {
	env       *host.Environment
	store     *logstore.Service
	logClient *changelog.Client
	// generation follows the last gap that was read.
	generation uint64
	// gaps has the newest first. The slice is never modified.
	gaps host.Watched[[]recordedGap]
}

// NewGapRecorder returns the service for the node of store.
func NewGapRecorder(env *host.Environment, store *logstore.Service) (*GapRecorder, error) {
	recorder := &GapRecorder{env: env, store: store, logClient: changelog.NewClient(env)}
	recordedGapEndpoint.Handle(env.Server, recorder.findGap)
	return recorder, nil
}

// Run returns when ctx ends.
func (r *GapRecorder) Run(ctx context.Context) error {
	host.RunWithRetry(ctx, r.env.Logger, "read the WAL of a gap", func(ctx context.Context) error {
		if err := r.recordLastGap(ctx); err != nil {
			return err
		}
		return host.Sleep(ctx, gapPollInterval)
	})
	return nil
}

func (r *GapRecorder) recordLastGap(ctx context.Context) error {
	last, next, isFound := r.store.FindLastGap()
	state, _ := r.env.Topology.Get()
	if !isFound || next.Generation == r.generation || last.Cursor.XID == 0 || last.Epoch != state.Epoch ||
		state.PrimarySite != r.env.Node.Site {
		return nil
	}
	first, err := readFirstFragment(ctx, r.logClient, next.Generation, next.After)
	if err == nil {
		err = host.Sleep(ctx, recordDelay)
	}
	if err != nil {
		return err
	}
	bounds := gapBounds{Last: last.Cursor, End: first.CommitLSN}
	gap, err := r.scanGap(ctx, bounds)
	if err == nil || errors.Is(err, walscan.ErrUnavailable) {
		r.generation = next.Generation
	}
	if gap != nil {
		r.env.Logger.Info("read the WAL of a gap of the log", "generation", next.Generation, "is_wal_complete", gap.IsComplete())
		r.gaps.Update(func(gaps *[]recordedGap) {
			*gaps = append([]recordedGap{{bounds, gap}}, (*gaps)[:min(len(*gaps), maxRecordedGapCount-1)]...)
		})
	}
	return err
}

// scanGap returns nil unless the server has the WAL from bounds.Last on. A log store has no horizon, so it starts ever earlier
// until it has the first write of each transaction, or the oldest WAL.
func (r *GapRecorder) scanGap(ctx context.Context, bounds gapBounds) (*walscan.Gap, error) {
	server, err := walscan.Open(ctx, r.env.GetDatabase())
	if err != nil {
		return nil, err
	}
	oldestLSN, err := server.FindOldestSegment(ctx, 0)
	// Only the start of a segment is known not to be the padding after a switch.
	segmentStart := bounds.Last.CommitLSN - bounds.Last.CommitLSN%server.GetSegmentSize()
	for distance := server.GetSegmentSize(); err == nil; distance *= 4 {
		horizon := walscan.Horizon{WALStart: segmentStart - min(distance, segmentStart)}
		var gap *walscan.Gap
		hasLast := false
		gap, err = server.ScanGap(ctx, horizon, bounds.Last.CommitLSN+1, bounds.End, func(commit walscan.Commit) {
			hasLast = hasLast || commit.LSN == bounds.Last.CommitLSN && commit.XID == bounds.Last.XID
		})
		if err != nil || !hasLast {
			break
		} else if gap.IsComplete() || horizon.WALStart <= oldestLSN {
			return gap, nil
		}
	}
	return nil, err
}

func (r *GapRecorder) findGap(_ context.Context, bounds gapBounds) (*walscan.Gap, error) {
	gaps, _ := r.gaps.Get()
	for _, recorded := range gaps {
		if recorded.bounds == bounds {
			return recorded.gap, nil
		}
	}
	return nil, nil
}

// fetchRecordedGap returns the complete gap with bounds that a log store of the site has read, or nil.
func (s *Service) fetchRecordedGap(ctx context.Context, bounds gapBounds) *walscan.Gap {
	ctx, cancel := context.WithTimeout(ctx, recordedGapTimeout)
	defer cancel()
	for _, store := range s.env.Config.SelectNodes(config.RoleLogStore, s.env.Node.Shard, s.env.Node.Site) {
		if !store.HasRole(config.RoleAgent) {
			// Without an answer the rows are unproven.
			if gap, _ := recordedGapEndpoint.Call(ctx, s.env.Client, store, bounds); gap != nil && gap.IsComplete() {
				return gap
			}
		}
	}
	return nil
}
