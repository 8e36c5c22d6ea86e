// Package gapfill replaces the transactions that a lost slot did not deliver by one with their net effect.
//
// The WAL of the gap names the rows that it removed and the locations of those that it left. The snapshot of the new slot has
// the values of the latter. So the result has no row that the gap did not write, and cannot spread damage to another.
//
// The replicas apply that transaction like any other, except that one in its initial copy resynchronizes. All do so if:
//
//   - the WAL is gone, back to the first write of the oldest transaction in the gap, or physical replication is
//     refused;
//   - the gap has DDL, a rewrite, a repair of the primary or over 32 million writes, or DDL alters one of its tables
//     while the rows are read;
//   - the gap removes a key that cannot be read from the WAL. Under REPLICA IDENTITY FULL every column is part of the
//     key. Integers, numeric, boolean, uuid, bytea, json, text, dates, time, timestamps, enums and domains over them
//     can be read, unless the value is compressed, or is non-ASCII in another encoding than UTF-8;
//   - the primary was restored, or has lost a row that the gap wrote.
package gapfill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/capture"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	component = "gap fill"
	// scanInterval is the delay between the reads of the WAL while the slot waits for transactions.
	scanInterval = 250 * time.Millisecond
	retryTimeout = time.Minute
)

// Request describes a gap.
type Request struct {
	Database postgres.Database
	// Exclusions is schema.exclude.
	Exclusions []string
	// Base is the last transaction before the gap.
	Base segment.Point
	// WALStart, unless it is 0, precedes every write of the gap.
	WALStart change.LSN
	// Slot follows the gap. It must stay open until ReadFragments has returned.
	Slot *capture.ExportedSlot
}

// Fill is a transaction whose rows have not been read yet.
type Fill struct {
	// Cursor is where the slot continues it.
	Cursor change.Cursor
	// ChangeCount includes the change.MarkerGapFill.
	ChangeCount int

	request Request
	tables  []*tablePlan
	// connection stays open, because an overloaded server may accept no other.
	connection *pgx.Conn
}

// Close releases the connection.
func (f *Fill) Close() {
	if f.connection != nil {
		postgres.Close(f.connection)
	}
}

