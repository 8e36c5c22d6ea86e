package logstore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	retentionInterval             = time.Second
	acknowledgementsFormatVersion = 1
	// spareSegmentCount newest segments are kept after every copy has passed them, for short-lived
	// readers and for a server that returns with a slightly older disk.
	spareSegmentCount = 4
	// growthSmoothing is the weight of the latest sample in the moving average of the growth rate.
	growthSmoothing = 0.05
)

// retention saves the acknowledged positions, because a consumer on a full disk cannot start and report them again.
type retention struct {
	// savedPositions is the content of the file. Only enforceRetention uses it.
	savedPositions map[string]map[protocol.Consumer]change.Position

	mutex      sync.Mutex
	positions  map[string]map[protocol.Consumer]change.Position // by site
	size       int64                                            // bytes, after the last deletion
	growthRate float64                                          // bytes appended per second
}

func (r *retention) handleAcknowledgement(_ context.Context, request protocol.Acknowledgement) (rpc.Empty, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.positions == nil {
		r.positions = map[string]map[protocol.Consumer]change.Position{}
	}
	r.positions[request.Site] = request.Positions
	return rpc.Empty{}, nil
}

// getReleasedPosition returns the last position that no consumer needs.
func (r *retention) getReleasedPosition(state topology.State) change.Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	released := change.Position(math.MaxUint64)
	for _, site := range state.Sites {
		consumer := changelog.ConsumerApplier
		if site == state.PrimarySite {
			consumer = changelog.ConsumerHasher
		}
		released = min(released, r.positions[site][consumer])
	}
	return released
}

// estimateSecondsLeft returns the time until the log would reach maxSize if nothing were deleted, or
// zero if it is not growing.
func (r *retention) estimateSecondsLeft(maxSize int64) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.growthRate < 1 {
		return 0
	}
	return max(1, math.Round(float64(maxSize-r.size)/r.growthRate))
}

func (s *Service) getSizeLimit() int64 {
	freeBytes, err := statefile.ReadFreeBytes(s.env.Node.DataDirectory)
	if err != nil {
		freeBytes = uint64(s.log.GetSize()) // The automatic limit then deletes nothing that a copy needs.
	}
	return s.env.Config.Log.GetSizeLimit(s.log.GetSize(), int64(freeBytes))
}

func (s *Service) getAcknowledgementsPath() string {
	return filepath.Join(s.env.Node.DataDirectory, "log-acknowledgements.json")
}

func (s *Service) loadAcknowledgements() {
	var saved map[string]map[protocol.Consumer]change.Position
	if _, err := statefile.Load(s.getAcknowledgementsPath(), acknowledgementsFormatVersion, &saved); err != nil {
		s.env.Logger.Warn("ignoring the saved log acknowledgements", "error", err.Error())
		return
	}
	s.retention.positions, s.retention.savedPositions = maps.Clone(saved), saved
}

func (s *Service) saveAcknowledgements() error {
	s.retention.mutex.Lock()
	positions := maps.Clone(s.retention.positions)
	s.retention.mutex.Unlock()
	if maps.EqualFunc(positions, s.retention.savedPositions, maps.Equal) {
		return nil
	}
	if err := statefile.Save(s.getAcknowledgementsPath(), acknowledgementsFormatVersion, positions); err != nil {
		return fmt.Errorf("save the log acknowledgements: %w", err)
	}
	s.retention.savedPositions = positions
	return nil
}

func (s *Service) enforceRetention(ctx context.Context) error {
	previousSize := s.log.GetSize()
	if err := host.Sleep(ctx, retentionInterval); err != nil {
		return err
	}
	state, _ := s.env.Topology.Get()
	released := s.retention.getReleasedPosition(state)
	if slack := s.log.GetRecentRanges(spareSegmentCount * getSegmentSize(s.env.Config.Log)); len(slack) > 0 {
		released = min(released, slack[0].After)
	}
	growthRate := float64(max(0, s.log.GetSize()-previousSize)) / retentionInterval.Seconds()
	deletedThrough, err := s.log.DeleteSegments(released, s.getSizeLimit())
	if deletedThrough > released {
		s.env.Logger.Warn("the log reached log.max_size, or the limit that the free space sets; a copy that has not passed the deleted position must resync",
			"position", deletedThrough)
	}

	err = cmp.Or(err, s.saveAcknowledgements())

	size := s.log.GetSize()
	s.retention.mutex.Lock()
	defer s.retention.mutex.Unlock()
	s.retention.size = size
	s.retention.growthRate += growthSmoothing * (growthRate - s.retention.growthRate)
	return err
}
