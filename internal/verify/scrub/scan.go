package scrub

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// maxSnapshotCount snapshots span about a second, in which a commit that the feed has applied becomes visible.
const maxSnapshotCount = 10

// scanReader reads one table in one snapshot, and isolates the parts that storage cannot return.
type scanReader struct {
	table  digestindex.Table
	conn   *pgx.Conn
	reader *snapshot.Reader
	scan   *digestindex.Scan
	// generated is nil for a table without stored generated columns.
	generated *generatedChecker
}

// runScan calls read in a snapshot, and merge once the feed has passed that snapshot. It repeats both
// while the index rejects the snapshot.
func (s *tableScrubber) runScan(
	ctx context.Context, read func(*scanReader) error, merge func(*digestindex.Scan) error,
) error {
	for delay := time.Duration(0); ; delay = min(delay+time.Millisecond, maxRetryDelay) {
		if err := s.tryScan(ctx, read, merge); !errors.Is(err, digestindex.ErrSnapshotTooOld) {
			return err
		}
		if err := host.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// readAccepted calls read in the first snapshot that scan accepts. The last of maxSnapshotCount is passed on with its rejection.
func readAccepted(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, scan *digestindex.Scan,
	read func(reader *snapshot.Reader, rejection error) error,
) error {
	for snapshotCount := 1; ; snapshotCount++ {
		var isRepeated bool
		err := snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) error {
			rejection := scan.SetSnapshot(reader.Snapshot)
			if isRepeated = errors.Is(rejection, digestindex.ErrSnapshotTooOld) && snapshotCount < maxSnapshotCount; isRepeated {
				return nil
			}
			return read(reader, rejection)
		})
		if err != nil || !isRepeated {
			return err
		} else if err := host.Sleep(ctx, time.Millisecond<<snapshotCount); err != nil {
			return err
		}
	}
}

func (s *tableScrubber) tryScan(
	ctx context.Context, read func(*scanReader) error, merge func(*digestindex.Scan) error,
) error {
	var scan *digestindex.Scan
	openScan := s.index.OpenScan
	if s.table.HasMissedRows() {
		openScan = s.index.OpenMissedScan
	}
	barrier := s.service.hasher.NewBarrier()
	defer barrier.Close()
	defer stage.Enter(ctx, stage.WaitDatabase)()
	err := s.service.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
		if scan, err = openScan(s.table.ID); err != nil {
			return err
		}
		err = readAccepted(ctx, conn.Conn(), s.table.Catalog, scan, func(reader *snapshot.Reader, err error) error {
			if err != nil {
				return err
			}
			reader.ChecksEncoding = true
			opened := &scanReader{table: s.table, conn: conn.Conn(), reader: reader, scan: scan}
			if err := opened.prepare(ctx); err != nil {
				return err
			}
			if opened.generated, err = s.newGeneratedChecker(ctx, conn.Conn(), reader); err != nil {
				return err
			}
			if err := read(opened); err != nil || opened.generated == nil {
				return err
			}
			return opened.generated.compareWithPrimary(ctx)
		})
		if err != nil {
			return err
		}
		// On the same connection, the marker also proves that the snapshot belongs to the WAL history of the feed.
		defer s.service.governor.RecordOwnTransaction()
		return barrier.Emit(ctx, conn)
	})
	if scan != nil {
		defer scan.Close()
	}
	if err != nil {
		return err
	}
	worker, startTime := stage.GetWorker(ctx), time.Now()
	worker.Set(stage.WaitInput)
	if err := barrier.Wait(ctx); err != nil {
		return err
	}
	s.window.markerLatency.Store(int64(time.Since(startTime)))
	worker.Set(stage.Computing)
	scan.Worker = worker
	return merge(scan)
}

// prepare checks that the locked table is the indexed one, and creates the savepoint of readBisecting.
func (r *scanReader) prepare(ctx context.Context) error {
	var fileNode uint32
	var attributeCount int
	var columnNames []string
	var batch pgx.Batch
	batch.Queue(`
		SELECT pg_relation_filenode(oid), relnatts,
			ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
		FROM pg_class WHERE oid = $1::text::regclass`, r.table.Catalog.Name.SQL(),
	).QueryRow(func(row pgx.Row) error { return row.Scan(&fileNode, &attributeCount, &columnNames) })
	batch.Queue("SAVEPOINT scrub")
	if err := r.conn.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	hasName := func(column catalog.Column, name string) bool { return column.Name == name }
	if fileNode != r.table.FileNode || !slices.EqualFunc(r.table.Catalog.Columns, columnNames, hasName) ||
		attributeCount != cmp.Or(r.table.Fingerprint.AttributeCount, attributeCount) {
		return digestindex.ErrTableDropped
	}
	return nil
}

