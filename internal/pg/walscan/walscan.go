// Package walscan reads from a server's physical WAL which rows its committed transactions wrote and removed. That is the
// only proof of a write once the logical slot is lost: in the heap, a deleted row and a row that storage damage removed are
// equally absent.
//
// It uses the replication protocol, so it needs no extension, superuser or slot.
package walscan

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// ErrUnavailable reports WAL that the server has removed or does not send, or that cannot be parsed.
var ErrUnavailable = errors.New("the WAL is not available")

// The limits of the memory of one scan. Beyond the first, removals are only counted. Beyond the second, which is about two
// minutes of 120,000 writes a second with their TOAST rows, the gap is incomplete.
const (
	maxOldKeyBytes   = 256 << 20
	maxLocationCount = 32 << 20
)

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
	heapTruncate     = 0x30
	heapHOTUpdate    = 0x40
	heapMultiInsert  = 0x50
	heapIsNewPage    = 0x80
	oldOffsetOffset  = 4
	newOffsetOffset  = 12
	heapFlagsOffset  = 7
	deleteHeaderSize = 8
	updateHeaderSize = 14
	deleteHasOldKey  = 0x04
	updateHasOldKey  = 0x08
	// deleteCancelsInsert marks the deletion of a speculative insert.
	deleteCancelsInsert = 0x08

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

// openWrite is one change of a transaction that has not ended.
type openWrite struct {
	fileNode uint32
	// rowIncrement is 1 for an insert and -1 for a delete.
	rowIncrement                     int8
	isRemoval, isNewFile, isHeapOnly bool
	// location is 0 if the change stores no row version, and oldLocation if it replaces none.
	location, oldLocation RowLocation
	lsn                   change.LSN
	// truncatedOID, unless it is 0, is a table that a TRUNCATE emptied. Such a write has no file.
	truncatedOID uint32
	// tuple is the old key of a removal, or the row of an insert into a file that NetWrites.KeepsInsertedRows.
	tuple []byte
}

// commitCollector adds the writes of the commits from gapStart on to gap.
type commitCollector struct {
	server   *Server
	gap      *Gap
	gapStart change.LSN
	visit    func(Commit)
	// netWrites, unless it is nil, selects the files to follow, and receives their writes instead of gap.
	netWrites map[uint32]*NetWrites
	// committedWrites has the writes for netWrites that have not been merged.
	committedWrites []openWrite
	// The scan has every write of the transactions from firstWholeXID on, unless lacksWrites.
	firstWholeXID uint64
	// lockedOIDs has, for some earlier ones, the relations that they can have written before the scan.
	lockedOIDs map[uint64][]uint32
	// lacksWrites is true once wal_level has been below logical, or the scan has exceeded maxLocationCount.
	lacksWrites bool
	// openWrites is keyed by transaction or subtransaction. spareLists are empty values for it.
	openWrites map[uint32][]openWrite
	spareLists [][]openWrite
	// locationCount covers gap and openWrites.
	oldKeyBytes, locationCount int
}

func newCommitCollector(server *Server, gapStart change.LSN, visit func(Commit)) *commitCollector {
	return &commitCollector{
		server: server, gap: &Gap{Writes: TableWrites{}}, gapStart: gapStart, visit: visit,
		firstWholeXID: math.MaxUint64, openWrites: map[uint32][]openWrite{},
	}
}

// endFinder returns how far a scan can read now, and whether it ends there.
type endFinder func() (end change.LSN, isFinal bool, err error)

func (c *commitCollector) scan(ctx context.Context, start change.LSN, findEnd endFinder) error {
	pages := &assembler{pageSize: change.LSN(c.server.pageSize), segmentSize: c.server.GetSegmentSize(), visit: c.addRecord}
	for pages.pageLSN = start - start%pages.pageSize; ; {
		end, isFinal, err := findEnd()
		if err != nil {
			return err
		} else if !isFinal {
			end -= end % pages.pageSize
		}
		if err := c.server.readBytes(ctx, pages.pageLSN, end, pages.addBytes); err != nil {
			return err
		} else if isFinal {
			return pages.parsePage()
		}
	}
}

