package gateway

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// progressPollInterval is the delay between observations while a read waits for the copy.
const progressPollInterval = 5 * time.Millisecond

// readRequirement is what a session demands of a read endpoint.
type readRequirement struct {
	maxStaleness time.Duration
	minPosition  change.Position
}

func (s *session) getReadRequirement() (readRequirement, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requirement := readRequirement{maxStaleness: s.service.settings.MaxStaleness}
	if text := s.settings.values[maxStalenessSetting]; text != "" {
		var err error
		if requirement.maxStaleness, err = time.ParseDuration(text); err != nil {
			return requirement, newFatalError(pgerrcode.InvalidParameterValue,
				"%s is %q; expected a duration such as '2s'", maxStalenessSetting, text)
		}
	}
	if text := s.settings.values[minPositionSetting]; text != "" {
		position, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return requirement, newFatalError(pgerrcode.InvalidParameterValue,
				"%s is %q; expected a non-negative integer", minPositionSetting, text)
		}
		requirement.minPosition = change.Position(position)
	}
	return requirement, nil
}

// waitUntilReadable waits up to gateway.read_timeout for the copy to satisfy the session's requirement.
func (s *session) waitUntilReadable(current *route) error {
	requirement, err := s.getReadRequirement()
	if err != nil {
		return err
	}
	startTime := time.Now()
	for maxAge := control.StateMaxAge; ; maxAge = 0 {
		oldest := time.Now().Add(-maxAge)
		if current.copy.GetProgress().ObservedAt.Before(oldest) {
			s.socket.Detach()
		}
		progress, err := current.copy.ReadProgress(s.ctx, oldest)
		if err != nil {
			return err
		}
		if err := s.endpoint.shard.checkConsistency(progress); err != nil && !progress.IsLocked {
			if progress.ObservedAt.Before(startTime) {
				continue
			}
			return err
		}
		if progress.State == control.StatePrimary && !s.endpoint.shard.hasLogged(requirement.minPosition) {
			s.socket.Detach()
			s.endpoint.shard.refreshLoggedPosition(s.ctx, startTime.Add(s.service.settings.ReadTimeout))
		}
		shortfall := s.endpoint.shard.describeShortfall(progress, requirement)
		if shortfall == "" {
			s.runLocked(func() { s.admittedResyncCount = progress.ResyncCount })
			return nil
		}
		if time.Since(startTime) > s.service.settings.ReadTimeout {
			return newStatementError(pgerrcode.CannotConnectNow, "the copy at site %s %s", current.site, shortfall)
		}
		if err := s.sleepInterruptibly(progressPollInterval); err != nil {
			return err
		}
	}
}

// checkConsistency returns an error unless this site's copy is a prefix of the log.
func (s *shard) checkConsistency(progress *upstream.Progress) error {
	if progress.State == control.StateStreaming || progress.State == control.StatePrimary {
		return nil
	}
	site, condition := s.service.env.Node.Site, string(progress.State)
	if progress.State == "" {
		if state, _ := s.service.env.Topology.Get(); state.PrimarySite == site {
			return nil
		}
		condition = "not started"
	}
	return newStatementError(pgerrcode.CannotConnectNow,
		"the copy at site %s is not consistent (%s) and serves no reads", site, condition)
}

// hasLogged reports whether this site's log is known to have reached position, or no migration runs.
func (s *shard) hasLogged(position change.Position) bool {
	if uint64(position) <= s.loggedPosition.Load() {
		return true
	}
	state, _ := s.service.env.Topology.Get()
	return state.Phase != topology.PhaseRunning
}

// refreshLoggedPosition changes nothing unless this site is the primary, and its log answers before deadline.
func (s *shard) refreshLoggedPosition(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	env := s.service.env
	head, err := changelog.NewShardClient(env, s.name).GetHead(ctx)
	if state, _ := env.Topology.Get(); err == nil && state.PrimarySite == env.Node.Site {
		s.loggedPosition.Store(uint64(head.Position))
	}
}

// describeShortfall says why a consistent copy is not recent enough, or returns "".
func (s *shard) describeShortfall(progress *upstream.Progress, requirement readRequirement) string {
	if progress.IsLocked {
		return "is applying a schema change or TRUNCATE, which can wait for its other readers"
	}
	if progress.State != control.StateStreaming {
		// A primary has every write, unless a cutover or a promotion that it has not seen has already replaced it.
		primary := s.primary.route.Load()
		if primary.site != s.service.env.Node.Site || primary.transactions.GetStatistics().IsPaused {
			return "is in the middle of a cutover"
		}
		if !s.hasLogged(requirement.minPosition) {
			return fmt.Sprintf("has not logged %s = %d; another site may have become the primary",
				minPositionSetting, requirement.minPosition)
		}
		return ""
	}
	if progress.AppliedPosition < requirement.minPosition {
		return fmt.Sprintf("is at position %d, below %s = %d",
			progress.AppliedPosition, minPositionSetting, requirement.minPosition)
	}
	if progress.CommitTime.IsZero() {
		return "has not yet applied a transaction of the primary"
	}
	// The first term compares two machines' clocks. The second is monotonic, and detects a stopped stream
	// whatever the clocks say.
	staleness := max(time.Since(progress.CommitTime), time.Since(progress.AdvancedAt))
	if staleness > requirement.maxStaleness {
		return fmt.Sprintf("is %v behind the primary, above %s = %v",
			staleness.Round(time.Millisecond), maxStalenessSetting, requirement.maxStaleness)
	}
	return ""
}

// confirmReadLocked returns an error unless the copy has been consistent from the admission of the open transaction
// until now, when the server has produced the collected responses. It relies on no clock, so it holds however long
// the gateway or the request was delayed. The server's handler calls it.
func (s *session) confirmReadLocked() error {
	source := s.server
	var count int64
	err := s.runConfirmationLocked(func() (err error) {
		count, err = source.ReadResyncCount(s.ctx)
		return err
	})
	switch {
	case err != nil:
		s.service.env.Logger.Warn("cannot confirm that a read was consistent", "error", err)
		return newFatalError(pgerrcode.CannotConnectNow,
			"cannot confirm that the copy at site %s is still consistent", source.route.site)
	case count != s.admittedResyncCount:
		return newFatalError(pgerrcode.CannotConnectNow,
			"the copy at site %s began a resync during this transaction", source.route.site)
	default:
		return nil
	}
}

// watchReadConsistency ends the open reads of a copy that has become inconsistent.
func (s *shard) watchReadConsistency(ctx context.Context) {
	current := s.read.route.Load()
	for host.Sleep(ctx, control.StateMaxAge) == nil {
		if current.transactions.GetStatistics().ActiveCount == 0 {
			continue
		}
		progress, err := current.copy.ReadProgress(ctx, time.Now().Add(-control.StateMaxAge))
		if err != nil {
			continue
		}
		if err := s.checkConsistency(progress); err != nil {
			for _, connection := range current.listServers() {
				if owner := connection.owner.Load(); owner != nil && owner.hasTransactionOlderThan(0) {
					owner.terminate(err)
				}
			}
		}
	}
}
