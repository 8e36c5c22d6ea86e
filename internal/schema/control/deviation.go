package control

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// Deviation is a table in which a replica's applier has skipped, rejected or evicted a row since the copy last matched
// the primary. The positions are those at the end of the first and the last target transaction that did so.
type Deviation struct {
	Table         change.TableName `json:"table"`
	FirstPosition change.Position  `json:"first_position"`
	LastPosition  change.Position  `json:"last_position"`
}

// RecordDeviation must precede the SwapPosition of the same transaction, which then withholds the public position.
func RecordDeviation(
	ctx context.Context, querier postgres.Querier, table change.TableName, position change.Position,
) error {
	_, err := querier.Exec(ctx, `
		INSERT INTO lagproof.deviation VALUES ($1, $2, $3, $3)
		ON CONFLICT (table_schema, table_name) DO UPDATE SET last_position = excluded.last_position`,
		table.Schema, table.Table, position)
	if err != nil {
		return fmt.Errorf("record a deviation of table %s: %w", table, err)
	}
	return nil
}

// LoadDeviations returns the rows of lagproof.deviation, ordered by table.
func LoadDeviations(ctx context.Context, querier postgres.Querier) ([]Deviation, error) {
	rows, _ := querier.Query(ctx,
		"SELECT table_schema, table_name, first_position, last_position FROM lagproof.deviation ORDER BY 1, 2")
	deviations, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (next Deviation, err error) {
		err = row.Scan(&next.Table.Schema, &next.Table.Table, &next.FirstPosition, &next.LastPosition)
		return next, err
	})
	if err != nil {
		return nil, fmt.Errorf("read lagproof.deviation: %w", err)
	}
	return deviations, nil
}

// ClearDeviations deletes the deviations that end at or before matchedPosition, at which the copy equalled the primary.
// The next SwapPosition restores the public position if none remains.
func ClearDeviations(ctx context.Context, querier postgres.Querier, matchedPosition change.Position) error {
	// A locked row is being extended beyond matchedPosition.
	_, err := querier.Exec(ctx, `
		DELETE FROM lagproof.deviation WHERE (table_schema, table_name) IN (
			SELECT table_schema, table_name FROM lagproof.deviation WHERE last_position <= $1 FOR UPDATE SKIP LOCKED)`,
		matchedPosition)
	if err != nil {
		return fmt.Errorf("clear lagproof.deviation through position %d: %w", matchedPosition, err)
	}
	return nil
}