func (c *commitCollector) addRecord(added record) error {
	operation, data := added.info&operationMask, &decoder{data: added.mainData}
	switch {
	case added.manager == managerTransaction &&
		(operation == transactionCommit || operation == transactionCommitPrepared):
		c.addCommit(added, data)
	case added.manager == managerTransaction && operation == transactionAbort:
		c.endTransaction(added.xid, false)
	case added.manager == managerStandby && operation == standbyRunningTransactions:
		data.readBytes(12) // the counts of transactions; the next ID follows
		c.firstWholeXID = min(c.firstWholeXID, c.server.widenXID(data.readUint32()))
	case added.manager == managerXLog && added.info&0xF0 == xlogParameterChange:
		data.readBytes(20) // five limits; wal_level follows
		c.lacksWrites = c.lacksWrites || data.readUint32() < walLevelLogical
	case added.manager == managerStorage && operation == storageCreate:
		data.readUint32() // tablespace
		if databaseOID, fileNode := data.readUint32(), data.readUint32(); uint64(databaseOID) == c.server.databaseOID {
			c.addNewFile(added, fileNode)
		}
	case added.manager == managerHeap && operation == heapTruncate && c.netWrites != nil:
		c.addTruncation(added, data)
	case uint64(added.databaseOID) != c.server.databaseOID:
	case added.manager == managerHeap && operation == heapInsert:
		c.addInsert(added, data.readUint16())
	case added.manager == managerHeap2 && operation == heapMultiInsert:
		data.readUint16() // flags and padding
		for index := range data.readUint16() {
			offset := index + 1
			if added.info&heapIsNewPage == 0 {
				offset = data.readUint16()
			}
			c.addInsert(added, offset)
		}
	case added.manager == managerHeap && operation == heapDelete:
		write, header := c.readRemoval(added, data, deleteHeaderSize, deleteHasOldKey)
		if write.rowIncrement = -1; header[heapFlagsOffset]&deleteCancelsInsert == 0 || !c.cancelInsert(added.xid, write) {
			c.addWrite(added, write)
		}
	case added.manager == managerHeap && (operation == heapUpdate || operation == heapHOTUpdate):
		write, header := c.readRemoval(added, data, updateHeaderSize, updateHasOldKey)
		write.location = newRowLocation(added.firstBlock, binary.LittleEndian.Uint16(header[newOffsetOffset:]))
		write.isHeapOnly = operation == heapHOTUpdate
		c.addWrite(added, write)
	}
	if data.isTruncated {
		return fmt.Errorf("%w: the record at %s is shorter than its type requires", ErrUnavailable, added.lsn)
	}
	return nil
}

func (c *commitCollector) addInsert(insert record, offset uint16) {
	write := openWrite{fileNode: insert.fileNode, rowIncrement: 1, location: newRowLocation(insert.firstBlock, offset)}
	if file := c.netWrites[insert.fileNode]; file != nil && file.KeepsInsertedRows {
		write.tuple = slices.Clone(insert.firstBlockData)
	}
	c.addWrite(insert, write)
}

// cancelInsert forgets the speculative insert that deletion undoes, because another transaction can reuse its location at once.
func (c *commitCollector) cancelInsert(xid uint32, deletion openWrite) (isFound bool) {
	writes := c.openWrites[xid]
	for index, write := range slices.Backward(writes) {
		if write.fileNode == deletion.fileNode && write.location == deletion.oldLocation {
			c.openWrites[xid] = slices.Delete(writes, index, index+1)
			c.locationCount--
			return true
		}
	}
	return false
}

