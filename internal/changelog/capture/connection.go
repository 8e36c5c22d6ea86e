package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	statusInterval   = time.Second
	walSenderTimeout = "20s"
)

// limitReorderBufferSQL keeps the walsender's reorder buffer within the processor's cache; see journal/slot-reading.md.
const limitReorderBufferSQL = "SELECT set_config(name, least(setting::int, 256)::text || 'kB', false) " +
	"FROM pg_settings WHERE name = 'logical_decoding_work_mem'"

// ErrUndecodable reports a row that the server cannot send, such as one above 1 GiB as text. The slot can never pass it.
var ErrUndecodable = errors.New("the server cannot send a row")

// slotLocation is where a connection starts to read.
type slotLocation struct {
	name string
	lsn  change.LSN
}

// replicationConnection is the connection to one walsender.
type replicationConnection struct {
	net.Conn
	start    slotLocation
	paced    *pacedConnection // below TLS, if the connection has it
	pacer    readPacer
	prefetch *prefetchReader // nil unless the walsender began before its turn
	server   inspector
	cancel   context.CancelFunc

	receivedLSN atomic.Uint64
	// replyRequests signals that the server asked for a status update.
	replyRequests chan struct{}
}

// openReplicationSession opens a session that accepts both SQL and replication commands.
func (s *Stream) openReplicationSession(ctx context.Context) (*pgx.Conn, error) {
	config, err := postgres.ParseConfig(s.options.Database, component)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["replication"] = "database"
	config.RuntimeParams["wal_sender_timeout"] = walSenderTimeout
	config.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
	config.DialFunc = newPacedDialer(config.DialFunc)
	return pgx.ConnectConfig(ctx, config)
}

// connect starts replication from the slot that selectSlot chooses in the new session. The connection lasts
// until close or the end of ctx.
func (s *Stream) connect(
	ctx context.Context, selectSlot func(context.Context, *pgx.Conn) (slotLocation, error),
) (*replicationConnection, error) {
	session, err := s.openReplicationSession(ctx)
	if err != nil {
		return nil, err
	}
	defer postgres.Close(session)

	c := &replicationConnection{
		server: inspector{database: s.options.Database}, pacer: readPacer{maxInterval: s.maxReadInterval},
		replyRequests: make(chan struct{}, 1),
	}
	publications, err := c.prepareSession(ctx, session, s.options.IsReplica, selectSlot)
	if err != nil {
		return nil, err
	}
	hijacked, err := session.PgConn().Hijack()
	if err != nil {
		return nil, err
	}
	c.Conn, c.paced = hijacked.Conn, findPacedConnection(hijacked.Conn)
	ctx, c.cancel = context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = c.Close() })
	c.paced.onSilence = func() error { return c.server.checkWalSender(ctx, hijacked.PID) }

	frontend := pgproto3.NewFrontend(nil, c.Conn)
	frontend.Send(&pgproto3.Query{String: fmt.Sprintf(
		"START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', streaming 'on', publication_names '%s')",
		postgres.QuoteIdentifier(c.start.name), c.start.lsn, publications)})
	if err := frontend.Flush(); err != nil {
		c.close()
		return nil, err
	}
	go c.sendStatusUpdates(ctx, s)
	return c, nil
}

// prepareSession returns the comma-separated publications.
func (c *replicationConnection) prepareSession(ctx context.Context, session *pgx.Conn, isReplica bool,
	selectSlot func(context.Context, *pgx.Conn) (slotLocation, error),
) (publications string, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if isReplica {
		if _, err := session.Exec(ctx, limitReorderBufferSQL); err != nil {
			return "", err
		}
	}
	if c.start, err = selectSlot(ctx, session); err != nil {
		return "", err
	}
	err = session.QueryRow(ctx,
		"SELECT pg_postmaster_start_time(), coalesce(string_agg(pubname, ','), $2) FROM pg_publication "+
			"WHERE pubname ~ $1",
		control.PublicationPattern, control.PublicationName).Scan(&c.server.serverStartTime, &publications)
	if err != nil {
		return "", err
	}
	if err := postgres.AllowAnyBytes(ctx, session.PgConn()); err != nil {
		return "", err
	}
	return publications, session.PgConn().SyncConn(ctx)
}

func (c *replicationConnection) close() {
	c.cancel()
	_ = c.Close() // Nothing that was written needs to arrive.
	if c.prefetch != nil {
		c.prefetch.close()
	}
	c.server.close()
}

