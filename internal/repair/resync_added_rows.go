package repair

import (
	"context"
	"math"
	"slices"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/verify/digestindex"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// addedRowBatchSize bounds the rows in memory. Each batch of a table without a key costs two scans.
const addedRowBatchSize = 50_000

// readUnexplainedKeys returns the rows that only the primary has, and that no write since the start of the resync
// stored. It examines the whole table, because damage that turns one row into another keeps the row count.
func (p *pass) readUnexplainedKeys(ctx context.Context, table digestindex.Table) (map[string]bool, error) {
	unexplainedKeys := map[string]bool{}
	return unexplainedKeys, p.scanDivergedRows(table.Catalog.Name, func(rows []ledger.DivergedRow) error {
		var addedRows []ledger.DivergedRow
		for _, row := range rows {
			difference := row.Differences[p.site]
			if difference.Primary.Sum.Count > difference.Replica.Sum.Count && p.needsEvidence(row) {
				addedRows = append(addedRows, row)
			}
		}
		writtenKeys, err := p.readWrittenKeys(ctx, table, addedRows)
		if err != nil {
			return err
		}
		for _, row := range addedRows {
			if !writtenKeys[string(row.Key)] {
				unexplainedKeys[string(row.Key)] = true
			}
		}
		return nil
	})
}

// scanDivergedRows passes the diverged rows of the table with name to visit, in batches.
func (p *pass) scanDivergedRows(name change.TableName, visit func([]ledger.DivergedRow) error) error {
	for after := (ledger.DivergedRow{Table: name}); ; {
		rows, err := p.verifier.GetLedger().ListDivergedRows(after, addedRowBatchSize)
		rows = slices.DeleteFunc(rows, func(row ledger.DivergedRow) bool { return row.Table != name })
		if err != nil || len(rows) == 0 {
			return err
		}
		if err := visit(rows); err != nil {
			return err
		}
		after = rows[len(rows)-1]
	}
}

// readWrittenDigests is readWrittenKeys for a table without a key. It omits each of rows of which the primary
// has more duplicates from before the resync than the replica has.
func (p *pass) readWrittenDigests(
	ctx context.Context, table digestindex.Table, rows []ledger.DivergedRow,
) (map[string]bool, error) {
	keys := make([]change.Tuple, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	storedRows, err := p.hasher.FindRows(ctx, table.Catalog.Name, keys)
	if err != nil {
		return nil, err
	}
	oldCounts := make(map[string]int64, len(rows))
	for _, storedRow := range storedRows {
		oldCounts[string(storedRow)] = 0
	}
	var encoded change.Tuple
	err = p.readOldRows(ctx, table, p.resync.evidence.OldestXID, func(reader *snapshot.Reader) error {
		return reader.ReadPages(ctx, 0, math.MaxUint32, func(values []change.Value) error {
			encoded = change.AppendTuple(encoded[:0], values...)
			if _, isSelected := oldCounts[string(encoded)]; isSelected {
				oldCounts[string(encoded)]++
			}
			return nil
		})
	})
	writtenKeys := map[string]bool{}
	for index, row := range rows {
		writtenKeys[string(row.Key)] = oldCounts[string(storedRows[index])] <= row.Differences[p.site].Replica.Sum.Count
	}
	return writtenKeys, err
}

// readOldRows calls read with a reader of the rows whose xmin precedes oldestXID.
func (p *pass) readOldRows(
	ctx context.Context, table digestindex.Table, oldestXID uint32, read func(*snapshot.Reader) error,
) error {
	conn, err := postgres.Connect(ctx, p.env.GetDatabase(), component)
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	return snapshot.Read(ctx, conn, table.Catalog, func(reader *snapshot.Reader) error {
		reader.Condition = "NOT (" + tablesql.FormatWrittenSince(oldestXID) + ")"
		return read(reader)
	})
}
