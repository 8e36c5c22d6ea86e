package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	statusInterval   = time.Second
	walSenderTimeout = "20s"
	// replicaReorderBufferKilobytes keeps the reorder buffer within the processor's cache; see journal/measurements/slot-reading.md.
	replicaReorderBufferKilobytes = 256
	// primaryReorderBufferKilobytes bounds a stream block, which delays other transactions by about 50 ms.
	primaryReorderBufferKilobytes = 8 << 10
	copyReorderBufferKilobytes    = 64 << 10
)

// formatReorderBufferLimit returns a statement that never raises the server's setting.
func formatReorderBufferLimit(kilobytes int) string {
	return fmt.Sprintf("SELECT set_config(name, least(setting::int, %d)::text || 'kB', false) "+
		"FROM pg_settings WHERE name = 'logical_decoding_work_mem'", kilobytes)
}

// ErrUndecodable reports a row that the server cannot send, such as one above 1 GiB as text. The slot can never pass it.
var ErrUndecodable = errors.New("the server cannot send a row")

// slotLocation is where a connection starts to read.
type slotLocation struct {
	name string
	lsn  change.LSN
}

// walSender is the connection to one walsender.
type walSender struct {
	chain    *chain
	slot     string
	session  *pgx.Conn
	socket   net.Conn
	paced    *pacedConnection // below TLS, if the connection has it
	pacer    readPacer
	frontend *pgproto3.Frontend
	// commitTime belongs to the last message, and is zero within a stream block.
	commitTime time.Time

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

// openPermanentReader starts at lsn, or at the slot's location if that is zero.
func (c *chain) openPermanentReader(ctx context.Context, lsn change.LSN) (*reader, error) {
	session, err := c.openReplicationSession(ctx)
	if err != nil {
		return nil, err
	}
	if lsn, err = c.checkSlot(ctx, session, lsn); err != nil {
		postgres.Close(session)
		return nil, err
	}
	return c.startWalSender(ctx, session, permanentWalSender, slotLocation{name: c.options.Slot, lsn: lsn})
}

// checkSlot makes the continuity checks that need no decoding, and returns where reading starts.
func (c *chain) checkSlot(ctx context.Context, session *pgx.Conn, lsn change.LSN) (change.LSN, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	slot, err := ReadSlot(ctx, session, c.options.Slot)
	if err != nil || lsn == 0 {
		return slot.CommitLSN, err
	}
	var flushedLSN change.LSN
	err = session.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn() - '0/0'").Scan((*uint64)(&flushedLSN))
	if err == nil && (lsn < slot.CommitLSN || lsn > flushedLSN) {
		err = fmt.Errorf("%w: the reader is at %s, but slot %s holds the WAL from %s to %s",
			ErrContinuity, lsn, c.options.Slot, slot.CommitLSN, flushedLSN)
	}
	return lsn, err
}

func (c *chain) newWalSender(session *pgx.Conn, slot string) *walSender {
	socket := session.PgConn().Conn()
	return &walSender{
		chain: c, slot: slot, session: session, socket: socket, paced: findPacedConnection(socket),
		pacer: readPacer{maxInterval: c.tuning.maxReadInterval}, frontend: pgproto3.NewFrontend(socket, socket),
		replyRequests: make(chan struct{}, 1),
	}
}

// startWalSender takes ownership of session, and returns once the server has acquired the slot.
func (c *chain) startWalSender(ctx context.Context, session *pgx.Conn, kind readerKind, start slotLocation) (*reader, error) {
	w := c.newWalSender(session, start.name)
	if err := w.startReplication(ctx, start.lsn, kind); err != nil {
		w.close()
		return nil, err
	}
	return c.startReader(ctx, kind, start, w), nil
}

func (w *walSender) startReplication(ctx context.Context, lsn change.LSN, kind readerKind) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if kind == permanentWalSender {
		kilobytes := primaryReorderBufferKilobytes
		if w.chain.options.IsReplica {
			kilobytes = replicaReorderBufferKilobytes
		}
		if _, err := w.session.Exec(ctx, formatReorderBufferLimit(kilobytes)); err != nil {
			return err
		}
	}
	if err := w.chain.server.identifyServer(ctx, w.session); err != nil {
		return err
	}
	if err := postgres.AllowAnyBytes(ctx, w.session.PgConn()); err != nil {
		return err
	}
	if err := w.session.PgConn().SyncConn(ctx); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = w.socket.Close() })()
	w.frontend.Send(&pgproto3.Query{String: fmt.Sprintf(
		dialect.GetVersion(w.session.PgConn()).Adapt("START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', streaming 'on', publication_names '%s')"),
		postgres.QuoteIdentifier(w.slot), lsn, w.chain.server.publications)})
	if err := w.frontend.Flush(); err != nil {
		return err
	}
	for {
		message, err := w.receiveMessage()
		if _, hasStarted := message.(*pgproto3.CopyBothResponse); hasStarted || err != nil {
			return err
		}
	}
}

