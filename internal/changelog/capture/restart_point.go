package capture

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// The measurements behind these values are in journal/slot-restart.md.
const (
	restartPointInterval = 2 * time.Second
	// restartPointDistance is the WAL, in bytes, that the reader must confirm between two restart points.
	restartPointDistance = 32 << 20
	// restartPointDDLCount is the number of DDL statements that justify one too. The slot keeps the dead catalog rows
	// since the last point, and they slow down each further statement.
	restartPointDDLCount = 50
)

// logRestartPoints shortens the WAL that a new connection must decode again, until ctx ends. A slot's restart_lsn
// advances only to a record of the running transactions, which the server by itself logs every 15 s.
func (s *Stream) logRestartPoints(ctx context.Context) {
	for lastLSN := uint64(s.options.After.CommitLSN); host.Sleep(ctx, s.restartPointInterval) == nil; {
		confirmedLSN := s.confirmedLSN.Load()
		if confirmedLSN >= lastLSN+s.restartPointDistance || s.ddlCount.Load() >= restartPointDDLCount {
			lastLSN = confirmedLSN
			s.ddlCount.Store(0)
			_ = s.LogRunningTransactions(ctx) // A failure only makes the next connection slower.
		}
	}
}

func (s *Stream) countDDL(batch []*change.Transaction) {
	for _, fragment := range batch {
		for index := range fragment.Changes {
			if marker := fragment.Changes[index].Marker; marker != nil && marker.Kind == change.MarkerDDL {
				s.ddlCount.Add(1)
			}
		}
	}
}

// LogRunningTransactions logs a restart point by creating a temporary slot, which ends with the session. Unlike
// pg_log_standby_snapshot, that needs no further privilege and exists in version 15.
func (s *Stream) LogRunningTransactions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	session, err := s.openReplicationSession(ctx)
	if err != nil {
		return err
	}
	defer postgres.Close(session)
	_, err = s.createTemporarySlot(ctx, session)
	return err
}
