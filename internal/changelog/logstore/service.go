// Package logstore turns the primary's replication slot into a shard's durable, mirrored change log,
// and serves it to every copy.
//
// The invariant is that a position of a generation always names the same change. Positions are a
// function of the WAL and of any earlier segment.Point, so both stores of a site assign the same
// ones provided that capture proves continuity. When it cannot, a new generation begins beyond every
// position in use.
//
// The site's own PostgreSQL is the only arbiter: the store that holds an advisory lock there is the
// leader, and a row there (the anchor) holds a Point that the slot can still continue.
//
// A transaction is served only after the synchronous standby has flushed it, so a failover cannot remove it. The leader
// continues without a mirror that is later than mirrorTimeout; until the mirror catches up, one disk holds the log's end.
package logstore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// storeState is the state that the goroutines and request handlers of a Service share.
type storeState struct {
	role changelog.Role
	// head is the last Point that followers may read.
	head segment.Point
	// isExtending is set while this store is the leader and appends the slot's transactions after head.
	isExtending bool
	// preparedAttempt is the cutover attempt whose epoch_start marker the leader is waiting for.
	preparedAttempt uint64
	// diverged is the furthest Point of a follower whose history contradicts this log.
	diverged segment.Point
	// furthestFollower is the furthest transaction after which a follower has asked to read.
	furthestFollower segment.Point
	// followedEpoch is the latest epoch in which this process has had the end of the log, as leader or mirror. Unlike
	// the store's files, it does not survive a restore.
	followedEpoch uint64

	mirrored       segment.Point // durable on the mirror
	isMirrorInSync bool
	lastError      error
}

// Service is one log store.
type Service struct {
	env             *host.Environment
	log             *segment.Log
	slotName        string
	spoolDirectory  string
	peers           []config.Node // the other store of the site, if it has one
	recoveryHandler recovery.Handler

	state     host.Watched[storeState]
	markers   markerIndex
	previews  preview.Set
	retention retention
	failovers *failoverMonitor
	// activeStream is nil unless this store reads the slot.
	activeStream atomic.Pointer[capture.Stream]
	// standbyWaitStart is nil unless a block is waiting for the synchronous standby.
	standbyWaitStart atomic.Pointer[time.Time]
}

// New recovers the node's segments and registers its endpoints and metrics.
func New(env *host.Environment, recoveryHandler recovery.Handler) (*Service, error) {
	logDirectory, err := env.CreateDirectory("log")
	if err != nil {
		return nil, err
	}
	spoolDirectory, err := env.CreateDirectory("log-spool")
	if err != nil {
		return nil, err
	}
	log, err := segment.Open(logDirectory, getSegmentSize(env.Config.Log))
	if err != nil {
		return nil, err
	}
	stores := env.Config.SelectNodes(config.RoleLogStore, env.Node.Shard, env.Node.Site)
	service := &Service{
		env: env, log: log, spoolDirectory: spoolDirectory, recoveryHandler: recoveryHandler,
		slotName: control.GetSlotName(control.SlotLog, env.GetOwnCopyIdentity()),
		peers:    slices.DeleteFunc(stores, func(node config.Node) bool { return node.Name == env.Node.Name }),
	}
	service.failovers = newFailoverMonitor(env)
	service.markers.loadRecentMarkers(log)
	service.loadAcknowledgements()
	service.state.Update(func(state *storeState) { state.role, state.head = changelog.RoleIdle, log.GetTail() })
	service.registerEndpoints()
	return service, service.registerMetrics()
}

func getSegmentSize(section config.Log) int64 {
	return segment.ChooseSegmentSize(int64(section.GetMinSizeLimit()))
}

// Run performs the store's role until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { host.RunWithRetry(ctx, s.env.Logger, "delete log segments", s.enforceRetention) })
	group.Go(func() { host.RunWithRetry(ctx, s.env.Logger, "copy missing log segments", s.refillGaps) })
	host.RunWithRetry(ctx, s.env.Logger, "capture the change log", func(ctx context.Context) error {
		err := s.runRole(ctx)
		s.state.Update(func(state *storeState) { state.role, state.lastError = changelog.RoleIdle, err })
		return err
	})
	group.Wait()
	return nil
}

func (s *Service) getState() storeState {
	state, _ := s.state.Get()
	return state
}

func (s *Service) needsSlot(state topology.State) bool {
	site := s.env.Node.Site
	isTarget := state.Cutover.Phase == topology.CutoverPreparing && state.Cutover.TargetSite == site
	return state.IsRunningAt(site) && (state.PrimarySite == site || isTarget)
}

// runRole returns nil when the topology calls for another role.
func (s *Service) runRole(ctx context.Context) (err error) {
	initial, _ := s.env.Topology.Get()
	ctx, cancel := topology.CancelUnless(ctx, s.env.Topology, func(state topology.State) bool {
		// The primary's store must not reconnect when a cutover begins, nor the target's when it commits.
		isSameAttempt := state.Cutover.Attempt == initial.Cutover.Attempt || state.PrimarySite == s.env.Node.Site
		return s.needsSlot(state) == s.needsSlot(initial) && state.Phase == initial.Phase && isSameAttempt
	})
	defer cancel()
	if s.needsSlot(initial) {
		err = s.runMirrorThenLeader(ctx)
	} else if err = s.dropUnusedSlot(ctx, initial); err == nil {
		s.state.Update(func(state *storeState) { state.head, state.lastError = s.log.GetTail(), nil })
		s.confirmStartsOutsideMigration(ctx, initial)
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *Service) runMirrorThenLeader(ctx context.Context) error {
	s.state.Update(func(state *storeState) { state.role = changelog.RoleMirror })
	mirrorCtx, stopMirror := context.WithCancel(ctx)
	var mirror sync.WaitGroup
	if len(s.peers) > 0 {
		mirror.Go(func() { host.RunWithRetry(mirrorCtx, s.env.Logger, "mirror the change log", s.mirrorLeader) })
	}
	defer mirror.Wait()
	defer stopMirror()
	observed := &lease{observe: s.failovers.observeServer}
	err := observed.acquireAndRun(ctx, s.env.GetDatabase(), func(ctx context.Context, lease *lease) error {
		stopMirror()
		mirror.Wait()
		s.state.Update(func(state *storeState) { state.role = changelog.RoleLeader })
		return (&leader{Service: s, lease: lease}).captureLog(ctx)
	})
	if s.getState().role == changelog.RoleLeader && len(s.peers) > 0 {
		// The cause may be local, such as a full disk, so the mirror gets the first chance at the lease.
		// It will continue from this store's tail, and followers need everything up to there.
		s.state.Update(func(state *storeState) {
			state.role, state.lastError, state.head = changelog.RoleIdle, err, protocol.SelectLater(state.head, s.log.GetTail())
		})
		_ = host.Sleep(ctx, 2*leasePollInterval)
	}
	return err
}

// dropUnusedSlot drops the slot unless the anchor shows that the known topology is out of date.
func (s *Service) dropUnusedSlot(ctx context.Context, known topology.State) error {
	if known.Phase == topology.PhaseIdle {
		return nil
	}
	return runWithLease(ctx, s.env.GetDatabase(), func(ctx context.Context, lease *lease) error {
		if err := s.saveLostEpochs(ctx, known); err != nil {
			return err
		}
		return lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
			stored, err := readAnchor(ctx, querier)
			if err != nil {
				return err
			}
			if stored.Attempt > known.Cutover.Attempt || stored.Epoch > known.Epoch {
				return nil
			}
			return capture.DropSlot(ctx, querier, s.slotName)
		})
	})
}
