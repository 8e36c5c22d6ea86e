package walscan

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
)

// The layout of WAL pages and records, which every supported version shares.
const (
	shortPageHeaderSize = 24
	longPageHeaderSize  = 40
	pageIsContinuation  = 0x0001
	pageHasLongHeader   = 0x0002

	recordHeaderSize     = 24
	recordChecksumOffset = 20
	recordAlignment      = 8

	blockIDShortData   = 255
	blockIDLongData    = 254
	blockIDOrigin      = 253
	blockIDTopLevelXID = 252
	blockForkMask      = 0x0F
	blockHasImage      = 0x10
	blockIsSameFile    = 0x80
	imageHasHole       = 0x01

	managerXLog = 0
	xlogSwitch  = 0x40
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// record is a WAL record without the images of its blocks.
type record struct {
	lsn           change.LSN
	xid           uint32
	manager, info uint8
	// databaseOID and fileNode are those of the last block.
	databaseOID, fileNode uint32
	mainData              []byte
	// An update has its new row in firstBlock, and its old one in lastBlock. Neither is of the visibility map.
	firstBlock, lastBlock uint32
	// firstBlockData has the tuple of an insert.
	firstBlockData []byte
}

// decoder reads little-endian values. Beyond the end of data it returns zeros and sets isTruncated.
type decoder struct {
	data        []byte
	isTruncated bool
}

func (d *decoder) readBytes(length int) []byte {
	if length < 0 || length > len(d.data) {
		d.data, d.isTruncated = nil, true
		return make([]byte, min(max(length, 0), 16))
	}
	result := d.data[:length]
	d.data = d.data[length:]
	return result
}

func (d *decoder) readUint8() uint8   { return d.readBytes(1)[0] }
func (d *decoder) readUint16() uint16 { return binary.LittleEndian.Uint16(d.readBytes(2)) }
func (d *decoder) readUint32() uint32 { return binary.LittleEndian.Uint32(d.readBytes(4)) }
func (d *decoder) readUint64() uint64 { return binary.LittleEndian.Uint64(d.readBytes(8)) }

// assembler joins the pages of the WAL into records. It starts at a page boundary.
type assembler struct {
	pageSize, segmentSize change.LSN
	visit                 func(record) error
	// page holds the received part of the page at pageLSN.
	page    []byte
	pageLSN change.LSN
	// partial holds the received part of the record at partialLSN.
	partial    []byte
	partialLSN change.LSN
	// paddingEnd is the end of a segment that a switch has left unused.
	paddingEnd change.LSN
}

func (a *assembler) addBytes(data []byte) error {
	for len(data) > 0 {
		length := min(len(data), int(a.pageSize)-len(a.page))
		a.page, data = append(a.page, data[:length]...), data[length:]
		if len(a.page) < int(a.pageSize) {
			break
		}
		if err := a.parsePage(); err != nil {
			return err
		}
		a.page, a.pageLSN = a.page[:0], a.pageLSN+a.pageSize
	}
	return nil
}

// parsePage visits the records that end in page, which is incomplete at the end of the scan.
func (a *assembler) parsePage() error {
	if a.pageLSN < a.paddingEnd || len(a.page) <= shortPageHeaderSize {
		return nil
	}
	flags, offset := binary.LittleEndian.Uint16(a.page[2:]), shortPageHeaderSize
	if address := change.LSN(binary.LittleEndian.Uint64(a.page[8:])); address != a.pageLSN {
		return fmt.Errorf("%w: the page at %s has the address %s", ErrUnavailable, a.pageLSN, address)
	}
	if flags&pageHasLongHeader != 0 {
		offset = longPageHeaderSize
	}
	if flags&pageIsContinuation == 0 {
		// A crash can leave a record incomplete.
		a.partial = a.partial[:0]
	} else if len(a.partial) == 0 {
		offset = alignOffset(offset+int(binary.LittleEndian.Uint32(a.page[16:])), recordAlignment)
	}
	for offset+4 <= len(a.page) && a.pageLSN >= a.paddingEnd {
		if len(a.partial) == 0 {
			a.partial, a.partialLSN = append(a.partial, a.page[offset:offset+4]...), a.pageLSN+change.LSN(offset)
			offset += 4
		}
		totalLength := int(binary.LittleEndian.Uint32(a.partial))
		if totalLength < recordHeaderSize {
			return fmt.Errorf("%w: the record at %s has length %d", ErrUnavailable, a.partialLSN, totalLength)
		}
		end := min(len(a.page), offset+totalLength-len(a.partial))
		a.partial, offset = append(a.partial, a.page[offset:end]...), alignOffset(end, recordAlignment)
		if len(a.partial) < totalLength {
			break
		}
		if err := a.finishRecord(); err != nil {
			return err
		}
	}
	return nil
}

func (a *assembler) finishRecord() error {
	parsed, err := parseRecord(dialect.GetImageCompressionFlags(binary.LittleEndian.Uint16(a.page)), a.partialLSN, a.partial)
	if err != nil {
		return err
	}
	a.partial = a.partial[:0]
	if parsed.manager == managerXLog && parsed.info&0xF0 == xlogSwitch {
		a.paddingEnd = (a.pageLSN/a.segmentSize + 1) * a.segmentSize
	}
	return a.visit(parsed)
}

func alignOffset(offset, alignment int) int { return (offset + alignment - 1) / alignment * alignment }

func parseRecord(compressionFlags uint8, lsn change.LSN, data []byte) (record, error) {
	checksum := crc32.Update(crc32.Checksum(data[recordHeaderSize:], castagnoliTable), castagnoliTable,
		data[:recordChecksumOffset])
	if checksum != binary.LittleEndian.Uint32(data[recordChecksumOffset:]) {
		return record{}, fmt.Errorf("%w: the record at %s has a wrong checksum", ErrUnavailable, lsn)
	}
	parsed := record{lsn: lsn, xid: binary.LittleEndian.Uint32(data[4:]), info: data[16], manager: data[17]}
	headers, blockDataLength, mainDataLength := decoder{data: data[recordHeaderSize:]}, 0, 0
	var firstDataStart, firstDataEnd int
	for len(headers.data) > blockDataLength+mainDataLength {
		switch blockID := headers.readUint8(); blockID {
		case blockIDShortData:
			mainDataLength = int(headers.readUint8())
		case blockIDLongData:
			mainDataLength = int(headers.readUint32())
		case blockIDOrigin:
			headers.readUint16()
		case blockIDTopLevelXID:
			headers.readUint32()
		default:
			imageLength, dataLength := parsed.readBlockHeader(compressionFlags, &headers)
			if blockDataLength += imageLength + dataLength; blockID == 0 {
				parsed.firstBlock, firstDataStart, firstDataEnd = parsed.lastBlock, imageLength, imageLength+dataLength
			}
		}
	}
	if headers.isTruncated || len(headers.data) != blockDataLength+mainDataLength {
		return record{}, fmt.Errorf("%w: the record at %s has an unknown layout", ErrUnavailable, lsn)
	}
	parsed.mainData, parsed.firstBlockData = headers.data[blockDataLength:], headers.data[firstDataStart:firstDataEnd]
	return parsed, nil
}

// readBlockHeader returns the lengths of the image and the data of a block.
func (r *record) readBlockHeader(compressionFlags uint8, headers *decoder) (imageLength, dataLength int) {
	flags, dataLength := headers.readUint8(), int(headers.readUint16())
	if flags&blockHasImage != 0 {
		imageLength = int(headers.readUint16())
		headers.readUint16() // hole offset
		if imageFlags := headers.readUint8(); imageFlags&imageHasHole != 0 && imageFlags&compressionFlags != 0 {
			headers.readUint16() // hole length
		}
	}
	if flags&blockIsSameFile == 0 {
		headers.readUint32() // tablespace
		r.databaseOID, r.fileNode = headers.readUint32(), headers.readUint32()
	}
	if block := headers.readUint32(); flags&blockForkMask == 0 {
		r.lastBlock = block
	}
	return imageLength, dataLength
}
