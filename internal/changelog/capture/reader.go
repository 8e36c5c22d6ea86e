package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/jackc/pglogrepl"

	"lagproof.dev/lagproof/internal/change"
)

// messageTypeProgress is not of pgoutput. It holds an LSN before which the reader has sent every commit.
const messageTypeProgress pglogrepl.MessageType = 0

// errStretchEnded stops a reader that has sent a transaction of its successor's stretch.
var errStretchEnded = errors.New("the reader has passed the start of its successor")

type readerKind int

const (
	permanentWalSender readerKind = iota
	copyWalSender
	copyBatches
)

// reader queues the messages of the transactions that commit from startLSN on.
type reader struct {
	kind     readerKind
	slot     string
	startLSN change.LSN
	queue    *messageQueue
	// plannedEndLSN, unless zero, is where the next reader should start. Only the planner uses it.
	plannedEndLSN change.LSN
	// endLSN is the startLSN of the next reader, if there is one.
	endLSN   atomic.Uint64
	endMutex sync.Mutex
	hasEnded bool
	// endsAtStreamCommit is set on a replica, whose transactions are rarely empty and may all be streamed. The next reader
	// might not repeat an empty one.
	endsAtStreamCommit bool
	// position is the end of the WAL that the server has decoded for this reader.
	position atomic.Uint64
	// isInefficient is set by SQL batches that cost more than a walsender would.
	isInefficient atomic.Bool

	// lastCommit belongs to the goroutine of the messageSource.
	lastCommit change.Transaction

	cancel    context.CancelFunc
	isStopped atomic.Bool
	// err is final once the queue has ended.
	err error
}

// messageSource is a connection that fills a reader.
type messageSource interface {
	// readMessages returns only with an error.
	readMessages(ctx context.Context, output *reader) error
	close()
}

// startReader takes ownership of source. The caller must close the reader.
func (s *Stream) startReader(ctx context.Context, kind readerKind, start slotLocation, source messageSource) *reader {
	r := &reader{
		kind: kind, slot: start.name, startLSN: start.lsn, endsAtStreamCommit: s.options.IsReplica,
		queue: newMessageQueue(s.options.SpoolDirectory, s.tuning.queueMemorySize),
	}
	r.endLSN.Store(math.MaxUint64)
	ctx, r.cancel = context.WithCancel(ctx)
	go func() {
		defer r.queue.closeInput()
		r.err = source.readMessages(ctx, r)
		source.close()
		r.isStopped.Store(true)
		_ = r.queue.flushChunk(ctx) // It fails only once the reader is closed.
	}()
	return r
}

// getFrontLSN returns the location from which the reader has yet to send transactions.
func (r *reader) getFrontLSN() change.LSN { return max(r.startLSN, change.LSN(r.position.Load())) }

func (r *reader) recordPosition(lsn change.LSN) {
	if uint64(lsn) > r.position.Load() {
		r.position.Store(uint64(lsn))
	}
}

// addMessage returns errStretchEnded after the first transaction that the next reader can repeat.
func (r *reader) addMessage(ctx context.Context, message []byte) error {
	if err := r.queue.appendMessage(ctx, message); err != nil {
		return err
	}
	fields := fieldReader{data: message}
	switch kind := pglogrepl.MessageType(fields.readUint8()); {
	case kind == pglogrepl.MessageTypeStreamCommit && r.endsAtStreamCommit:
		fields.readUint32()
	case kind != pglogrepl.MessageTypeCommit:
		return nil
	}
	r.lastCommit = readCommit(&fields)
	return r.endIfRepeatable()
}

// endIfRepeatable returns errStretchEnded if the next reader has the last transaction too.
func (r *reader) endIfRepeatable() error {
	r.endMutex.Lock()
	defer r.endMutex.Unlock()
	if r.hasEnded = uint64(r.lastCommit.CommitLSN) >= r.endLSN.Load(); r.hasEnded {
		return errStretchEnded
	}
	return nil
}

// extendTo moves endLSN forwards, unless the reader has ended.
func (r *reader) extendTo(endLSN uint64) (isExtended bool) {
	r.endMutex.Lock()
	defer r.endMutex.Unlock()
	if !r.hasEnded {
		r.endLSN.Store(endLSN)
	}
	return !r.hasEnded
}

func (r *reader) addProgress(ctx context.Context, lsn change.LSN) error {
	r.recordPosition(lsn)
	return r.queue.appendMessage(ctx, binary.BigEndian.AppendUint64([]byte{byte(messageTypeProgress)}, uint64(lsn)))
}

func (r *reader) close() {
	r.cancel()
	r.queue.discardChunks()
}
