package walscan

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// HeapWrite is one insert, update or delete, whose transaction may not have committed.
type HeapWrite struct {
	XID, FileNode uint32
	// Old is 0 for an insert, and New for a delete.
	Old, New RowLocation
}

// Follower reads a server's WAL in consecutive parts, on one connection that is idle between them.
type Follower struct {
	server     *Server
	connection *pgconn.PgConn
	pages      *assembler
	fileNodes  []uint32
	visit      func(HeapWrite)
	// readEnd is the end of the received WAL, and visitedLSN the start of the latest visited record.
	readEnd, visitedLSN change.LSN
	// hasStreamed is true once the server has permitted physical replication.
	hasStreamed bool
}

// Follow returns a Follower that passes to visit the writes of fileNodes, in the connection's database. It omits only
// writes that precede the call. After an error, the Follower must be closed.
func Follow(ctx context.Context, database postgres.Database, fileNodes []uint32, visit func(HeapWrite)) (*Follower, error) {
	server, err := Open(ctx, database)
	if err != nil {
		return nil, err
	}
	connection, err := pgconn.ConnectConfig(ctx, server.config)
	if err != nil {
		return nil, err
	}
	follower := &Follower{server: server, connection: connection, fileNodes: fileNodes, visit: visit}
	pageSize := change.LSN(server.pageSize)
	follower.readEnd = server.GetEnd() / pageSize * pageSize
	follower.pages = &assembler{
		pageSize: pageSize, segmentSize: server.GetSegmentSize(), pageLSN: follower.readEnd, visit: follower.addRecord,
	}
	if err := follower.ReadFlushed(ctx); err != nil {
		follower.Close()
		return nil, err
	}
	return follower, nil
}

// Close ends the connection.
func (f *Follower) Close() { postgres.Close(f.connection) }

// ReadFlushed visits the writes that the server has flushed since the previous call.
func (f *Follower) ReadFlushed(ctx context.Context) error {
	system, err := pglogrepl.IdentifySystem(ctx, f.connection)
	switch {
	case err != nil:
		return fmt.Errorf("identify the server: %w", err)
	case system.Timeline != f.server.getTimeline():
		return fmt.Errorf("the server has timeline %d; expected %d", system.Timeline, f.server.getTimeline())
	case system.XLogPos <= f.readEnd && f.hasStreamed:
		return nil
	}
	err = streamWAL(ctx, f.connection, system.Timeline, f.readEnd, system.XLogPos, f.pages.addBytes)
	if err == nil {
		err = endStream(ctx, f.connection)
	}
	if err != nil {
		return classifyError(err)
	}
	f.readEnd, f.hasStreamed = system.XLogPos, true
	// The last page is parsed again once it is complete.
	lastPage := *f.pages
	lastPage.partial = slices.Clone(lastPage.partial)
	return lastPage.parsePage()
}

func endStream(ctx context.Context, connection *pgconn.PgConn) error {
	connection.Frontend().Send(&pgproto3.CopyDone{})
	err := connection.Frontend().Flush()
	for err == nil {
		var message pgproto3.BackendMessage
		switch message, err = connection.ReceiveMessage(ctx); message := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
	return err
}

func (f *Follower) addRecord(added record) error {
	if added.lsn <= f.visitedLSN {
		return nil
	}
	f.visitedLSN = added.lsn
	if uint64(added.databaseOID) != f.server.databaseOID || !slices.Contains(f.fileNodes, added.fileNode) {
		return nil
	}
	write, data := HeapWrite{XID: added.xid, FileNode: added.fileNode}, decoder{data: added.mainData}
	switch operation := added.info & operationMask; {
	case added.manager == managerHeap2 && operation == heapMultiInsert:
		return fmt.Errorf("the record at %s inserts several rows", added.lsn)
	case added.manager != managerHeap:
		return nil
	case operation == heapInsert:
		write.New = newRowLocation(added.firstBlock, data.readUint16())
	case operation == heapDelete, operation == heapUpdate, operation == heapHOTUpdate:
		data.readUint32() // xmax
		write.Old = newRowLocation(added.lastBlock, data.readUint16())
		if operation != heapDelete {
			data.readBytes(6) // the flags and the new xmax
			write.New = newRowLocation(added.firstBlock, data.readUint16())
		}
	default:
		return nil
	}
	if data.isTruncated {
		return fmt.Errorf("%w: the record at %s is shorter than its type requires", ErrUnavailable, added.lsn)
	}
	f.visit(write)
	return nil
}
