package apply

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// tablesPerSingleLoad is about the number of definitions that a query for all tables reads in the time of a query for one.
const tablesPerSingleLoad = 30

// tableCache holds the definitions of the copy's tables until the next schema change.
type tableCache struct {
	// tables holds nil for a table that does not exist.
	tables map[change.TableName]*table
	// totalCount is the number of tables that loadAll last found.
	totalCount int
	// hasAllIndexes is false while the copy may lack an index that the initial copy deferred.
	hasAllIndexes bool
}

func (c *tableCache) loadAll(ctx context.Context, querier postgres.Querier) error {
	definitions, err := catalog.LoadTables(ctx, querier, nil)
	if err != nil {
		return err
	}
	c.totalCount = len(definitions)
	return c.addTables(ctx, querier, definitions)
}

// addTables keeps the tables that are cached already, because batches identify a table by its pointer.
func (c *tableCache) addTables(ctx context.Context, querier postgres.Querier, definitions []*catalog.Table) error {
	var added []*table
	for _, definition := range definitions {
		if c.tables[definition.Name] == nil {
			target := newTable(definition)
			target.allowsLZ4 = c.hasAllIndexes && !definition.HasCompressibleIndex
			c.tables[definition.Name], added = target, append(added, target)
		}
	}
	return loadUniqueProbes(ctx, querier, added)
}

// loadTable reads only the tables that the log writes after a schema change, until one query for all would have been cheaper.
func (c *tableCache) loadTable(ctx context.Context, querier postgres.Querier, name change.TableName) error {
	c.tables[name] = nil
	if len(c.tables) == c.totalCount/tablesPerSingleLoad+2 {
		return c.loadAll(ctx, querier)
	}
	definition, err := catalog.LoadTable(ctx, querier, name)
	if err != nil || definition == nil {
		return err
	}
	return c.addTables(ctx, querier, []*catalog.Table{definition})
}

// findTable returns nil if the copy has no such table.
func (p *Pipeline) findTable(name change.TableName) (_ *table, err error) {
	if target, isCached := p.tableCache.tables[name]; isCached {
		return target, nil
	}
	reader := p.catalogSession
	if p.exclusive != nil {
		reader = p.exclusive.session
	} else if reader == nil {
		if reader, err = p.openSession(); err != nil {
			return nil, err
		}
		p.catalogSession = reader
	}
	err = p.tableCache.loadTable(p.ctx, reader.conn, name)
	return p.tableCache.tables[name], err
}
