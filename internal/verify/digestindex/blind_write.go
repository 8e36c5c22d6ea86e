package digestindex

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"
)

// The first pass of a large table writes a row that is not cached without a lookup, as if its key were new. The value is
// an operand: it is stacked on the older value of the key, which exists if the feed has written that row or damage has
// duplicated it. The tree and the counters include each row of a stack. Whoever reads a stack settles it, by making the
// decisions that the lookups would have led to, and the pass ends with a sequential scan that settles the rest.
//
// An operand is operandTag, the length of a row as a uvarint, and that row. A stack is one or more operands, newest
// first, and then a plain row unless it continues in an older run.
const (
	// operandTag is the first byte of no row, because no Origin has this value.
	operandTag      = originMask
	operandOverhead = 2
	// defaultMinBlindKeyCount is the size up to which the filters in memory make a lookup cheaper than that scan.
	defaultMinBlindKeyCount = 500_000
	// settledRangeBits is the logarithm of the number of rows that are scanned at a time.
	settledRangeBits   = 19
	settlingRangeCount = 8
	settledBatchLength = 16_384
)

func appendOperand(buffer, encodedRow []byte) []byte {
	return append(binary.AppendUvarint(append(buffer, operandTag), uint64(len(encodedRow))), encodedRow...)
}

func startsWithOperand(value []byte) bool { return len(value) > 0 && value[0] == operandTag }

// splitOperand returns the row of the first operand of value, and the older part of value.
func splitOperand(value []byte) (encodedRow, older []byte) {
	length, size := binary.Uvarint(value[1:])
	return value[1+size:][:length], value[1+size+int(length):]
}

// isOperand reports whether the stack in value continues in an older run.
func isOperand(value []byte) bool {
	for startsWithOperand(value) {
		if _, value = splitOperand(value); len(value) == 0 {
			return true
		}
	}
	return false
}

// appendCombined appends operands stacked on older. If older is empty, the last of them becomes a plain row.
func appendCombined(buffer, operands, older []byte) []byte {
	for len(older) == 0 {
		encodedRow, remainder := splitOperand(operands)
		if len(remainder) == 0 {
			return append(buffer, encodedRow...)
		}
		buffer, operands = appendOperand(buffer, encodedRow), remainder
	}
	return append(append(buffer, operands...), older...)
}

// settleStack replaces the rows of value, which is the stack of fetched or its older part, by one, and returns that.
func (w *rowWriter) settleStack(t *table, fetched lookup, value []byte) row {
	if !startsWithOperand(value) {
		return w.rows.decodeValue(value)
	}
	encodedRow, older := splitOperand(value)
	previous, written := w.settleStack(t, fetched, older), w.rows.decodeValue(encodedRow)
	stored := storedRow{
		digest: written.digest, image: written.image, isWide: written.keepsImage,
		isUnreadable: written.origin == OriginUnreadable, hasStaleValue: written.origin == OriginScrub,
	}
	state := scrubState{passNumber: written.pass, buildOrigin: t.BuildOrigin}
	next := t.recordTransition(state.decidePageRead(&previous, &stored, nil))
	if next.image == nil && next.checksums == nil {
		next.keepsImage, next.checksums = false, written.checksums
	}
	w.putRow(t, fetched, &written, &row{})
	w.putRow(t, fetched, &previous, &next)
	return next
}

// settleTable settles every stack of a table whose pass has merged all pages.
func (x *Index) settleTable(id TableID) error {
	t, err := x.GetTable(id)
	if err != nil || !t.HasBlindWrites || len(t.Pass.PendingPages) > 0 {
		return err
	}
	if err := x.Flush(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(x.store.ctx)
	group.SetLimit(settlingRangeCount)
	hashCount := uint64(1) << (32 - bits.Len64(uint64(t.KeyCount)>>settledRangeBits))
	for firstHash := uint64(0); firstHash < 1<<32 && ctx.Err() == nil; firstHash += hashCount {
		group.Go(func() error { return x.settleRange(&t, uint32(firstHash), uint32(firstHash+hashCount-1)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return x.updateTable(id, func(current *table) error {
		hasNewPages := current.Pass.Number != t.Pass.Number || current.Pass.PageCount != t.Pass.PageCount
		current.HasBlindWrites = current.HasBlindWrites && hasNewPages
		return nil
	})
}

func (x *Index) settleRange(t *Table, firstHash, lastHash uint32) error {
	getBound := func(keyHash uint32) []byte {
		return binary.BigEndian.AppendUint32(getTableKey(prefixRow, t.ID), keyHash)
	}
	var lookups []lookup
	var keys arena
	addStack := func(rowKey, value []byte) error {
		if startsWithOperand(value) {
			if _, older := splitOperand(value); len(older) > 0 {
				lookups = append(lookups, t.newLookup(keys.clone(rowKey)))
			}
		}
		return nil
	}
	err := x.store.use(func() error {
		return x.store.fail(x.store.scanLatest(getBound(firstHash), getPrefixEnd(getBound(lastHash)), addStack))
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(lookups, settledBatchLength) {
		err := access{index: x, isScan: true}.updateRows(t.ID, batch, func(current *table) error {
			for _, fetched := range batch {
				x.writer.getRow(current, fetched)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
