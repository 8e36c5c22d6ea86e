package logstore

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

const idleConfirmationInterval = time.Second

// confirmStartsOutsideMigration confirms each start of the primary's server until ctx ends, if initial is idle or
// stopped. An incomplete start or uninstall leaves a fence in those phases, which have no leader.
func (s *Service) confirmStartsOutsideMigration(ctx context.Context, initial topology.State) {
	if initial.Phase == topology.PhaseRunning || initial.PrimarySite != s.env.Node.Site {
		return
	}
	for host.Sleep(ctx, idleConfirmationInterval) == nil {
		// A connection that stayed open would block DROP DATABASE. Other services report an unreachable server.
		connection, err := postgres.Connect(ctx, s.env.GetDatabase(), "log store")
		if err != nil {
			continue
		}
		hasReportedError := s.getState().lastError != nil
		if isConfirmed, readError := fence.IsStartConfirmed(ctx, connection); readError == nil && !isConfirmed {
			err = s.confirmStartWithoutLog(ctx, connection, initial)
		}
		postgres.Close(connection)
		if err != nil && ctx.Err() == nil && !hasReportedError {
			s.env.Logger.Warn("the start of the primary's server is not confirmed", "error", err.Error())
		}
		s.state.Update(func(state *storeState) { state.lastError = err })
	}
}

func (s *Service) confirmStartWithoutLog(ctx context.Context, querier postgres.Querier, initial topology.State) error {
	row, err := control.ReadPosition(ctx, querier)
	database := databaseState{row: row}
	if err != nil || row.State != control.StatePrimary || database.getEpoch() != initial.Epoch {
		return err
	}
	// No phase follows PhaseStopped, but PhaseIdle is also what a node knows after the loss or restore of its files.
	if initial.Phase == topology.PhaseIdle {
		stored, err := readAnchor(ctx, querier)
		if err != nil || stored.Generation != 0 || s.log.GetTail().Generation != 0 {
			return err
		}
		if err := s.queryReplicaPositions(ctx, database, nil); err != nil {
			return err
		}
		if known, _ := s.env.Topology.Get(); known.Phase != topology.PhaseIdle {
			return nil
		}
	}
	return fence.ConfirmStart(ctx, querier)
}