func (c *replicationConnection) Read(destination []byte) (int, error) {
	if c.prefetch != nil {
		return c.prefetch.Read(destination)
	}
	return c.Conn.Read(destination)
}

func (c *replicationConnection) hasBufferedInput() bool {
	if c.prefetch != nil && !c.prefetch.isExhausted {
		return c.prefetch.getUnreadSize() > 0
	}
	return len(c.paced.unread) > 0
}

func (c *replicationConnection) handleMessage(message pgproto3.BackendMessage, messages *decoder) error {
	switch message := message.(type) {
	case *pgproto3.CopyData:
		return c.handleCopyData(message.Data, messages)
	case *pgproto3.CopyBothResponse:
		c.requestReply()
		messages.handleStart()
	case *pgproto3.ErrorResponse:
		err := fmt.Errorf("read slot %s: %w", c.start.name, pgconn.ErrorResponseToPgError(message))
		// The slot can never pass a removed WAL file, a change made while the publication did not exist, or a row of a file that
		// DDL created during the slot's creation. The last error has no code of its own, and is never translated.
		isUnknownFile := message.Code == pgerrcode.InternalError && strings.HasPrefix(message.Message, "could not map filen")
		if message.Code == pgerrcode.UndefinedFile || message.Code == pgerrcode.UndefinedObject || isUnknownFile {
			return fmt.Errorf("%w: %w", ErrContinuity, err)
		}
		// The context names the output plugin's callback, which is "change" or "stream_change" for a row.
		// pgerrcode.IsDataException lacks the newest codes of its class.
		isBadValue := strings.HasPrefix(message.Code, "22") || catalog.IsSizeError(err)
		if isBadValue && strings.Contains(message.Where, "change") {
			return fmt.Errorf("%w: %w", ErrUndecodable, postgres.RedactError(err))
		}
		return err
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		return fmt.Errorf("read slot %s: the server is shutting down", c.start.name)
	}
	return nil
}

func (c *replicationConnection) handleCopyData(data []byte, messages *decoder) error {
	if len(data) == 0 {
		return errors.New("empty replication message")
	}
	if data[0] == pglogrepl.XLogDataByteID {
		record, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		c.pacer.recordMessage(record.ServerTime)
		return messages.decodeMessage(record.WALData)
	}
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
	if err != nil {
		return err
	}
	c.receivedLSN.Store(uint64(keepalive.ServerWALEnd))
	if keepalive.ReplyRequested {
		c.requestReply()
	}
	return messages.handleProgress(keepalive.ServerWALEnd)
}

func (c *replicationConnection) requestReply() {
	select {
	case c.replyRequests <- struct{}{}:
	default:
	}
}

// sendStatusUpdates keeps the connection alive even while the handler blocks. It starts at the first
// reply request. The reader reports a broken connection.
func (c *replicationConnection) sendStatusUpdates(ctx context.Context, stream *Stream) {
	var ticks <-chan time.Time
	var confirmations <-chan struct{}
	for {
		shouldRequestKeepalive := false
		select {
		case <-ctx.Done():
			return
		case <-c.replyRequests:
		case <-confirmations:
		case <-ticks:
			shouldRequestKeepalive = true
		}
		if ticks == nil {
			ticks, confirmations = time.Tick(statusInterval), stream.confirmations
		}
		// At shutdown the server waits until the flush location, or the write location if that is zero,
		// reaches the end of the WAL. The confirmed location never does, so a second update withdraws it.
		// Only an update with a flush location releases commits that wait for a standby. This connection matches
		// synchronous_standby_names = '*', so that update reports nothing beyond the confirmed location.
		confirmed := stream.confirmedLSN.Load()
		updates := appendStatusUpdate(nil, confirmed, confirmed, false)
		updates = appendStatusUpdate(updates, c.receivedLSN.Load(), 0, shouldRequestKeepalive)
		if _, err := c.Write(updates); err != nil {
			return
		}
	}
}

// appendStatusUpdate encodes a standby status update; pglogrepl cannot send a zero flush location.
func appendStatusUpdate(buffer []byte, writeLSN, flushLSN uint64, shouldRequestKeepalive bool) []byte {
	data := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, field := range []uint64{
		writeLSN, flushLSN, flushLSN, uint64(time.Now().UnixMicro() - postgresEpochMicroseconds),
	} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	data = append(data, 0)
	if shouldRequestKeepalive {
		data[len(data)-1] = 1
	}
	buffer, _ = (&pgproto3.CopyData{Data: data}).Encode(buffer) // Only a message of 1 GiB fails to encode.
	return buffer
}
