package capture

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// The call continues past the stretch, for the transaction that the next reader must repeat: by minStretchOverlap, and
	// by the WAL of the open transactions over stretchOverlapDivisor.
	minStretchOverlap     = 256 << 10
	stretchOverlapDivisor = 4
	stretchPollInterval   = 10 * time.Millisecond

	// In the binary format of COPY, the first row follows a header, and a row of one field starts with two lengths.
	copySignature     = "PGCOPY\n\xff\r\n\x00"
	copyHeaderSize    = len(copySignature) + 8
	copyRowPrefixSize = 6
)

// stretchSource decodes a copy of the slot through endLSN with one SQL call, which costs the server half as much as a
// walsender. If no later reader has taken over when the decoder reaches it, the session continues as a walsender.
type stretchSource struct {
	*slotCopy
	walSender *walSender
	endLSN    change.LSN
}

// startStretchReader takes ownership of the session of copied. The stretch is expected to end at endLSN.
func (c *chain) startStretchReader(ctx context.Context, copied *slotCopy, endLSN change.LSN) (*reader, error) {
	callEndLSN := endLSN + change.LSN(minStretchOverlap+copied.getRereadDistance()/stretchOverlapDivisor)
	if uint64(callEndLSN-copied.restartLSN) > c.tuning.maxStretchCallSize {
		return c.startWalSender(ctx, copied.session, copyWalSender, copied.slotLocation)
	}
	source := &stretchSource{slotCopy: copied, walSender: c.newWalSender(copied.session, copied.name), endLSN: callEndLSN}
	started := c.startReader(ctx, copyWalSender, copied.slotLocation, source)
	started.plannedEndLSN = endLSN
	return started, nil
}

func (s *stretchSource) close() { s.walSender.close() }

func (s *stretchSource) readMessages(ctx context.Context, output *reader) error {
	if err := s.callDecoder(ctx, output); err != nil {
		return err
	}
	for output.queue.maySpill.Load() {
		if err := output.endIfRepeatable(); err != nil {
			return err
		}
		if err := host.Sleep(ctx, stretchPollInterval); err != nil {
			return err
		}
	}
	if err := s.walSender.startReplication(ctx, max(s.lsn, output.lastCommit.EndLSN), copyWalSender); err != nil {
		return err
	}
	return s.walSender.readMessages(ctx, output)
}

func (s *stretchSource) callDecoder(ctx context.Context, output *reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rows := &copyRowWriter{handle: func(message []byte) error { return output.addMessage(ctx, message) }}
	go cancelWhenStalled(ctx, cancel, queryTimeout, &rows.rowCount)
	connection := s.session.PgConn()
	if err := postgres.AllowAnyBytes(ctx, connection); err != nil {
		return err
	}
	if _, err := s.session.Exec(ctx, batchMemorySQL); err != nil {
		return err
	}
	// A replication connection has no extended protocol, so only COPY returns the messages in binary form.
	_, err := connection.CopyTo(ctx, rows, fmt.Sprintf(dialect.GetVersion(connection).Adapt(`
		COPY (SELECT data FROM pg_logical_slot_peek_binary_changes(%s, '%s', NULL, 'proto_version', '2', 'publication_names', %s))
		TO STDOUT (FORMAT binary)`),
		postgres.QuoteLiteral(s.name), s.endLSN, postgres.QuoteLiteral(s.walSender.chain.server.publications)))
	if err != nil {
		return err
	}
	return output.queue.flushChunk(ctx)
}

// copyRowWriter passes on the single field of each row of a binary COPY. The server sends one message for each row.
type copyRowWriter struct {
	handle   func(field []byte) error
	rowCount atomic.Int64
}

func (w *copyRowWriter) Write(message []byte) (int, error) {
	row := message
	if w.rowCount.Add(1) == 1 && bytes.HasPrefix(row, []byte(copySignature)) && len(row) >= copyHeaderSize {
		row = row[copyHeaderSize:]
	}
	if isTrailer := string(row) == "\xff\xff"; isTrailer {
		return len(message), nil
	}
	fields := fieldReader{data: row}
	if fields.readUint16() != 1 || int(fields.readUint32()) != len(row)-copyRowPrefixSize {
		return 0, fmt.Errorf("a message of %d bytes is not one row of a binary COPY", len(message))
	}
	return len(message), w.handle(fields.data)
}
