package capture

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// maxBatchSize is the WAL of one call. With maxBatchRereadDistance it bounds the call's duration, and therefore the
	// age of its snapshot, and the output, which the server collects before it sends any.
	maxBatchSize           = 64 << 20
	maxBatchRereadDistance = 512 << 20
	// batchMemorySQL keeps the output of a usual batch out of temporary files.
	batchMemorySQL = "SET work_mem = '64MB'"
	// Each call loads the description of every table that it meets, which costs what relationCost messages save.
	relationCost = 30
	// negligibleRelationCount descriptions cost less than the call itself.
	negligibleRelationCount = 100
)

// batchSource decodes a temporary slot through SQL. That saves the walsender's system calls for each message and its
// wake-up at each commit, but each call reads the WAL again from the oldest open transaction.
type batchSource struct {
	*slotCopy
	chain *chain
}

// openBatchReader starts at lsn, with a copy of the slot of tail.
func (c *chain) openBatchReader(ctx context.Context, tail *reader, lsn change.LSN) (*reader, error) {
	session, err := c.openSQLSession(ctx)
	if err != nil {
		return nil, err
	}
	copied, err := c.copySlot(ctx, session, tail.slot)
	if err == nil {
		err = copied.advanceTo(ctx, lsn)
	}
	if err == nil && copied.getRereadDistance() > maxBatchRereadDistance/2 {
		err = errNoGain
	}
	if err == nil {
		_, err = session.Exec(ctx, batchMemorySQL)
	}
	if err != nil {
		postgres.Close(session)
		return nil, err
	}
	return c.startReader(ctx, copyBatches, copied.slotLocation, &batchSource{slotCopy: copied, chain: c}), nil
}

func (b *batchSource) close() { postgres.Close(b.session) }

func (b *batchSource) readMessages(ctx context.Context, output *reader) error {
	for {
		if b.getRereadDistance() > maxBatchRereadDistance {
			return errors.New("an open transaction is too large for SQL batches")
		}
		startTime, endLSN := time.Now(), b.lsn+maxBatchSize
		if err := b.readBatch(ctx, output, endLSN); err != nil {
			return err
		}
		if b.lsn < endLSN {
			b.waitForNextBatch(ctx, time.Since(startTime))
		}
	}
}

func (b *batchSource) readBatch(ctx context.Context, output *reader, endLSN change.LSN) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var receivedCount atomic.Int64
	go cancelWhenStalled(ctx, cancel, b.chain.tuning.batchTimeout, &receivedCount)
	rows := b.session.PgConn().ExecParams(ctx, dialect.GetVersion(b.session.PgConn()).Adapt(`
		SELECT data FROM pg_logical_slot_get_binary_changes($1, $2, NULL, 'proto_version', '2', 'publication_names', $3)`),
		[][]byte{[]byte(b.name), []byte(endLSN.String()), []byte(b.chain.server.publications)}, nil, nil, []int16{1})
	messageCount, relationCount := 0, 0
	for ; rows.NextRow(); messageCount++ {
		receivedCount.Add(1)
		message := rows.Values()[0]
		if len(message) > 0 && message[0] == byte(pglogrepl.MessageTypeRelation) {
			relationCount++
		}
		if err := output.addMessage(ctx, message); err != nil {
			return err
		}
	}
	if _, err := rows.Close(); err != nil {
		return err
	}
	if err := b.readLocation(ctx); err != nil {
		return err
	}
	hasManyRelations := relationCount > max(negligibleRelationCount, messageCount/relationCost)
	output.isInefficient.Store(hasManyRelations || b.getRereadDistance() > maxBatchRereadDistance/2)
	if err := output.addProgress(ctx, b.lsn); err != nil {
		return err
	}
	return output.queue.flushChunk(ctx)
}

// cancelWhenStalled calls cancel once progress has kept its value for timeout, or ctx has ended.
func cancelWhenStalled(ctx context.Context, cancel context.CancelFunc, timeout time.Duration, progress *atomic.Int64) {
	defer cancel()
	for previous := int64(-1); progress.Load() != previous; {
		if previous = progress.Load(); host.Sleep(ctx, timeout) != nil {
			return
		}
	}
}

func (b *batchSource) waitForNextBatch(ctx context.Context, lastDuration time.Duration) {
	if b.chain.isUrgent() {
		_ = host.Sleep(ctx, minReadInterval) // The next call reports the end of ctx.
		return
	}
	select {
	case <-ctx.Done():
	case <-b.chain.expediteRequests:
	case <-time.After(b.chain.tuning.batchInterval - lastDuration):
	}
}
