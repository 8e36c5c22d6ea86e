package runstore

import (
	"bytes"
	"slices"
)

const maxReadAheadSize = 256 << 10

// cursor moves forward through one run. Its first move must be seekKey or findKey.
type cursor struct {
	run *Run
	// pageNumber is that of the page of index, whose current record describes the page of data.
	pageNumber  int
	index, data pageIterator
	// isDataLoaded is true if data is in the page that the current record of index describes.
	isDataLoaded bool
	// buffer has the bytes of the file from bufferOffset on.
	buffer                      []byte
	bufferOffset, readAheadSize int64
}

// seekKey moves to the only data page that can hold target, and there to the first record at or above it, if any.
func (c *cursor) seekKey(target []byte) error {
	if err := c.seekIndex(target); err != nil {
		return err
	}
	return c.seekData(target)
}

// findKey is seekKey that reports whether target exists, and reads no data page whose filter excludes keyHash.
func (c *cursor) findKey(target []byte, keyHash uint64) (isFound bool, err error) {
	if err := c.seekIndex(target); err != nil || !c.index.isValid {
		return false, err
	}
	if _, pageFilter := decodeLocation(c.index.value); !pageFilter.mayContain(getPageHash(keyHash)) {
		return false, nil
	}
	err = c.seekData(target)
	return c.data.isValid && bytes.Equal(c.data.key, target), err
}

func (c *cursor) seekIndex(target []byte) error {
	if !c.index.isValid || bytes.Compare(target, c.index.key) > 0 {
		if !c.index.isValid || bytes.Compare(target, c.run.getUpperBound(c.pageNumber)) > 0 {
			c.pageNumber = c.run.findIndexPage(c.pageNumber, target)
			if err := c.loadIndexPage(); err != nil {
				return err
			}
		}
		c.index.seekKey(target)
		c.isDataLoaded = false
	}
	return nil
}

func (c *cursor) seekData(target []byte) error {
	if !c.isDataLoaded {
		if err := c.loadDataPage(); err != nil {
			return err
		}
	}
	c.data.seekKey(target)
	return nil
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
		page, err = c.run.readIndexPage(c.pageNumber)
	}
	c.index.start(page)
	return err
}

func (c *cursor) loadDataPage() error {
	c.isDataLoaded = true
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

// scanRuns visits the newest pair of each key from lowerBound on, deletions included. runs are oldest first.
func scanRuns(runs []*Run, lowerBound []byte, visit func(key, value []byte) error) error {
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
	for isSuperseded := false; len(cursors) > 0; {
		current := &cursors[0].data
		if !isSuperseded {
			if err := visit(current.key, current.value); err != nil {
				return err
			}
		}
		isSuperseded = len(cursors) > 1 && bytes.Equal(current.key, cursors[1].data.key)
		current.advance()
		if err := sortFirstCursor(); err != nil {
			return err
		}
	}
	return nil
}
