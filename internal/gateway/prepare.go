package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	// preparedRouteLifetime is how long the connections of an aborted attempt wait for the next one.
	preparedRouteLifetime = time.Minute
	channelCheckInterval  = 100 * time.Millisecond
)

func (s *Service) handlePrepare(ctx context.Context, request PrepareRequest) (response PrepareResponse, err error) {
	err = s.prepareRoutes(ctx, request)
	for _, served := range s.shards {
		response.NeedsDrain = response.NeedsDrain || served.primary.needsDrain()
	}
	return response, err
}

func (s *Service) prepareRoutes(ctx context.Context, request PrepareRequest) error {
	state, _ := s.env.Topology.Get()
	if _, isConfigured := s.env.Config.FindSite(request.TargetSite); !isConfigured {
		return rpc.Errorf(rpc.CodeInvalid, "site %q is not in the configuration of gateway %s",
			request.TargetSite, s.env.Node.Name)
	}
	if state.IsDecided(request.Attempt) && !request.IsDryRun {
		return nil
	}
	for _, served := range s.shards {
		roles := served.primary.sumRoleHistories()
		processIDs := served.primary.route.Load().listProcessIDs(func(client *session) bool {
			return client.hasTransactionOlderThanLocked(request.MaxPause) &&
				(!client.runsLongTransactionsLocked(roles) || client.hasTransactionOlderThanLocked(MaxDrainDuration))
		})
		if request.MaxPause > 0 && len(processIDs) > 0 {
			return rpc.Errorf(rpc.CodeRefused,
				"transactions on shard %s have been open for more than %v (server process IDs %v)",
				served.name, request.MaxPause, processIDs)
		}
	}
	var tasks errgroup.Group
	for _, served := range s.shards {
		var target *route
		served.routing.Update(func(routing *routingState) {
			if !request.IsDryRun {
				routing.preparedAttempt = max(routing.preparedAttempt, request.Attempt)
			} else if routing.preparedAttempt >= request.Attempt {
				return
			}
			target, routing.preparedAt =
				served.prepareRouteLocked(routing, request.TargetSite, state.Epoch+1), time.Now()
			served.primary.recordsOpenings.Store(true)
		})
		if target == nil {
			tasks.Go(func() error { return rpc.Errorf(rpc.CodeRefused, "cutover attempt %d has begun", request.Attempt) })
			continue
		}
		tasks.Go(func() error {
			defer served.routing.Update(func(routing *routingState) { routing.preparedAt = time.Now() })
			return target.describeRefusal(served.primary.prepareTarget(ctx, target))
		})
	}
	if err := tasks.Wait(); err != nil || s.isPooled() || request.IsDryRun {
		return err
	}
	for _, served := range s.shards {
		go served.checkChannelsUntilHold(context.WithoutCancel(ctx), request.Attempt)
	}
	return nil
}

// checkChannelsUntilHold leaves to the hold only the sessions that ran a transaction shortly before it.
func (s *shard) checkChannelsUntilHold(ctx context.Context, attempt uint64) {
	ctx, cancel := context.WithTimeout(ctx, preparedRouteLifetime)
	defer cancel()
	for {
		state, _ := s.service.env.Topology.Get()
		routing, _ := s.routing.Get()
		if routing.preparedRoute == nil || routing.heldAttempt >= attempt || state.IsDecided(attempt) {
			return
		}
		_ = s.primary.forEachSession(ctx, func(waitContext context.Context, client *session) error {
			client.hasOtherChannels(waitContext, routing.preparedRoute)
			return nil
		})
		if host.Sleep(ctx, channelCheckInterval) != nil {
			return
		}
	}
}

// describeRefusal returns the error that aborts a cutover to r because of err, or nil if err is nil.
func (r *route) describeRefusal(err error) error {
	if err == nil {
		return nil
	}
	remedy := ""
	if refusal, isRefusal := errors.AsType[*upstream.LoginError](err); isRefusal && refusal.IsOverLimit() {
		remedy = "; raise max_connections there, or set gateway.pool_mode: transaction"
	} else if isRefusal {
		remedy = "; give the role the primary's pg_authid.rolpassword and pg_hba.conf rules, " +
			"and reconnect clients that logged in with an older password"
	}
	return rpc.Errorf(rpc.CodeRefused, "gateway %s cannot prepare its connections to site %s: %v%s",
		r.service.env.Node.Name, r.site, err, remedy)
}

// prepareTarget opens the connections that the clients of e will need on target.
func (e *endpoint) prepareTarget(ctx context.Context, target *route) error {
	err := target.copy.CheckLogin(ctx)
	if errors.Is(err, context.DeadlineExceeded) && len(e.listSessions()) == 0 {
		// The link is too slow for a login, and no session has to move. An unreachable gateway blocks nothing either.
		return nil
	} else if err != nil {
		return err
	}
	target.expireCatalog()
	// After this call the release of the route takes one round trip.
	_, _ = target.copy.WaitForFence(ctx, target.epoch, 0, 0)
	clients, source := e.listSessions(), e.route.Load()
	if len(clients) == 0 {
		return nil
	}
	// These reads make those of the pause cheap, and replace a source that is lost by then.
	_, sourceErr := source.copy.ReadTypes(ctx, time.Now())
	_, targetErr := target.copy.ReadTypes(ctx, time.Now())
	if err := errors.Join(sourceErr, targetErr, checkClientAccess(ctx, target, clients)); err != nil {
		return err
	}
	if e.shard.service.isPooled() {
		return target.openServersLike(ctx, source, clients)
	}
	roleNames := map[string]bool{}
	for _, client := range clients {
		roleNames[client.getRole()] = true
	}
	if err := source.copy.CheckSetConfigPrivilege(ctx, slices.Collect(maps.Keys(roleNames))); err != nil {
		return err
	}
	// The successor of a session that the previous cutover has not moved yet holds its notifications.
	if e.hasUnmovedSessions(source) {
		if err := source.waitUntilOpened(ctx); err != nil {
			return err
		}
		e.moveSessions(ctx)
	}
	if _, err := source.copy.ReadSettingNames(ctx, time.Now()); err != nil {
		return err
	}
	return e.forEachSession(ctx, func(waitContext context.Context, client *session) error {
		// An attempt that follows a timeout must spend its time on the remaining sessions.
		if client.hasCompleteSuccessor(target) {
			return nil
		}
		return client.prepareSuccessor(waitContext, target, true)
	})
}

