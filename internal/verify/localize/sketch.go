package localize

import (
	"encoding/binary"
	"maps"
	"slices"
)

const (
	// A cell holds the XOR of its fingerprints, followed by the XOR of their 32-bit checksums.
	cellSize = 12
	// A fingerprint is in one cell of each partition.
	partitionCount = 4
	// Decoding needs 1.3 cells for each fingerprint. The rest allows for the variance of their number.
	cellsPerFingerprint = 1.5
	spareCellCount      = 128
)

// sketch is an invertible Bloom lookup table. After the fingerprints of two sets have been toggled, it holds their
// symmetric difference, so its size need not depend on that of the sets.
type sketch []byte

func getSketchSize(expectedCount int) int {
	cellCount := int(cellsPerFingerprint*float64(expectedCount)) + spareCellCount
	return cellCount / partitionCount * partitionCount * cellSize
}

func (s sketch) isValid() bool { return len(s) > 0 && len(s)%(partitionCount*cellSize) == 0 }

// hashFingerprint returns an independent hash for each seed. It is the SplitMix64 function.
func hashFingerprint(fingerprint, seed uint64) uint64 {
	hash := fingerprint + (seed+1)*0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

func computeChecksum(fingerprint uint64) uint32 {
	return uint32(hashFingerprint(fingerprint, partitionCount))
}

func (s sketch) readCell(offset int) (fingerprint uint64, checksum uint32) {
	return binary.LittleEndian.Uint64(s[offset:]), binary.LittleEndian.Uint32(s[offset+8:])
}

// toggleFingerprint adds or removes fingerprint, and returns the offsets of its cells.
func (s sketch) toggleFingerprint(fingerprint uint64) (offsets [partitionCount]int) {
	partitionLength, checksum := uint64(len(s)/cellSize/partitionCount), computeChecksum(fingerprint)
	for partition := range uint64(partitionCount) {
		offset := int(partition*partitionLength+hashFingerprint(fingerprint, partition)%partitionLength) * cellSize
		cellFingerprint, cellChecksum := s.readCell(offset)
		binary.LittleEndian.PutUint64(s[offset:], cellFingerprint^fingerprint)
		binary.LittleEndian.PutUint32(s[offset+8:], cellChecksum^checksum)
		offsets[partition] = offset
	}
	return offsets
}

// extractFingerprints removes the fingerprints and returns them, or nil if s is too small for their number.
func (s sketch) extractFingerprints() map[uint64]bool {
	cellCount, extracted := len(s)/cellSize, map[uint64]bool{}
	queue := make([]int, cellCount)
	for index := range queue {
		queue[index] = index * cellSize
	}
	// The bound ends the cycle that a false match of a checksum can cause.
	for remainingCount := cellCount; len(queue) > 0 && remainingCount > 0; queue = queue[1:] {
		if fingerprint, checksum := s.readCell(queue[0]); checksum == computeChecksum(fingerprint) {
			offsets := s.toggleFingerprint(fingerprint)
			queue, extracted[fingerprint] = append(queue, offsets[:]...), !extracted[fingerprint]
			remainingCount--
		}
	}
	if slices.Max(s) != 0 {
		return nil
	}
	maps.DeleteFunc(extracted, func(_ uint64, isPresent bool) bool { return !isPresent })
	return extracted
}
