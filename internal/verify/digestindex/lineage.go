package digestindex

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

// A table keeps its digests through renames and added columns, which its rowhash.Lineage records. Each index derives
// the lineage from its own catalog. A replica that arrives at another than the primary adopts the primary's, unless
// the primary has only begun to index that table.

// TableLineage is the lineage of one table.
type TableLineage struct {
	Name    change.TableName `json:"name"`
	Lineage rowhash.Lineage  `json:"lineage"`
}

func (d *Definition) getLineage() rowhash.Lineage {
	if d.Lineage == nil {
		return rowhash.NewLineage(d.Catalog.Name, d.GetColumnNames())
	}
	return *d.Lineage
}

func (d *Definition) withLineage(lineage rowhash.Lineage) *Definition {
	copied := *d
	copied.Lineage = &lineage
	return &copied
}

// evolveDefinition returns next with a lineage under which the digests of t stay valid, or nil if there is none.
func (t *table) evolveDefinition(next *Definition) *Definition {
	old, current := t.Fingerprint, next.Fingerprint
	oldNames, newNames := t.GetColumnNames(), next.GetColumnNames()
	addedCount := len(newNames) - len(oldNames)
	hasSameColumns := old.ColumnVersions != "" && strings.HasPrefix(current.ColumnVersions, old.ColumnVersions) &&
		current.AttributeCount-old.AttributeCount == addedCount && len(next.MissingValues) == current.AttributeCount
	if !hasSameColumns || current.FileNode != t.FileNode || next.GenerationExpressions != t.GenerationExpressions ||
		!current.IsPublished || current.PublicationVersion != old.PublicationVersion ||
		t.hasRenamedValue(current.RenameCounts) {
		return nil
	}
	for index, column := range next.Catalog.GetWritableColumns() {
		// The values of an added column were hashed in the text form that they had in the stream.
		if index >= len(oldNames) && index < len(t.StreamedTypeOIDs) &&
			(t.StreamedTypeOIDs[index] != column.TypeOID || slices.Contains(next.UnstableColumns, column.Name) ||
				t.canHaveRenamedFirstName(next, column.Name)) {
			return nil
		}
	}
	hasSameKey := slices.EqualFunc(t.Catalog.KeyColumns, next.Catalog.KeyColumns, func(oldName, newName string) bool {
		return slices.Index(oldNames, oldName) == slices.Index(newNames, newName)
	})
	lineage, isValid := t.getLineage().Evolve(oldNames, newNames, next.MissingValues[old.AttributeCount:])
	if !hasSameKey || !isValid || cmp.Or(old.KeyVersion, current.KeyVersion) != current.KeyVersion {
		return nil
	}
	evolved := next.withLineage(lineage)
	evolved.Fingerprint.RenameCounts = cmp.Or(old.RenameCounts, current.RenameCounts)
	return evolved
}

// inheritLineage returns the definition with which t is built again. It keeps the lineage if it can, because
// the other copies do after a rewrite of this copy alone.
func (t *table) inheritLineage(next *Definition) *Definition {
	if t == nil || t.Lineage == nil || !t.Lineage.HasColumns(next.GetColumnNames()) {
		return next
	}
	return next.withLineage(t.Lineage.WithUnnamedValues(nil))
}

