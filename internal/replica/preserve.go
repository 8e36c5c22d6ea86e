package replica

import (
	"context"
	"crypto/sha256"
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

const (
	listPreservedSQL = `
		SELECT sha256(convert_to(row_values::text, 'UTF8')) FROM lagproof.quarantine
		WHERE (table_schema, table_name, reason) = ($1, $2, 'preserved')`
	saveRowsSQL = `
		INSERT INTO lagproof.quarantine (position, table_schema, table_name, reason, row_values)
		SELECT (SELECT applied_position FROM lagproof.position), $1, $2, 'preserved', unnest($3::text[])::json`
	// maxPreservedBytes is the size from which a statement takes no further rows.
	maxPreservedBytes = 8 << 20
)

// rowPreserver writes rows of one table to the quarantine, except those that are there already.
type rowPreserver struct {
	transaction pgx.Tx
	table       change.TableName
	isSaved     map[[sha256.Size]byte]bool
	rowTexts    []string
	byteCount   int
}

func (p *rowPreserver) loadSavedRows(ctx context.Context) error {
	rows, _ := p.transaction.Query(ctx, listPreservedSQL, p.table.Schema, p.table.Table)
	var hash []byte
	_, err := pgx.ForEachRow(rows, []any{&hash}, func() error {
		p.isSaved[[sha256.Size]byte(hash)] = true
		return nil
	})
	return err
}

func (p *rowPreserver) addRow(ctx context.Context, text []byte) error {
	if hash := sha256.Sum256(text); !p.isSaved[hash] {
		p.isSaved[hash], p.rowTexts, p.byteCount = true, append(p.rowTexts, string(text)), p.byteCount+len(text)
	}
	if p.byteCount < maxPreservedBytes {
		return nil
	}
	return p.flushRows(ctx)
}

func (p *rowPreserver) flushRows(ctx context.Context) error {
	_, err := p.transaction.Exec(ctx, saveRowsSQL, p.table.Schema, p.table.Table, p.rowTexts)
	p.rowTexts, p.byteCount = nil, 0
	return err
}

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
	writer, err := postgres.Connect(ctx, s.env.GetDatabase(), "replica")
	if err != nil {
		return err
	}
	defer postgres.Close(writer)
	options := pgx.TxOptions{BeginQuery: "BEGIN; " + postgres.UseLZ4SQL}
	return pgx.BeginTxFunc(ctx, writer, options, func(transaction pgx.Tx) error {
		preserver := &rowPreserver{transaction: transaction, table: table.Name, isSaved: map[[sha256.Size]byte]bool{}}
		if err := preserver.loadSavedRows(ctx); err != nil {
			return err
		}
		err := readRowsAsJSON(ctx, conn, table, keys, func(text []byte) error { return preserver.addRow(ctx, text) })
		if err != nil {
			return err
		}
		return preserver.flushRows(ctx)
	})
}

// readRowsAsJSON omits a key that is no valid value, which damage of the primary can produce, and a row that is
// unreadable. It may pass a row to handle more than once.
func readRowsAsJSON(
	ctx context.Context, conn *pgx.Conn, table *catalog.Table, keys []snapshot.Key, handle func(text []byte) error,
) error {
	err := snapshot.Read(ctx, conn, table, func(reader *snapshot.Reader) error {
		return reader.ReadKeys(ctx, keys, func(values []change.Value) error {
			texts := map[string]any{}
			for index, value := range values {
				texts[reader.Columns[index].Name] = nil
				if value.Kind != change.ValueNull {
					texts[reader.Columns[index].Name] = string(value.Data)
				}
			}
			encoded, err := json.Marshal(texts)
			if err != nil {
				return err
			}
			return handle(encoded)
		})
	})
	code := postgres.GetSQLState(err)
	if postgres.IsLibraryError(err) || !pgerrcode.IsDataException(code) && !pgerrcode.IsInternalError(code) &&
		!pgerrcode.IsIntegrityConstraintViolation(code) {
		return err
	}
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		if len(half) == len(keys) {
			break
		}
		if err := readRowsAsJSON(ctx, conn, table, half, handle); err != nil {
			return err
		}
	}
	return nil
}
