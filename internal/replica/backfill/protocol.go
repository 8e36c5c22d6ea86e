package backfill

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// The endpoints of a Donor.
const (
	barrierEndpoint  rpc.Endpoint[rpc.Empty, barrier]            = "/backfill/barrier"
	snapshotEndpoint rpc.Endpoint[rpc.Empty, snapshot.Snapshot]  = "/backfill/snapshot"
	planEndpoint     rpc.Endpoint[planRequest, []snapshot.Range] = "/backfill/plan"
	// readEndpoint sends the text of its snapshot, then zstd blocks of row data; or else one exportedSnapshot.
	readEndpoint rpc.StreamEndpoint[readRequest] = "/backfill/read"
)

// The endpoints of a relay.
const (
	relayReportEndpoint rpc.Endpoint[memberReport, rpc.Empty]       = "/backfill/relay/report"
	relayPlanEndpoint   rpc.Endpoint[planRequest, []snapshot.Range] = "/backfill/relay/plan"
	relayReadEndpoint   rpc.StreamEndpoint[relayReadRequest]        = "/backfill/relay/read"
)

// codeRelayFailed reports a failure of the relay, after which the donor may still be reachable.
const codeRelayFailed rpc.Code = "relay_failed"

// chunkID orders chunks as every target requests them.
type chunkID struct {
	Table change.TableName `json:"Table"`
	Index int64            `json:"Index"`
}

func (id chunkID) compare(other chunkID) int {
	return cmp.Or(id.Table.Compare(other.Table), cmp.Compare(id.Index, other.Index))
}

// memberReport tells the relay which chunks a target is going to request: Pending, and those after Cursor.
type memberReport struct {
	Site string `json:"Site"`
	// Sequence orders the reports of a site, which travel on several connections.
	Sequence int64     `json:"Sequence"`
	Cursor   chunkID   `json:"Cursor"`
	Pending  []chunkID `json:"Pending"`
	// IsCursorAtEnd is true if the target lacks no chunk after Cursor.
	IsCursorAtEnd bool `json:"IsCursorAtEnd"`
	// IsIdle is true while the target is paused or bypasses the relay.
	IsIdle bool `json:"IsIdle"`
}

type relayReadRequest struct {
	Read   readRequest  `json:"Read"`
	Report memberReport `json:"Report"`
}

// barrier is a marker that the donor emitted on request.
type barrier struct {
	Generation uint64          `json:"Generation"`
	Position   change.Position `json:"Position"`
	// Tables were read before the marker, so the DDL that they reflect precedes Position.
	Tables []sourceTable `json:"Tables"`
	// Snapshot was taken after the marker.
	Snapshot snapshot.Snapshot `json:"Snapshot"`
}

// sourceTable describes a table of the primary.
type sourceTable struct {
	Name change.TableName `json:"Name"`
	// Version changes with any DDL that changes the table's columns, keys or constraints, or the meaning of its rows.
	Version           string `json:"Version"`
	EstimatedRowCount int64  `json:"EstimatedRowCount"`
	SizeBytes         int64  `json:"SizeBytes"`
	// HasCompressibleIndex is that of the primary's catalog.Table, which also has the deferred indexes.
	HasCompressibleIndex bool `json:"HasCompressibleIndex"`
}

// planRequest asks for the next ranges to load of Range. For a bounded Range those are up to chunksPerPlan
// consecutive ranges of RowCount rows from its start. For an unbounded one it is the part after its last row.
type planRequest struct {
	Table    *catalog.Table `json:"Table"`
	Version  string         `json:"Version"`
	Range    snapshot.Range `json:"Range"`
	RowCount int            `json:"RowCount"`
}

// collectRanges calls planRange on the unplanned rest of the request's Range until the response is complete
// or planRange has no result.
func (r planRequest) collectRanges(
	planRange func(rest snapshot.Range) (snapshot.Range, bool),
) (ranges []snapshot.Range) {
	for rest := r.Range; len(ranges) < chunksPerPlan; {
		next, isFound := planRange(rest)
		if !isFound {
			break
		}
		ranges = append(ranges, next)
		if slices.Equal(next.Through, rest.Through) {
			break
		}
		rest.After = next.Through
	}
	return ranges
}

// chunksPerPlan keeps the round trip of planning from limiting the throughput on a distant link.
const chunksPerPlan = 4

// readRequest asks for Range as COPY data in Format or, if Keys is set, for those rows as consecutive change.Tuples.
type readRequest struct {
	Table      *catalog.Table      `json:"Table"`
	Version    string              `json:"Version"`
	ChunkIndex int64               `json:"ChunkIndex"`
	Range      snapshot.Range      `json:"Range"`
	Format     snapshot.CopyFormat `json:"Format"`
	Keys       []snapshot.Key      `json:"Keys"`
	// ExportsSnapshot asks for an exportedSnapshot instead of rows. SnapshotName, if not empty, is the one to read in.
	ExportsSnapshot bool   `json:"ExportsSnapshot,omitempty"`
	SnapshotName    string `json:"SnapshotName,omitempty"`
}

func (r readRequest) getChunkID() chunkID {
	return chunkID{Table: r.Table.Name, Index: r.ChunkIndex}
}

// getIdentity is equal for two requests of a Range if one response serves both.
func (r readRequest) getIdentity() string {
	columns := tablesql.FormatColumnList("", r.Table.GetWritableColumns())
	return fmt.Sprintf("%q", []any{
		r.Table.Name, r.Version, columns, r.Table.KeyColumns, r.Range.After, r.Range.Through, r.Format, r.SnapshotName,
	})
}

// isShareable is false for the reads of queued keys, which differ between targets, and for their snapshot.
func (r readRequest) isShareable() bool {
	return len(r.Table.KeyColumns) == 0 || !r.ExportsSnapshot && len(r.Keys) == 0
}

const (
	blockSize = 256 << 10
	// maxBlockSize allows for a block that ends with the largest row that PostgreSQL can send.
	maxBlockSize = blockSize + 1<<30
)

// The options are constant and valid, so the constructors cannot fail.
var (
	blockEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(blockSize))
	blockDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockSize))
)

type blockSender func(block []byte, uncompressedSize int) error

// blockWriter sends what is written to it as compressed blocks.
type blockWriter struct {
	send               blockSender
	buffer, compressed []byte
}

func (w *blockWriter) Write(data []byte) (int, error) {
	w.buffer = append(w.buffer, data...)
	if len(w.buffer) < blockSize {
		return len(data), nil
	}
	return len(data), w.flushBlock()
}

func (w *blockWriter) flushBlock() error {
	if len(w.buffer) == 0 {
		return nil
	}
	w.compressed = blockEncoder.EncodeAll(w.buffer, w.compressed[:0])
	uncompressedSize := len(w.buffer)
	w.buffer = w.buffer[:0]
	return w.send(w.compressed, uncompressedSize)
}

// responseDecoder interprets the messages of readEndpoint.
type responseDecoder struct {
	// handleBlock receives uncompressed data, which is valid only during the call.
	handleBlock func(data []byte) error
	snapshot    snapshot.Snapshot
	hasSnapshot bool
	buffer      []byte
}

func (d *responseDecoder) decodeMessage(message []byte) (err error) {
	if !d.hasSnapshot {
		d.hasSnapshot = true
		d.snapshot, err = snapshot.Parse(string(message))
		return err
	}
	if d.buffer, err = blockDecoder.DecodeAll(message, d.buffer[:0]); err != nil {
		return fmt.Errorf("decompress a block of %d bytes: %w", len(message), err)
	}
	return d.handleBlock(d.buffer)
}
