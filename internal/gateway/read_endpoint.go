package gateway

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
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

// readWatch finds the first statement of each transaction, although pipelined and chained ones share an admission.
type readWatch struct {
	// needsCheck is set if the next statement may be the first of its transaction.
	needsCheck bool
	// hasUnansweredEnd is set while the server may have left the transaction that it last reported.
	hasUnansweredEnd bool
	requirement      requirementWatch
	// queryCount counts the messages that may take a snapshot.
	queryCount uint64
	// endingPortal is the portal of the latest Bind message if its statement ends a transaction, until its Execute.
	endingPortal *string
}

// beginBatch precedes each batch after the first of an admission.
func (w *readWatch) beginBatch(requests *protocol.RequestQueue) {
	w.hasUnansweredEnd = w.hasUnansweredEnd && !requests.IsEmpty()
	w.needsCheck = w.needsCheck || w.hasUnansweredEnd || !requests.IsInTransaction
	w.requirement.mayHaveChanged = w.requirement.mayHaveChanged || !requests.IsInTransaction
}

// checkReadLocked returns a refusal if the message may take a transaction's first snapshot, and the attached server does
// not meet the session's requirement. err ends the session.
func (s *session) checkReadLocked(messageType byte, summary *sqlscan.Summary) (refusal *protocol.Error, err error) {
	watch := &s.reads
	takesSnapshot := s.purpose.readsRows() && !summary.Has(sqlscan.OnlyControlsSession) &&
		slices.Contains([]byte{wire.Query, wire.Parse, wire.Bind, wire.FunctionCall}, messageType)
	if summary.Has(sqlscan.ContinuesAfterMinPosition) {
		return errReadInAssignment, nil
	}
	isQuery := takesSnapshot && !summary.Has(sqlscan.OnlyControlsSavepoint)
	if isQuery && messageType != wire.FunctionCall {
		if err := s.waitForSnapshotStatusLocked(); err != nil {
			return nil, err
		}
		if refusal, err := s.refreshRequirementLocked(messageType, summary); refusal != nil || err != nil {
			return refusal, err
		}
	}
	if takesSnapshot && (watch.needsCheck || summary.Has(sqlscan.ContinuesAfterTransaction)) {
		if err := s.waitUntilServerIsReadableLocked(); err != nil {
			if refusal = protocol.FindError(err); refusal == nil || refusal.IsFatal || s.isTerminated {
				return nil, err
			}
			return refusal, nil
		}
		// A batch that only prepares a statement may be followed by its execution much later.
		watch.needsCheck = messageType == wire.Parse
	}
	// DISCARD ALL takes a snapshot before it fails in a transaction block.
	if isQuery = isQuery || takesSnapshot && messageType != wire.Parse && summary.Has(sqlscan.Deallocates); isQuery {
		watch.queryCount++
	}
	if isQuery && (!watch.requirement.hasSnapshot || summary.Has(sqlscan.ContinuesAfterTransaction)) {
		watch.requirement.hasSnapshot = true
		watch.requirement.snapshotRequirement, err = s.getReadRequirementLocked()
	}
	if messageType != wire.Parse {
		watch.requirement.addSummary(summary)
	}
	if messageType != wire.Parse && summary.Has(sqlscan.EndsTransaction) {
		watch.needsCheck, watch.hasUnansweredEnd = true, true
	}
	return nil, err
}

// waitUntilServerIsReadableLocked is waitUntilReadable for the attached connection, whose server may have replaced the
// one that was observed at the admission. It costs no round trip while the latest observation suffices.
func (s *session) waitUntilServerIsReadableLocked() error {
	attached, served := s.server, s.endpoint.shard
	requirement, err := s.getReadRequirementLocked()
	if err != nil {
		return err
	}
	progress := attached.route.copy.GetProgress()
	if attached.IsDescribedBy(progress) && time.Since(progress.ObservedAt) <= control.StateMaxAge &&
		served.checkConsistency(progress) == nil && served.describeShortfall(progress, requirement) == "" {
		return nil
	}
	s.flushToServerLocked()
	return s.runUnlocked(func() error {
		progress, err := s.waitUntilReadable(attached.route)
		if err == nil && !attached.IsDescribedBy(progress) {
			return errServerLost
		} else if err != nil && protocol.FindError(err) == nil {
			return protocol.NewStatementError(pgerrcode.CannotConnectNow, "cannot read the position of the copy at site %s",
				attached.route.site)
		}
		return err
	})
}

