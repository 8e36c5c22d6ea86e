package digestindex

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/verify/digest/hashtree"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// ErrTableDropped reports a TableID that the index no longer maintains.
var ErrTableDropped = errors.New("table was dropped, altered, rewritten or truncated")

// TableID identifies one build of one table within an index.
type TableID uint32

// Definition is what the digests of a table depend on. It is immutable.
type Definition struct {
	Catalog     *catalog.Table      `json:"Catalog"`
	Fingerprint catalog.Fingerprint `json:"Fingerprint"`
	// GenerationExpressions is the table's element of catalog.LoadGenerationExpressions.
	GenerationExpressions string `json:"GenerationExpressions"`
	// MissingValues is the table's element of catalog.LoadMissingValues. Only ReconcileTables reads it.
	MissingValues [][]byte `json:"-"`
	// UnstableColumns is the table's element of catalog.LoadUnstableColumns. Only ReconcileTables reads it.
	UnstableColumns []string `json:"-"`
	// NameColumns is the table's element of catalog.LoadNameColumns.
	NameColumns []string `json:"name_columns,omitempty"`
	// Lineage is set by the index. It is nil for a new lineage.
	Lineage *rowhash.Lineage `json:"Lineage,omitempty"`
}

// GetColumnNames returns the hashed columns in table order.
func (d *Definition) GetColumnNames() []string {
	var names []string
	for _, column := range d.Catalog.GetWritableColumns() {
		names = append(names, column.Name)
	}
	return names
}

// IsKeyless reports whether the table is a multiset of rows.
func (d *Definition) IsKeyless() bool { return len(d.Catalog.KeyColumns) == 0 }

// HasGeneratedColumns reports whether the table has columns that its digests omit.
func (t *Table) HasGeneratedColumns() bool {
	return len(t.Catalog.Columns) > len(t.Layout.GetColumnNames())
}

// TableState is the mutable summary of a table.
type TableState struct {
	Root hashtree.Sum `json:"Root"`
	// DefinitionNumber counts the replacements of the Definition that kept the digests.
	DefinitionNumber uint32 `json:"DefinitionNumber,omitempty"`
	// FileNode is that of the Definition until a TRUNCATE, after which the index adopts the catalog's.
	FileNode uint32 `json:"FileNode"`
	// AdoptsFileNode is true from a TRUNCATE to the next checkpoint.
	AdoptsFileNode bool `json:"AdoptsFileNode"`
	// IsBuilt is true once the first scrub pass has ended.
	IsBuilt bool `json:"IsBuilt"`
	// HasBlindWrites is true while a key can have a stack of rows (blind_write.go), all of which Root and the counters include.
	HasBlindWrites bool `json:"has_blind_writes,omitempty"`
	// BuildOrigin is the origin of the rows that the first pass adds.
	BuildOrigin Origin `json:"BuildOrigin"`
	// BuildPosition is the position at which the first pass began. The index shows no damage that preceded it.
	BuildPosition change.Position `json:"BuildPosition"`
	// UnprovenPosition is 0, or follows the last gap after which the index took differences for writes without a proof.
	UnprovenPosition change.Position `json:"unproven_position,omitempty"`
	// SuspensionReason is that of SuspendTable, until a pass ends.
	SuspensionReason string `json:"SuspensionReason"`
	// StoresImages is set once a row that did not look wide had an out-of-line value.
	StoresImages bool `json:"StoresImages"`

	// KeyCount is the number of distinct keys. The current pass has neither read nor seen a complete
	// write of UnvisitedCount of them.
	KeyCount       int64 `json:"KeyCount"`
	UnvisitedCount int64 `json:"UnvisitedCount"`
	// QueuedCount is the number of keys that must be read again.
	QueuedCount int64 `json:"QueuedCount"`
	// DuplicateCount is the number of keys that may occur twice in the heap.
	DuplicateCount int64 `json:"DuplicateCount"`
	// DamagedCount is the number of keys with OriginScrub or OriginUnreadable.
	DamagedCount int64 `json:"DamagedCount"`
	// HasUnexplainedRows is true if a key may have OriginUnexplained.
	HasUnexplainedRows bool `json:"has_unexplained_rows,omitempty"`
	// DamageWritePass is 0 unless the application has updated or deleted a damaged row of a table without a key. It
	// returns to 0 once a later pass than this one has ended without damage.
	DamageWritePass uint32 `json:"damage_write_pass,omitempty"`
	// FormerNames are the last names that the table had under this ID, newest first. The slice is never modified.
	FormerNames []change.TableName `json:"former_names,omitempty"`
	// StreamedTypeOIDs are the column types of the last relation that had more columns than the Definition. The slice
	// is never modified.
	StreamedTypeOIDs []uint32 `json:"streamed_type_oids,omitempty"`
	// NameHashes covers each value of NameColumns that was hashed since the build began, if HasNameHashes is true.
	NameHashes    nameSet `json:"name_hashes,omitempty"`
	HasNameHashes bool    `json:"has_name_hashes,omitempty"`
	// CorrectionCount is the number of times that a stored row differed from the index.
	CorrectionCount int64 `json:"CorrectionCount"`

	Pass   Pass       `json:"Pass"`
	Gap    Gap        `json:"Gap"`
	Missed MissedRows `json:"missed,omitzero"`
	// ScrubbedAt is the start of the last pass that read every page of the current server, or zero.
	ScrubbedAt time.Time `json:"ScrubbedAt"`
	// VoidedScrubbedAt is the value that the last failover has taken from ScrubbedAt.
	VoidedScrubbedAt time.Time `json:"voided_scrubbed_at,omitzero"`
	// ProvesOnlyLoad is true until a second pass has read a table that an initial copy has loaded. The first is likely to find
	// the pages in a cache.
	ProvesOnlyLoad bool `json:"proves_only_load,omitempty"`
}

