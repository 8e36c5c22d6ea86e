package control

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
)

// requiredCheckpointInterval is the time between the periodic checkpoints that every replica seals.
const requiredCheckpointInterval = 8 * time.Second

const optionalPayload = `{"is_optional": true}`

// NewPeriodicCheckpoint returns the marker of the checkpoint at currentTime, which follows that at previousTime.
func NewPeriodicCheckpoint(previousTime, currentTime time.Time) change.Marker {
	if !previousTime.Truncate(requiredCheckpointInterval).Equal(currentTime.Truncate(requiredCheckpointInterval)) {
		return NewMarker(change.MarkerCheckpoint, nil)
	}
	return NewMarker(change.MarkerCheckpoint, []byte(optionalPayload))
}

// IsOptionalCheckpoint reports whether an applier that is behind may pass marker inside one of its transactions. That
// checkpoint then gets no verdict.
func IsOptionalCheckpoint(marker *change.Marker) bool {
	return marker != nil && marker.Kind == change.MarkerCheckpoint && string(marker.Payload) == optionalPayload
}
