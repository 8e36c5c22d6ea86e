package catalog

import (
	"context"
	"fmt"
	"strings"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// MaxUnloggedHeapBytes and MaxUnloggedTableBytes bound an unlogged table that is copied, without and with its TOAST table.
// Each agent needs about 100 bytes of memory for a row.
const (
	MaxUnloggedHeapBytes  = 256 << 20
	MaxUnloggedTableBytes = 4 << 30
)

// LargeObjectTable stands for all large objects, as in schema.exclude.
var LargeObjectTable = change.TableName{Schema: "pg_catalog", Table: "pg_largeobject"}

var unloggedTableQuery = strings.Replace(tablesByOIDQuery, "relpersistence = 'p'", "relpersistence = 'u'", 1)

// LoadUnloggedTable returns the definition of the unlogged table with oid. It locks no table.
func LoadUnloggedTable(ctx context.Context, querier postgres.Querier, oid uint32) (*Table, error) {
	tables, err := queryTables(ctx, querier, unloggedTableQuery, []uint32{oid})
	if err != nil {
		return nil, err
	} else if len(tables) == 0 {
		return nil, fmt.Errorf("no unlogged table has the OID %d", oid)
	}
	return tables[0], nil
}
