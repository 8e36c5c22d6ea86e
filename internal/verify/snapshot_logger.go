package verify

import (
	"context"
	"encoding/json"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// SnapshotLogger runs on a log store without an agent. While the log grows and the primary's agent is down, it writes
// the snapshots to the log from which that agent later advances its horizon.
type SnapshotLogger struct {
	env   *host.Environment
	store *changelog.Service
	last  walscan.LoggedSnapshot
	// lastPosition is that of the last marker if no other change preceded it.
	lastPosition change.Position
}

// NewSnapshotLogger returns the service for the node of store.
func NewSnapshotLogger(env *host.Environment, store *changelog.Service) (*SnapshotLogger, error) {
	return &SnapshotLogger{env: env, store: store}, nil
}

// Run returns when ctx ends.
func (l *SnapshotLogger) Run(ctx context.Context) error {
	host.RunWithRetry(ctx, l.env.Logger, "log a snapshot", func(ctx context.Context) error {
		if err := host.Sleep(ctx, l.env.Config.Verify.CheckpointInterval); err != nil {
			return err
		}
		state, _ := l.env.Topology.Get()
		status := l.store.GetStatus()
		if state.Phase != topology.PhaseRunning || state.PrimarySite != l.env.Node.Site || status.Role != changelog.RoleLeader ||
			status.Position <= l.lastPosition || l.isAgentReachable(ctx) {
			return nil
		}
		if err := l.emitSnapshot(ctx); err != nil && !fence.IsRefusal(err) {
			return err
		}
		l.lastPosition = status.Position + 1
		return nil
	})
	return nil
}

func (l *SnapshotLogger) isAgentReachable(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, horizonInterval)
	defer cancel()
	agent, _ := l.env.Config.FindAgent(l.env.Node.Shard, l.env.Node.Site)
	_, err := StatusEndpoint.Call(ctx, l.env.Client, agent, rpc.Empty{})
	return err == nil
}

// emitSnapshot uses one connection, so that no failover separates the snapshot from its marker.
func (l *SnapshotLogger) emitSnapshot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	conn, err := postgres.Connect(ctx, l.env.GetDatabase(), "verify")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	current, err := snapshot.ReadCurrent(ctx, conn)
	if err != nil {
		return err
	}
	if !current.Includes(l.last.Snapshot) {
		l.last = walscan.LoggedSnapshot{}
	}
	open, err := walscan.ReadOpenTransactions(ctx, conn, current, &walscan.Horizon{Snapshot: l.last.Snapshot, Open: l.last.Open})
	if err != nil {
		return err
	}
	l.last = walscan.LoggedSnapshot{Snapshot: current, Open: open}
	payload, err := json.Marshal(l.last)
	if err != nil {
		return err
	}
	// Capture waits for the synchronous standby, so the emitter of a marker need not.
	if _, err := conn.Exec(ctx, "SET synchronous_commit = local"); err != nil {
		return err
	}
	return control.EmitMarker(ctx, conn, control.NewMarker(change.MarkerBarrier, payload))
}
