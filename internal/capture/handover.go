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
	"lagproof.dev/lagproof/internal/host"
	"lagproof.dev/lagproof/internal/postgres"
)

// The measurements behind these values are in journal/parallel-decoding.md.
const (
	// minHandoverLag is the walsender's lag from which a successor is started.
	minHandoverLag       = 500 * time.Millisecond
	successorRetryDelay  = 30 * time.Second
	prefetchReadInterval = 20 * time.Millisecond
	slotAdvanceInterval  = 5 * time.Second
	// maxPendingCount is the number of successors that can decode beside the current walsender.
	maxPendingCount = 2
	// maxReturnDistance is the WAL, in bytes, that the permanent slot may have to decode again when reading returns to it.
	maxReturnDistance = 64 << 20
)

// allowsTemporarySlotSQL leaves slots and walsenders for a cutover, standbys and backups. Earlier minor releases can decode
// part of a transaction in a new slot, and remove catalog rows too early when a slot is advanced.
const allowsTemporarySlotSQL = `
	SELECT version % 10000 >= CASE version / 10000 WHEN 15 THEN 14 WHEN 16 THEN 10 WHEN 17 THEN 6 ELSE 0 END
		AND current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) > 3
		AND current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication) >= 3
	FROM CAST(current_setting('server_version_num') AS int) AS version`

// handover lets several walsenders decode consecutive parts of the WAL at once, because one decodes more slowly than
// a replica's appliers write.
//
// When the current walsender lags, a successor creates a temporary slot at the end of the WAL and decodes from there
// into a file. The reader changes to it after a transaction that both have, which the successor must repeat like any
// new connection. The permanent slot is advanced meanwhile, so that a failure loses nothing, and reading returns
// to it once that is cheap.
type handover struct {
	stream  *Stream
	workers sync.WaitGroup
	// pending has the successors that have not had their turn, in WAL order.
	pending []*successor
	// nextStartTime is the earliest start of another successor.
	nextStartTime time.Time
}

// successor is a connection that is being opened or is waiting for its turn.
type successor struct {
	// ready is closed when connection is final. That is nil after a failure.
	ready      chan struct{}
	connection *replicationConnection
	// isAdditional is true if another successor was pending. A server can have a free slot for that one only.
	isAdditional bool
}

func (s *successor) isReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

// handleCommit is called after each transaction, and returns the connection that takes over, if one does.
// needsSuccessor says that the walsender lags and the handler waits for it.
func (h *handover) handleCommit(ctx context.Context, last Cursor, needsSuccessor bool) (next *replicationConnection) {
	if len(h.pending) > 0 && h.pending[0].isReady() {
		if first := h.pending[0]; first.connection == nil || last.CommitLSN >= first.connection.start.lsn {
			if next, h.pending = first.connection, h.pending[1:]; next == nil && !first.isAdditional {
				h.nextStartTime = time.Now().Add(successorRetryDelay)
			}
		}
	}
	count := len(h.pending)
	if needsSuccessor && count < maxPendingCount && (count == 0 || h.pending[count-1].isReady()) && time.Now().After(h.nextStartTime) {
		started := &successor{ready: make(chan struct{}), isAdditional: count > 0}
		h.pending, h.nextStartTime = append(h.pending, started), time.Now().Add(h.stream.minHandoverLag)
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
	var lsn uint64
	err := session.QueryRow(ctx, FormatSlotCreation("$1", ", temporary => true"), name).Scan(&lsn)
	return slotLocation{name: name, lsn: change.LSN(lsn)}, err
}

// close must be called after the context of handleCommit has ended.
func (h *handover) close() {
	h.workers.Wait()
	for _, pending := range h.pending {
		if pending.connection != nil {
			pending.connection.close()
		}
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
				WHERE slot_name = $1 AND confirmed_flush_lsn < $2::text::pg_lsn AND NOT active`, s.options.Slot, change.LSN(s.confirmedLSN.Load()).String())
		}
		if err == nil {
			err = session.QueryRow(ctx, "SELECT NOT active AND pg_current_wal_lsn() - restart_lsn < $2 FROM pg_replication_slots WHERE slot_name = $1",
				s.options.Slot, maxReturnDistance).Scan(&isNear)
		}
	}
}
