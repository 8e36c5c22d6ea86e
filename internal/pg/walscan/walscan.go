// Package walscan reads from a server's physical WAL which rows its committed transactions inserted and
// removed. That is the only evidence of a deletion once the logical slot is lost: in the heap, a deleted row
// and a row that storage damage removed are equally absent.
//
// It uses the replication protocol, so it needs no extension, superuser or slot.
package walscan

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// ErrUnavailable reports WAL that the server has removed or does not send, or that cannot be parsed.
var ErrUnavailable = errors.New("the WAL is not available")

// maxOldKeyBytes limits the memory of one scan. Beyond it, removals are only counted.
const maxOldKeyBytes = 256 << 20

// The record types, flags and sizes of PostgreSQL's heap, storage and transaction resource managers.
const (
	managerTransaction = 1
	managerStorage     = 2
	managerStandby     = 8
	managerHeap2       = 9
	managerHeap        = 10
	operationMask      = 0x70

	heapInsert       = 0x00
	heapDelete       = 0x10
	heapUpdate       = 0x20
	heapHOTUpdate    = 0x40
	heapMultiInsert  = 0x50
	heapFlagsOffset  = 7
	deleteHeaderSize = 8
	updateHeaderSize = 14
	deleteHasOldKey  = 0x04
	updateHasOldKey  = 0x08

	standbyRunningTransactions = 0x10
	xlogParameterChange        = 0x60
	walLevelLogical            = 2

	storageCreate   = 0x10
	fileLocatorSize = 12

	transactionCommit         = 0x00
	transactionAbort          = 0x20
	transactionCommitPrepared = 0x30
	transactionHasFlags       = 0x80
	commitHasDatabase         = 1 << 0
	commitHasSubtransactions  = 1 << 1
	commitHasFiles            = 1 << 2
	commitHasInvalidations    = 1 << 3
	commitIsPrepared          = 1 << 4
	commitHasStatistics       = 1 << 8
)

// postgresEpoch is the time from which PostgreSQL counts.
var postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// ScanCommits passes to visit, in order, each commit between the start of the page of start and end.
func (s *Server) ScanCommits(ctx context.Context, start, end change.LSN, visit func(Commit)) error {
	return newCommitCollector(s).scan(ctx, start, end, visit)
}

type commitCollector struct {
	server *Server
	visit  func(Commit)
	// The scan has every write of the transactions from firstWholeXID on, unless lacksOldKeys.
	firstWholeXID uint64
	// lacksOldKeys is true once wal_level has been below logical.
	lacksOldKeys bool
	// openWrites is keyed by transaction or subtransaction.
	openWrites  map[uint32]TableWrites
	oldKeyBytes int
}

func newCommitCollector(server *Server) *commitCollector {
	return &commitCollector{server: server, firstWholeXID: math.MaxUint64, openWrites: map[uint32]TableWrites{}}
}

func (c *commitCollector) scan(ctx context.Context, start, end change.LSN, visit func(Commit)) error {
	c.visit = visit
	pages := &assembler{pageSize: change.LSN(c.server.pageSize), segmentSize: c.server.GetSegmentSize(), visit: c.addRecord}
	pages.pageLSN = start - start%pages.pageSize
	if err := c.server.readBytes(ctx, pages.pageLSN, end, pages.addBytes); err != nil {
		return err
	}
	return pages.parsePage()
}

