package runstore

import (
	"errors"
	"slices"
)

const (
	maxMergeCount = 3
	// checkInterval is the number of pairs after which a merge checks for Close and for free space.
	checkInterval = 4096
)

var errNoSpace = errors.New("the disk has too little free space for the merge")

func (s *Store) startMergeLocked() {
	if s.mergeCount == maxMergeCount || s.ctx.Err() != nil {
		return
	}
	plan := s.planMergeLocked()
	if plan.inputs == nil {
		return
	}
	for _, run := range plan.inputs {
		run.isMerging = true
	}
	s.mergeCount++
	s.merges.Go(func() {
		if err := s.mergeRuns(plan); errors.Is(err, errNoSpace) {
			s.abandonMerge(plan.inputs)
		} else if err != nil && s.ctx.Err() == nil {
			s.options.ReportError(err)
		}
	})
}

// abandonMerge leaves inputs to a merge that a later Publish starts.
func (s *Store) abandonMerge(inputs []*Run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range inputs {
		run.isMerging = false
	}
	inputs[0].abandonedMergeCount++
	s.mergeCount--
}

func (s *Store) mergeRuns(plan mergePlan) error {
	inputs := plan.inputs
	isNeeded, err := s.options.GetKeyFilter()
	if err != nil {
		return err
	}
	numbers := span{inputs[0].first, inputs[len(inputs)-1].last}
	var maxKeyCount, visitedCount int64
	var inputPaths []string
	var combined []byte
	for _, run := range inputs {
		maxKeyCount, inputPaths = maxKeyCount+run.keyCount, append(inputPaths, run.path)
	}
	merged, err := s.createRun(numbers, maxKeyCount, func(writer *runWriter) error {
		return s.scanRuns(inputs, nil, func(key, value []byte) error {
			visitedCount++
			if visitedCount%checkInterval == 0 {
				if s.getFreeSpace() < plan.reserve {
					return errNoSpace
				}
				if err := s.ctx.Err(); err != nil {
					return err
				}
			}
			// A deletion hides nothing once it is in the oldest run.
			if len(value) == 0 && numbers.first == 1 || !isNeeded(key) {
				return nil
			}
			if numbers.first == 1 && s.options.IsOperand(value) {
				combined = s.options.AppendCombined(combined[:0], value, nil)
				value = combined
			}
			return writer.addPair(key, value)
		})
	})
	if err != nil {
		return err
	}
	s.replaceRuns(inputs, merged)
	// Closing a large deleted file is slow, so it is left to this goroutine unless a snapshot has the file.
	defer releaseRuns(inputs)
	return s.removeFiles(inputPaths)
}

func (s *Store) replaceRuns(inputs []*Run, merged *Run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start := slices.Index(s.runs, inputs[0])
	s.runs = slices.Replace(s.runs, start, start+len(inputs), merged)
	s.mergeCount--
	s.startMergeLocked()
}

// WaitForMerges returns once no merge is running. It must not run concurrently with Publish.
func (s *Store) WaitForMerges() { s.merges.Wait() }
