package digestindex

import (
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/verify/digest/rowhash"
)

const maxBindingCount = 8192

// tableSet finds a table by its ID, its name or a relation of the feed.
type tableSet struct {
	byID     map[TableID]*table
	byName   map[change.TableName]*table
	byOID    map[uint32]*table
	bindings map[*change.Relation]*tableBinding
}

// tableBinding has a nil table for a relation outside the index, and a nil binding for an incompatible one.
type tableBinding struct {
	table   *table
	binding *rowhash.Binding
	// The other fields are copies that can be read without the mutex.
	tableID        TableID
	isKeyless      bool
	expectedLength uint8
}

func newTableSet() tableSet {
	return tableSet{
		byID: map[TableID]*table{}, byName: map[change.TableName]*table{}, byOID: map[uint32]*table{},
		bindings: map[*change.Relation]*tableBinding{},
	}
}

func (s *tableSet) remove(t *table) {
	delete(s.byID, t.ID)
	delete(s.byName, t.Catalog.Name)
	delete(s.byOID, t.Catalog.OID)
	clear(s.bindings)
}

func (s *tableSet) register(t *table) {
	s.byID[t.ID], s.byName[t.Catalog.Name], s.byOID[t.Catalog.OID] = t, t, t
	clear(s.bindings)
}

func (s *tableSet) bindRelation(relation *change.Relation) *tableBinding {
	bound, isFound := s.bindings[relation]
	if isFound {
		return bound
	}
	bound = &tableBinding{}
	if t := s.byOID[relation.OID]; t != nil {
		*bound = tableBinding{
			table: t, binding: t.bindRelation(relation), tableID: t.ID, isKeyless: t.IsKeyless(),
			expectedLength: t.getExpectedLength(),
		}
	}
	if len(s.bindings) >= maxBindingCount {
		clear(s.bindings)
	}
	s.bindings[relation] = bound
	return bound
}
