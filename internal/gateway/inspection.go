package gateway

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// inspectionInterval is how often the sessions that may be unmovable are inspected for the status.
	inspectionInterval = 2 * time.Second
	// settingsTrialTimeout keeps a slow target from failing the rest of an inspection.
	settingsTrialTimeout = 3 * time.Second
	// maxListedSessions bounds ShardStatus.UnmovableSessions.
	maxListedSessions = 100
)

// inspectSessions finds the state that a cutover could not move. Unless isComplete, it queries only those idle
// sessions that hold an advisory lock, ran a statement that creates such state, or had some at their last inspection.
func (e *endpoint) inspectSessions(ctx context.Context, isComplete bool) error {
	current := e.route.Load()
	if e.shard.service.isPooled() || len(e.listSessions()) == 0 || current.transactions.GetStatistics().IsPaused {
		return nil
	}
	var notBefore time.Time
	if isComplete {
		notBefore = time.Now()
	}
	names, err := current.copy.ReadSettingNames(ctx, notBefore)
	if err != nil {
		return err
	}
	e.catalogSettingNames.Store(&names)
	holders, err := current.copy.ListAdvisoryLockHolders(ctx, time.Now())
	if err != nil {
		return err
	}
	return e.forEachSession(ctx, func(waitContext context.Context, client *session) error {
		if !client.needsInspection(holders, isComplete) {
			return nil
		}
		return client.claimServer(waitContext, func(attached *server) error {
			rows, err := attached.queryRows(client.ctx, moveBlockersSQL)
			if err == nil {
				_, err = client.recordMoveBlockers(attached, rows)
			}
			return err
		})
	})
}

func (s *session) needsInspection(lockHolders []uint32, isComplete bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := &s.observations
	_, isHolder := slices.BinarySearch(lockHolders, s.server.Key.ProcessID)
	return known.inspectedCount != s.transactionCount &&
		(isComplete || s.permit == nil && (isHolder || known.mayBeUnmovable || len(known.moveBlockers) > 0))
}

func (s *Service) handleInspect(ctx context.Context, request InspectRequest) (Status, error) {
	for _, served := range s.shards {
		if err := served.primary.inspectSessions(ctx, true); err != nil {
			return Status{}, err
		}
	}
	status := s.GetStatus()
	ctx, cancel := context.WithTimeout(ctx, settingsTrialTimeout)
	defer cancel()
	var tasks sync.WaitGroup
	for index, served := range s.shards {
		if served.copies[request.TargetSite] != nil {
			tasks.Go(func() {
				served.primary.describeSessions(&status.Shards[index], served.primary.findRefusedSettings(ctx, request.TargetSite))
			})
		}
	}
	tasks.Wait()
	return status, nil
}

// describeSessions sets the unmovable sessions and the custom settings of e in status. refusals holds further move blockers.
func (e *endpoint) describeSessions(status *ShardStatus, refusals map[*session]string) {
	status.UnmovableCount, status.UnmovableSessions = 0, nil
	names := map[string]bool{}
	for _, client := range e.listSessions() {
		client.runLocked(func() {
			maps.Copy(names, client.observations.settingNames)
			moveBlockers, processID := client.observations.moveBlockers, client.key.ProcessID
			if refusal := refusals[client]; refusal != "" && !slices.Contains(moveBlockers, refusal) {
				moveBlockers = append(slices.Clip(moveBlockers), refusal)
			}
			if len(moveBlockers) == 0 {
				return
			}
			if client.server != nil {
				processID = client.server.Key.ProcessID
			}
			status.UnmovableCount++
			if status.UnmovableCount <= maxListedSessions {
				status.UnmovableSessions = append(status.UnmovableSessions, UnmovableSession{
					ProcessID: processID, Role: client.profile.Value().credentials.Role,
					ApplicationName: client.applicationName, ClientAddress: client.socket.RemoteAddr().String(),
					MoveBlockers: moveBlockers,
				})
			}
		})
	}
	slices.SortFunc(status.UnmovableSessions, func(left, right UnmovableSession) int {
		return int(left.ProcessID) - int(right.ProcessID)
	})
	listed := slices.AppendSeq(slices.Clone(e.shard.service.settings.CustomSettings), maps.Keys(names))
	if catalogNames := e.catalogSettingNames.Load(); catalogNames != nil {
		listed = append(listed, *catalogNames...)
	}
	slices.Sort(listed)
	status.CustomSettings = slices.DeleteFunc(slices.Compact(listed), func(name string) bool {
		return strings.HasPrefix(name, "lagproof.")
	})
}
