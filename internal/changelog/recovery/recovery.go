// Package recovery is the contract between the change log and the handler of a primary that may lack logged transactions.
package recovery

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	component        = "roll forward"
	fenceLockTimeout = 2 * time.Second
)

// Handler compares a primary with the log.
type Handler interface {
	// ProveContinuity returns capture.ErrContinuity unless the primary provably holds the log through Request.End.
	ProveContinuity(ctx context.Context, request Request) error
	// Recover returns nil once the primary holds every logged transaction, or the operator has accepted their loss. The
	// primary may then still be fenced: the caller starts a generation after the fence's LogEnd, and calls ReopenFence.
	Recover(ctx context.Context, request Request) error
}

// Anchor is a point of the log that was stored in the primary, which therefore holds it.
type Anchor struct {
	segment.Point
	// These fields describe the server when it stored the anchor.
	ServerStartTime time.Time `json:"server_start_time"`
	WriteTime       time.Time `json:"write_time"`
	Timeline        int32     `json:"timeline"`
}

// Request describes a primary and the log that it must hold.
type Request struct {
	Slot           string
	SpoolDirectory string
	Anchor         Anchor
	// Epoch is the primary's, and EpochStartPosition precedes its epoch_start marker.
	Epoch              uint64
	EpochStartPosition change.Position
	// End is the last known point of the log.
	End segment.Point
	// HasDivergedFollower is set if a replica or store holds transactions that the current log contradicts.
	HasDivergedFollower bool
	// ReadLog passes the fragments between position after and End to handle. It returns
	// segment.ErrNotStored if no store holds one of them.
	ReadLog func(ctx context.Context, after change.Position, handle func(*change.Transaction) error) error
	// SaveAbandoned stores the changes between position after and End in the primary, which will not get them.
	SaveAbandoned func(ctx context.Context, after change.Position) error
	// ListReplicaAgents returns the shard's agents at the other sites of the current topology.
	ListReplicaAgents func() []config.Node
	// ReportWait shows why the recovery has not yet finished.
	ReportWait func(reason error)
}

// IsInProgress reports whether the fence is held, and the anchor is not the start of the generation that follows Handler.Recover.
func IsInProgress(state fence.State, anchor segment.Point) bool {
	isRecovered := anchor.Generation > max(state.LogEnd.Generation, 1) && anchor.Cursor.XID == 0
	return state.Mode == fence.ModeRecovering && !isRecovered
}

// ReopenFence opens the fence if Handler.Recover closed it, and anchor starts the generation that follows.
func ReopenFence(ctx context.Context, database postgres.Database, anchor segment.Point) error {
	connection, err := postgres.Connect(ctx, database, component)
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	if state, err := fence.Read(ctx, connection); err != nil || state.Mode != fence.ModeRecovering {
		return err
	}
	_, err = fence.Apply(ctx, connection, fence.Transition{LockTimeout: fenceLockTimeout, GetNext: func(state fence.State) (fence.State, bool) {
		return fence.State{
			Mode: fence.ModeOpen, Epoch: state.Epoch, Attempt: state.Attempt,
		}, state.Mode == fence.ModeRecovering && !IsInProgress(state, anchor)
	}})
	return err
}