func (s *session) getReadRequirementLocked() (readRequirement, error) {
	requirement := readRequirement{maxStaleness: s.service.settings.MaxStaleness}
	if text := s.getRequirementSettingLocked(maxStalenessSetting); text != "" {
		var err error
		if requirement.maxStaleness, err = time.ParseDuration(text); err != nil {
			return requirement, protocol.NewFatalError(pgerrcode.InvalidParameterValue,
				"%s is %q; expected a duration such as '2s'", maxStalenessSetting, text)
		}
	}
	if text := s.getRequirementSettingLocked(minPositionSetting); text != "" {
		position, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return requirement, protocol.NewFatalError(pgerrcode.InvalidParameterValue,
				"%s is %q; expected a non-negative integer", minPositionSetting, text)
		}
		requirement.minPosition = change.Position(position)
	}
	return requirement, nil
}

// waitUntilReadable waits up to gateway.read_timeout for the copy to satisfy the session's requirement.
func (s *session) waitUntilReadable(current *route) (_ *upstream.Progress, err error) {
	var requirement readRequirement
	s.runLocked(func() { requirement, err = s.getReadRequirementLocked() })
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	for maxAge := control.StateMaxAge; ; maxAge = 0 {
		oldest := time.Now().Add(-maxAge)
		if !current.copy.IsCurrent(current.copy.GetProgress(), oldest) {
			s.socket.Detach()
		}
		progress, err := current.copy.ReadProgress(s.ctx, oldest)
		if err != nil {
			return nil, err
		}
		if err := s.endpoint.shard.checkConsistency(progress); err != nil && !progress.IsLocked {
			if progress.ObservedAt.Before(startTime) {
				continue
			}
			return nil, err
		}
		if progress.State == control.StatePrimary && !s.endpoint.shard.hasLogged(requirement.minPosition) {
			s.socket.Detach()
			s.endpoint.shard.refreshLoggedPosition(s.ctx, startTime.Add(s.service.settings.ReadTimeout))
		}
		shortfall := s.endpoint.shard.describeShortfall(progress, requirement)
		if shortfall == "" {
			return progress, nil
		}
		if progress.State == control.StateStreaming && measureStaleness(progress) > requirement.maxStaleness {
			s.endpoint.shard.requestHeartbeat()
		}
		if time.Since(startTime) > s.service.settings.ReadTimeout {
			return nil, protocol.NewStatementError(pgerrcode.CannotConnectNow, "the copy at site %s %s", current.site, shortfall)
		}
		if err := s.sleepInterruptibly(progressPollInterval); err != nil {
			return nil, err
		}
	}
}

// checkConsistency returns an error unless this site's copy is a prefix of the log.
func (s *shard) checkConsistency(progress *upstream.Progress) error {
	state, _ := s.service.env.Topology.Get()
	site, condition := s.service.env.Node.Site, string(progress.State)
	if state.Phase == topology.PhaseStopped && state.PrimarySite != site {
		// Writes have no position any more, so no requirement could exclude this copy.
		return protocol.NewStatementError(pgerrcode.CannotConnectNow, "the migration has ended, so the copy at site %s serves no reads", site)
	}
	if progress.State == control.StateStreaming || progress.State == control.StatePrimary {
		return nil
	}
	if progress.State == "" {
		if state.PrimarySite == site {
			return nil
		}
		condition = "not started"
	}
	return protocol.NewStatementError(pgerrcode.CannotConnectNow,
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
	if progress.MayBeBackup {
		return "is a primary that may lack logged transactions; see lagproof status"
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
	if progress.HasDeviated {
		return "has deviated from the log by a failed DDL statement or a diverged row; see lagproof status"
	}
	if progress.AppliedPosition < requirement.minPosition {
		return fmt.Sprintf("is at position %d, below %s = %d",
			progress.AppliedPosition, minPositionSetting, requirement.minPosition)
	}
	if progress.CommitTime.IsZero() {
		return "has not yet applied a transaction of the primary"
	}
	if staleness := measureStaleness(progress); staleness > requirement.maxStaleness {
		return fmt.Sprintf("is %v behind the primary, above %s = %v",
			staleness.Round(time.Millisecond), maxStalenessSetting, requirement.maxStaleness)
	}
	return ""
}

func measureStaleness(progress *upstream.Progress) time.Duration {
	// The first term compares two machines' clocks. The second is monotonic, and detects a stopped stream
	// whatever the clocks say.
	return max(time.Since(progress.CommitTime), time.Since(progress.AdvancedAt))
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
		return protocol.NewFatalError(pgerrcode.CannotConnectNow,
			"cannot confirm that the copy at site %s is still consistent", source.route.site)
	case count != s.admittedResyncCount:
		return protocol.NewFatalError(pgerrcode.CannotConnectNow,
			"the copy at site %s began a resync or deviated from the log during this transaction", source.route.site)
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
