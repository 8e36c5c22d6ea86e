package backfill

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// The endpoints of a Donor.
const (
	barrierEndpoint rpc.Endpoint[barrierRequest, barrier]         = "/backfill/barrier"
	exportEndpoint  rpc.Endpoint[exportRequest, exportedSnapshot] = "/backfill/export"
	leaseEndpoint   rpc.Endpoint[leaseRequest, rpc.Empty]         = "/backfill/lease"
	// readEndpoint sends a readHeader, then zstd blocks of row data.
	readEndpoint rpc.StreamEndpoint[readRequest] = "/backfill/read"
)

type barrierRequest struct {
	DescribesTables bool `json:"describes_tables"`
	// AnnouncesReads is true if the site has tables to load.
	AnnouncesReads bool `json:"announces_reads"`
}

// barrier is a marker that the donor emitted on request. Of two barriers, the one with the greater Position has the
// later Snapshot.
type barrier struct {
	Generation uint64          `json:"generation"`
	Position   change.Position `json:"position"`
	// Tables were read before the marker, so the DDL that they reflect precedes Position.
	Tables []sourceTable `json:"tables"`
	// Snapshot was taken after the marker. Each transaction up to Position is visible in it, or is in its InProgress.
	Snapshot snapshot.Snapshot `json:"snapshot"`
}

// sourceTable describes a table of the primary.
type sourceTable struct {
	Name change.TableName `json:"name"`
	// Version changes with any DDL that changes the table's columns, keys or constraints, or the meaning of its rows.
	Version string `json:"version"`
	// File changes whenever rows can get other ctids without a logged change.
	File      string `json:"file"`
	SizeBytes int64  `json:"size_bytes"`
	HeapBytes int64  `json:"heap_bytes"`
	PageCount int64  `json:"page_count"`
	// SecondaryIndexCount omits the index of the key.
	SecondaryIndexCount int64 `json:"secondary_index_count"`
	// NeedsOrder is true if the table has a BRIN index or is clustered.
	NeedsOrder bool `json:"needs_order"`
	// HasCompressibleIndex and HasUserCode are those of the primary's catalog.Table, which also has the deferred indexes.
	HasCompressibleIndex bool `json:"has_compressible_index"`
	HasUserCode          bool `json:"has_user_code"`
}

// exportRequest asks for a snapshot of Table that the donor keeps open while Site renews its lease.
type exportRequest struct {
	Site    string         `json:"site"`
	Table   *catalog.Table `json:"table"`
	Version string         `json:"version"`
	// Floor is a barrier that the site has received. An open snapshot serves if its own is at least MinFloor.
	Floor    change.Position `json:"floor"`
	MinFloor change.Position `json:"min_floor"`
}

// exportedSnapshot is an open snapshot of one table of the primary, in which several connections can read.
type exportedSnapshot struct {
	Name     string            `json:"name"`
	Snapshot snapshot.Snapshot `json:"snapshot"`
	Floor    change.Position   `json:"floor"`
}

// leaseRequest begins, renews or ends the lease of Site on the exported snapshot Name.
type leaseRequest struct {
	Site      string `json:"site"`
	Name      string `json:"name"`
	IsRelease bool   `json:"is_release"`
}

// readRequest asks for Range as COPY data in Format or, if Keys is set, for those rows as consecutive change.Tuples.
type readRequest struct {
	Site    string              `json:"site"`
	Table   *catalog.Table      `json:"table"`
	Version string              `json:"version"`
	Range   snapshot.Range      `json:"range"`
	Format  snapshot.CopyFormat `json:"format"`
	Keys    []snapshot.Key      `json:"keys"`
	// IsKeysOnly asks for the keys of Range, as consecutive change.Tuples.
	IsKeysOnly bool `json:"is_keys_only"`
	// ExpectedBytes estimates the uncompressed size of the response.
	ExpectedBytes int64 `json:"expected_bytes"`
	// Exported, if not nil, is the snapshot to read in.
	Exported *exportedSnapshot `json:"exported"`
}

// getLayout is equal for two requests if a response to either has the form and the meaning that the other needs.
func (r readRequest) getLayout() [sha256.Size]byte {
	columns := tablesql.FormatColumnList("", r.Table.GetWritableColumns())
	return sha256.Sum256(fmt.Appendf(nil, "%q", []any{r.Table.Name, r.Version, columns, r.Table.KeyColumns, r.Format}))
}

// minResponseLimit is the size up to which no response counts as too large.
const minResponseLimit = 4 << 20

// getResponseLimit returns the uncompressed size after which the donor refuses a further row.
func (r readRequest) getResponseLimit() int64 {
	return max(4*r.ExpectedBytes, minResponseLimit)
}

type readHeader struct {
	Snapshot snapshot.Snapshot `json:"snapshot"`
	// TableEnd follows every tuple of the table that Snapshot shows.
	TableEnd snapshot.TupleID `json:"table_end"`
	// IsTooLarge is true if the rows exceed readRequest.getResponseLimit. No block follows then.
	IsTooLarge bool `json:"is_too_large"`
	// IsText is true if the rows are a replica's, and so in snapshot.CopyText.
	IsText bool `json:"is_text"`
	// WaitDuration is the part of the read that does not depend on its size: the statements around the rows, which are slow on
	// a busy server, and the waits for a standby's replay or a replica's applier.
	WaitDuration time.Duration `json:"wait_duration"`
	// RowsDuration is the part that depends on the table: reading, hashing and compressing its rows, and waiting for the digest index.
	RowsDuration time.Duration `json:"rows_duration"`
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

// response is the result of a read. Its blocks are compressed on the donor, and uncompressed on a target.
type response struct {
	header    *readHeader
	blocks    [][]byte
	byteCount int64
}

// addMessage adds a message of readEndpoint to r, and leaves a block compressed.
func (r *response) addMessage(message []byte) error {
	if r.header == nil {
		r.header = &readHeader{}
		return codec.Unmarshal(message, r.header)
	}
	r.blocks = append(r.blocks, message)
	return nil
}

// decodeMessage adds a message of readEndpoint to r, and returns the number of uncompressed bytes that it held.
func (r *response) decodeMessage(message []byte) (int, error) {
	if r.header == nil {
		return 0, r.addMessage(message)
	}
	block, err := blockDecoder.DecodeAll(message, nil)
	if err != nil {
		return 0, fmt.Errorf("decompress a block of %d bytes: %w", len(message), err)
	}
	r.blocks, r.byteCount = append(r.blocks, block), r.byteCount+int64(len(block))
	return len(block), nil
}

// sendMessages sends r, which has compressed blocks, as the messages of readEndpoint.
func (r *response) sendMessages(send func([]byte) error) error {
	header, err := codec.Marshal(r.header)
	if err == nil {
		err = send(header)
	}
	for index := 0; index < len(r.blocks) && err == nil; index++ {
		err, r.blocks[index] = send(r.blocks[index]), nil
	}
	return err
}

// parseTuples returns the uncompressed blocks of r as tuples.
func (r *response) parseTuples() (tuples []change.Tuple, err error) {
	for _, data := range r.blocks {
		for len(data) > 0 && err == nil {
			var tuple change.Tuple
			tuple, data, err = change.ParseTuple(data)
			tuples = append(tuples, tuple)
		}
	}
	return tuples, err
}
