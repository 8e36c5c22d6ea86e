package walscan

import (
	"encoding/json"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// LoggedSnapshot is the payload of a change.MarkerBarrier. It was read before that marker committed, so a stream that
// has passed the marker has passed each transaction that had ended in it.
type LoggedSnapshot struct {
	Snapshot snapshot.Snapshot `json:"snapshot"`
	Open     OpenTransactions  `json:"open,omitzero"`
}

// FindLoggedSnapshot returns the snapshot with which fragment ends, if that can replace the one of h.
func (h *Horizon) FindLoggedSnapshot(fragment *change.Transaction) (logged LoggedSnapshot, isFound bool) {
	marker := fragment.GetLastMarker()
	isFound = marker != nil && marker.Kind == change.MarkerBarrier && json.Unmarshal(marker.Payload, &logged) == nil &&
		h.OldestXID != 0 && logged.Snapshot.Includes(h.Snapshot)
	return logged, isFound
}