func (c *commitCollector) addRecord(added record) error {
	operation, data := added.info&operationMask, &decoder{data: added.mainData}
	switch {
	case added.manager == managerTransaction &&
		(operation == transactionCommit || operation == transactionCommitPrepared):
		c.visit(c.decodeCommit(added, data))
	case added.manager == managerTransaction && operation == transactionAbort:
		delete(c.openWrites, added.xid)
	case added.manager == managerStandby && operation == standbyRunningTransactions:
		data.readBytes(12) // the counts of transactions; the next ID follows
		c.firstWholeXID = min(c.firstWholeXID, c.server.widenXID(data.readUint32()))
	case added.manager == managerXLog && added.info&0xF0 == xlogParameterChange:
		data.readBytes(20) // five limits; wal_level follows
		c.lacksOldKeys = c.lacksOldKeys || data.readUint32() < walLevelLogical
	case added.manager == managerStorage && operation == storageCreate:
		data.readUint32() // tablespace
		if databaseOID, fileNode := data.readUint32(), data.readUint32(); uint64(databaseOID) == c.server.databaseOID {
			c.getOpenWrites(added.xid).addWrites(fileNode, Writes{IsNewFile: true})
		}
	case uint64(added.databaseOID) != c.server.databaseOID:
	case added.manager == managerHeap && operation == heapInsert:
		c.addWrites(added, Writes{NetRowCount: 1})
	case added.manager == managerHeap2 && operation == heapMultiInsert:
		data.readUint16() // flags and padding
		c.addWrites(added, Writes{NetRowCount: int64(data.readUint16())})
	case added.manager == managerHeap && operation == heapDelete:
		// The deletion of a speculative insert cancels that insert in the same way.
		writes := c.readRemoval(data, deleteHeaderSize, deleteHasOldKey)
		writes.NetRowCount = -1
		c.addWrites(added, writes)
	case added.manager == managerHeap && (operation == heapUpdate || operation == heapHOTUpdate):
		c.addWrites(added, c.readRemoval(data, updateHeaderSize, updateHasOldKey))
	}
	if data.isTruncated {
		return fmt.Errorf("%w: the record at %s is shorter than its type requires", ErrUnavailable, added.lsn)
	}
	return nil
}

func (c *commitCollector) getOpenWrites(xid uint32) TableWrites {
	if c.openWrites[xid] == nil {
		c.openWrites[xid] = TableWrites{}
	}
	return c.openWrites[xid]
}

// addWrites relies on the first block of a record having the new row.
func (c *commitCollector) addWrites(added record, writes Writes) {
	writes.hasOtherEncoding = c.server.isUTF8 == 0
	if writes.NetRowCount >= 0 {
		writes.xids, writes.blocks = newRangeSet(c.server.widenXID(added.xid)), newRangeSet(uint64(added.firstBlock))
	}
	c.getOpenWrites(added.xid).addWrites(added.fileNode, writes)
}

// readRemoval reads a delete or an update. The old key or row, if it was logged, follows the header.
func (c *commitCollector) readRemoval(data *decoder, headerSize int, oldKeyFlag uint8) Writes {
	const sliceSize = 24
	var writes Writes
	flags := data.readBytes(headerSize)[heapFlagsOffset]
	if len(data.data) > 0 {
		writes.RemovedCount = 1
	}
	if flags&oldKeyFlag != 0 && c.oldKeyBytes < maxOldKeyBytes {
		c.oldKeyBytes += len(data.data) + sliceSize
		writes.OldKeys = [][]byte{slices.Clone(data.data)}
	}
	return writes
}

func (c *commitCollector) decodeCommit(committed record, data *decoder) Commit {
	commit := Commit{
		LSN: committed.lsn, XID: committed.xid, Time: decodeTime(int64(data.readUint64())), Writes: TableWrites{},
	}
	var flags uint32
	if committed.info&transactionHasFlags != 0 {
		flags = data.readUint32()
	}
	readArray := func(flag uint32, elementSize int) []byte {
		if flags&flag == 0 {
			return nil
		}
		return data.readBytes(int(data.readUint32()) * elementSize)
	}
	isOfOtherDatabase := false
	if flags&commitHasDatabase != 0 {
		isOfOtherDatabase = uint64(data.readUint32()) != c.server.databaseOID
		data.readUint32() // tablespace
	}
	subtransactions := decoder{data: readArray(commitHasSubtransactions, 4)}
	readArray(commitHasFiles, fileLocatorSize)
	if flags&commitIsPrepared != 0 {
		statisticsItemSize := 12
		if c.server.version >= 180000 {
			statisticsItemSize = 16
		}
		readArray(commitHasStatistics, statisticsItemSize)
		readArray(commitHasInvalidations, 16)
		commit.XID = data.readUint32()
	}
	xids := []uint32{commit.XID}
	for len(subtransactions.data) > 0 {
		xids = append(xids, subtransactions.readUint32())
	}
	isPartial := !isOfOtherDatabase && (c.lacksOldKeys || c.server.widenXID(commit.XID) < c.firstWholeXID)
	for _, xid := range xids {
		if isPartial {
			commit.partialXIDs = append(commit.partialXIDs, newRangeSet(c.server.widenXID(xid))...)
		}
		commit.Writes.Add(c.openWrites[xid])
		delete(c.openWrites, xid)
	}
	return commit
}

func decodeTime(microseconds int64) time.Time {
	return time.UnixMicro(postgresEpoch.UnixMicro() + microseconds).UTC()
}
