package logstore

import (
	"context"
	"sync"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	maxIndexedMarkers = 1 << 16
	// markerRecoverySize is how much of the newest log a restarted store searches for markers.
	markerRecoverySize = 8 << 20
)

// markerIndex maps the tokens of the most recently appended markers to their positions.
type markerIndex struct {
	mutex     sync.Mutex
	positions map[string]change.Position
	tokens    []string // oldest first
}

func (m *markerIndex) addBlock(block segment.Block) error {
	if !block.HasMarker {
		return nil
	}
	fragments, err := new(segment.Decoder).DecodeBlock(block)
	for _, fragment := range fragments {
		for index := range fragment.Changes {
			if marker := fragment.Changes[index].Marker; marker != nil {
				m.addMarker(marker.Token, fragment.StartPosition+change.Position(index)+1)
			}
		}
	}
	return err
}

func (m *markerIndex) addMarker(token string, position change.Position) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.positions == nil {
		m.positions = map[string]change.Position{}
	}
	if len(m.tokens) == maxIndexedMarkers {
		delete(m.positions, m.tokens[0])
		m.tokens = m.tokens[1:]
	}
	m.positions[token], m.tokens = position, append(m.tokens, token)
}

func (m *markerIndex) findMarker(token string) (change.Position, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	position, isFound := m.positions[token]
	return position, isFound
}

// loadRecentMarkers skips what it cannot read; the reader has then left a gap, which refillGaps indexes.
func (m *markerIndex) loadRecentMarkers(log *segment.Log) {
	for _, recent := range log.GetRecentRanges(markerRecoverySize) {
		reader := log.NewReader(recent.Generation, recent.After)
		for reader.GetPosition() < recent.Through {
			if block, err := reader.ReadBlock(); err != nil || m.addBlock(block) != nil {
				break
			}
		}
		reader.Close()
	}
}

func (s *Service) handleMarker(ctx context.Context, token string) (position change.Position, err error) {
	var generation uint64 // of this store when the request first saw it lead the log
	var isServed bool
	if _, isLogged := s.markers.findMarker(token); !isLogged {
		if stream := s.activeStream.Load(); stream != nil {
			stream.Expedite()
		}
	}
	_, err = s.state.WaitUntil(ctx, func(state storeState) bool {
		position, isServed = s.markers.findMarker(token)
		isServed = isServed && position <= state.head.Position
		if generation == 0 && state.role == changelog.RoleLeader && state.preparedAttempt == 0 {
			generation = state.head.Generation
		}
		return isServed || (generation != 0 && state.head.Generation > generation)
	})
	if err == nil && !isServed {
		err = rpc.Errorf(protocol.CodeMarkerLost, "generation %d ended before the marker", generation)
	}
	return position, err
}
