package logstore

import "lagproof.dev/lagproof/internal/changelog/segment"

// FindLastGap is segment.Log.FindLastGap for this store.
func (s *Service) FindLastGap() (end segment.Point, next segment.Range, isFound bool) {
	return s.log.FindLastGap()
}
