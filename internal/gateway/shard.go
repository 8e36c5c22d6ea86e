package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway/coalesce"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	// maintenanceInterval is how often servers in use are checked and queue timeouts are applied.
	maintenanceInterval = time.Second
	// promotionCheckInterval is how often the standbys of a server in use are asked whether they were promoted.
	promotionCheckInterval = 250 * time.Millisecond
	// serverIdleTimeout is the minimum time for which an unused server connection stays open.
	serverIdleTimeout = time.Minute
	maxPooledLogins   = 8
)

type endpointKind string

const (
	primaryEndpoint endpointKind = "primary"
	readEndpoint    endpointKind = "read"
)

// endpoint is what a client connects to. Only the route of a primary endpoint ever changes.
type endpoint struct {
	kind             endpointKind
	shard            *shard
	route            atomic.Pointer[route]
	transactionCount prometheus.Counter
	// loginSlots also bounds the connections that the logins of pooled sessions add to those of the pool.
	loginSlots loginSlots
	// catalogSettingNames is the latest result of ReadSettingNames, for the status.
	catalogSettingNames atomic.Pointer[[]string]
	// functionEffects is never nil.
	functionEffects atomic.Pointer[upstream.FunctionEffects]
	// unreachableSince belongs to endUnansweredSessions.
	unreachableSince time.Time

	// drain is nil outside the first stage of a hold.
	drain atomic.Pointer[drain]
	// recordsOpenings is set while a route is prepared.
	recordsOpenings atomic.Bool

	mutex sync.Mutex
	// sessions holds those that have logged in.
	sessions       map[*session]bool
	endedHistories roleHistories
	blockers       holdBlockers
}

// shard holds the endpoints of one shard.
type shard struct {
	service  *Service
	name     string
	database string
	// copies is keyed by site.
	copies        map[string]*upstream.Copy
	primary       *endpoint
	read          *endpoint
	writeBarriers coalesce.Query[change.Position]
	// hasUsedLeases is set by each response with rows, and cleared by renewStandbyLeases.
	hasUsedLeases atomic.Bool
	// loggedPosition is a position that this site's log reached while the site was the primary.
	loggedPosition atomic.Uint64

	// routing's lock also serializes every change to the primary endpoint's route and to its pause state.
	routing host.Watched[routingState]
}

func newShard(service *Service, shardConfig config.Shard) (*shard, error) {
	created := &shard{
		service: service, name: shardConfig.Name, database: shardConfig.Database, copies: map[string]*upstream.Copy{},
	}
	isMigrationRunning := func() bool {
		state, _ := service.env.Topology.Get()
		return state.Phase == topology.PhaseRunning
	}
	for site, dsn := range shardConfig.Copies {
		var err error
		identity := service.env.GetCopyIdentity(shardConfig.Name, site)
		created.copies[site], err = upstream.NewCopy(dsn, service.env.Dial, identity, isMigrationRunning,
			created.findLatestEpoch)
		if err != nil {
			return nil, fmt.Errorf("shard %s at site %s: %w", shardConfig.Name, site, err)
		}
	}
	// The first route stays paused until followTopology confirms or replaces it.
	created.primary = created.newEndpoint(primaryEndpoint)
	created.read = created.newEndpoint(readEndpoint)
	created.read.route.Load().setPaused(false)
	return created, nil
}

func (s *shard) newEndpoint(kind endpointKind) *endpoint {
	created := &endpoint{
		kind: kind, shard: s, sessions: map[*session]bool{}, loginSlots: loginSlots{freeCount: maxSessionLogins},
		endedHistories: roleHistories{},
	}
	if s.service.isPooled() {
		created.loginSlots.freeCount = maxPooledLogins
	}
	created.route.Store(newReadOnlyRoute(s, s.service.env.Node.Site))
	created.functionEffects.Store(&upstream.FunctionEffects{})
	created.transactionCount = s.service.metrics.registerEndpoint(created)
	return created
}

