package undecoded

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	// walReadInterval keeps a tracker close to the end of the WAL, which the server may remove, during a long scan or copy.
	walReadInterval = 250 * time.Millisecond
	// maxPendingLocationCount bounds the memory of a tracker. A location is a page of 2 KB.
	maxPendingLocationCount = 16 << 20
	locationBatchSize       = 20000
	// settledRetention exceeds the time until the last WAL of an ended transaction is read.
	settledRetention = 10 * time.Second
)

// errUntracked reports a write whose object only a full scan can find.
var errUntracked = errors.New("a write to an unknown large object")

// transactionWrites has the rows of the two catalogs that one transaction or subtransaction has written.
type transactionWrites struct {
	newPages, newObjects, oldObjects []walscan.RowLocation
	hasOldPages                      bool
}

// tracker finds the large objects that have changed, from the row locations in the physical WAL.
//
// Each write through the large object functions inserts or updates a row of pg_largeobject or of pg_largeobject_metadata,
// or deletes one of the latter. The latest such row of an object is visible, so a query by location names the object.
// For a deleted row, objectIDs does.
type tracker struct {
	// pageFileNode and objectFileNode are the files of pg_largeobject and pg_largeobject_metadata.
	pageFileNode, objectFileNode uint32
	// firstXID is later than each transaction that can have written before the tracker began.
	firstXID uint64
	stop     func()

	walMutex sync.Mutex
	follower *walscan.Follower
	walError error

	mutex        sync.Mutex
	pending      map[uint32]*transactionWrites
	pendingCount int
	ignoredXIDs  map[uint32]bool
	objectIDs    map[walscan.RowLocation]uint32
	// settleTimes has the transactions that left pending within the last settledRetention.
	settleTimes map[uint32]time.Time
	// suspectKeys are objects whose row has been replaced by that of another object.
	suspectKeys map[uint64]bool
}

