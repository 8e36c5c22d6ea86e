// Package capture reads committed transactions from a logical replication slot with pgoutput.
//
// On each connection it proves continuity by decoding the reader's last transaction again, because
// PostgreSQL silently skips to wherever the slot is. It therefore confirms the slot only up to the
// commit record of that transaction.
//
// A chain of readers decodes consecutive stretches of the WAL. Normally it has one, the walsender of the permanent slot.
// A planner appends readers of temporary copies of that slot: one for each stretch of a backlog, or SQL batches for a
// high rate of short transactions. journal/decisions/capture-readers.md has the measurements.
//
// The planner chooses by the load, with the thresholds of defaultTuning:
//
//   - One walsender serves an ordinary load, and every cutover, because it has the lowest latency.
//   - SQL batches serve a primary with a high commit rate and no long transaction. They cost the server about a third of
//     a walsender, and delay a change by about 200 ms unless a reader calls Stream.Expedite.
//   - Parallel stretches serve a backlog. Each reader must repeat the last transaction of its predecessor.
//
// If a temporary slot fails or stalls, reading continues from the permanent one. A reader first rereads the WAL from the
// oldest transaction that is open at its start, and can start only at a record of the running transactions. While
// lagproof is down, the server logs one only every 15 s, so the backlog of a shorter outage is not divided. No other
// reader starts while a lone one streams a large transaction.
package capture

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
)

const (
	component = "capture"
	// batchQueueSize batches hold about one transaction of an applier.
	batchQueueSize = 8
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
	// them from a small size, and logs restart points so that a new Stream starts quickly.
	IsReplica bool
	// Stage is charged with the time of decoding. The default is stage.Capture.
	Stage stage.Name
	// OnContinuity, if set, is called once the slot is proven to continue After, before any batch.
	OnContinuity func()
	// IsUrgent, if set, reports whether each transaction must be delivered without delay, whatever that costs the server.
	IsUrgent func() bool
	// OnPreview, if set, is called like the Handler and in order with it. A preview can lack its end when Run returns.
	OnPreview func(PreviewEvent) error
}

func (o Options) getSizeFactor() int {
	if o.IsReplica {
		return replicaSizeFactor
	}
	return 1
}

// Stream reads a slot until the first error. Of control.MarkerTable it delivers only the inserts, as markers.
type Stream struct {
	options Options
	tuning  tuning

	confirmedLSN atomic.Uint64
	// confirmations signals a change of confirmedLSN that should not wait for the next periodic status update.
	confirmations chan struct{}
	// decodedLSN is the end of the WAL whose transactions have been decoded.
	decodedLSN atomic.Uint64
	// isBehind is set while the server's decoding, or the handler, limits the rate.
	isBehind atomic.Bool
	// isSpooling is set while a change of reader would discard much of an open transaction.
	isSpooling atomic.Bool
	// mayDelay is set while a primary commits so often that a little latency saves it much work.
	mayDelay atomic.Bool
	// ddlCount is the number of DDL markers since the last restart point.
	ddlCount atomic.Int64
	// expediteRequests signals a call of Expedite, and expediteCount counts them.
	expediteRequests chan struct{}
	expediteCount    atomic.Int64
	// batches lets decoding continue while the handler works through a large transaction.
	batches chan streamOutput
}

// streamOutput has either a batch or an event.
type streamOutput struct {
	batch []*change.Transaction
	event PreviewEvent
}

// NewStream returns a Stream that has not connected.
func NewStream(options Options) *Stream {
	tuning := defaultTuning
	if options.IsReplica {
		// Appliers write faster than one walsender decodes, and the hasher's lag is added to the end of each backlog.
		tuning.minLag = tuning.pollInterval
	}
	return &Stream{
		options: options, tuning: tuning, batches: make(chan streamOutput, batchQueueSize),
		confirmations: make(chan struct{}, 1), expediteRequests: make(chan struct{}, 1),
	}
}

// Confirm lets the server discard the WAL before cursor, which must be durable: no later Stream can
// start from an earlier one. It does not block and is safe for concurrent use.
func (s *Stream) Confirm(cursor change.Cursor) {
	s.confirmedLSN.Store(uint64(cursor.CommitLSN))
	if s.options.IsReplica {
		sendSignal(s.confirmations)
	}
}

// Expedite decodes the transactions that have committed so far without waiting for the next SQL batch. It does not block
// and is safe for concurrent use.
func (s *Stream) Expedite() {
	s.expediteCount.Add(1)
	sendSignal(s.expediteRequests)
}

func (s *Stream) isUrgent() bool { return s.options.IsUrgent != nil && s.options.IsUrgent() }

// sendSignal fills a channel of capacity 1.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Run passes the transactions that follow Options.After to handler. It may be called once, and always returns an
// error: that of handler or ctx, ErrContinuity, ErrUndecodable, or another one after which a new Stream may succeed.
func (s *Stream) Run(ctx context.Context, handler Handler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var readError, handlerError error
	go func() {
		defer close(s.batches)
		readError = s.decodeBatches(ctx)
	}()
	for output := range s.batches {
		if ctx.Err() != nil {
			continue
		}
		if output.batch != nil {
			handlerError = handler(output.batch)
		} else {
			handlerError = s.options.OnPreview(output.event)
		}
		if handlerError != nil {
			cancel()
		}
	}
	return cmp.Or(handlerError, ctx.Err(), readError)
}

// decodeBatches fills s.batches. After the failure of a temporary slot it starts again from the permanent one.
func (s *Stream) decodeBatches(ctx context.Context) error {
	ctx, worker := stage.StartWorker(ctx, cmp.Or(s.options.Stage, stage.Capture))
	defer worker.Stop()
	sendOutput := func(output streamOutput) error {
		defer stage.Enter(ctx, stage.WaitOutput)()
		return host.SendValue(ctx, s.batches, output)
	}
	messages := newDecoder(s.options, func(batch []*change.Transaction) error { return sendOutput(streamOutput{batch: batch}) })
	defer messages.close()
	if s.options.OnPreview != nil {
		messages.spools.emitEvent = func(event PreviewEvent) error {
			if err := messages.output.flushBatch(); err != nil {
				return err
			}
			return sendOutput(streamOutput{event: event})
		}
	}
	messages.onDDL = func() { s.ddlCount.Add(1) }
	for firstCopyTime := time.Now(); ; firstCopyTime = time.Now().Add(s.tuning.retryDelay) {
		err := s.readChain(ctx, messages, firstCopyTime)
		if !errors.Is(err, errCopyFailed) || messages.output.isIncomplete {
			return err
		}
		if err := messages.restart(); err != nil {
			return err
		}
	}
}