func (s *shard) run(ctx context.Context) {
	var tasks sync.WaitGroup
	runEvery := func(interval time.Duration, action func()) {
		tasks.Go(func() {
			for host.Sleep(ctx, interval) == nil {
				action()
			}
		})
	}
	for _, target := range []*endpoint{s.primary, s.read} {
		runEvery(maintenanceInterval, func() {
			if current := target.route.Load().copy; current.IsInUse() {
				// GetStatus reports the error.
				_ = current.Check(ctx)
			}
		})
		// A copy without clients keeps its monitor, whose server the next login would use.
		runEvery(promotionCheckInterval, func() { target.route.Load().copy.CheckOtherHosts(ctx) })
		runEvery(maintenanceInterval, func() {
			for _, client := range target.listSessions() {
				client.terminateIfAbandoned()
				client.finishIdlePreparation()
				client.terminateIfUnproven()
			}
		})
		runEvery(maintenanceInterval, func() { s.askPeersForPromotion(ctx, target.route.Load()) })
		runEvery(inspectionInterval, func() {
			if len(target.listSessions()) > 0 {
				target.refreshFunctionEffects(ctx, 0)
			}
		})
		if s.service.isPooled() {
			runEvery(loginCheckInterval, func() { target.endRevokedSessions(ctx) })
		}
	}
	runEvery(maintenanceInterval, func() { s.forEachRoute((*route).expireRequests) })
	runEvery(maintenanceInterval, func() { s.primary.moveSessions(ctx) })
	runEvery(maintenanceInterval, s.discardStaleRoute)
	runEvery(maintenanceInterval, s.primary.endUnansweredSessions)
	// The status shows an unreachable server.
	runEvery(inspectionInterval, func() { _ = s.primary.inspectSessions(ctx, false) })
	runEvery(maintenanceInterval, func() {
		if current := s.primary.route.Load(); current.copy.IsInUse() {
			// GetStatus reports the error.
			_, _ = s.checkFence(ctx, current)
		}
	})
	runEvery(promotionCheckInterval, func() { s.endLeaseAtDisconnection(ctx) })
	runEvery(serverIdleTimeout, func() { s.forEachRoute((*route).closeUnusedServers) })
	tasks.Go(func() { s.watchReadConsistency(ctx) })
	tasks.Go(func() { s.renewStandbyLeases(ctx) })
	for _, siteCopy := range s.copies {
		tasks.Go(func() { s.renewCatalogLease(ctx, siteCopy) })
	}
	host.RunWithRetry(ctx, s.service.env.Logger.With("shard", s.name), "route gateway clients", s.followTopology)
	tasks.Wait()
	s.forEachRoute((*route).close)
	for _, siteCopy := range s.copies {
		siteCopy.Close()
	}
}

func (s *shard) forEachRoute(visit func(*route)) {
	visit(s.primary.route.Load())
	visit(s.read.route.Load())
	if routing, _ := s.routing.Get(); routing.preparedRoute != nil {
		visit(routing.preparedRoute)
	}
}

// endUnansweredSessions ends the sessions that have awaited a response for gateway.queue_timeout, if the fence has been
// unreadable for that long too.
func (e *endpoint) endUnansweredSessions() {
	current, timeout := e.route.Load(), e.shard.service.settings.QueueTimeout
	if current.fence.hasLease() || current.copy.GetLastError() == nil {
		e.unreachableSince = time.Time{}
		return
	}
	if e.unreachableSince = cmp.Or(e.unreachableSince, time.Now()); time.Since(e.unreachableSince) < timeout {
		return
	}
	for _, client := range e.listSessions() {
		client.runLocked(func() {
			if client.permit != nil && !client.machine.Requests.IsEmpty() && time.Since(client.batchStartTime) >= timeout {
				client.terminateLocked(errServerLost)
			}
		})
	}
}

func (e *endpoint) listSessions() []*session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Keys(e.sessions))
}

func (e *endpoint) setLoggedIn(client *session, isLoggedIn bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.sessions, client)
	if isLoggedIn {
		e.sessions[client] = true
	}
}

func (e *endpoint) getStatus() ShardStatus {
	current := e.route.Load()
	statistics := current.transactions.GetStatistics()
	status := ShardStatus{
		Name: e.shard.name, Site: current.site, Epoch: current.epoch, IsHeld: statistics.IsPaused,
		ActiveCount: statistics.ActiveCount, WaitingCount: statistics.WaitingCount,
	}
	e.describeSessions(&status, nil)
	for _, connection := range current.listServers() {
		status.ServerProcessIDs = append(status.ServerProcessIDs, connection.Key.ProcessID)
	}
	roles := e.sumRoleHistories()
	status.LongRunningProcessIDs = current.listProcessIDs(func(client *session) bool {
		return client.runsLongTransactionsLocked(roles)
	})
	if err := current.copy.GetLastError(); err != nil {
		status.LastError = err.Error()
	}
	return status
}
