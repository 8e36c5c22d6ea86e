package digestindex

import (
	"maps"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// GetCatalogSignal returns a channel that receives a value when ReconcileTables is needed.
func (x *Index) GetCatalogSignal() <-chan struct{} { return x.catalogSignal }

// FindDefinitions returns for each fingerprint the definition that has it, or nil.
func (x *Index) FindDefinitions(fingerprints []catalog.Fingerprint) []*Definition {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	definitions := make([]*Definition, len(fingerprints))
	for index, fingerprint := range fingerprints {
		if t := x.tablesByOID[fingerprint.OID]; t != nil && t.Fingerprint == fingerprint {
			definitions[index] = t.Definition
		}
	}
	return definitions
}

// ReconcileTables makes the tables of the index equal to definitions, which were read in the snapshot
// catalogSnapshot. The feed must have passed every transaction that is visible in that snapshot.
// A new or rewritten table starts empty and needs a scrub pass.
func (x *Index) ReconcileTables(definitions []*Definition, catalogSnapshot snapshot.Snapshot) error {
	return x.updateResolved(func() error {
		obsoleteTables := maps.Clone(x.tables)
		var newDefinitions []*Definition
		redefinitions := map[*table]*Definition{}
		for _, definition := range definitions {
			t := x.tablesByOID[definition.Catalog.OID]
			if kept := t.keepDigests(definition); kept != nil {
				delete(obsoleteTables, t.ID)
				if kept != t.Definition {
					redefinitions[t] = kept
				}
			} else if definition.Fingerprint.IsPublished {
				newDefinitions = append(newDefinitions, t.inheritLineage(definition))
			}
		}
		for _, t := range obsoleteTables {
			if err := x.dropTableLocked(t); err != nil {
				return err
			}
		}
		for t, definition := range redefinitions {
			if err := x.redefineTableLocked(t, definition); err != nil {
				return err
			}
		}
		for _, definition := range newDefinitions {
			if _, err := x.addTableLocked(definition); err != nil {
				return err
			}
		}
		x.state.HasCatalog = true
		if catalogSnapshot.IsVisible(x.state.StaleXID) {
			x.state.StaleXID = 0
		}
		if x.state.StaleXID != 0 {
			sendSignal(x.catalogSignal)
		}
		sendSignal(x.scrubSignal)
		return nil
	})
}

func (s *state) hasCurrentCatalog() bool { return s.HasCatalog && s.StaleXID == 0 }

func (x *Index) markCatalogStaleLocked(xid uint32) {
	x.state.StaleXID = xid
	sendSignal(x.catalogSignal)
}

func (x *Index) addTableLocked(definition *Definition) (*table, error) {
	x.state.LastTableID++
	added, err := x.newTable(x.state.LastTableID, definition)
	if err != nil {
		return nil, err
	}
	added.FileNode, added.BuildOrigin, added.BuildPosition = definition.Fingerprint.FileNode, OriginBuild, x.state.Cursor.Position
	if x.state.HasCatalog {
		added.BuildOrigin = OriginRewrite
	}
	t := &table{Table: added}
	t.beginPass()
	x.registerTableLocked(t)
	x.markDirtyLocked(t)
	x.active.putRecord(getTableKey(prefixDefinition, t.ID), encodeRecord(definition))
	return t, nil
}

// keepDigests returns the definition under which t continues as next, or nil if it must be built again.
func (t *table) keepDigests(next *Definition) *Definition {
	switch {
	case t == nil:
		return nil
	case !t.hasSameRows(next.Fingerprint) || t.GenerationExpressions != next.GenerationExpressions:
		return t.evolveDefinition(next)
	case t.Fingerprint.ColumnVersions != next.Fingerprint.ColumnVersions:
		return t.inheritLineage(next)
	default:
		return t.Definition
	}
}

// hasSameRows reports whether every change of the rows up to the time of fingerprint had a row event.
func (t *table) hasSameRows(fingerprint catalog.Fingerprint) bool {
	// A rewrite that changes values also writes pg_attribute, which tells it from the TRUNCATE before it.
	hasSameFile := fingerprint.FileNode == t.FileNode || t.AdoptsFileNode && fingerprint.AttributeVersion == t.Fingerprint.AttributeVersion
	fingerprint.FileNode, fingerprint.AttributeVersion, fingerprint.IsFenced = t.Fingerprint.FileNode, t.Fingerprint.AttributeVersion, t.Fingerprint.IsFenced
	if t.Fingerprint.AttributeCount == 0 {
		// The first release stored the definition.
		fingerprint.ColumnVersions, fingerprint.AttributeCount = "", 0
	}
	return hasSameFile && fingerprint == t.Fingerprint
}

// truncateTableLocked replaces t with an empty table that needs no scrub, so that frequent truncation
// does not keep the checkpoints incomplete.
func (x *Index) truncateTableLocked(t *table) error {
	if err := x.dropTableLocked(t); err != nil {
		return err
	}
	emptied, err := x.addTableLocked(t.Definition)
	if err == nil {
		emptied.IsBuilt, emptied.AdoptsFileNode, emptied.BuildPosition = true, true, 0
		emptied.Pass.Stage, emptied.Pass.SizeBytes, emptied.ScrubbedAt = StageEnded, 0, emptied.Pass.StartedAt
	}
	return err
}

// dropTableLocked leaves the rows in the store until no checkpoint needs them.
func (x *Index) dropTableLocked(t *table) error {
	if err := x.resolvePendingLocked(); err != nil {
		return err
	}
	x.markDirtyLocked(t)
	delete(x.tables, t.ID)
	delete(x.tablesByName, t.Catalog.Name)
	delete(x.tablesByOID, t.Catalog.OID)
	clear(x.bindings)
	x.active.putRecord(appendTableID(getSegmentKey(prefixGarbage, x.state.Segment), t.ID), presentValue)
	return nil
}
