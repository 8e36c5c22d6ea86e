package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// The measurements behind these values are in journal/parallel-decoding.md.
const (
	// minHandoverLag is the walsender's lag from which a successor is started.
	minHandoverLag       = 500 * time.Millisecond
	successorRetryDelay  = 30 * time.Second
	prefetchReadInterval = 20 * time.Millisecond
	slotAdvanceInterval  = 5 * time.Second
	// maxReturnDistance is the WAL, in bytes, that the permanent slot may have to decode again when reading returns to
	// it.
	maxReturnDistance = 64 << 20
)

// allowsTemporarySlotSQL leaves slots and walsenders for a cutover, standbys and backups. Earlier minor releases can
// decode part of a transaction in a new slot, and remove catalog rows too early when a slot is advanced.
const allowsTemporarySlotSQL = `
	SELECT version % 10000 >= CASE version / 10000 WHEN 15 THEN 14 WHEN 16 THEN 10 WHEN 17 THEN 6 ELSE 0 END
		AND current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) > 3
		AND current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication) >= 3
	FROM CAST(current_setting('server_version_num') AS int) AS version`

// handover lets two walsenders decode consecutive parts of the WAL at once, because one decodes more slowly than
// a replica's appliers write.
//
// When the current walsender lags, a successor creates a temporary slot at the end of the WAL and decodes from there
// into a file. The reader changes to it after a transaction that both have, which the successor must repeat like any
// new connection. The permanent slot is advanced meanwhile, so that a failure loses nothing, and reading returns
// to it once that is cheap.
type handover struct {
	stream  *Stream
	workers sync.WaitGroup
	// pending is nil unless a successor has been started and has neither taken over nor failed.
	pending *successor
	// retryTime is when a successor may be started again after a failure.
	retryTime time.Time
}

// successor is a connection that is being opened or is waiting for its turn.
type successor struct {
	// ready is closed when connection is final. That is nil after a failure.
	ready      chan struct{}
	connection *replicationConnection
}

// handleCommit is called after each transaction, and returns the connection that takes over, if one does.
// needsSuccessor says that the walsender lags and the handler waits for it.
func (h *handover) handleCommit(ctx context.Context, last change.Cursor, needsSuccessor bool) (next *replicationConnection) {
	if h.pending != nil {
		select {
		case <-h.pending.ready:
		default:
			return nil
		}
		if next = h.pending.connection; next == nil {
			h.retryTime = time.Now().Add(successorRetryDelay)
		} else if last.CommitLSN < next.start.lsn {
			return nil
		}
		h.pending = nil
	}
	if needsSuccessor && time.Now().After(h.retryTime) {
		started := &successor{ready: make(chan struct{})}
		h.pending = started
		h.workers.Go(func() {
			defer close(started.ready)
			started.connection, _ = h.openSuccessor(ctx) // The current connection continues after a failure.
		})
	}
	return next
}

func (h *handover) openSuccessor(ctx context.Context) (*replicationConnection, error) {
	connection, err := h.stream.connect(ctx, h.stream.createTemporarySlot)
	if err != nil {
		return nil, err
	}
	connection.paced.limiter.SetLimit(rate.Every(prefetchReadInterval))
	if connection.prefetch, err = newPrefetchReader(connection.Conn, h.stream.options.SpoolDirectory); err != nil {
		connection.close()
		return nil, err
	}
	connection.requestReply()
	return connection, nil
}

// createTemporarySlot creates a slot that ends with session.
func (s *Stream) createTemporarySlot(ctx context.Context, session *pgx.Conn) (slotLocation, error) {
	var isAllowed bool
	if err := session.QueryRow(ctx, allowsTemporarySlotSQL).Scan(&isAllowed); err != nil || !isAllowed {
		return slotLocation{}, cmp.Or(err, errors.New("the server allows no temporary slot"))
	}
	name := fmt.Sprintf("%s_%d", s.options.Slot, session.PgConn().PID())
	lsn, err := postgres.CreateTemporarySlot(ctx, session, name)
	return slotLocation{name: name, lsn: change.LSN(lsn)}, err
}

// close must be called after the context of handleCommit has ended.
func (h *handover) close() {
	h.workers.Wait()
	if h.pending != nil && h.pending.connection != nil {
		h.pending.connection.close()
	}
}

// advancePermanentSlot confirms the permanent slot while temporary ones are read. It returns when reading should return
// to that slot: it is near the end of the WAL, or cannot be advanced and a new connection must report why.
func (s *Stream) advancePermanentSlot(ctx context.Context) {
	session, err := postgres.Connect(ctx, s.options.Database, component)
	if err != nil {
		return
	}
	defer postgres.Close(session)
	for isNear := false; err == nil && !isNear; {
		if err = host.Sleep(ctx, s.slotAdvanceInterval); err == nil {
			_, err = session.Exec(ctx, `SELECT pg_replication_slot_advance(slot_name, $2::text::pg_lsn) FROM pg_replication_slots
				WHERE slot_name = $1 AND confirmed_flush_lsn < $2::text::pg_lsn AND NOT active`, s.options.Slot,
				change.LSN(s.confirmedLSN.Load()).String())
		}
		if err == nil {
			err = session.QueryRow(ctx,
				"SELECT NOT active AND pg_current_wal_lsn() - restart_lsn < $2 FROM pg_replication_slots "+
					"WHERE slot_name = $1",
				s.options.Slot, maxReturnDistance).Scan(&isNear)
		}
	}
}
