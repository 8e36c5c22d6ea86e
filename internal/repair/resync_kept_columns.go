package repair

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// hashColumnsEndpoint returns, for each key, a hash of the columns of its row, or 0 if the copy has no such row.
const hashColumnsEndpoint rpc.Endpoint[hashColumnsRequest, []uint64] = "/repair/hash-columns"

type hashColumnsRequest struct {
	Table       change.TableName `json:"table"`
	ColumnNames []string         `json:"column_names"`
	// Keys has a change.Tuple for each row.
	Keys [][]byte `json:"keys"`
}

// findComputedDifferences reports, for each of rows, whether it differs only in columns that the replica has computed itself.
// The differing columns of a row come from 16-bit checksums, so this reads the other columns on both copies. A write can
// make them differ, so the caller must read the versions of rows afterwards.
func (c *rowClassifier) findComputedDifferences(ctx context.Context, rows []ledger.DivergedRow) ([]bool, error) {
	isComputed := make([]bool, len(rows))
	request := hashColumnsRequest{Table: c.table.Catalog.Name, ColumnNames: slices.DeleteFunc(getColumnNames(c.table.Catalog),
		func(name string) bool { return slices.Contains(c.evidence.altered.ComputedNames, name) })}
	var indexes []int
	for index, row := range rows {
		if c.isComputedDifference(row) {
			indexes, request.Keys = append(indexes, index), append(request.Keys, row.Key)
		}
	}
	if len(indexes) == 0 {
		return isComputed, nil
	}
	agent, _ := c.pass.env.Config.FindAgent(c.pass.env.Node.Shard, c.replicaSite)
	replicaHashes, err := hashColumnsEndpoint.Call(ctx, c.pass.env.Client, agent, request)
	if err != nil {
		return nil, markNetworkFailure(err)
	}
	primaryHashes, err := c.pass.hashColumns(ctx, request)
	if isCausedByDamage(err) {
		return isComputed, nil
	} else if err != nil {
		return nil, err
	}
	for keyIndex, index := range indexes {
		// A replica that has lost the row since the comparison has no version to protect.
		isComputed[index] = replicaHashes[keyIndex] == primaryHashes[keyIndex] || replicaHashes[keyIndex] == 0
	}
	return isComputed, nil
}

func (s *Service) hashColumns(ctx context.Context, request hashColumnsRequest) ([]uint64, error) {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), component)
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(conn)
	tables, err := catalog.LoadTables(ctx, conn, nil)
	if err != nil {
		return nil, err
	}
	tableIndex := slices.IndexFunc(tables, func(table *catalog.Table) bool { return table.Name == request.Table })
	if tableIndex < 0 {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "table %s does not exist", request.Table)
	}
	table, keys := tables[tableIndex], make([]snapshot.Key, len(request.Keys))
	for index, key := range request.Keys {
		keys[index] = snapshot.NewKey(change.Tuple(key).AppendValues(nil))
	}
	hashesByKey := make(map[string]uint64, len(keys))
	err = snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) error {
		reader.Columns = tablesql.GetKeyColumns(table)
		for _, name := range request.ColumnNames {
			index := slices.IndexFunc(table.Columns, func(column catalog.Column) bool { return column.Name == name })
			if index < 0 {
				return rpc.Errorf(rpc.CodeUnavailable, "column %q does not exist", name)
			}
			reader.Columns = append(reader.Columns, table.Columns[index])
		}
		return reader.ReadKeys(ctx, keys, func(values []change.Value) error {
			key := change.AppendTuple(nil, values[:len(table.KeyColumns)]...)
			hashesByKey[string(key)] = xxhash.Sum64(change.AppendTuple(nil, values...))
			return nil
		})
	})
	hashes := make([]uint64, len(keys))
	for index, key := range request.Keys {
		hashes[index] = hashesByKey[string(key)]
	}
	return hashes, err
}
