package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// RestoreEndpoint writes rows to the primary in one transaction, and returns how many. They reach the replicas through the log.
const RestoreEndpoint rpc.Endpoint[RestoreRequest, int64] = "/repair/restore"

// RestoreRequest has rows of one table, in the form of QuarantinedRow.Values. All have the same columns.
type RestoreRequest struct {
	Actor string               `json:"actor"`
	Table string               `json:"table"`
	Rows  []map[string]*string `json:"rows"`
	// Overwrites replaces the primary's row with the same key. Otherwise such a row stays.
	Overwrites bool `json:"overwrites,omitempty"`
	// IsPrepared is true if an earlier request has rebuilt the table's indexes, which can have entries of the lost rows.
	IsPrepared bool `json:"is_prepared,omitempty"`
}

func (s *Service) restoreRows(ctx context.Context, request RestoreRequest) (restoredCount int64, err error) {
	conn, err := apply.Connect(ctx, s.env.GetDatabase(), component)
	if err != nil {
		return 0, err
	}
	defer postgres.Close(conn)
	tables, err := catalog.LoadTables(ctx, conn, s.env.Config.Schema.Exclude)
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(tables, func(table *catalog.Table) bool { return table.Name.String() == request.Table })
	if index < 0 || len(request.Rows) == 0 {
		return 0, rpc.Errorf(rpc.CodeInvalid, "%q is not a migrated table of the primary, or has no row to restore", request.Table)
	}
	err = audit.Append(ctx, s.env.Topology, audit.Entry{
		Action: "restore_quarantine", Actor: request.Actor, Shard: s.env.Node.Shard, Site: s.env.Node.Site,
		Details: map[string]string{"table": request.Table, "rows": strconv.Itoa(len(request.Rows))},
	})
	if err == nil && !request.IsPrepared {
		err = s.storage.prepareTable(ctx, tables[index])
	}
	if err != nil {
		return 0, err
	}
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: beginWithLockTimeout}, func(transaction pgx.Tx) (err error) {
		restoredCount, err = s.writeRestoredRows(ctx, transaction, tables[index], request)
		return err
	})
	if err != nil {
		return 0, rpc.Errorf(rpc.CodeRefused, "restore rows of table %s: %v", request.Table, postgres.RedactError(err))
	}
	return restoredCount, s.storage.finishTable(ctx, tables[index].Name)
}

func (s *Service) writeRestoredRows(
	ctx context.Context, transaction pgx.Tx, table *catalog.Table, request RestoreRequest,
) (int64, error) {
	_, err := transaction.Exec(ctx, "LOCK TABLE ONLY "+table.Name.SQL()+" IN EXCLUSIVE MODE")
	if err == nil {
		table, err = catalog.LockUserCode(ctx, transaction, table)
	}
	if err == nil {
		table, err = selectSavedColumns(table, request)
	}
	if err != nil {
		return 0, err
	}
	checker := constraintChecker{transaction: transaction, table: table}
	keys, rows, err := checker.selectRestoredRows(ctx, request)
	if err != nil || len(rows) == 0 {
		return 0, err
	}
	violations, err := writeCheckingConstraints(ctx, transaction, table, keys, rows, func() error {
		_, err := s.storage.replaceRows(ctx, transaction, table, rowChunk{keys: keys, rows: rows}, false)
		return err
	})
	if len(violations) > 0 {
		return 0, fmt.Errorf("%d rows violate a constraint, such as %q; restore the rows that they refer to first",
			len(violations), slices.Min(slices.Collect(maps.Values(violations))))
	}
	return int64(len(rows)), err
}

// selectSavedColumns returns table with only the columns of the request as writable ones. The others get their defaults.
func selectSavedColumns(table *catalog.Table, request RestoreRequest) (*catalog.Table, error) {
	selected := *table
	selected.Columns = slices.Clone(table.Columns)
	for index, column := range table.Columns {
		if _, isSaved := request.Rows[0][column.Name]; isSaved || column.IsGenerated {
			continue
		} else if request.Overwrites {
			return nil, fmt.Errorf("the rows lack column %q, whose values --overwrite would reset; update them with SQL", column.Name)
		}
		// A default can call the owner's functions.
		selected.Columns[index].IsGenerated, selected.HasUserCode = true, true
		if slices.Contains(table.KeyColumns, column.Name) {
			selected.KeyColumns = nil
		}
	}
	for name := range request.Rows[0] {
		if _, isFound := table.FindColumn(name); !isFound {
			return nil, fmt.Errorf("the table has no column %q any more; rename or remove it in the input", name)
		}
	}
	if request.Overwrites && len(table.KeyColumns) == 0 {
		return nil, errors.New("--overwrite needs a table with a key")
	}
	return &selected, nil
}

// selectRestoredRows returns the rows of request to write, and the keys that they replace. Of several rows with one key it
// takes the first, which in an export is the oldest.
func (c constraintChecker) selectRestoredRows(ctx context.Context, request RestoreRequest) (keys, rows []change.Tuple, err error) {
	candidates := make([]change.Tuple, len(request.Rows))
	for index, texts := range request.Rows {
		var values []change.Value
		for _, name := range getColumnNames(c.table) {
			value := change.Value{Kind: change.ValueNull}
			if texts[name] != nil {
				value = change.NewText(*texts[name])
			}
			values = append(values, value)
		}
		candidates[index] = change.AppendTuple(nil, values...)
	}
	identities := c.getIdentities(candidates)
	var distinct []change.Tuple
	for identity := range newKeySet(identities) {
		distinct = append(distinct, change.Tuple(identity))
	}
	storedCounts := map[string]int{}
	if request.Overwrites {
		keys = distinct
	} else {
		stored, err := c.readRows(ctx, distinct, getIdentityColumns(c.table), "true")
		if err != nil {
			return nil, nil, err
		}
		for _, identity := range stored {
			storedCounts[string(identity)]++
		}
	}
	for index, identity := range identities {
		count := storedCounts[string(identity)]
		if count == 0 {
			rows = append(rows, candidates[index])
		}
		if storedCounts[string(identity)] = 1; len(c.table.KeyColumns) == 0 {
			storedCounts[string(identity)] = max(0, count-1)
		}
	}
	return keys, rows, nil
}
