package digestindex

import (
	"maps"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// catalogTracker keeps the set of tables equal to the copy's catalog. It is not safe for concurrent use.
type catalogTracker struct {
	state   *state
	trees   *treeStore
	factory tableFactory
	// signal asks for ReconcileTables. It has capacity 1.
	signal      chan struct{}
	scrubSignal chan<- struct{}
}

func (c *catalogTracker) reconcile(definitions []*Definition, catalogSnapshot snapshot.Snapshot) error {
	obsoleteTables := maps.Clone(c.trees.tables.byID)
	var newDefinitions []*Definition
	redefinitions := map[*table]*Definition{}
	for _, definition := range definitions {
		t := c.trees.tables.byOID[definition.Catalog.OID]
		if kept := t.keepDigests(definition); kept != nil {
			delete(obsoleteTables, t.ID)
			if kept != t.Definition {
				redefinitions[t] = kept
			}
		} else if c.state.canIndex(definition.Fingerprint) {
			newDefinitions = append(newDefinitions, t.inheritLineage(definition))
		}
	}
	for _, t := range obsoleteTables {
		c.dropTable(t)
	}
	for t, definition := range redefinitions {
		if err := c.redefineTable(t, definition); err != nil {
			return err
		}
	}
	for _, definition := range newDefinitions {
		if _, err := c.addTable(definition); err != nil {
			return err
		}
	}
	c.state.HasCatalog = true
	if catalogSnapshot.IsVisible(c.state.StaleXID) {
		c.state.StaleXID = 0
	}
	if c.state.StaleXID != 0 {
		sendSignal(c.signal)
	}
	sendSignal(c.scrubSignal)
	return nil
}

func (c *catalogTracker) markStale(xid change.XID) {
	c.state.StaleXID = xid
	sendSignal(c.signal)
}

func (c *catalogTracker) addTable(definition *Definition) (*table, error) {
	c.state.LastTableID++
	added, err := c.factory.newTable(c.state.LastTableID, definition)
	if err != nil {
		return nil, err
	}
	added.FileNode, added.BuildOrigin, added.BuildPosition =
		definition.Fingerprint.FileNode, OriginBuild, c.state.Cursor.Position
	if c.state.HasCatalog && !c.state.FollowsLoad {
		added.BuildOrigin = OriginRewrite
	}
	added.HasNameHashes, added.ProvesOnlyLoad = len(definition.NameColumns) > 0, c.state.FollowsLoad
	t := &table{Table: added}
	t.beginPass()
	c.trees.tables.register(t)
	c.trees.markDirty(t)
	c.trees.active.putRecord(getTableKey(prefixDefinition, t.ID), encodeRecord(definition))
	return t, nil
}

// truncateTable replaces t with an empty table that needs no scrub, so that frequent truncation
// does not keep the checkpoints incomplete.
func (c *catalogTracker) truncateTable(t *table) error {
	c.dropTable(t)
	emptied, err := c.addTable(t.Definition)
	if err == nil {
		emptied.IsBuilt, emptied.AdoptsFileNode, emptied.BuildPosition = true, true, 0
		emptied.Pass.Stage, emptied.Pass.SizeBytes, emptied.ScrubbedAt = StageEnded, 0, emptied.Pass.StartedAt
	}
	return err
}

// dropTable leaves the rows in the store until no checkpoint needs them.
func (c *catalogTracker) dropTable(t *table) {
	t.isDropped = true
	c.trees.markDirty(t)
	c.trees.tables.remove(t)
	c.trees.active.putRecord(appendTableID(getSegmentKey(prefixGarbage, c.state.Segment), t.ID), presentValue)
}

// compareFingerprints returns the tables whose fingerprint prevents their comparison. The fingerprints
// are later than the checkpoint, so an equal one proves that the table had no silent change before it.
func (c *catalogTracker) compareFingerprints(fingerprints []catalog.Fingerprint) []tableReason {
	var reasons []tableReason
	listedTables := make([]*table, 0, len(fingerprints))
	for _, fingerprint := range fingerprints {
		t := c.trees.tables.byName[fingerprint.Name]
		if t != nil {
			listedTables = append(listedTables, t)
		}
		if t != nil && t.AdoptsFileNode && t.hasSameRows(fingerprint) {
			c.trees.markDirty(t)
			t.FileNode, t.AdoptsFileNode = fingerprint.FileNode, false
		}
		hasChanged := t == nil && fingerprint.IsPublished || t != nil && !t.hasSameRows(fingerprint)
		if hasChanged {
			sendSignal(c.signal)
		}
		switch {
		case !fingerprint.IsPublished:
			reasons = append(reasons, tableReason{
				Name: fingerprint.Name, Reason: "publication lagproof does not send all its changes",
			})
		case hasChanged:
			reasons = append(reasons, tableReason{
				Name: fingerprint.Name, Reason: "it was created, altered or rewritten and must be scrubbed", isDDL: true,
			})
		case !fingerprint.IsFenced:
			reasons = append(reasons, tableReason{Name: fingerprint.Name, Reason: "its fence trigger is missing or disabled"})
		}
	}
	if len(listedTables) == len(c.trees.tables.byID) {
		return reasons
	}
	unlistedTables := maps.Clone(c.trees.tables.byID)
	for _, t := range listedTables {
		delete(unlistedTables, t.ID)
	}
	for _, t := range unlistedTables {
		reasons = append(reasons, tableReason{Name: t.Catalog.Name, Reason: "it was dropped or renamed", isDDL: true})
		sendSignal(c.signal)
	}
	return reasons
}
