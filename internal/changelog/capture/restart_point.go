package capture

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// restartPointDDLCount is the number of DDL statements that justify a restart point on a replica. The slot keeps the
	// dead catalog rows since the last point, and they slow down each further statement.
	restartPointDDLCount = 50
	// restartPointTimeout ends the wait for the open transactions, which also delays the next restart point. On a replica,
	// an applier's batch can be open for a second, and each copy of the slot would read that much more WAL again.
	restartPointTimeout        = time.Second
	replicaRestartPointTimeout = 150 * time.Millisecond
	// restartPointIdleTimeout closes the session of a stream that needs no restart points for now.
	restartPointIdleTimeout = 10 * time.Second
)

// logRestartPoints logs a restart point for each request, until ctx ends. A slot's restart_lsn advances only to a record
// of the running transactions, which the server by itself logs every 15 s.
func (s *Stream) logRestartPoints(ctx context.Context, requests <-chan struct{}) {
	session := lazySession{stream: s}
	defer session.close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(restartPointIdleTimeout):
			session.close()
		case <-requests:
			_ = session.logRestartPoint(ctx) // A failure only makes the next reader slower.
		}
	}
}

func (s *lazySession) logRestartPoint(ctx context.Context) error {
	timeout := restartPointTimeout
	if s.stream.options.IsReplica {
		timeout = replicaRestartPointTimeout
	}
	return s.use(ctx, func(connection *pgx.Conn) error {
		return logRestartPoint(ctx, connection, s.stream.options.Slot, timeout)
	})
}

// LogRestartPoint logs the running transactions by creating and dropping a temporary slot, whose name starts with slot.
// Unlike pg_log_standby_snapshot, that needs no further privilege and exists in version 15. The record is logged first, so
// the timeout ends only the wait for those transactions.
func LogRestartPoint(ctx context.Context, querier postgres.Querier, slot string) error {
	return logRestartPoint(ctx, querier, slot, restartPointTimeout)
}

func logRestartPoint(ctx context.Context, querier postgres.Querier, slot string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var isAllowed bool
	if err := querier.QueryRow(ctx, "SELECT "+freeSlotCountSQL+" >= $1", reservedSlotCount).Scan(&isAllowed); err != nil || !isAllowed {
		return err
	}
	nameSQL := "(" + postgres.QuoteLiteral(slot+"_") + " || pg_backend_pid()::text)"
	_, err := querier.Exec(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d; %s; SELECT pg_drop_replication_slot(%s)",
		timeout.Milliseconds(), postgres.FormatSlotCreation(nameSQL, ", temporary => true"), nameSQL))
	return err
}
