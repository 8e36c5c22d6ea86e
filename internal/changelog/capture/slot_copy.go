package capture

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

// prepareCopySessionSQL bounds the age of a call's snapshot, and the server's memory for several readers. It omits the
// session's messages from the server's log if its role may, because each call of a slot function logs several lines.
var prepareCopySessionSQL = "SET statement_timeout = '1min'; " + formatReorderBufferLimit(copyReorderBufferKilobytes) + `;
	SELECT set_config('log_min_messages', 'fatal', false) WHERE has_parameter_privilege('log_min_messages', 'SET')`

// openSQLSession opens an ordinary connection. PostgreSQL 15 wakes a replication connection at each commit, even if it
// is idle.
func (s *Stream) openSQLSession(ctx context.Context) (*pgx.Conn, error) {
	session, err := postgres.Connect(ctx, s.options.Database, component)
	if err != nil {
		return nil, err
	}
	if _, err := session.Exec(ctx, prepareCopySessionSQL, dialect.Adapter); err != nil {
		postgres.Close(session)
		return nil, err
	}
	return session, nil
}

// slotCopy is a temporary slot, which ends with its session.
type slotCopy struct {
	slotLocation
	session *pgx.Conn
	// restartLSN is where the server begins to read the WAL for this slot.
	restartLSN change.LSN
}

// getRereadDistance returns the bytes of WAL that a reader of the copy must decode before its first transaction.
func (c *slotCopy) getRereadDistance() uint64 { return uint64(c.lsn - c.restartLSN) }

// copySlot copies sourceSlot, which may be in use.
func (c *chain) copySlot(ctx context.Context, session *pgx.Conn, sourceSlot string) (*slotCopy, error) {
	copied := &slotCopy{session: session}
	copied.name = fmt.Sprintf("%s_%d", c.options.Slot, session.PgConn().PID())
	err := session.QueryRow(ctx, `
		SELECT lsn - '0/0' FROM pg_copy_logical_replication_slot($2::text, $3::text, true) WHERE pg_postmaster_start_time() = $1`,
		c.server.startTime, sourceSlot, copied.name).Scan((*uint64)(&copied.lsn))
	return copied, err
}

// advanceTo moves the copy to lsn, unless it is further already. That is several times as fast as decoding.
func (c *slotCopy) advanceTo(ctx context.Context, lsn change.LSN) error {
	// A call moves restart_lsn to the last restart point that was confirmed before it, and by only one beyond.
	callCount := 2
	if c.lsn >= lsn {
		callCount = 1
	}
	c.lsn = max(c.lsn, lsn)
	for range callCount {
		_, err := c.session.Exec(ctx, "SELECT pg_replication_slot_advance($1::text, $2::text::pg_lsn)", c.name, c.lsn.String())
		if err != nil {
			return err
		}
	}
	return c.readLocation(ctx)
}

// confirmCopy saves the first call of advanceTo. Only a walsender confirms a slot without reading the WAL, and a session can
// be a logical walsender only once, so another session does that with a copy, which then replaces copied.
func (c *chain) confirmCopy(ctx context.Context, copied *slotCopy, lsn change.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	confirmed, err := c.openCopy(ctx, copied.name)
	if err != nil {
		return err
	}
	w := c.newWalSender(confirmed.session, confirmed.name)
	defer w.close()
	if err := w.startReplication(ctx, lsn, copyWalSender); err != nil {
		return err
	}
	if _, err := w.socket.Write(appendStatusUpdate(nil, uint64(lsn), uint64(lsn), false)); err != nil {
		return err
	}
	for confirmed.session = copied.session; confirmed.lsn < lsn && err == nil; {
		err = confirmed.readLocation(ctx)
	}
	if err == nil {
		_, err = copied.session.Exec(ctx, "SELECT pg_drop_replication_slot($1::text)", copied.name)
	}
	if err != nil {
		return err
	}
	replacement, err := c.copySlot(ctx, copied.session, confirmed.name)
	*copied = *replacement
	return err
}

