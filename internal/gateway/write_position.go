package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/topology"
)

// writeBarrier is the latest attempt to find the end of a shard's log.
type writeBarrier struct {
	mutex     sync.Mutex
	startedAt time.Time
	position  change.Position
	err       error
}

// assignWritePositionLocked sets lagproof.write_position ahead of the Query or Bind message that reads it.
func (s *session) assignWritePositionLocked(messageType byte) error {
	s.flushToServerLocked()
	var position change.Position
	s.socket.Detach()
	if err := s.runUnlocked(func() (err error) {
		position, err = s.endpoint.shard.findWritePosition(context.WithoutCancel(s.ctx))
		return err
	}); err != nil {
		return newFatalError(pgerrcode.CannotConnectNow, "cannot determine %s: %v", sqlscan.WritePositionSetting, err)
	}
	sql := fmt.Sprintf("SET %s = '%d'", sqlscan.WritePositionSetting, position)
	if messageType == wire.Query {
		s.injectLocked(request{messageType: wire.Query}, &pgproto3.Query{String: sql})
		return nil
	}
	s.injectNamedStatementLocked(sql)
	return nil
}

// findWritePosition returns a position that follows every transaction committed before the call.
// Concurrent calls share one marker.
func (s *shard) findWritePosition(ctx context.Context) (change.Position, error) {
	if state, _ := s.service.env.Topology.Get(); state.Phase != topology.PhaseRunning {
		// No log exists, and the initial copy of any replica will include the transactions.
		return 0, nil
	}
	requestedAt, barrier := time.Now(), &s.writeBarrier
	barrier.mutex.Lock()
	defer barrier.mutex.Unlock()
	if !barrier.startedAt.After(requestedAt) {
		barrier.startedAt = time.Now()
		barrier.position, barrier.err = s.emitBarrier(ctx)
	}
	return barrier.position, barrier.err
}

func (s *shard) emitBarrier(ctx context.Context) (change.Position, error) {
	emit := func(ctx context.Context, marker change.Marker) error {
		return s.primary.route.Load().copy.RunWrites(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			return control.EmitMarker(ctx, connection, marker)
		})
	}
	logClient := changelog.NewShardClient(s.service.env, s.name)
	return logClient.LogMarker(ctx, control.NewMarker(change.MarkerBarrier, nil), s.service.settings.ReadTimeout, emit)
}
