package changelog

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

// Head is the end of the served log.
type Head struct {
	Generation uint64          `json:"generation"`
	Epoch      uint64          `json:"epoch"`
	Position   change.Position `json:"position"`
	// CommitTime is zero before the first transaction of a generation.
	CommitTime time.Time `json:"commit_time,omitzero"`
}

func NewHead(point segment.Point) Head {
	head := Head{Generation: point.Generation, Epoch: point.Epoch, Position: point.Position}
	if point.Cursor.XID != 0 {
		head.CommitTime = time.UnixMicro(point.Cursor.CommitMicroseconds)
	}
	return head
}

// Status describes one store.
type Status struct {
	Role Role   `json:"role"`
	Slot string `json:"slot"`
	Head
	// OldestPosition is the position after which the store's first segment begins.
	OldestPosition change.Position `json:"oldest_position"`
	SizeBytes      int64           `json:"size_bytes"`
	MaxSizeBytes   int64           `json:"max_size_bytes"`
	// RetentionSecondsLeft is the time until a stalled copy would fall off the log at the recent write
	// rate. It is zero if the log is not growing.
	RetentionSecondsLeft float64 `json:"retention_seconds_left,omitempty"`
	// IsMirrorStale is set on a leader that serves transactions without waiting for its mirror.
	IsMirrorStale bool `json:"is_mirror_stale"`
	// StandbyWaitSeconds is how long the next transaction has waited for the synchronous standby.
	StandbyWaitSeconds float64 `json:"standby_wait_seconds"`
	LastError          string  `json:"last_error,omitempty"`
	// LossyFailoverTime is the time of a failover in the last day that discarded WAL for which commits had waited.
	LossyFailoverTime time.Time `json:"lossy_failover_time,omitzero"`
}

// Role is what a store is doing.
type Role string

// Roles.
const (
	// RoleIdle only serves existing segments: the site is neither primary nor the target of a cutover.
	RoleIdle Role = "idle"
	// RoleMirror copies the leader's log and takes over when the lease is free.
	RoleMirror Role = "mirror"
	// RoleLeader holds the lease and reads the slot.
	RoleLeader Role = "leader"
)

// LossyFailoverEffect completes each message about Status.LossyFailoverTime.
const LossyFailoverEffect = "a direct client may have lost a commit whose wait for the standby was cancelled or skipped"
