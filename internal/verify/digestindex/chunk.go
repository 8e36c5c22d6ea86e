package digestindex

import (
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// Chunk holds the digests of stored rows that were read in one snapshot. It is not safe for concurrent use.
type Chunk struct {
	table   Table
	binding *rowhash.Binding
	hasher  *rowhash.Hasher
	// lookups and rows correspond by index.
	lookups      []lookup
	rows         []storedRow
	arena        arena
	rowKeyBuffer []byte
	keyBuffer    change.Tuple
	// nameHashes covers the values of NameColumns, which have nameIndexes in a tuple.
	nameHashes  nameSet
	nameIndexes []int
}

// storedRow is what storage returned for one key.
type storedRow struct {
	digest               rowhash.Digest
	image                rowhash.Image
	isWide, isUnreadable bool
	// hasStaleValue is true if a generated column differs from its expression. digest then covers it.
	hasStaleValue bool
	// precedesGap is true if the row was written before the table's gap. If isKeyOnly, its values were not read.
	precedesGap, isKeyOnly bool
	// mayPrecedeGap is true if it is unknown whether the gap wrote the row.
	mayPrecedeGap bool
}

// NewChunk returns an empty chunk for tuples with the columns of table.GetColumnNames.
func NewChunk(table Table) (*Chunk, error) {
	binding, err := table.Layout.Bind(table.GetColumnNames())
	chunk := &Chunk{table: table, binding: binding, hasher: rowhash.NewHasher()}
	for index, name := range table.GetColumnNames() {
		if slices.Contains(table.NameColumns, name) {
			chunk.nameIndexes = append(chunk.nameIndexes, index)
		}
	}
	return chunk, err
}

// Reserve allocates the memory for rowCount more rows.
func (c *Chunk) Reserve(rowCount int) {
	c.lookups, c.rows = slices.Grow(c.lookups, rowCount), slices.Grow(c.rows, rowCount)
}

// AddRow hashes values, which it does not retain.
func (c *Chunk) AddRow(values []change.Value) error { return c.AddStaleRow(values, nil) }

// AddStaleRow is AddRow for a row whose stored generated columns differ from their expressions, unless
// their text, staleText, is nil.
func (c *Chunk) AddStaleRow(values []change.Value, staleText []byte) error {
	hashed, err := c.hasher.HashValues(c.binding, values)
	if err != nil {
		return err
	}
	for _, index := range c.nameIndexes {
		c.nameHashes = c.nameHashes.addWords(values[index].Data)
	}
	stored := storedRow{
		digest: hashed.Digest, image: c.arena.clone(hashed.Image), isWide: hashed.IsWide,
		hasStaleValue: staleText != nil,
	}
	if stored.hasStaleValue {
		stored.digest = c.hasher.HashImage(c.table.Layout, append(hashed.Image, staleText...))
		if c.table.IsKeyless() {
			copy(hashed.Key, stored.digest[:])
		}
	}
	c.appendRow(hashed.Key, stored)
	return nil
}

// AddUnreadableKey records that storage cannot return the row of key.
func (c *Chunk) AddUnreadableKey(key change.Tuple) error {
	encoded, err := c.table.Layout.EncodeKey(key)
	if err == nil {
		image := c.table.Layout.NewUnreadableImage(c.table.instanceID)
		c.appendRow(encoded, storedRow{
			digest: c.hasher.HashImage(c.table.Layout, image), image: image, isWide: true, isUnreadable: true,
		})
	}
	return err
}

// AddKey records a row of which a gap pass has read only the key columns.
func (c *Chunk) AddKey(values []change.Value) error {
	c.keyBuffer = change.AppendTuple(c.keyBuffer[:0], values...)
	encoded, err := c.table.Layout.EncodeKey(c.keyBuffer)
	if err == nil {
		c.appendRow(encoded, storedRow{isKeyOnly: true})
	}
	return err
}

// MarkAsPrecedingGap records that all but the first rowCount rows were written before the table's gap.
func (c *Chunk) MarkAsPrecedingGap(rowCount int) {
	for index := rowCount; index < len(c.rows); index++ {
		c.rows[index].precedesGap = true
	}
}

// MarkAsUnknown records that the table's gap may or may not have written all but the first rowCount rows.
func (c *Chunk) MarkAsUnknown(rowCount int) {
	for index := rowCount; index < len(c.rows); index++ {
		c.rows[index].mayPrecedeGap = true
	}
}

func (c *Chunk) appendRow(key []byte, stored storedRow) {
	c.rowKeyBuffer = appendRowKey(c.rowKeyBuffer[:0], c.table.ID, key)
	c.lookups = append(c.lookups, c.table.newLookup(c.arena.clone(c.rowKeyBuffer)))
	c.rows = append(c.rows, stored)
}

// GetRowCount returns the number of rows.
func (c *Chunk) GetRowCount() int { return len(c.rows) }

// Truncate discards all but the first rowCount rows.
func (c *Chunk) Truncate(rowCount int) {
	c.lookups, c.rows = c.lookups[:rowCount], c.rows[:rowCount]
}
