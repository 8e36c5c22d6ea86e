package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// batch holds the keys that are repaired as of one marker.
type batch []*tableBatch

// tableBatch is the part of a batch that belongs to one table.
type tableBatch struct {
	Table change.TableName `json:"Table"`
	// ColumnNames are the columns of the rows.
	ColumnNames []string `json:"ColumnNames"`
	Items       []item   `json:"Items"`
	// NeedsReindex is true if the storage of the target was damaged, which can leave index entries that point to other
	// rows.
	NeedsReindex bool `json:"NeedsReindex"`
	// Failure is the error that prevents the repair of this table.
	Failure string `json:"Failure"`
	// acceptsUnexplained lets the donor prove a row with digestindex.OriginUnexplained.
	acceptsUnexplained bool
	// isWritten is true once the primary has committed the proven rows, even if a later step has failed.
	isWritten bool
	// violatedConstraints has, by index, the items that a constraint of the primary rejects.
	violatedConstraints map[int]string
	// replacedEntries has the primary's entry of each item under the table lock.
	replacedEntries []digestindex.Entry
}

// item is one key and the donor's rows for it: none, one, or in a table without a key several.
type item struct {
	_    struct{} `cbor:",toarray"`
	Key  change.Tuple
	Rows []change.Tuple
	// EqualKey is set if the donor stores the row under a key that equals Key but has another text, as 1.0 equals 1.00.
	// A deletion of Key removes that row from the target, so the item must carry it.
	EqualKey change.Tuple
	// IsProven is true if the donor's digest index holds exactly Rows at the marker.
	IsProven bool
	// WasAbsent is true if an intact replica lacked Key when it was compared.
	WasAbsent bool
}

// getDonorKey returns the key of Rows in the donor's digest index.
func (i item) getDonorKey() change.Tuple {
	if len(i.EqualKey) > 0 {
		return i.EqualKey
	}
	return i.Key
}

func (b batch) countItems() int {
	itemCount := 0
	for _, part := range b {
		itemCount += len(part.Items)
	}
	return itemCount
}

func (b batch) countProvenItems() (itemCount int64) {
	for _, part := range b {
		for index := range part.Items {
			if part.Items[index].IsProven {
				itemCount++
			}
		}
	}
	return itemCount
}

func (b batch) countBytes() int {
	byteCount := 0
	for _, part := range b {
		byteCount += countItemBytes(part.Items)
	}
	return byteCount
}

func countItemBytes(items []item) int {
	byteCount := 0
	for _, counted := range items {
		byteCount += len(counted.Key)
		for _, row := range counted.Rows {
			byteCount += len(row)
		}
	}
	return byteCount
}

func getKeys(items []item) []change.Tuple {
	keys := make([]change.Tuple, len(items))
	for index := range items {
		keys[index] = items[index].Key
	}
	return keys
}

func getDonorKeys(items []item) []change.Tuple {
	keys := make([]change.Tuple, len(items))
	for index := range items {
		keys[index] = items[index].getDonorKey()
	}
	return keys
}

func (t *tableBatch) recordFailure(err error) {
	if err != nil && t.Failure == "" {
		t.Failure = postgres.RedactError(err).Error()
	}
}

// visitTables calls visit for each part that has not failed, with the local definition of its table.
// An error of visit fails only that part.
func (b batch) visitTables(
	ctx context.Context, querier postgres.Querier, visit func(*tableBatch, *catalog.Table) error,
) error {
	tables, err := catalog.LoadTables(ctx, querier, nil)
	if err != nil {
		return err
	}
	for _, part := range b {
		index := slices.IndexFunc(tables, func(table *catalog.Table) bool { return table.Name == part.Table })
		if index < 0 {
			part.recordFailure(errors.New("the table does not exist"))
		} else if part.Failure == "" {
			part.recordFailure(visit(part, tables[index]))
		}
	}
	return ctx.Err()
}

// transactionStarter is a *pgx.Conn, or a pgx.Tx, whose Begin creates a savepoint.
type transactionStarter interface {
	Begin(ctx context.Context) (pgx.Tx, error)
}

// runWithLockedTable calls run in a transaction or savepoint of starter, with the result of catalog.LockUserCode.
func runWithLockedTable(
	ctx context.Context, starter transactionStarter, table *catalog.Table, run func(pgx.Tx, *catalog.Table) error,
) error {
	return pgx.BeginFunc(ctx, starter, func(transaction pgx.Tx) error {
		locked, err := catalog.LockUserCode(ctx, transaction, table)
		if err != nil {
			return err
		}
		return run(transaction, locked)
	})
}

func getColumnNames(table *catalog.Table) []string {
	var names []string
	for _, column := range table.GetWritableColumns() {
		names = append(names, column.Name)
	}
	return names
}

// getProvenRows returns the proven keys, and their rows in the column order of table.
func (t *tableBatch) getProvenRows(table *catalog.Table) (keys, rows []change.Tuple, err error) {
	var sourceIndexes []int
	for _, name := range getColumnNames(table) {
		sourceIndexes = append(sourceIndexes, slices.Index(t.ColumnNames, name))
	}
	if len(sourceIndexes) != len(t.ColumnNames) || slices.Contains(sourceIndexes, -1) {
		return nil, nil, fmt.Errorf("the donor has the columns %q, and the target %q",
			t.ColumnNames, getColumnNames(table))
	}
	var sourceValues []change.Value
	values := make([]change.Value, len(sourceIndexes))
	isListed := make(map[string]bool, len(t.Items))
	for _, proven := range t.Items {
		if !proven.IsProven {
			continue
		}
		if len(proven.EqualKey) > 0 {
			keys = append(keys, proven.Key)
		}
		donorKey := proven.getDonorKey()
		if isListed[string(donorKey)] {
			continue
		}
		keys, isListed[string(donorKey)] = append(keys, donorKey), true
		for _, row := range proven.Rows {
			sourceValues = row.AppendValues(sourceValues[:0])
			for index, sourceIndex := range sourceIndexes {
				values[index] = sourceValues[sourceIndex]
			}
			rows = append(rows, change.AppendTuple(make([]byte, 0, len(row)), values...))
		}
	}
	return keys, rows, nil
}

// getReplacement is getProvenRows with, for a table without a key, whole rows as keys. localRows serves such a table.
func (t *tableBatch) getReplacement(
	table *catalog.Table, localRows map[string]change.Tuple,
) (keys, rows []change.Tuple, err error) {
	if keys, rows, err = t.getProvenRows(table); len(table.KeyColumns) == 0 {
		keys = listReplacedRows(keys, localRows, rows)
	}
	return keys, rows, err
}

// networkFailure marks an error that passes once the other agent is reachable again.
type networkFailure struct{ error }

func markNetworkFailure(err error) error {
	if code := rpc.GetCode(err); err != nil && (code == "" || code == rpc.CodeUnavailable || code == codeClaimExpired) {
		return networkFailure{err}
	}
	return err
}

func isNetworkFailure(err error) bool {
	_, isFound := errors.AsType[networkFailure](err)
	return isFound
}
