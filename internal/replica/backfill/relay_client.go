package backfill

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	reportInterval = 500 * time.Millisecond
	leaseDuration  = 3 * time.Second
	// bypassDuration is how long a target calls the donor directly after the relay has failed.
	bypassDuration = 10 * time.Second
)

// chunkSource plans and reads chunks through the relay if there are several targets and the relay works,
// and otherwise on the donor.
type chunkSource struct {
	env          *host.Environment
	donor, relay config.Node
	hasRelay     bool

	mutex       sync.Mutex
	report      memberReport
	bypassUntil time.Time
}

// newChunkSource chooses the agent of the first target site as the relay.
func newChunkSource(env *host.Environment) *chunkSource {
	s := &chunkSource{
		env: env, donor: findDonor(env), report: memberReport{Site: env.Node.Site, Sequence: time.Now().UnixNano()},
	}
	state, _ := env.Topology.Get()
	targets := slices.DeleteFunc(slices.Clone(state.Sites), func(site string) bool { return site == state.PrimarySite })
	if len(targets) > 1 {
		s.relay, s.hasRelay = env.Config.FindAgent(env.Node.Shard, targets[0])
	}
	return s
}

// renewLease keeps this target a member of the relay until ctx ends.
func (s *chunkSource) renewLease(ctx context.Context) {
	for s.hasRelay && ctx.Err() == nil {
		report, _ := s.prepareCall()
		_, err := relayReportEndpoint.Call(ctx, s.env.Client, s.relay, report)
		_ = s.recordResult(ctx, err)
		_ = host.Sleep(ctx, reportInterval)
	}
}

// beginChunk announces that id will be requested, and that no earlier unannounced chunk will.
func (s *chunkSource) beginChunk(id chunkID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.Cursor, s.report.Pending, s.report.IsCursorAtEnd = id, append(s.report.Pending, id), false
}

// endSchedule announces that only the pending chunks will be requested.
func (s *chunkSource) endSchedule() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.IsCursorAtEnd = true
}

func (s *chunkSource) endChunk(id chunkID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.Pending = slices.DeleteFunc(s.report.Pending, func(pending chunkID) bool { return pending == id })
}

func (s *chunkSource) prepareCall() (report memberReport, usesRelay bool) {
	state, _ := s.env.Topology.Get()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.Sequence++
	report, usesRelay = s.report, s.hasRelay && time.Now().After(s.bypassUntil)
	report.Pending, report.IsIdle = slices.Clone(report.Pending), !usesRelay || state.Controls.IsPaused
	return report, usesRelay
}

// recordResult starts a bypass if err came from the relay and not from the donor or the caller. It returns err.
func (s *chunkSource) recordResult(ctx context.Context, err error) error {
	code := rpc.GetCode(err)
	if err != nil && ctx.Err() == nil && !errors.Is(err, io.ErrClosedPipe) && (code == "" || code == codeRelayFailed) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.bypassUntil = time.Now().Add(bypassDuration)
	}
	return err
}

func (s *chunkSource) planChunks(ctx context.Context, request planRequest) ([]snapshot.Range, error) {
	if _, usesRelay := s.prepareCall(); !usesRelay {
		return planEndpoint.Call(ctx, s.env.Client, s.donor, request)
	}
	ranges, err := relayPlanEndpoint.Call(ctx, s.env.Client, s.relay, request)
	return ranges, s.recordResult(ctx, err)
}

func (s *chunkSource) readRows(ctx context.Context, request readRequest, receive func(message []byte) error) error {
	report, usesRelay := s.prepareCall()
	if !usesRelay || !request.isShareable() {
		return readEndpoint.Receive(ctx, s.env.Client, s.donor, request, receive)
	}
	return s.recordResult(ctx, relayReadEndpoint.Receive(ctx, s.env.Client, s.relay,
		relayReadRequest{Read: request, Report: report}, receive))
}
