package logstore

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
)

const maxStandbyPollInterval = 100 * time.Millisecond

// waitForStandby blocks until the WAL through lsn survives a failover.
func (l *leader) waitForStandby(ctx context.Context, lsn change.LSN) error {
	if lsn <= l.replicatedLSN {
		return nil
	}
	startTime := time.Now()
	l.standbyWaitStart.Store(&startTime)
	defer l.standbyWaitStart.Store(nil)
	for {
		err := l.lease.useConnection(ctx, queryTimeout, func(ctx context.Context, querier postgres.Querier) error {
			standbys, err := control.ReadStandbys(ctx, querier)
			if err == nil {
				l.replicatedLSN, err = standbys.GetReplicatedLSN()
			}
			return err
		})
		if err != nil || lsn <= l.replicatedLSN {
			return err
		}
		if err := host.Sleep(ctx, min(time.Since(startTime)/4, maxStandbyPollInterval)); err != nil {
			return err
		}
	}
}
