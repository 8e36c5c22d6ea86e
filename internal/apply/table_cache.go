package apply

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// tablesPerSingleLoad is about the number of definitions that a query for all tables reads in the time of a query for
// one.
const tablesPerSingleLoad = 30

//go:embed locked_tables.sql
var lockedTablesQuery string

// lockingTags are the commands that lock every table whose definition they change, apart from the users of a row type.
var lockingTags = []string{
	"CREATE TABLE", "CREATE TABLE AS", "ALTER TABLE", "DROP TABLE", "CREATE INDEX", "ALTER INDEX", "DROP INDEX",
	"CREATE SEQUENCE", "ALTER SEQUENCE", "CREATE VIEW", "REFRESH MATERIALIZED VIEW", "COMMENT",
}

// tableCache holds the definitions of the copy's tables until a schema change may have altered them.
type tableCache struct {
	// tables holds nil for a table that does not exist.
	tables map[change.TableName]*table
	// totalCount is the number of tables that loadAll last found.
	totalCount int
	// singleLoadCount is the number of calls of loadTable since the last schema change.
	singleLoadCount int
	// hasAllIndexes is false while the copy may lack an index that the initial copy deferred.
	hasAllIndexes bool
	// requiresPglz is true after an index entry was too large with LZ4.
	requiresPglz bool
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
			target.allowsLZ4 = c.hasAllIndexes && !c.requiresPglz && !definition.HasCompressibleIndex
			c.tables[definition.Name], added = target, append(added, target)
		}
	}
	return loadUniqueProbes(ctx, querier, added)
}

// loadTable reads only the tables that the log writes after a schema change, until one query for all would have been
// cheaper.
func (c *tableCache) loadTable(ctx context.Context, querier postgres.Querier, name change.TableName) error {
	c.tables[name] = nil
	c.singleLoadCount++
	if c.singleLoadCount == c.totalCount/tablesPerSingleLoad+2 {
		return c.loadAll(ctx, querier)
	}
	definition, err := catalog.LoadTable(ctx, querier, name)
	if err != nil || definition == nil {
		return err
	}
	return c.addTables(ctx, querier, []*catalog.Table{definition})
}

// evictAltered forgets the definitions that a statement with tag may have changed, in the open transaction of querier.
func (c *tableCache) evictAltered(ctx context.Context, querier postgres.Querier, tag string) error {
	var lockedOIDs []uint32
	evictsAll := !slices.Contains(lockingTags, tag)
	if !evictsAll && len(c.tables) > 0 {
		if err := querier.QueryRow(ctx, lockedTablesQuery).Scan(&lockedOIDs, &evictsAll); err != nil {
			return fmt.Errorf("list the tables that %s has locked: %w", tag, err)
		}
	}
	slices.Sort(lockedOIDs)
	maps.DeleteFunc(c.tables, func(_ change.TableName, cached *table) bool {
		if evictsAll || cached == nil {
			return true
		}
		_, isLocked := slices.BinarySearch(lockedOIDs, cached.OID)
		return isLocked
	})
	c.singleLoadCount = 0
	return nil
}

// findTable returns nil if the copy has no such table.
func (p *Pipeline) findTable(name change.TableName) (_ *table, err error) {
	if target, isCached := p.tableCache.tables[name]; isCached {
		return target, nil
	}
	reader := p.catalogSession
	if p.exclusive != nil {
		reader = p.exclusive.session
		if err := p.exclusive.background.waitForWrite(); err != nil {
			return nil, err
		}
	} else if reader == nil {
		if reader, err = p.openSession(); err != nil {
			return nil, err
		}
		p.catalogSession = reader
	}
	err = p.tableCache.loadTable(p.ctx, reader.conn, name)
	return p.tableCache.tables[name], err
}
