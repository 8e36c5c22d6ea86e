// Package capture reads committed transactions from a logical replication slot with pgoutput.
//
// On each connection it proves continuity by decoding the reader's last transaction again, because
// PostgreSQL silently skips to wherever the slot is. It therefore confirms the slot only up to the
// commit record of that transaction.
package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/time/rate"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	component = "capture"
	// batchQueueSize batches hold about one transaction of an applier.
	batchQueueSize = 4
)

// Handler receives consecutive transaction fragments, none of them empty, in commit order. A batch
// ends when no more input is waiting, or at a few megabytes. The handler may retain the batch and may
// block for any time.
type Handler func(batch []*change.Transaction) error

// Options configures a Stream.
type Options struct {
	Database postgres.Database
	Slot     string
	// SpoolDirectory is an existing directory for the temporary files of messages that cannot be delivered yet.
	SpoolDirectory string
	// After is the reader's last processed transaction, or the result of CreateSlot.
	After change.Cursor
	// IsReplica says that appliers write the server's transactions, a few large ones at a time. The server then streams
	// them from a small size, and may be given temporary slots so that it keeps up and restarts quickly.
	IsReplica bool
	// OnContinuity, if set, is called once the slot is proven to continue After, before any batch.
	OnContinuity func()
}

// Stream reads a slot until the first error. Of control.MarkerTable it delivers only the inserts, as markers.
type Stream struct {
	options      Options
	confirmedLSN atomic.Uint64
	// ddlCount is the number of DDL markers since the last restart point.
	ddlCount atomic.Int64
	// confirmations signals a change of confirmedLSN that should not wait for the next periodic status update.
	confirmations chan struct{}
	// batches lets the walsender continue while the handler works through a large transaction.
	batches chan []*change.Transaction

	// Tests and benchmarks replace these constants.
	maxReadInterval, minHandoverLag, slotAdvanceInterval, restartPointInterval time.Duration
	restartPointDistance                                                       uint64
}

// NewStream returns a Stream that has not connected.
func NewStream(options Options) *Stream {
	return &Stream{
		options: options, batches: make(chan []*change.Transaction, batchQueueSize),
		confirmations:   make(chan struct{}, 1),
		maxReadInterval: maxReadInterval, minHandoverLag: minHandoverLag, slotAdvanceInterval: slotAdvanceInterval,
		restartPointInterval: restartPointInterval, restartPointDistance: restartPointDistance,
	}
}

// Confirm lets the server discard the WAL before cursor, which must be durable: no later Stream can
// start from an earlier one. It does not block and is safe for concurrent use.
func (s *Stream) Confirm(cursor change.Cursor) {
	s.confirmedLSN.Store(uint64(cursor.CommitLSN))
	if s.options.IsReplica {
		select {
		case s.confirmations <- struct{}{}:
		default:
		}
	}
}

// Run passes the transactions that follow Options.After to handler. It may be called once, and always returns an
// error: that of handler or ctx, ErrContinuity, ErrUndecodable, or another one after which a new Stream may succeed.
func (s *Stream) Run(ctx context.Context, handler Handler) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.options.IsReplica {
		workers.Go(func() { s.logRestartPoints(ctx) })
	}
	var readError, handlerError error
	go func() {
		defer close(s.batches)
		for reader := (slotReader{Stream: s, position: s.options}); readError == nil; {
			readError = reader.readFromPermanentSlot(ctx)
		}
	}()
	for batch := range s.batches {
		if ctx.Err() != nil {
			continue
		}
		s.countDDL(batch)
		if handlerError = handler(batch); handlerError != nil {
			cancel()
		}
	}
	return cmp.Or(handlerError, ctx.Err(), readError)
}

// slotReader is the goroutine of a Stream that decodes messages.
type slotReader struct {
	*Stream
	// position holds the options of the next connection's decoder.
	position Options
}

// readFromPermanentSlot reads that slot and then its successors. It returns nil if it should be called again.
func (r *slotReader) readFromPermanentSlot(ctx context.Context) error {
	successors := handover{stream: r.Stream}
	defer successors.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := r.connect(ctx, r.checkSlot)
	if err == nil {
		connection, err = r.receiveMessages(ctx, connection, &successors, nil)
	}
	if err != nil {
		return err
	}

	var shouldReturn atomic.Bool
	successors.workers.Go(func() {
		r.advancePermanentSlot(ctx)
		shouldReturn.Store(true)
	})
	for connection != nil && err == nil {
		connection, err = r.receiveMessages(ctx, connection, &successors, &shouldReturn)
	}
	if errors.Is(err, ErrContinuity) {
		// Only the permanent slot can show that the stream cannot continue.
		return errors.New("a temporary slot failed: " + err.Error())
	}
	return err
}

// checkSlot makes the continuity checks that need no decoding.
func (r *slotReader) checkSlot(ctx context.Context, session *pgx.Conn) (slotLocation, error) {
	start := slotLocation{name: r.options.Slot, lsn: r.position.After.CommitLSN}
	slot, err := ReadSlot(ctx, session, start.name)
	if err != nil {
		return start, err
	}
	var flushedLSN uint64
	err = session.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn() - '0/0'").Scan(&flushedLSN)
	if err == nil && start.lsn != 0 && (start.lsn < slot.CommitLSN || start.lsn > change.LSN(flushedLSN)) {
		err = fmt.Errorf("%w: the reader is at %s, but slot %s holds the WAL from %s to %s",
			ErrContinuity, start.lsn, start.name, slot.CommitLSN, change.LSN(flushedLSN))
	}
	return start, err
}

// receiveMessages reads connection and closes it. Without an error it ends after a transaction, and returns
// the successor, or nil if shouldReturn is set.
func (r *slotReader) receiveMessages(
	ctx context.Context, connection *replicationConnection, successors *handover, shouldReturn *atomic.Bool,
) (*replicationConnection, error) {
	defer connection.close()
	messages := newDecoder(r.position,
		func(batch []*change.Transaction) error { return host.SendValue(ctx, r.batches, batch) },
		func(xids []uint32) ([]uint32, error) { return connection.server.selectAborted(ctx, xids) })
	defer messages.close()
	frontend := pgproto3.NewFrontend(connection, nil)
	isHandlerIdle := false
	for {
		message, err := frontend.Receive()
		if err != nil {
			return nil, fmt.Errorf("read slot %s: %w", connection.start.name, err)
		}
		if err := connection.handleMessage(message, messages); err != nil {
			return nil, err
		}
		if last := messages.output.last; r.options.IsReplica && last.XID != 0 && last != r.position.After {
			r.position.After, r.position.OnContinuity = last, nil
			if err := messages.output.flushBatch(); err != nil || shouldReturn != nil && shouldReturn.Load() {
				return nil, err
			}
			isLagging := connection.pacer.sendTime.Sub(time.UnixMicro(last.CommitMicroseconds)) >= r.minHandoverLag
			if next := successors.handleCommit(ctx, last, isLagging && isHandlerIdle); next != nil {
				return next, nil
			}
			isHandlerIdle = false
		}
		if frontend.ReadBufferLen() == 0 && !connection.hasBufferedInput() {
			isHandlerIdle = isHandlerIdle || len(r.batches) == 0
			connection.paced.limiter.SetLimit(rate.Every(connection.pacer.chooseInterval(messages.getCommitTime())))
			if err := messages.output.flushBatch(); err != nil {
				return nil, err
			}
		}
	}
}