func (r *scanReader) getRowHandler(ctx context.Context, chunk *digestindex.Chunk) snapshot.RowHandler {
	if r.generated != nil {
		return func(values []change.Value) error { return r.generated.addRow(ctx, chunk, values) }
	}
	return chunk.AddRow
}

func (r *scanReader) readPages(
	ctx context.Context, tuples snapshot.Range, expectedRowsPerPage int64,
) (chunk *digestindex.Chunk, unreadableCount int, err error) {
	if chunk, err = digestindex.NewChunk(r.table); err != nil {
		return nil, 0, err
	}
	pages := digestindex.NewPageRange(tuples)
	chunk.Reserve(min(int(pages.End-pages.Start)*int(expectedRowsPerPage), maxChunkRowCount))
	unreadablePages, err := r.readBisecting(ctx, chunk, int(pages.Start), int(pages.End), func(start, end int) error {
		return r.readAroundGap(ctx, chunk, true, func(reader *snapshot.Reader, handle snapshot.RowHandler) error {
			if r.table.Pass.ReadsKeysOnly {
				reader = new(*reader)
				reader.Columns, handle = tablesql.GetKeyColumns(r.table.Catalog), chunk.AddKey
			}
			part := digestindex.PageRange{Start: uint32(start), End: uint32(end)}.GetTuples()
			return reader.ReadTuples(ctx, snapshot.Range{Start: max(part.Start, tuples.Start), End: min(part.End, tuples.End)}, handle)
		})
	})
	return chunk, len(unreadablePages), err
}

// readKeys reads through the key's index or, if bypassesIndex, through the whole heap.
func (r *scanReader) readKeys(
	ctx context.Context, keys []change.Tuple, bypassesIndex bool,
) (*digestindex.Chunk, error) {
	chunk, err := digestindex.NewChunk(r.table)
	if err == nil {
		err = r.scan.LimitToKeys(keys)
	}
	if err == nil && bypassesIndex {
		_, err = r.conn.Exec(
			ctx,
			"SET LOCAL enable_seqscan = on; SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off; "+
				"SAVEPOINT scrub",
		)
	}
	if err != nil {
		return nil, err
	}
	textKeys := make([]snapshot.Key, len(keys))
	for index, key := range keys {
		textKeys[index] = snapshot.NewKey(key.AppendValues(nil))
	}
	unreadableIndexes, err := r.readBisecting(ctx, chunk, 0, len(keys), func(start, end int) error {
		return r.readAroundGap(ctx, chunk, false, func(reader *snapshot.Reader, handle snapshot.RowHandler) error {
			return reader.ReadKeys(ctx, textKeys[start:end], handle)
		})
	})
	for _, index := range unreadableIndexes {
		err = errors.Join(err, chunk.AddUnreadableKey(keys[index]))
	}
	return chunk, err
}

// readBisecting calls read, which adds rows to chunk, for the elements in [start, end). It halves an
// interval that fails because of damage, and returns the single elements that still fail.
func (r *scanReader) readBisecting(
	ctx context.Context, chunk *digestindex.Chunk, start, end int, read func(start, end int) error,
) ([]int, error) {
	rowCount := chunk.GetRowCount()
	readError := read(start, end)
	if !isDamage(readError) {
		return nil, readError
	}
	chunk.Truncate(rowCount)
	if err := r.rollBackRead(ctx); err != nil {
		return nil, err
	}
	if end-start == 1 {
		if err := r.reader.ExplainSizeError(ctx, readError); !isDamage(err) {
			return nil, err
		}
		if err := r.rollBackRead(ctx); err != nil || postgres.IsCorruption(readError) {
			return []int{start}, err
		}
		// An error that also occurs without any row is no evidence about the rows.
		return []int{start}, r.reader.ReadPages(ctx, 0, 0, func([]change.Value) error { return nil })
	}
	middle := (start + end) / 2
	firstHalf, err := r.readBisecting(ctx, chunk, start, middle, read)
	if err != nil {
		return nil, err
	}
	secondHalf, err := r.readBisecting(ctx, chunk, middle, end, read)
	return append(firstHalf, secondHalf...), err
}

func (r *scanReader) rollBackRead(ctx context.Context) error {
	_, err := r.conn.Exec(ctx, "ROLLBACK TO SAVEPOINT scrub")
	return err
}

// isDamage reports whether err is one that a plain SELECT raises for invalid stored bytes: a failed checksum or read, a
// missing TOAST chunk or commit status, or a value that cannot be printed. The last also holds for an intact row that is
// too large; see snapshot.Reader.ExplainSizeError.
func isDamage(err error) bool { return postgres.IsCorruption(err) || postgres.IsValueError(err) }