// Table describes a table of the index at one moment.
type Table struct {
	ID TableID
	*Definition
	Layout *rowhash.Layout
	// SchemaDigest covers the name and the definition.
	SchemaDigest rowhash.Digest
	// LineageDigest is zero for a new lineage.
	LineageDigest rowhash.Digest
	TableState
	// instanceID is that of the index. It keeps a row that is unreadable on two copies from matching.
	instanceID uint64
}

func (t *Table) newLookup(rowKey []byte) lookup { return newLookup(rowKey, t.getExpectedLength()) }

// getExpectedLength returns the space of an ordinary row: flags, digest, pass, and checksums or counts.
func (t *Table) getExpectedLength() uint8 {
	checksumCount := len(t.Layout.GetColumnNames())
	if t.IsKeyless() {
		checksumCount = 1
	}
	length := 2 + rowhash.DigestSize + bits.Len32(t.Pass.Number)/7 + 2*checksumCount
	if !t.IsBuilt {
		length += operandOverhead
	}
	return uint8(min(length, math.MaxUint8))
}

// getPendingReason returns why the table's root cannot be compared, or "".
func (s *TableState) getPendingReason() string {
	switch {
	case s.SuspensionReason != "":
		return s.SuspensionReason
	case !s.IsBuilt:
		return "its digest index is being built"
	case s.Gap.IsOpen() || s.HasMissedRows():
		return "the rows that were written in a gap of its feed are being read"
	case s.QueuedCount > 0:
		return fmt.Sprintf("%d of its rows must be read again", s.QueuedCount)
	default:
		return ""
	}
}

// The scrub reads this much within seconds.
const (
	maxBriefPassSize    = 256 << 20
	maxBriefQueuedCount = 10_000
)

// isPendingBriefly reports whether a pending table is small and new or altered, or has only a few queued keys.
func (s *TableState) isPendingBriefly() bool {
	isSmallBuild := s.BuildOrigin == OriginRewrite && s.Pass.SizeBytes <= maxBriefPassSize && s.Pass.UnreadablePageCount == 0
	return (s.IsBuilt || isSmallBuild) && s.SuspensionReason == "" && !s.Gap.IsOpen() && !s.HasMissedRows() &&
		s.QueuedCount <= maxBriefQueuedCount
}

// countRow adds increment to each counter that includes r.
func (s *TableState) countRow(r *row, increment int64) {
	if r.isAbsent() {
		return
	}
	if r.count != 0 {
		s.KeyCount += increment
	}
	if s.isUnvisited(r) {
		s.UnvisitedCount += increment
	}
	if r.isQueued {
		s.QueuedCount += increment
	}
	if r.hasDuplicate {
		s.DuplicateCount += increment
	}
	if r.origin == OriginScrub || r.origin == OriginUnreadable {
		s.DamagedCount += increment
	}
	s.HasUnexplainedRows = s.HasUnexplainedRows || r.origin == OriginUnexplained && increment > 0
}

