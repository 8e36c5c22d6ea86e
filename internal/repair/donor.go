package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

const (
	// maxKeylessBatchBytes exceeds each readLimits.batchBytes, because each batch of a table without a key scans it.
	maxKeylessBatchBytes = 64 << 20
	// firstReadKeys is the number of rows that are read before their size is known.
	firstReadKeys = 1
)

// readLimits shapes the read of one batch.
type readLimits struct {
	// batchBytes is the size from which the batch takes no further rows.
	batchBytes int
	// A statement reads at most keyCount rows, and interval passes before the next.
	keyCount int
	interval time.Duration
}

var (
	// A longer burst than that of backgroundReads on one processor of the donor delays commits
	// (journal/decisions/repair-at-a-marker.md).
	backgroundReads = readLimits{batchBytes: 8 << 20, keyCount: 128, interval: time.Millisecond}
	// urgentReads apply while a copy serves no reads or its applier waits.
	urgentReads = readLimits{batchBytes: 8 << 20, keyCount: 2048}
	// rangeReads fill a link of 80 ms at about 300 MB/s, because each batch in flight takes three round trips and its write.
	rangeReads = readLimits{batchBytes: 32 << 20, keyCount: 2048}
)

// lockMode is the locking clause of a read. A row that is locked in the transaction of the marker cannot
// change before the marker, however often it is written.
type lockMode string

const (
	lockNone lockMode = ""
	// lockAvailable never waits, so it cannot deadlock with the application.
	lockAvailable lockMode = "FOR SHARE OF stored SKIP LOCKED"
	// lockAll waits, and is therefore used for one row at a time.
	lockAll lockMode = "FOR SHARE OF stored"
)

// readBatch reads the rows of the first keys of parts, up to about limits.batchBytes, and returns that prefix.
func (s *Service) readBatch(ctx context.Context, conn *pgx.Conn, parts batch, limits readLimits) (batch, error) {
	byteCount := 0
	err := parts.visitTables(ctx, conn, func(part *tableBatch, table *catalog.Table) error {
		part.ColumnNames = getColumnNames(table)
		if len(table.KeyColumns) == 0 && byteCount < limits.batchBytes {
			itemCount := len(part.Items)
			err := s.readKeylessRows(ctx, part)
			if byteCount += countItemBytes(part.Items); len(part.Items) < itemCount {
				byteCount = limits.batchBytes
			}
			return err
		}
		return runWithLockedTable(ctx, conn, table, func(transaction pgx.Tx, table *catalog.Table) (err error) {
			byteCount, err = readKeyedRows(ctx, transaction, table, part, byteCount, limits)
			return err
		})
	})
	if byteCount >= limits.batchBytes {
		hasRows := func(read item) bool { return len(read.Rows) > 0 }
		for !slices.ContainsFunc(parts[len(parts)-1].Items, hasRows) && len(parts) > 1 {
			parts = parts[:len(parts)-1]
		}
	}
	return parts, err
}

// readKeyedRows reads the first items of part until byteCount has grown to about limits.batchBytes, shortens part to them,
// and returns the new byteCount.
func readKeyedRows(
	ctx context.Context, transaction pgx.Tx, table *catalog.Table, part *tableBatch, byteCount int, limits readLimits,
) (int, error) {
	readCount := 0
	for keyCount := firstReadKeys; readCount < len(part.Items) && byteCount < limits.batchBytes; {
		items := part.Items[readCount:min(readCount+keyCount, len(part.Items))]
		itemCount, err := readValidKeys(ctx, transaction, table, items, limits)
		if err != nil {
			return byteCount, err
		} else if itemCount < len(items) {
			readCount, byteCount = readCount+itemCount, limits.batchBytes
			break
		}
		readCount, byteCount = readCount+len(items), byteCount+countItemBytes(items)
		keyCount = min(limits.keyCount, 4*keyCount, 1+keyCount*(limits.batchBytes-byteCount)/countItemBytes(items))
		time.Sleep(limits.interval)
	}
	part.Items = part.Items[:readCount]
	return byteCount, nil
}

// readValidKeys is readRows without locks. It takes a key that is no valid value, which damage of another
// copy can produce, for an absent row.
func readValidKeys(
	ctx context.Context, transaction pgx.Tx, table *catalog.Table, items []item, limits readLimits,
) (itemCount int, err error) {
	err = pgx.BeginFunc(ctx, transaction, func(pgx.Tx) (err error) {
		itemCount, err = readRows(ctx, transaction.Conn(), table, items, lockNone, limits.batchBytes)
		return err
	})
	if !isInvalidValue(err) {
		return itemCount, err
	}
	half := len(items) / 2
	if half == 0 {
		return len(items), nil
	}
	if itemCount, err := readValidKeys(ctx, transaction, table, items[:half], limits); err != nil || itemCount < half {
		return itemCount, err
	}
	itemCount, err = readValidKeys(ctx, transaction, table, items[half:], limits)
	return half + itemCount, err
}

func isInvalidValue(err error) bool {
	code := postgres.GetSQLState(err)
	return pgerrcode.IsDataException(code) || code == pgerrcode.CheckViolation
}

