package gapfill

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

// tablePlan has the changes of one table. The locations are ascending.
type tablePlan struct {
	table       *catalog.Table
	fingerprint catalog.Fingerprint
	relation    *change.Relation
	// isTruncated is true if inserted has every row of the table.
	isTruncated bool
	// removedRows are the old tuples of deletes.
	removedRows       []change.Tuple
	inserted, updated []walscan.RowLocation
	// replaced are deleted before any row is written and then inserted, because the rows may have exchanged unique values.
	replaced []walscan.RowLocation
}

func planTable(
	ctx context.Context, querier postgres.Querier, table *catalog.Table, fingerprint catalog.Fingerprint, writes *walscan.NetWrites,
) (*tablePlan, error) {
	plan := &tablePlan{table: table, fingerprint: fingerprint, isTruncated: writes.IsNewFile}
	if err := plan.loadRelation(ctx, querier); err != nil {
		return nil, err
	}
	var err error
	if plan.removedRows, err = writes.DecodeRemovedRows(ctx, querier, table.OID); err != nil {
		return nil, fmt.Errorf("decode the rows that the gap removed from table %s: %w", table.Name, err)
	}
	for location, kind := range writes.Versions {
		switch {
		case kind == walscan.VersionInserted:
			plan.inserted = append(plan.inserted, location)
		case kind == walscan.VersionUpdated && len(table.UniqueIndexes) > 0:
			plan.replaced = append(plan.replaced, location)
		default:
			plan.updated = append(plan.updated, location)
		}
	}
	for _, locations := range [][]walscan.RowLocation{plan.inserted, plan.updated, plan.replaced} {
		slices.Sort(locations)
	}
	return plan, nil
}

// loadRelation describes the table as pgoutput does.
func (p *tablePlan) loadRelation(ctx context.Context, querier postgres.Querier) (err error) {
	p.relation = &change.Relation{OID: p.table.OID, Name: p.table.Name, HasFullIdentity: p.table.HasFullIdentity}
	rows, _ := querier.Query(ctx, `
		SELECT attname, atttypid, atttypmod, $2 OR attname::text = ANY (coalesce($3::text[], '{}')) FROM pg_attribute
		WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum`,
		p.table.OID, p.table.HasFullIdentity, p.table.KeyColumns)
	p.relation.Columns, err = pgx.CollectRows(rows, pgx.RowToStructByPos[change.Column])
	return err
}

// expandKey returns the old tuple of a delete, given the values of catalog.Table.KeyColumns.
func (p *tablePlan) expandKey(key []change.Value) change.Tuple {
	values := make([]change.Value, len(p.relation.Columns))
	for index, column := range p.relation.Columns {
		values[index].Kind = change.ValueNull
		if keyIndex := slices.Index(p.table.KeyColumns, column.Name); keyIndex >= 0 {
			values[index] = key[keyIndex]
		}
	}
	return change.AppendTuple(nil, values...)
}

func (p *tablePlan) countChanges() int {
	count := len(p.removedRows) + len(p.inserted) + len(p.updated) + 2*len(p.replaced)
	if p.isTruncated {
		count++
	}
	return count
}

// checkTruncation fails if a rewrite after the TRUNCATE has stored rows without the usual records.
func (p *tablePlan) checkTruncation(ctx context.Context, connection *pgx.Conn, snapshotName string) error {
	return snapshot.ReadExported(ctx, connection, p.table, snapshotName, func(reader *snapshot.Reader) error {
		rowCount, err := reader.CountTuples(ctx, snapshot.WholeTable)
		if err == nil && (rowCount != int64(len(p.inserted)) || p.countChanges() != len(p.inserted)+1) {
			return errors.New("it was rewritten after a TRUNCATE in the gap")
		}
		return err
	})
}