// checkClientAccess fails if the pg_hba.conf of target would refuse the next login of one of clients.
func checkClientAccess(ctx context.Context, target *route, clients []*session) error {
	// Concurrent checks share their round trips.
	var tasks errgroup.Group
	isChecked := map[upstream.Client]bool{}
	for _, client := range clients {
		if origin := client.describeClient(client.getRole()); !isChecked[origin] {
			tasks.Go(func() error { return client.checkAccess(ctx, target, origin.Role) })
			isChecked[origin] = true
		}
	}
	return tasks.Wait()
}

// openServersLike gives the pool of r as many connections of each profile as model has, and at least one for each
// login.
func (r *route) openServersLike(ctx context.Context, model *route, clients []*session) error {
	clientCounts, missingCounts := map[profileKey]int{}, map[profileKey]int{}
	hasConnection := map[upstream.Credentials]bool{}
	origins := map[profileKey]*upstream.Origin{}
	for _, client := range clients {
		client.runLocked(func() {
			clientCounts[client.poolKey]++
			origins[client.poolKey] = &client.origin
		})
	}
	for _, original := range model.listServers() {
		key := original.getPoolKey()
		if missingCounts[key] < min(clientCounts[key], r.service.settings.PoolSize) {
			missingCounts[key]++
			hasConnection[key.Value().credentials] = true
		}
	}
	for key := range clientCounts {
		if credentials := key.Value().credentials; !hasConnection[credentials] {
			missingCounts[key], hasConnection[credentials] = 1, true
		}
	}
	for _, existing := range r.listServers() {
		missingCounts[existing.getPoolKey()]--
	}
	var tasks errgroup.Group
	for key, missingCount := range missingCounts {
		for range missingCount {
			tasks.Go(func() error {
				opened, err := r.openServer(ctx, key, origins[key], nil)
				if _, isUnmovable := errors.AsType[defaultsError](err); isUnmovable {
					// Those sessions end at their next transaction.
					return nil
				} else if err == nil {
					// This only fills caches.
					_ = opened.runQueries(ctx, fence.WarmSessionSQL)
					r.transactions.AddIdle(key, opened)
				}
				return err
			})
		}
	}
	return tasks.Wait()
}

// findPreparedRoute returns the route to which the shard's sessions may have to move, or nil.
func (s *shard) findPreparedRoute() *route {
	if routing, _ := s.routing.Get(); !s.service.isPooled() {
		return routing.preparedRoute
	}
	return nil
}

// handleMoveChannels performs step 2 of the move.
func (s *Service) handleMoveChannels(ctx context.Context, _ rpc.Empty) (rpc.Empty, error) {
	var tasks errgroup.Group
	for _, served := range s.shards {
		target := served.findPreparedRoute()
		if target == nil || len(served.primary.listSessions()) == 0 {
			continue
		}
		target.expireCatalog()
		// This saves each later read of a session a round trip.
		go served.primary.route.Load().copy.ListAdvisoryLockHolders(context.WithoutCancel(ctx), time.Now()) //nolint:errcheck // That read repeats it.
		tasks.Go(func() error {
			// Writes are paused, so all sessions share one round trip.
			return target.describeRefusal(served.primary.forEachSessionWithLimit(ctx, -1, func(waitContext context.Context, client *session) error {
				return client.prepareChannels(waitContext, target)
			}))
		})
	}
	return rpc.Empty{}, tasks.Wait()
}

// handleReplayStates starts step 3 of the move. Step 4 repeats whatever fails here.
func (s *Service) handleReplayStates(ctx context.Context, _ rpc.Empty) (rpc.Empty, error) {
	for _, served := range s.shards {
		limit := maxRemoteReplays
		if served.primary.route.Load().site == s.env.Node.Site {
			limit = maxLocalReplays
		}
		if target := served.findPreparedRoute(); target != nil {
			go served.primary.forEachSessionWithLimit(context.WithoutCancel(ctx), limit, //nolint:errcheck // See above.
				func(waitContext context.Context, client *session) error {
					return client.prepareSuccessor(waitContext, target, false)
				})
		}
	}
	return rpc.Empty{}, nil
}

// discardStaleRoute closes the connections of an attempt that was aborted and not repeated.
func (s *shard) discardStaleRoute() {
	state, _ := s.service.env.Topology.Get()
	isStale := func(routing routingState) bool {
		return routing.preparedRoute != nil && time.Since(routing.preparedAt) > preparedRouteLifetime
	}
	if routing, _ := s.routing.Get(); !isStale(routing) || !state.IsDecided(state.Cutover.Attempt) {
		return
	}
	s.routing.Update(func(routing *routingState) {
		if isStale(*routing) && !routing.preparedRoute.hasDestination(state.PrimarySite, state.Epoch) {
			routing.preparedRoute.discard()
			routing.preparedRoute = nil
			s.primary.recordsOpenings.Store(false)
		}
	})
}