// retryConnectErrors repeats attempt while the server refuses connections, because the alternative to the fill is a resync.
func retryConnectErrors(ctx context.Context, attempt func() error) error {
	backoff := host.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	for endTime := time.Now().Add(retryTimeout); ; {
		err := attempt()
		if _, isConnectError := errors.AsType[*pgconn.ConnectError](err); !isConnectError || time.Now().After(endTime) {
			return err
		} else if backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

// gapWrites has the net writes of a gap.
type gapWrites struct {
	byFileNode map[uint32]*walscan.NetWrites
	// isTruncated is keyed by OID.
	isTruncated map[uint32]bool
	// markers and classes are those of lagproof.marker and pg_class.
	markers, classes walscan.NetWrites
}

// Plan reads the WAL of the gap while the slot is being created. It fails unless that proves which rows have changed, and nothing else has.
func Plan(ctx context.Context, request Request) (*Fill, error) {
	fill := &Fill{request: request, ChangeCount: 1}
	err := retryConnectErrors(ctx, func() (err error) {
		fill.connection, err = postgres.Connect(ctx, request.Database, component)
		return err
	})
	if err == nil {
		err = retryConnectErrors(ctx, func() error { return fill.plan(ctx) })
	}
	if err != nil {
		fill.Close()
		return nil, err
	}
	return fill, nil
}

func (f *Fill) plan(ctx context.Context) error {
	connection, request := f.connection, f.request
	// The exported snapshot may be read only after scanWAL.
	current, err := catalog.LoadFingerprints(ctx, connection, request.Exclusions)
	if err != nil {
		return err
	}
	writes, err := f.scanWAL(ctx, connection, current)
	if err != nil {
		return err
	}
	for _, tuple := range writes.markers.InsertedRows {
		// The emitter of such a marker repeats it.
		if kind := walscan.DecodeMarkerKind(tuple); kind != change.MarkerCheckpoint && kind != change.MarkerBarrier {
			return fmt.Errorf("the gap has a marker of kind %q", kind)
		}
	}
	options := pgx.TxOptions{
		BeginQuery: "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT " + postgres.QuoteLiteral(request.Slot.SnapshotName),
	}
	return pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error { return f.planTables(ctx, transaction, writes) })
}

// scanWAL sets f.Cursor, and returns once every transaction of the gap is visible.
func (f *Fill) scanWAL(ctx context.Context, connection *pgx.Conn, tables []catalog.Fingerprint) (*gapWrites, error) {
	writes := &gapWrites{isTruncated: map[uint32]bool{}, markers: walscan.NetWrites{KeepsInsertedRows: true}}
	const fileNodesSQL = "SELECT ARRAY[pg_relation_filenode('lagproof.marker'), pg_relation_filenode('pg_class')]"
	var fileNodes [2]uint32
	err := connection.QueryRow(ctx, fileNodesSQL).Scan(&fileNodes)
	if err != nil {
		return nil, err
	}
	writes.byFileNode = map[uint32]*walscan.NetWrites{fileNodes[0]: &writes.markers, fileNodes[1]: &writes.classes}
	for _, table := range tables {
		writes.byFileNode[table.FileNode] = &walscan.NetWrites{}
	}
	slot, base, hasBase := f.request.Slot, f.request.Base.Cursor, false
	var observed snapshot.Snapshot
	var invisibleXIDs []change.XID
	err = walscan.NetScan{
		Database: f.request.Database, WALStart: f.request.WALStart, Start: base.CommitLSN + 1, MinEnd: slot.MinStartLSN, Files: writes.byFileNode,
		IsTruncated: writes.isTruncated,
		PollEnd: func() (end change.LSN, err error) {
			select {
			case <-slot.Done:
				end, err = slot.StartLSN, slot.Err
			case <-time.After(scanInterval):
			}
			if err == nil {
				observed, err = snapshot.ReadCurrent(ctx, connection)
			}
			return end, err
		},
		Visit: func(commit walscan.Commit) {
			f.Cursor.CommitMicroseconds = commit.Time.UnixMicro()
			hasBase = hasBase || base == change.Cursor{CommitLSN: commit.LSN, CommitMicroseconds: f.Cursor.CommitMicroseconds, XID: commit.XID}
			if !observed.IsVisible(change.XID(commit.XID)) {
				invisibleXIDs = append(invisibleXIDs, change.XID(commit.XID))
			}
		},
	}.Run(ctx)
	if err != nil {
		return nil, err
	} else if !hasBase {
		return nil, fmt.Errorf("the server's WAL lacks the last logged transaction, %d at %s", base.XID, base.CommitLSN)
	}
	var laterFileNodes [2]uint32
	if err := connection.QueryRow(ctx, fileNodesSQL).Scan(&laterFileNodes); err != nil {
		return nil, err
	} else if writes.markers.IsNewFile || writes.classes.IsNewFile || laterFileNodes != fileNodes {
		return nil, errors.New("the gap has rewritten lagproof.marker or pg_class")
	}
	f.Cursor.CommitLSN = slot.StartLSN
	return writes, snapshot.WaitUntilVisible(ctx, connection, invisibleXIDs)
}

// planTables runs in the exported snapshot.
func (f *Fill) planTables(ctx context.Context, transaction pgx.Tx, writes *gapWrites) error {
	fingerprints, err := catalog.LoadFingerprints(ctx, transaction, f.request.Exclusions)
	if err != nil {
		return err
	}
	alteredOIDs, err := listAlteredRelations(ctx, transaction, &writes.classes)
	if err != nil {
		return err
	}
	writtenByOID := map[uint32]catalog.Fingerprint{}
	for _, fingerprint := range fingerprints {
		switch net := writes.byFileNode[fingerprint.FileNode]; {
		case !fingerprint.IsPublished:
		case net != nil && net.IsNewFile && writes.isTruncated[fingerprint.OID]:
			writtenByOID[fingerprint.OID] = fingerprint
		case net == nil || net.IsNewFile || slices.Contains(alteredOIDs, fingerprint.OID):
			return fmt.Errorf("table %s has been altered or rewritten since the gap began", fingerprint.Name)
		case len(net.Versions) > 0 || net.Removed.RemovedCount > 0:
			writtenByOID[fingerprint.OID] = fingerprint
		}
	}
	tables, err := catalog.LoadTablesByOID(ctx, transaction, slices.Collect(maps.Keys(writtenByOID)))
	if err != nil {
		return err
	}
	for _, table := range tables {
		fingerprint := writtenByOID[table.OID]
		plan, err := planTable(ctx, transaction, table, fingerprint, writes.byFileNode[fingerprint.FileNode])
		if err != nil {
			return err
		}
		f.tables, f.ChangeCount = append(f.tables, plan), f.ChangeCount+plan.countChanges()
	}
	return nil
}

// listAlteredRelations returns the relations whose row of pg_class the gap wrote. That shows a change of a table's file even
// if an earlier transaction created the file, as with pg_repack.
func listAlteredRelations(ctx context.Context, querier postgres.Querier, classes *walscan.NetWrites) ([]uint32, error) {
	ctids := formatLocations(slices.Collect(maps.Keys(classes.Versions)))
	rows, _ := querier.Query(ctx, "SELECT oid FROM pg_class WHERE ctid = ANY ($1::text[]::tid[])", ctids)
	return pgx.CollectRows(rows, pgx.RowTo[uint32])
}

func formatLocations(locations []walscan.RowLocation) []string {
	ctids := make([]string, len(locations))
	for index, location := range locations {
		ctids[index] = location.String()
	}
	return ctids
}
