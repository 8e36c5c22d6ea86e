package digestindex

import (
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// GetCatalogSignal returns a channel that receives a value when ReconcileTables is needed.
func (x *Index) GetCatalogSignal() <-chan struct{} { return x.catalog.signal }

// FindDefinitions returns for each fingerprint the definition that has it, or nil.
func (x *Index) FindDefinitions(fingerprints []catalog.Fingerprint) []*Definition {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	definitions := make([]*Definition, len(fingerprints))
	for index, fingerprint := range fingerprints {
		if t := x.trees.tables.byOID[fingerprint.OID]; t != nil && t.Fingerprint == fingerprint {
			definitions[index] = t.Definition
		}
	}
	return definitions
}

// ReconcileTables makes the tables of the index equal to definitions, which were read in the snapshot
// catalogSnapshot. The feed must have passed every transaction that is visible in that snapshot.
// A new or rewritten table starts empty and needs a scrub pass.
func (x *Index) ReconcileTables(definitions []*Definition, catalogSnapshot snapshot.Snapshot) error {
	return x.updateResolved(func() error { return x.catalog.reconcile(definitions, catalogSnapshot) })
}

func (s *state) hasCurrentCatalog() bool { return s.HasCatalog && s.StaleXID == 0 }

// keepDigests returns the definition under which t continues as next, or nil if it must be built again.
func (t *table) keepDigests(next *Definition) *Definition {
	switch {
	case t == nil:
		return nil
	case t.hasEndedLoad(next.Fingerprint):
		return t.inheritLineage(next)
	case !t.hasSameRows(next.Fingerprint) || t.GenerationExpressions != next.GenerationExpressions:
		return t.evolveDefinition(next)
	case t.Fingerprint.ColumnVersions != next.Fingerprint.ColumnVersions ||
		t.Fingerprint.KeyVersion != next.Fingerprint.KeyVersion ||
		t.Fingerprint.RenameCounts == "" && next.Fingerprint.RenameCounts != "":
		return t.inheritLineage(next)
	default:
		return t.Definition
	}
}

// hasSameRows reports whether every change of the rows up to the time of fingerprint had a row event.
func (t *table) hasSameRows(fingerprint catalog.Fingerprint) bool {
	// A rewrite that changes values also writes pg_attribute, which tells it from the TRUNCATE before it.
	hasSameFile := fingerprint.FileNode == t.FileNode ||
		t.AdoptsFileNode && fingerprint.AttributeVersion == t.Fingerprint.AttributeVersion
	fingerprint.FileNode, fingerprint.AttributeVersion, fingerprint.IsFenced =
		t.Fingerprint.FileNode, t.Fingerprint.AttributeVersion, t.Fingerprint.IsFenced
	if t.Fingerprint.AttributeCount == 0 {
		// The first release stored the definition.
		fingerprint.ColumnVersions, fingerprint.AttributeCount = "", 0
	}
	if t.Fingerprint.KeyVersion == "" {
		fingerprint.KeyVersion = ""
	}
	if !t.hasRenamedValue(fingerprint.RenameCounts) {
		fingerprint.RenameCounts = t.Fingerprint.RenameCounts
	}
	return hasSameFile && fingerprint == t.Fingerprint
}