func (c *commitCollector) addWrite(source record, write openWrite) {
	if c.netWrites != nil && c.netWrites[write.fileNode] == nil && write.truncatedOID == 0 {
		return
	}
	xid := source.xid
	write.lsn = source.lsn
	if c.locationCount++; c.locationCount > maxLocationCount {
		c.lacksWrites = true
		return
	}
	writes, isOpen := c.openWrites[xid]
	if last := len(c.spareLists) - 1; !isOpen && last >= 0 {
		writes, c.spareLists = c.spareLists[last], c.spareLists[:last]
	}
	c.openWrites[xid] = append(writes, write)
}

// readRemoval reads a delete or an update. The old key or row, if it was logged, follows the header.
func (c *commitCollector) readRemoval(removal record, data *decoder, headerSize int, oldKeyFlag uint8) (_ openWrite, header []byte) {
	const sliceSize = 24
	header = data.readBytes(headerSize)
	write := openWrite{fileNode: removal.fileNode, isRemoval: len(data.data) > 0}
	write.oldLocation = newRowLocation(removal.lastBlock, binary.LittleEndian.Uint16(header[oldOffsetOffset:]))
	if c.netWrites != nil {
		oldKeyFlag |= oldKeyFlag >> 1 // the flag of a whole old row
	}
	if header[heapFlagsOffset]&oldKeyFlag != 0 && c.oldKeyBytes < maxOldKeyBytes {
		c.oldKeyBytes += len(data.data) + sliceSize
		write.tuple = slices.Clone(data.data)
	}
	return write, header
}

// endTransaction forgets the writes of a transaction or subtransaction, and adds them to the gap if isInGap.
func (c *commitCollector) endTransaction(xid uint32, isInGap bool) {
	writes, isOpen := c.openWrites[xid]
	if !isOpen {
		return
	}
	delete(c.openWrites, xid)
	if c.spareLists = append(c.spareLists, writes[:0]); !isInGap {
		c.locationCount -= len(writes)
		return
	}
	if c.netWrites != nil {
		c.committedWrites = append(c.committedWrites, writes...)
		return
	}
	for _, write := range writes {
		sum := c.gap.Writes[write.fileNode]
		if sum == nil {
			sum = &Writes{HasOtherEncoding: c.server.isUTF8 == 0}
			c.gap.Writes[write.fileNode] = sum
		}
		sum.NetRowCount, sum.IsNewFile = sum.NetRowCount+int64(write.rowIncrement), sum.IsNewFile || write.isNewFile
		if write.isRemoval {
			sum.RemovedCount++
		}
		if write.tuple != nil {
			sum.OldKeys = append(sum.OldKeys, write.tuple)
		}
		if write.location != 0 {
			sum.Locations, sum.XIDs = append(sum.Locations, write.location), sum.XIDs.add(c.server.widenXID(xid), compactXIDs)
		}
	}
}

func (c *commitCollector) addCommit(committed record, data *decoder) {
	commit := Commit{LSN: committed.lsn, XID: committed.xid, Time: decodeTime(int64(data.readUint64()))}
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
	isInGap, wideXID := commit.LSN >= c.gapStart, c.server.widenXID(commit.XID)
	isPartial := isInGap && !isOfOtherDatabase && (c.lacksWrites || wideXID < c.firstWholeXID)
	if isPartial {
		oids, isListed := c.lockedOIDs[wideXID]
		c.gap.PartialOIDs = append(c.gap.PartialOIDs, oids...)
		c.gap.LacksAnyWrite = c.gap.LacksAnyWrite || !isListed || c.lacksWrites
	}
	for xid := commit.XID; ; xid = subtransactions.readUint32() {
		if c.endTransaction(xid, isInGap); isPartial {
			c.gap.PartialXIDs = c.gap.PartialXIDs.add(c.server.widenXID(xid), compactXIDs)
		}
		if len(subtransactions.data) == 0 {
			break
		}
	}
	c.visit(commit)
}

func decodeTime(microseconds int64) time.Time {
	return time.UnixMicro(postgresEpoch.UnixMicro() + microseconds).UTC()
}
