package gateway

import (
	"maps"
	"time"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

const (
	// A transaction counts as long from minLongDuration on.
	minLongDuration = time.Second
	// A session or role runs long transactions if at least one in longShareDivisor of its ended ones was long. A
	// connection of an application's common pool stays below that, so its short transactions never wait for a drain.
	longShareDivisor = 4
	// The same share of DDL counts only from minSchemaChangeCount transactions on.
	minSchemaChangeCount = 3
	// evidenceLifetime is how long a blocked hold and a long transaction influence later attempts.
	evidenceLifetime = 5 * time.Minute
)

// transactionHistory summarizes the ended transactions of a session or a role.
type transactionHistory struct {
	count, longCount, schemaChangeCount int
	// longDuration is that of the longest recent transaction, which ended at longEndTime.
	longDuration time.Duration
	longEndTime  time.Time
}

func (h *transactionHistory) recordTransaction(startTime, endTime time.Time) {
	h.count++
	if duration := endTime.Sub(startTime); duration >= minLongDuration {
		h.add(transactionHistory{longCount: 1, longDuration: duration, longEndTime: endTime})
	}
}

func (h *transactionHistory) add(other transactionHistory) {
	h.count, h.longCount = h.count+other.count, h.longCount+other.longCount
	h.schemaChangeCount += other.schemaChangeCount
	if other.getRecentLongDuration() >= h.getRecentLongDuration() {
		h.longDuration, h.longEndTime = other.longDuration, other.longEndTime
	}
}

func (h transactionHistory) getRecentLongDuration() time.Duration {
	if h.longCount == 0 || time.Since(h.longEndTime) > evidenceLifetime {
		return 0
	}
	return h.longDuration
}

func (h transactionHistory) isMostlyLong() bool {
	return h.longCount > 0 && h.longCount*longShareDivisor >= h.count
}

func (h transactionHistory) mostlyChangesSchema() bool {
	return h.schemaChangeCount >= minSchemaChangeCount && h.schemaChangeCount*longShareDivisor >= h.count
}

func (s *session) recordTransactionLocked(endTime time.Time) {
	startTime := s.transactionStartTime
	if s.stallEndTime.After(startTime) {
		startTime = s.stallEndTime
	}
	s.history.recordTransaction(startTime, endTime)
}

// recordSchemaChangeLocked follows the admission of a message with effects.
func (s *session) recordSchemaChangeLocked(effects *sqlscan.Effects) {
	s.hasCreatedTemporary = s.hasCreatedTemporary || effects.CreatesTemporary
	if effects.ChangesSchema && !s.hasCreatedTemporary && s.schemaChangeNumber != s.transactionCount {
		s.schemaChangeNumber = s.transactionCount
		s.history.schemaChangeCount++
	}
}

// roleHistories is keyed by role name.
type roleHistories map[string]transactionHistory

func (r roleHistories) add(role string, history transactionHistory) {
	history.add(r[role])
	r[role] = history
}

func (s *session) getRole() string { return s.profile.Value().credentials.Role }

func (s *session) getHistory() transactionHistory {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.history
}

// sumRoleHistories includes the sessions that have ended, so that a job which connects for each transaction is known.
func (e *endpoint) sumRoleHistories() roleHistories {
	e.mutex.Lock()
	roles := maps.Clone(e.endedHistories)
	e.mutex.Unlock()
	for _, client := range e.listSessions() {
		roles.add(client.getRole(), client.getHistory())
	}
	return roles
}

// recordEndedSession follows the last transaction of client.
func (e *endpoint) recordEndedSession(client *session) {
	if history := client.getHistory(); history.count > 0 {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.endedHistories.add(client.getRole(), history)
	}
}