// startTracker returns a tracker that reads the WAL until it is stopped.
func startTracker(
	ctx context.Context, database postgres.Database, connection *pgx.Conn, pageFileNode, objectFileNode uint32,
) (_ *tracker, err error) {
	t := &tracker{
		pageFileNode: pageFileNode, objectFileNode: objectFileNode, pending: map[uint32]*transactionWrites{},
		ignoredXIDs: map[uint32]bool{}, objectIDs: map[walscan.RowLocation]uint32{}, suspectKeys: map[uint64]bool{},
		settleTimes: map[uint32]time.Time{},
	}
	if t.follower, err = walscan.Follow(ctx, database, []uint32{pageFileNode, objectFileNode}, t.addWrite); err != nil {
		return nil, err
	}
	if err := connection.QueryRow(ctx, "SELECT pg_current_xact_id()::text::int8").Scan(&t.firstXID); err != nil {
		t.follower.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var reader sync.WaitGroup
	reader.Go(func() {
		for host.Sleep(ctx, walReadInterval) == nil && t.readWAL(ctx) == nil {
		}
	})
	t.stop = func() {
		cancel()
		reader.Wait()
		t.follower.Close()
	}
	return t, nil
}

func (t *tracker) readWAL(ctx context.Context) error {
	t.walMutex.Lock()
	defer t.walMutex.Unlock()
	if t.walError == nil {
		t.walError = t.follower.ReadFlushed(ctx)
	}
	return t.walError
}

func (t *tracker) addWrite(write walscan.HeapWrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ignoredXIDs[write.XID] {
		return
	}
	if t.pendingCount++; t.pendingCount > maxPendingLocationCount {
		return
	}
	writes := t.pending[write.XID]
	if writes == nil {
		writes = &transactionWrites{}
		t.pending[write.XID] = writes
	}
	switch {
	case write.FileNode == t.pageFileNode && write.New == 0:
		writes.hasOldPages = true
		t.pendingCount--
	case write.FileNode == t.pageFileNode:
		writes.newPages = append(writes.newPages, write.New)
	default:
		// A location of 0 matches no row.
		writes.oldObjects, writes.newObjects = append(writes.oldObjects, write.Old), append(writes.newObjects, write.New)
	}
}

// ignoreTransaction precedes the writes of a transaction whose caller updates the index by itself.
func (t *tracker) ignoreTransaction(xid uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ignoredXIDs[uint32(xid)] = true
}

func (t *tracker) recordLocations(locations map[walscan.RowLocation]uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for location, objectID := range locations {
		if previous, isKnown := t.objectIDs[location]; isKnown && previous != objectID {
			t.suspectKeys[uint64(previous)] = true
		}
		t.objectIDs[location] = objectID
	}
}

// endedTransactionsSQL returns those of the 32-bit transaction IDs $1 that have ended. One is settled unless a later
// snapshot can see more of it: a commit is recorded before it becomes visible, and a snapshot lists no subtransaction.
const endedTransactionsSQL = `
	SELECT xid, status IS NOT DISTINCT FROM 'aborted', status IS NULL OR status = 'aborted' OR pg_visible_in_snapshot(wide_xid, snapshot) AND NOT EXISTS (
		SELECT FROM pg_snapshot_xip(snapshot) AS running WHERE running < wide_xid AND pg_xact_status(running) = 'committed')
	FROM pg_current_snapshot() AS snapshot, CAST(pg_snapshot_xmax(snapshot)::text AS int8) AS next_xid, unnest($1::oid[]) AS xid,
		CAST((next_xid + (xid::int8 - next_xid)::bit(32)::int4)::text AS xid8) AS wide_xid,
		LATERAL (SELECT pg_xact_status(wide_xid) OFFSET 0) AS transaction (status)
	WHERE status IS DISTINCT FROM 'in progress'`

// takeChangedKeys returns the objects that may have changed in the flushed and visible transactions, and forgets those
// transactions. The caller must then hash the objects, or stop the tracker.
func (t *tracker) takeChangedKeys(ctx context.Context, connection *pgx.Conn, canReadPages bool) ([]uint64, error) {
	if err := t.readWAL(ctx); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	xids := slices.Collect(maps.Keys(t.pending))
	clear(t.ignoredXIDs)
	t.mutex.Unlock()
	var ended []endedTransaction
	if len(xids) > 0 {
		rows, _ := connection.Query(ctx, endedTransactionsSQL, xids)
		var err error
		if ended, err = pgx.CollectRows(rows, pgx.RowToStructByPos[endedTransaction]); err != nil {
			return nil, fmt.Errorf("read the status of transactions: %w", err)
		}
	}

	newPages, newObjects, keys, err := t.takeWrites(ended)
	if err != nil {
		return nil, err
	} else if len(newPages) > 0 && !canReadPages {
		return nil, errUntracked
	}
	err = errors.Join(
		addKeysAtLocations(ctx, connection, "SELECT DISTINCT loid FROM pg_largeobject WHERE ctid = ANY ($1)", newPages, keys),
		addKeysAtLocations(ctx, connection, "SELECT oid FROM pg_largeobject_metadata WHERE ctid = ANY ($1)", newObjects, keys))
	return slices.Collect(maps.Keys(keys)), err
}

// endedTransaction is a row of endedTransactionsSQL.
type endedTransaction struct {
	XID                  uint32
	IsAborted, IsSettled bool
}

// takeWrites returns the new rows of the committed transactions, and the objects whose row they have removed.
func (t *tracker) takeWrites(ended []endedTransaction) (newPages, newObjects []walscan.RowLocation, keys map[uint64]bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingCount > maxPendingLocationCount {
		return nil, nil, nil, fmt.Errorf("open transactions have written more than %d pages of large objects", maxPendingLocationCount)
	}
	keys, t.suspectKeys = t.suspectKeys, map[uint64]bool{}
	for _, transaction := range ended {
		writes := t.pending[transaction.XID]
		// The WAL that was read can lack the last writes of an ended transaction, which then gets another entry.
		_, isRemainder := t.settleTimes[transaction.XID]
		if transaction.IsSettled {
			delete(t.pending, transaction.XID)
			t.pendingCount -= len(writes.newPages) + len(writes.newObjects)
			t.settleTimes[transaction.XID] = time.Now()
		}
		if transaction.IsAborted {
			continue
		}
		// Only a direct DELETE FROM pg_largeobject leaves no other trace.
		if writes.hasOldPages && len(writes.newPages)+len(writes.oldObjects) == 0 && !isRemainder {
			err = errUntracked
		}
		newPages, newObjects = append(newPages, writes.newPages...), append(newObjects, writes.newObjects...)
		for _, location := range writes.oldObjects {
			if objectID, isKnown := t.objectIDs[location]; isKnown {
				keys[uint64(objectID)] = true
				delete(t.objectIDs, location)
			}
		}
	}
	maps.DeleteFunc(t.settleTimes, func(_ uint32, settleTime time.Time) bool { return time.Since(settleTime) > settledRetention })
	return newPages, newObjects, keys, err
}

// takeSuspectKeys returns the objects that recordLocations has found to be moved or removed.
func (t *tracker) takeSuspectKeys() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer clear(t.suspectKeys)
	return slices.Collect(maps.Keys(t.suspectKeys))
}

func addKeysAtLocations(
	ctx context.Context, connection *pgx.Conn, query string, locations []walscan.RowLocation, keys map[uint64]bool,
) error {
	for batch := range slices.Chunk(locations, locationBatchSize) {
		tids := make([]pgtype.TID, len(batch))
		for index, location := range batch {
			tids[index] = convertToTID(location)
		}
		var objectID uint32
		err := pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{BeginQuery: "BEGIN;" + indexedPlanSQL}, func(transaction pgx.Tx) error {
			rows, _ := transaction.Query(ctx, query, tids)
			_, err := pgx.ForEachRow(rows, []any{&objectID}, func() error {
				keys[uint64(objectID)] = true
				return nil
			})
			return err
		})
		if err != nil {
			return fmt.Errorf("find the changed large objects: %w", err)
		}
	}
	return nil
}