// listStreamedColumns returns the indexes of the columns of relation that are not generated.
func (t *table) listStreamedColumns(relation *change.Relation) (indexes []int) {
	for index, column := range relation.Columns {
		if known, _ := t.Catalog.FindColumn(column.Name); !known.IsGenerated {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// bindRelation matches the columns by their order, which no rename changes. The next fingerprint shows a dropped
// column. It returns nil if relation has another key or a column whose missing value is unknown.
func (t *table) bindRelation(relation *change.Relation) *rowhash.Binding {
	if relation.HasFullIdentity && !t.IsKeyless() && !t.Catalog.HasFullIdentity {
		// The table had no key at this change, even if the same transaction restored it.
		return nil
	}
	hashedNames, tupleNames := t.GetColumnNames(), make([]string, len(relation.Columns))
	var unnamedIndexes []int
	var typeOIDs []uint32
	for columnIndex, tupleIndex := range t.listStreamedColumns(relation) {
		column := relation.Columns[tupleIndex]
		typeOIDs = append(typeOIDs, column.TypeOID)
		switch {
		case columnIndex >= len(hashedNames):
			if columnIndex < len(t.StreamedTypeOIDs) && t.StreamedTypeOIDs[columnIndex] != column.TypeOID {
				return nil
			}
			unnamedIndexes = append(unnamedIndexes, tupleIndex)
		case t.HasGeneratedColumns() && column.Name != hashedNames[columnIndex]:
			// Only its name identifies a generated column in the stream.
			return nil
		default:
			tupleNames[tupleIndex] = hashedNames[columnIndex]
		}
		if !relation.HasFullIdentity && column.IsKey != slices.Contains(t.Catalog.KeyColumns, tupleNames[tupleIndex]) {
			return nil
		}
	}
	if len(unnamedIndexes) > 0 {
		t.StreamedTypeOIDs = typeOIDs
	}
	binding, _ := t.Layout.Bind(tupleNames, unnamedIndexes...)
	return binding
}

// NeedsMissingValues reports whether relation has an added column, which AddMissingValues must describe before Apply.
func (x *Index) NeedsMissingValues(relation *change.Relation) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	t := x.trees.tables.byOID[relation.OID]
	if t == nil || t.Fingerprint.ColumnVersions == "" {
		return false
	}
	lineage := t.getLineage()
	return len(t.listStreamedColumns(relation)) > len(lineage.OriginalColumns)+len(lineage.MissingValues)
}

// AddMissingValues takes a result of catalog.LoadMissingValues that includes the transaction xid, which is about to be
// applied. ReconcileTables later checks that the values belonged to the streamed columns.
func (x *Index) AddMissingValues(xid change.XID, valuesByOID map[uint32][][]byte) error {
	return x.updateResolved(func() error { return x.catalog.addMissingValues(xid, valuesByOID) })
}

// ListLineages returns the lineages of the tables that were renamed or extended since they were first hashed.
func (v *View) ListLineages() (lineages []TableLineage) {
	for name, t := range v.tables {
		if t.LineageDigest != (rowhash.Digest{}) {
			lineages = append(lineages, TableLineage{Name: name, Lineage: t.Lineage.WithUnnamedValues(nil)})
		}
	}
	return lineages
}

// FindCurrentName returns name, unless only a table that has been renamed had it.
func (v *View) FindCurrentName(name change.TableName) change.TableName {
	if _, isFound := v.tables[name]; !isFound {
		for currentName, t := range v.tables {
			if slices.Contains(t.FormerNames, name) {
				return currentName
			}
		}
	}
	return name
}

// ListRestartableTables returns the tables that have a new lineage, and whose first pass has still not read half.
// That includes a table that has been replaced since, as by the adoption of another replica's lineage.
func (v *View) ListRestartableTables() (names []change.TableName) {
	for name, sealed := range v.tables {
		if sealed.IsBuilt || sealed.LineageDigest != (rowhash.Digest{}) {
			continue
		}
		if t, err := v.index.GetTable(sealed.ID); err != nil || !t.IsBuilt && 2*t.Pass.GetReadBytes() <= t.Pass.SizeBytes {
			names = append(names, name)
		}
	}
	return names
}

// AdoptLineages builds again each selected table whose lineage at position differed from that of another copy, unless it
// has been altered since. lineages is that copy's ListLineages at position. It returns the names of those tables.
func (x *Index) AdoptLineages(
	position change.Position, lineages []TableLineage, isSelected func(change.TableName) bool,
) (names []change.TableName, err error) {
	view, err := x.OpenView(position)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	maps.DeleteFunc(view.tables, func(name change.TableName, _ Table) bool { return !isSelected(name) })
	lineagesByName := map[change.TableName]*rowhash.Lineage{}
	for _, listed := range lineages {
		lineagesByName[listed.Name] = &listed.Lineage
	}
	err = x.updateResolved(func() error {
		names, err = x.catalog.adoptLineages(view.tables, lineagesByName)
		return err
	})
	return names, err
}

// redefineTable gives t a definition under which its digests stay valid. Earlier checkpoints keep theirs.
func (c *catalogTracker) redefineTable(t *table, definition *Definition) error {
	redefined, err := c.factory.newTable(t.ID, definition)
	if err != nil {
		return err
	}
	c.trees.markDirty(t)
	if c.trees.tables.byName[t.Catalog.Name] == t {
		delete(c.trees.tables.byName, t.Catalog.Name)
	}
	redefined.TableState = t.TableState
	redefined.DefinitionNumber++
	if definition.Catalog.Name != t.Catalog.Name {
		redefined.FormerNames = append([]change.TableName{t.Catalog.Name}, t.FormerNames[:min(len(t.FormerNames), 3)]...)
	}
	t.Table = redefined
	c.trees.tables.register(t)
	c.trees.active.putRecord(getDefinitionKey(t.ID, t.DefinitionNumber), encodeRecord(definition))
	return nil
}

func (c *catalogTracker) addMissingValues(xid change.XID, valuesByOID map[uint32][][]byte) error {
	for oid, values := range valuesByOID {
		t := c.trees.tables.byOID[oid]
		if t == nil {
			continue
		}
		lineage := t.getLineage()
		knownCount := min(len(values), t.Fingerprint.AttributeCount+len(lineage.GetUnnamedValues()))
		lineage = lineage.WithUnnamedValues(slices.Concat(lineage.GetUnnamedValues(), values[knownCount:]))
		if err := c.redefineTable(t, t.withLineage(lineage)); err != nil {
			return err
		}
	}
	c.markStale(xid)
	return nil
}

func (c *catalogTracker) adoptLineages(
	sealedTables map[change.TableName]Table, lineagesByName map[change.TableName]*rowhash.Lineage,
) (names []change.TableName, err error) {
	for name, sealed := range sealedTables {
		t := c.trees.tables.byOID[sealed.Catalog.OID]
		if t == nil || t.SchemaDigest != sealed.SchemaDigest || t.LineageDigest != sealed.LineageDigest {
			continue
		}
		definition := *t.Definition
		definition.Lineage = lineagesByName[name]
		lineage := definition.getLineage()
		if !lineage.HasColumns(t.GetColumnNames()) || lineage.GetDigest(c.factory.secret, name) == t.LineageDigest {
			continue
		}
		c.dropTable(t)
		added, err := c.addTable(&definition)
		if err != nil {
			return names, err
		}
		added.FileNode, added.AdoptsFileNode, names = t.FileNode, t.AdoptsFileNode, append(names, name)
		if !t.IsBuilt {
			added.BuildOrigin = t.BuildOrigin
		}
	}
	sendSignal(c.scrubSignal)
	return names, nil
}