func (w *walSender) close() {
	_ = w.paced.Close() // Nothing that was written needs to arrive.
	postgres.Close(w.session)
}

func (w *walSender) readMessages(ctx context.Context, output *reader) error {
	ctx, cancel := context.WithCancel(ctx)
	var updater sync.WaitGroup
	defer updater.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = w.paced.Close() })
	updater.Go(func() { w.sendStatusUpdates(ctx, output.kind) })
	pid := w.session.PgConn().PID()
	w.paced.onSilence = func() error { return w.chain.server.checkWalSender(ctx, pid) }
	for {
		message, err := w.receiveMessage()
		if data, isData := message.(*pgproto3.CopyData); isData {
			err = w.handleCopyData(ctx, data.Data, output)
		}
		if err == nil && w.frontend.ReadBufferLen() == 0 && len(w.paced.unread) == 0 {
			w.paced.limiter.SetLimit(rate.Every(w.pacer.chooseInterval(w.commitTime, w.chain.mayDelay.Load())))
			err = output.queue.flushChunk(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// receiveMessage turns the end of replication into an error.
func (w *walSender) receiveMessage() (pgproto3.BackendMessage, error) {
	message, err := w.frontend.Receive()
	if err != nil {
		return nil, fmt.Errorf("read slot %s: %w", w.slot, err)
	}
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		return nil, classifyError(w.slot, message)
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		return nil, fmt.Errorf("read slot %s: the server is shutting down", w.slot)
	}
	return message, nil
}

func classifyError(slot string, message *pgproto3.ErrorResponse) error {
	err := fmt.Errorf("read slot %s: %w", slot, pgconn.ErrorResponseToPgError(message))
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
}

func (w *walSender) handleCopyData(ctx context.Context, data []byte, output *reader) error {
	if len(data) == 0 {
		return errors.New("empty replication message")
	}
	if data[0] == pglogrepl.XLogDataByteID {
		record, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		w.pacer.recordMessage(record.ServerTime)
		switch fields := (fieldReader{data: record.WALData}); pglogrepl.MessageType(fields.readUint8()) {
		case pglogrepl.MessageTypeBegin:
			fields.readLSN()
			w.commitTime = fields.readTime()
		case pglogrepl.MessageTypeStreamStart:
			w.commitTime = time.Time{}
		}
		output.recordPosition(record.WALStart)
		return output.addMessage(ctx, record.WALData)
	}
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
	if err != nil {
		return err
	}
	w.receivedLSN.Store(uint64(keepalive.ServerWALEnd))
	if keepalive.ReplyRequested {
		sendSignal(w.replyRequests)
	}
	return output.addProgress(ctx, keepalive.ServerWALEnd)
}

// sendStatusUpdates keeps the connection alive even while the handler blocks. readMessages reports a broken connection.
func (w *walSender) sendStatusUpdates(ctx context.Context, kind readerKind) {
	var confirmations <-chan struct{}
	if kind == permanentWalSender {
		confirmations = w.chain.confirmations
	}
	sendSignal(w.replyRequests)
	for ticks := time.Tick(statusInterval); ; {
		shouldRequestKeepalive := false
		select {
		case <-ctx.Done():
			return
		case <-w.replyRequests:
		case <-confirmations:
		case <-ticks:
			shouldRequestKeepalive = true
		}
		// At shutdown the server waits until the flush location, or the write location if that is zero,
		// reaches the end of the WAL. The confirmed location never does, so a second update withdraws it.
		// Only an update with a flush location releases commits that wait for a standby. This connection matches
		// synchronous_standby_names = '*', so that update reports nothing beyond the confirmed location.
		confirmed := w.chain.confirmedLSN.Load()
		updates := appendStatusUpdate(nil, confirmed, confirmed, false)
		updates = appendStatusUpdate(updates, w.receivedLSN.Load(), 0, shouldRequestKeepalive)
		if _, err := w.socket.Write(updates); err != nil {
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