// openCopy copies sourceSlot in a new replication session.
func (c *chain) openCopy(ctx context.Context, sourceSlot string) (*slotCopy, error) {
	session, err := c.openReplicationSession(ctx)
	if err != nil {
		return nil, err
	}
	var copied *slotCopy
	if _, err = session.Exec(ctx, prepareCopySessionSQL, dialect.Adapter); err == nil {
		copied, err = c.copySlot(ctx, session, sourceSlot)
	}
	if err != nil {
		postgres.Close(session)
		return nil, err
	}
	return copied, nil
}

func (c *slotCopy) readLocation(ctx context.Context) error {
	return c.session.QueryRow(ctx,
		"SELECT confirmed_flush_lsn - '0/0', restart_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = $1::text",
		c.name).Scan((*uint64)(&c.lsn), (*uint64)(&c.restartLSN))
}

// advancePermanentSlotSQL skips an advance that would only read the WAL of an open transaction again. A restarted server
// may have another history, whose transactions the slot must keep.
const advancePermanentSlotSQL = `
	SELECT pg_replication_slot_advance(slot_name, $3::text::pg_lsn) FROM pg_replication_slots
	WHERE pg_postmaster_start_time() = $1 AND slot_name = $2 AND NOT active AND confirmed_flush_lsn < $3::text::pg_lsn
		AND restart_lsn < (SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = $4)`

// touchPermanentSlotSQL reads one record, which keeps idle_replication_slot_timeout from invalidating the slot.
const touchPermanentSlotSQL = `
	SELECT (SELECT count(*) FROM pg_logical_slot_peek_binary_changes(slot_name, '0/1', NULL, 'proto_version', '2', 'publication_names', $2))
	FROM pg_replication_slots WHERE slot_name = $1 AND NOT active AND current_setting('idle_replication_slot_timeout', true) <> '0'`

// advancePermanentSlot confirms the permanent slot while no walsender reads it. It returns when ctx ends, or when the slot
// cannot be advanced and a new connection must report why.
func (c *chain) advancePermanentSlot(ctx context.Context) error {
	session := lazySession{stream: c.Stream}
	defer session.close()
	for {
		if err := host.Sleep(ctx, c.tuning.slotAdvanceInterval); err != nil {
			return err
		}
		readers := c.listReaders()
		if readers[0].kind == permanentWalSender {
			session.close()
			continue
		}
		err := session.use(ctx, func(connection *pgx.Conn) error {
			return c.advanceToConfirmed(ctx, connection, readers[len(readers)-1])
		})
		if err != nil && postgres.GetSQLState(err) != pgerrcode.ObjectInUse {
			return fmt.Errorf("advance slot %s: %w", c.options.Slot, err)
		}
	}
}

func (c *chain) advanceToConfirmed(ctx context.Context, session *pgx.Conn, tail *reader) error {
	if _, err := ReadSlot(ctx, session, c.options.Slot); err != nil {
		return err
	}
	c.permanentSlotMutex.Lock()
	defer c.permanentSlotMutex.Unlock()
	result, err := session.Exec(ctx, advancePermanentSlotSQL,
		c.server.startTime, c.options.Slot, change.LSN(c.confirmedLSN.Load()).String(), tail.slot)
	if err == nil && result.RowsAffected() == 0 {
		_, err = session.Exec(ctx, touchPermanentSlotSQL, dialect.Adapter, c.options.Slot, c.server.publications)
	}
	return err
}

// lazySession is a session of openSQLSession that connects on first use, and again after a broken connection.
type lazySession struct {
	stream     *Stream
	connection *pgx.Conn
}

func (s *lazySession) use(ctx context.Context, run func(*pgx.Conn) error) (err error) {
	if s.connection == nil || s.connection.IsClosed() {
		if s.connection, err = s.stream.openSQLSession(ctx); err != nil {
			return err
		}
	}
	return run(s.connection)
}

func (s *lazySession) close() {
	if s.connection != nil {
		postgres.Close(s.connection)
		s.connection = nil
	}
}