// readRows sets the Rows and the EqualKey of each of items whose key it finds, and leaves the others as they are.
// It skips the rows beyond maxBytes. It returns the number of items before the first such row.
func readRows(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, items []item, mode lockMode, maxBytes int,
) (int, error) {
	var input tablesql.InputRows
	keyColumns := tablesql.GetKeyColumns(table)
	lookupColumns, err := snapshot.LoadLookupColumns(ctx, conn, table)
	if err != nil {
		return 0, err
	}
	for index, requested := range items {
		values := requested.Key.AppendValues(nil)
		if len(values) != len(keyColumns) {
			return 0, errors.New("the key columns of the table have changed")
		}
		input.AppendRow(append(values, change.NewText(strconv.Itoa(index)))...)
	}
	columns := slices.Concat(keyColumns, table.GetWritableColumns())
	query := fmt.Sprintf("SELECT input.c%d, %s FROM %s JOIN ONLY %s AS stored ON %s %s", len(keyColumns),
		tablesql.FormatColumnList("stored.", columns),
		tablesql.FormatInputRows(len(keyColumns)+1), table.Name.SQL(), tablesql.FormatKeyMatch(lookupColumns, 0), mode)
	query = tablesql.FormatOwnerQuery(table, query, len(keyColumns)+1,
		append([]string{"text"}, tablesql.ListTypes(columns)...)...)
	var storedKey change.Tuple
	byteCount, itemCount := 0, len(items)
	err = snapshot.QueryRows(ctx, conn, query, input.GetParameters(), func(values []change.Value) error {
		index, err := strconv.Atoi(string(values[0].Data))
		if err != nil {
			return err
		}
		found, keyValues, rowValues := &items[index], values[1:1+len(keyColumns)], values[1+len(keyColumns):]
		if index > 0 && byteCount >= maxBytes {
			itemCount = min(itemCount, index)
			return nil
		}
		for _, value := range rowValues {
			byteCount += len(value.Data)
		}
		found.Rows, found.EqualKey = []change.Tuple{change.AppendTuple(nil, rowValues...)}, nil
		if storedKey = change.AppendTuple(storedKey[:0], keyValues...); !slices.Equal(storedKey, found.Key) {
			found.EqualKey = slices.Clone(storedKey)
		}
		return nil
	})
	return itemCount, err
}

// readKeylessRows reads one row for each digest, and shortens part to maxKeylessBatchBytes. proveRows then takes the
// number of duplicates from the index.
func (s *Service) readKeylessRows(ctx context.Context, part *tableBatch) error {
	rows, err := s.hasher.FindFirstRows(ctx, part.Table, getKeys(part.Items), maxKeylessBatchBytes)
	if err == nil {
		part.Items = part.Items[:len(rows)]
	}
	for index, row := range rows {
		if row != nil {
			part.Items[index].Rows = []change.Tuple{row}
		}
	}
	return err
}

// useIndexAt waits until the local hasher has sealed position, and calls use with a view of it.
func (s *Service) useIndexAt(ctx context.Context, position change.Position, use func(*digestindex.View) error) error {
	checkpoints, err := s.hasher.ListCheckpoints(ctx, position-1, 1)
	if err != nil {
		return err
	}
	if checkpoints[0].IsCatalogStale {
		return fmt.Errorf("the digest index of site %s is not usable at position %d", s.env.Node.Site, position)
	}
	view, err := s.hasher.OpenView(position)
	if err != nil {
		return err
	}
	defer view.Close()
	return use(view)
}

func openComparableTable(
	view *digestindex.View, name change.TableName,
) (*digestindex.TableView, digest.TableSummary, error) {
	for _, summary := range view.GetTables() {
		if summary.Name == name && summary.PendingReason == "" {
			table, err := view.OpenTable(name)
			return table, summary, err
		}
	}
	return nil, digest.TableSummary{}, digestindex.ErrTableUnavailable
}

// proveBatch sets IsProven on each item that equals the local digest index at position.
func (s *Service) proveBatch(ctx context.Context, position change.Position, parts batch) error {
	return s.useIndexAt(ctx, position, func(view *digestindex.View) error {
		for _, part := range parts {
			if part.Failure == "" {
				part.recordFailure(proveRows(view, part))
			}
		}
		return nil
	})
}

func proveRows(view *digestindex.View, part *tableBatch) error {
	table, summary, err := openComparableTable(view, part.Table)
	if err != nil {
		return err
	}
	keys := getDonorKeys(part.Items)
	entries, err := table.GetEntries(keys)
	if err != nil {
		return err
	}
	rows := make([][]change.Tuple, len(keys))
	for index, entry := range entries {
		if len(summary.KeyColumns) == 0 {
			part.Items[index].Rows = slices.Repeat(part.Items[index].Rows, int(max(0, entry.Sum.Count)))
		}
		rows[index] = part.Items[index].Rows
	}
	isEqual, err := table.CheckRows(part.ColumnNames, entries, rows)
	for index := range isEqual {
		// A scrub may have entered damage of the donor into its index since the row was localized.
		origin := entries[index].Origin
		part.Items[index].IsProven = isEqual[index] &&
			(!origin.IsDamage() || origin == digestindex.OriginUnexplained && part.acceptsUnexplained)
	}
	return err
}
