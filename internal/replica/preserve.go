package replica

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/snapshot"
)

// saveRowsSQL omits the rows that an earlier marker has saved.
const saveRowsSQL = `
	INSERT INTO lagproof.quarantine (position, table_schema, table_name, reason, row_values)
	SELECT (SELECT applied_position FROM lagproof.position), $1, $2, 'preserved', row_text::json FROM (
		SELECT unnest($3::text[])
		EXCEPT SELECT row_values::text FROM lagproof.quarantine WHERE (table_schema, table_name, reason) = ($1, $2, 'preserved')
	) AS saved (row_text)`

// preserveRows copies to the quarantine the rows that a change.MarkerPreserve at the end of fragment names. It precedes
// the commit of that marker, so that no later change overwrites them first.
func (s *Service) preserveRows(ctx context.Context, pipeline *apply.Pipeline, fragment *change.Transaction) error {
	marker := fragment.GetLastMarker()
	if marker == nil || marker.Kind != change.MarkerPreserve {
		return nil
	}
	var payload change.PreservePayload
	if err := json.Unmarshal(marker.Payload, &payload); err != nil {
		return err
	}
	if err := pipeline.Drain(); err != nil {
		return err
	}
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "replica")
	if err != nil {
		return err
	}
	defer postgres.Close(conn)
	table, err := catalog.LoadTable(ctx, conn, payload.Table)
	if err != nil || table == nil {
		return err
	}
	var keys []snapshot.Key
	for _, key := range payload.Keys {
		if values := key.AppendValues(nil); len(values) == len(table.KeyColumns) {
			keys = append(keys, snapshot.NewKey(values))
		}
	}
	rowTexts, err := readRowsAsJSON(ctx, conn, table, keys)
	if err == nil {
		_, err = conn.Exec(ctx, saveRowsSQL, table.Name.Schema, table.Name.Table, rowTexts)
	}
	return err
}

// readRowsAsJSON omits a key that is no valid value, which damage of the primary can produce, and a row that is
// unreadable.
func readRowsAsJSON(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, keys []snapshot.Key,
) (rowTexts []string, err error) {
	err = snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) error {
		return reader.ReadKeys(ctx, keys, func(values []change.Value) error {
			texts := map[string]any{}
			for index, value := range values {
				texts[reader.Columns[index].Name] = nil
				if value.Kind != change.ValueNull {
					texts[reader.Columns[index].Name] = string(value.Data)
				}
			}
			encoded, err := json.Marshal(texts)
			rowTexts = append(rowTexts, string(encoded))
			return err
		})
	})
	code := postgres.GetSQLState(err)
	if !pgerrcode.IsDataException(code) && !pgerrcode.IsInternalError(code) &&
		!pgerrcode.IsIntegrityConstraintViolation(code) {
		return rowTexts, err
	}
	rowTexts = nil
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		if len(half) == len(keys) {
			break
		}
		halfTexts, err := readRowsAsJSON(ctx, conn, table, half)
		if err != nil {
			return nil, err
		}
		rowTexts = append(rowTexts, halfTexts...)
	}
	return rowTexts, nil
}
