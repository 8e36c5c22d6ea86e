package runstore

import (
	"bytes"
	"slices"
)

const maxReadAheadSize = 256 << 10

// cursor moves forward through one run. Its first move must be seekKey.
type cursor struct {
	run *Run
	// pageNumber is that of the page of index, whose current record describes the page of data.
	pageNumber  int
	index, data pageIterator
	// buffer has the bytes of the file from bufferOffset on.
	buffer                      []byte
	bufferOffset, readAheadSize int64
}

// seekKey moves to the only data page that can hold target, and there to the first record at or above it, if any.
func (c *cursor) seekKey(target []byte) error {
	c.pageNumber = c.run.findIndexPage(0, target)
	if err := c.loadIndexPage(); err != nil {
		return err
	}
	c.index.seekKey(target)
	err := c.loadDataPage()
	c.data.seekKey(target)
	return err
}

// skipEndedPage moves from the end of a data page to the first record of the next one, if any.
func (c *cursor) skipEndedPage() error {
	if c.data.isValid || !c.index.isValid {
		return nil
	}
	c.index.advance()
	if !c.index.isValid {
		c.pageNumber++
		if err := c.loadIndexPage(); err != nil {
			return err
		}
	}
	c.readAheadSize = min(c.readAheadSize+minPageSize, maxReadAheadSize)
	return c.loadDataPage()
}

func (c *cursor) loadIndexPage() (err error) {
	var page []byte
	if c.pageNumber < len(c.run.indexPages) {
		page, err = c.run.readIndexPage(&c.run.indexPages[c.pageNumber])
	}
	c.index.start(page)
	return err
}

func (c *cursor) loadDataPage() error {
	c.data.start(nil)
	if !c.index.isValid {
		return nil
	}
	block, _ := decodeLocation(c.index.value)
	if block.Offset+block.Length > c.bufferOffset+int64(len(c.buffer)) {
		length := int(min(block.Length+c.readAheadSize, c.run.size-block.Offset))
		c.buffer, c.bufferOffset = slices.Grow(c.buffer[:0], length)[:length], block.Offset
		if err := c.run.readAt(c.buffer, block.Offset); err != nil {
			return err
		}
	}
	page, err := c.run.verifyBlock(c.buffer[block.Offset-c.bufferOffset:][:block.Length], block.Offset)
	c.data.start(page)
	return err
}

// rankedCursor is a cursor with the index of its run. A higher rank is newer.
type rankedCursor struct {
	cursor
	rank int
}

// scanRuns visits the newest pair of each key from lowerBound on, deletions included, and combines an operand with the
// older values of its key. runs are oldest first.
func (s *Store) scanRuns(runs []*Run, lowerBound []byte, visit func(key, value []byte) error) error {
	// cursors is sorted by key, and newest first among equal keys.
	var cursors []*rankedCursor
	sortFirstCursor := func() error {
		first := cursors[0]
		if err := first.skipEndedPage(); err != nil || !first.data.isValid {
			cursors = cursors[1:]
			return err
		}
		for index := 1; index < len(cursors); index++ {
			order := bytes.Compare(first.data.key, cursors[index].data.key)
			if order < 0 || order == 0 && first.rank > cursors[index].rank {
				break
			}
			cursors[index-1], cursors[index] = cursors[index], first
		}
		return nil
	}
	for rank, run := range runs {
		cursors = slices.Insert(cursors, 0, &rankedCursor{cursor: cursor{run: run}, rank: rank})
		if err := cursors[0].seekKey(lowerBound); err != nil {
			return err
		}
		if err := sortFirstCursor(); err != nil {
			return err
		}
	}
	var operand, spare []byte
	for isSuperseded := false; len(cursors) > 0; {
		current := &cursors[0].data
		hasOlder := len(cursors) > 1 && bytes.Equal(current.key, cursors[1].data.key)
		value := current.value
		if len(operand) > 0 {
			spare = s.options.AppendCombined(spare[:0], operand, value)
			value, operand, isSuperseded = spare, operand[:0], false
		}
		switch {
		case isSuperseded:
		case hasOlder && s.options.IsOperand(value):
			operand = append(operand, value...)
		default:
			if err := visit(current.key, value); err != nil {
				return err
			}
		}
		isSuperseded = hasOlder
		current.advance()
		if err := sortFirstCursor(); err != nil {
			return err
		}
	}
	return nil
}
