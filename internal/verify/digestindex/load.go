package digestindex

import "lagproof.dev/lagproof/internal/pg/catalog"

// A target's index starts during its initial copy. A table that is still being loaded is either absent from the index, or has
// Fingerprint.IsLoading. The feed then omits its inserts, so that no loaded row is decoded from the WAL, and its first pass
// reads the pages behind the loaders.
//
// The feed still has the table's updates and deletes, so each entry is right, but a row that was inserted into a page that had been
// read has none. Once the inserts are published too, a key pass finds those rows without reading a TOAST value.

// MarkLoad records that the tables which are added before the first checkpoint have just been loaded.
func (x *Index) MarkLoad() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.state.FollowsLoad = true
}

// IsFollowingLoad is true from MarkLoad to the first checkpoint with all tables.
func (x *Index) IsFollowingLoad() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.state.FollowsLoad
}

// RequestCatalog asks for ReconcileTables after a change of the catalog that has no marker.
func (x *Index) RequestCatalog() { sendSignal(x.catalog.signal) }

// canIndex reports whether the feed has enough of a table's changes for a first pass.
func (s *state) canIndex(fingerprint catalog.Fingerprint) bool {
	return fingerprint.IsPublished || fingerprint.IsLoading && s.FollowsLoad
}

// hasEndedLoad reports whether fingerprint differs from that of t only in that the inserts are now published.
func (t *table) hasEndedLoad(fingerprint catalog.Fingerprint) bool {
	hasEnded := t.Fingerprint.IsLoading && t.Pass.LacksInserts && !t.IsBuilt && fingerprint.IsPublished
	fingerprint.IsLoading, fingerprint.IsPublished, fingerprint.PublicationVersion = true, false, t.Fingerprint.PublicationVersion
	return hasEnded && t.hasSameRows(fingerprint)
}

// BeginKeyPass replaces a pass that has LacksInserts, once its pages are merged and its table is no longer loading.
func (x *Index) BeginKeyPass(id TableID) error {
	if err := x.settleTable(id); err != nil {
		return err
	}
	return x.updateTable(id, func(t *table) error {
		if previous := t.Pass; previous.LacksInserts && !t.Fingerprint.IsLoading && len(previous.PendingPages) == 0 {
			t.beginPass()
			if previous.UnreadablePageCount == 0 {
				t.Pass.StartedAt, t.Pass.ReadsKeysOnly = previous.StartedAt, true
			}
		}
		return nil
	})
}
