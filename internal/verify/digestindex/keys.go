package digestindex

import (
	"encoding/binary"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// The Pebble keys. Integers are big-endian, and records are CBOR.
//
//	'c' position                  storedCheckpoint record
//	'd' table                     Definition record
//	'g' segment table             a table that was dropped in that segment
//	'l' table page                terms of the leaves of one page
//	'l' table 0xFF leaf           terms of the subleaves of a split leaf
//	'm' table number              locations of rows that a gap wrote, as ascending uvarint distances
//	'q' table keyHash key         a key that must be read again
//	's'                           state record
//	't' table                     TableState record
//	'u' segment 'l' table         terms that the segment added
//	'u' segment 't' table         TableState record before the segment, or presentValue for a new table
//	'u' segment 'v' table bucket  undo records: rows before the segment
//
// History comes last, so that a flush can write it to files of its own. The key of a row in the run
// store is 'v' table keyHash key.
const (
	prefixCheckpoint = 'c'
	prefixDefinition = 'd'
	prefixGarbage    = 'g'
	prefixLeaves     = 'l'
	prefixMissed     = 'm'
	prefixQueue      = 'q'
	prefixTableState = 't'
	prefixHistory    = 'u'
	prefixRow        = 'v'
)

// Offsets in a row key.
const (
	tableIDOffset = 1
	keyHashOffset = 5
	keyOffset     = 9
)

// leavesPerPage is the number of leaves in one Pebble value.
const leavesPerPage = 64

// bucketBits is the length of the key hash prefix that selects a block of undo records.
const bucketBits = 8

var stateKey = []byte{'s'}

func getCheckpointKey(position change.Position) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixCheckpoint}, uint64(position))
}

func appendTableID(key []byte, id TableID) []byte {
	return binary.BigEndian.AppendUint32(key, uint32(id))
}

// getFinalTableID returns the table with which key ends.
func getFinalTableID(key []byte) TableID {
	return TableID(binary.BigEndian.Uint32(key[len(key)-4:]))
}

func getTableKey(prefix byte, id TableID, suffix ...byte) []byte {
	return append(appendTableID([]byte{prefix}, id), suffix...)
}

func getDefinitionKey(id TableID, definitionNumber uint32) []byte {
	key := getTableKey(prefixDefinition, id)
	if definitionNumber > 0 {
		key = binary.BigEndian.AppendUint32(key, definitionNumber)
	}
	return key
}

func getSegmentKey(prefix byte, segment uint64, suffix ...byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefix}, segment), suffix...)
}

func getHistoryKey(segment uint64, kind byte, id TableID, suffix ...byte) []byte {
	return append(appendTableID(getSegmentKey(prefixHistory, segment, kind), id), suffix...)
}

func appendRowKey(buffer []byte, id TableID, key []byte) []byte {
	buffer = appendTableID(append(buffer, prefixRow), id)
	return append(binary.BigEndian.AppendUint32(buffer, rowhash.HashKey(key)), key...)
}

func getKeyHash(rowKey []byte) uint32 {
	return binary.BigEndian.Uint32(rowKey[keyHashOffset:])
}

// getPrefixEnd returns the lowest key above every key that starts with prefix.
func getPrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xFF {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