func (s *TableState) isUnvisited(r *row) bool { return r.count != 0 && r.pass != s.Pass.Number }

// table is a Table that the index maintains.
type table struct {
	Table
	// encodedState is the TableState at the start of the open segment.
	encodedState []byte
	// history is nil unless the table has changed in the open segment.
	history   *tableHistory
	scans     scanSet
	isDropped bool
}

// amendKeyedWrite shows a write of the feed, before it is stored, to the open gap and the open scans of the table.
func (t *table) amendKeyedWrite(write *keyedWrite) {
	if t.Gap.IsOpen() {
		t.Gap.amendKeyedWrite(write, t.Pass.Number)
	}
	if t.HasMissedRows() {
		forgetKeptValues(write)
	}
	t.scans.recordKeyedWrite(write)
}

// amendKeylessWrite is amendKeyedWrite for a table without a key.
func (t *table) amendKeylessWrite(write *keylessWrite) {
	if t.Gap.IsOpen() {
		t.Gap.amendKeylessWrite(write)
	}
	t.Missed.HasRemovals = t.Missed.HasRemovals || t.HasMissedRows() && write.increment < 0
	t.scans.amendKeylessWrite(write)
}

// tableFactory derives the layout and the digests of a table from its definition. It is immutable.
type tableFactory struct {
	secret []byte
	// instanceID is random for each Open.
	instanceID uint64
}

func (f tableFactory) newTable(id TableID, definition *Definition) (Table, error) {
	lineage := definition.getLineage()
	layout, err := lineage.NewLayout(f.secret, definition.Catalog.KeyColumns)
	schemaDigest := rowhash.HashBytes([]byte(definition.Catalog.Name.SQL() + definition.Fingerprint.SchemaDigest +
		definition.GenerationExpressions))
	return Table{
		ID: id, Definition: definition, Layout: layout, SchemaDigest: schemaDigest, instanceID: f.instanceID,
		LineageDigest: lineage.GetDigest(f.secret, definition.Catalog.Name),
	}, err
}

// loadTable reuses the definition and the layout of the table's element of known, if that has the same ones.
func (f tableFactory) loadTable(reader pebble.Reader, id TableID, encodedState []byte, known map[TableID]Table) (Table, error) {
	var state TableState
	if err := decodeRecord(encodedState, &state); err != nil {
		return Table{}, err
	}
	if loaded, isKnown := known[id]; isKnown && loaded.DefinitionNumber == state.DefinitionNumber {
		loaded.TableState = state
		return loaded, nil
	}
	definition := &Definition{}
	if _, err := getRecord(reader, getDefinitionKey(id, state.DefinitionNumber), definition); err != nil {
		return Table{}, err
	}
	if definition.Catalog == nil {
		return Table{}, fmt.Errorf("%w: table %d has no definition", ErrCorrupt, id)
	}
	loaded, err := f.newTable(id, definition)
	loaded.TableState = state
	return loaded, err
}

func (x *Index) loadTables() error {
	return scanPrefix(x.store.db, []byte{prefixTableState}, func(key, value []byte) error {
		loaded, err := x.factory.loadTable(x.store.db, getFinalTableID(key), value, nil)
		if err == nil {
			x.trees.tables.register(&table{Table: loaded, encodedState: slices.Clone(value)})
		}
		return err
	})
}

// GetTables returns every table, in no particular order, and whether ReconcileTables has run since the
// last applied change of the catalog.
func (x *Index) GetTables() (tables []Table, hasCurrentCatalog bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	tables = make([]Table, 0, len(x.trees.tables.byID))
	for _, t := range x.trees.tables.byID {
		tables = append(tables, t.Table)
	}
	return tables, x.state.hasCurrentCatalog()
}

// GetTable returns one table, or ErrTableDropped.
func (x *Index) GetTable(id TableID) (Table, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if t := x.trees.tables.byID[id]; t != nil {
		return t.Table, nil
	}
	return Table{}, ErrTableDropped
}

// FindTable returns the table with the given name, or ErrTableDropped.
func (x *Index) FindTable(name change.TableName) (Table, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if t := x.trees.tables.byName[name]; t != nil {
		return t.Table, nil
	}
	return Table{}, fmt.Errorf("%s: %w", name, ErrTableDropped)
}
