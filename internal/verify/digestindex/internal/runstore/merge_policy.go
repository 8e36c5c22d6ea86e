package runstore

import (
	"math"
	"slices"
)

const (
	// minMergeLength spares small runs most of their rewrites.
	minMergeLength = 4
	// growthFactor trades fewer rewrites for more runs. It does not apply to the oldest run, which bounds the obsolete
	// pairs.
	growthFactor = 2
	// Below scarceSpaceFactor times the live size of free space, all runs are merged once minObsoleteShare of them is
	// obsolete.
	scarceSpaceFactor = 3
	minObsoleteShare  = 0.125
	// reserveShare of its output is the free space that a merge leaves on the disk.
	reserveShare = 0.0625
	// estimateGrowth corrects the estimate of a merge that ran out of space.
	estimateGrowth = 1.25
)

// mergePlan is a merge of consecutive runs, which is abandoned if less than reserve bytes are free.
type mergePlan struct {
	inputs  []*Run
	reserve float64
}

// planMergeLocked chooses the oldest run that all newer ones together have outgrown, with those. That
// keeps the number of runs, and the rewrites of a pair, logarithmic in the number of keys.
func (s *Store) planMergeLocked() (plan mergePlan) {
	freeSpace := s.getFreeSpace()
	var keyCount, size int64
	for index, run := range slices.Backward(s.runs) {
		if run.isMerging {
			break
		}
		isOutgrown := keyCount >= growthFactor*run.keyCount || index == 0 && keyCount >= run.keyCount
		keyCount, size = keyCount+run.keyCount, size+run.size
		liveShare := float64(s.liveKeyCount+1) / float64(keyCount+1) * math.Pow(estimateGrowth,
			float64(run.abandonedMergeCount))
		outputSize, length := float64(size)*min(1, liveShare), len(s.runs)-index
		isUrgent := index == 0 && length > 1 && liveShare <= 1-minObsoleteShare &&
			freeSpace < scarceSpaceFactor*outputSize
		if !isUrgent && (!isOutgrown || length < minMergeLength) {
			continue
		}
		if requiredSpace := outputSize * (1 + reserveShare); freeSpace >= requiredSpace {
			plan = mergePlan{inputs: slices.Clone(s.runs[index:]), reserve: outputSize * reserveShare}
		} else {
			s.spaceLog.Do(func() {
				s.options.Logger.Error("storage cannot merge its files, and grows until more disk space is free",
					"directory", s.options.Directory, "free_bytes", int64(freeSpace),
					"required_bytes", int64(requiredSpace))
			})
		}
	}
	return plan
}

// getFreeSpace returns infinity if the file system does not tell.
func (s *Store) getFreeSpace() float64 {
	usage, err := s.options.FileSystem.GetDiskUsage(s.options.Directory)
	if err != nil {
		return math.Inf(1)
	}
	return float64(usage.AvailBytes)
}
