package repair

import (
	"context"
	"encoding/json"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// QuarantineEndpoint streams the rows of the agent's lagproof.quarantine, oldest first, each as one QuarantinedRow.
const QuarantineEndpoint rpc.StreamEndpoint[QuarantineRequest] = "/repair/quarantine"

const quarantineSQL = `
	SELECT id, created_at, position, table_schema, table_name, reason, is_unproven, CASE WHEN $1 THEN row_values::text END
	FROM lagproof.quarantine AS saved, LATERAL (SELECT reason <> 'rejected' AND EXISTS (
		SELECT FROM lagproof.unproven_rows
		WHERE (table_schema, table_name) = (saved.table_schema, saved.table_name) AND id BETWEEN first_id AND last_id)) AS marked (is_unproven)
	WHERE is_unproven OR NOT $2 ORDER BY id`

// QuarantineRequest selects quarantined rows.
type QuarantineRequest struct {
	// Table is empty for every table.
	Table          string `json:"Table"`
	IncludesValues bool   `json:"IncludesValues"`
	IsUnprovenOnly bool   `json:"is_unproven_only,omitempty"`
}

// QuarantinedRow is a row that a repair or the applier removed from a copy, or that the copy rejected.
type QuarantinedRow struct {
	Shard     string          `json:"shard"`
	Site      string          `json:"site"`
	ID        int64           `json:"id"`
	CreatedAt time.Time       `json:"created_at"`
	Position  change.Position `json:"position"`
	Table     string          `json:"table"`
	Reason    string          `json:"reason"`
	// IsUnproven is true if nothing proves that the application wrote the row, so it can be the last intact version.
	IsUnproven bool `json:"is_unproven"`
	// Values maps each column to its text, or to null.
	Values json.RawMessage `json:"values,omitempty"`
}

func (s *Service) listQuarantine(ctx context.Context, request QuarantineRequest, send func([]byte) error) error {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), component)
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	rows, _ := conn.Query(ctx, quarantineSQL, request.IncludesValues, request.IsUnprovenOnly)
	var table change.TableName
	var values []byte
	row := QuarantinedRow{Shard: s.env.Node.Shard, Site: s.env.Node.Site}
	_, err = pgx.ForEachRow(rows, []any{
		&row.ID, &row.CreatedAt, &row.Position, &table.Schema, &table.Table, &row.Reason, &row.IsUnproven, &values,
	}, func() error {
		row.Table, row.Values = table.String(), values
		if request.Table != "" && request.Table != row.Table {
			return nil
		}
		message, err := codec.Marshal(row)
		if err != nil {
			return err
		}
		return send(message)
	})
	if postgres.GetSQLState(err) == pgerrcode.UndefinedTable {
		return nil
	}
	return err
}
