package undecoded

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

const (
	rowBatchSize = 20000
	// rowVersionSize is the length of a ctid and an xmin in their binary forms.
	rowVersionSize = 10
)

// storedRow is one row version. No other committed row of the table's file has the same location and xmin.
type storedRow struct {
	location walscan.RowLocation
	xmin     uint32
	hash     [2]uint64
}

func (r storedRow) getKey() uint64 { return r.hash[0] }

func (r storedRow) getDigest() digest { return digest{r.hash[0], r.hash[1], 1} }

// tableState is the result of one refresh. It is immutable.
type tableState struct {
	table *catalog.Table
	// columns are the writable ones in the order of their names, which every copy shares.
	columns    []catalog.Column
	definition string
	// rows are in the order of their locations.
	rows []storedRow
}

// tableStore is the store of one unlogged table. A key is the hash of a row, so the table needs no key of its own.
//
// Nothing records the table's changes. So a refresh lists the version of every row, and reads only the new ones.
type tableStore struct {
	pool  *pgxpool.Pool
	index *index
	oid   uint32
	name  change.TableName
	state atomic.Pointer[tableState]
}

// definitionSQL changes whenever a row can have moved, or have another text, without a new xmin.
const definitionSQL = `
	SELECT concat_ws(' ', relfilenode, (SELECT string_agg(concat_ws(' ', attname, atttypid, attgenerated), ',' ORDER BY attnum)
			FROM pg_attribute WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped),
		(SELECT sum(hashtext(concat(enumlabel, oid))) FROM pg_enum
			WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = pg_class.oid AND atttypid >= 16384)))
	FROM pg_class WHERE oid = $1 AND relpersistence = 'u'`

// lockTable returns known with the table's current definition, and without rows if that has changed.
func (t *tableStore) lockTable(ctx context.Context, transaction pgx.Tx, known *tableState) (*tableState, error) {
	if _, err := transaction.Exec(ctx, "SET LOCAL lock_timeout = '500ms'; LOCK TABLE ONLY "+t.name.SQL()+" IN ACCESS SHARE MODE"); err != nil {
		return nil, err
	}
	var current tableState
	err := transaction.QueryRow(ctx, definitionSQL, t.oid).Scan(&current.definition)
	if err != nil {
		return nil, fmt.Errorf("read the definition of the unlogged table: %w", err)
	}
	if known != nil && known.definition == current.definition {
		current = *known
	} else if current.table, err = catalog.LoadUnloggedTable(ctx, transaction, t.oid); err != nil {
		return nil, err
	} else {
		current.columns = current.table.GetWritableColumns()
		slices.SortFunc(current.columns, func(left, right catalog.Column) int { return strings.Compare(left.Name, right.Name) })
	}
	if current.table.Name != t.name {
		return nil, fmt.Errorf("the table has been renamed to %s", current.table.Name)
	}
	current.table, err = catalog.LockUserCode(ctx, transaction, current.table)
	return &current, err
}

// getLayout implements store.
func (t *tableStore) getLayout() string {
	if state := t.state.Load(); state != nil {
		return tablesql.Join(state.columns, ", ", func(_ int, column catalog.Column) string { return column.Name + " " + column.SQLType })
	}
	return ""
}

// reset implements store. A crash empties the table, and can make the server assign a transaction ID again.
func (t *tableStore) reset() {
	if state := t.state.Load(); state != nil {
		outdated := *state
		outdated.definition = ""
		t.state.Store(&outdated)
	}
}

// refresh implements store.
func (t *tableStore) refresh(ctx context.Context, connection *pgx.Conn) error {
	previous := t.state.Load()
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		current, err := t.lockTable(ctx, transaction, previous)
		if err != nil {
			return err
		}
		rows, err := listRowVersions(ctx, transaction, current.table)
		if err != nil {
			return err
		}
		increments := map[uint64]digest{}
		removed := takeKnownHashes(rows, current.rows)
		if previous != nil && previous.definition != current.definition {
			removed = previous.rows
		}
		for _, row := range removed {
			increments[row.getKey()] = increments[row.getKey()].subtract(row.getDigest())
		}
		var unread []*storedRow
		for index := range rows {
			if rows[index].hash == [2]uint64{} {
				unread = append(unread, &rows[index])
			}
		}
		buffer := make([]byte, 0, 4096)
		if err := current.readRows(ctx, transaction, unread, func(row *storedRow, values [][]byte) error {
			hashed := newDigest(hashValues(buffer, values), 0)
			row.hash = [2]uint64(hashed[:])
			increments[row.getKey()] = increments[row.getKey()].add(row.getDigest())
			return nil
		}); err != nil {
			return err
		}
		// A row without a hash has been removed since the list. The next refresh finds its successor.
		current.rows = slices.DeleteFunc(rows, func(row storedRow) bool { return row.hash == [2]uint64{} })
		t.state.Store(current)
		t.index.addToEntries(increments)
		return nil
	})
}

func formatVersionsQuery(table *catalog.Table) string {
	return "SELECT pg_catalog.string_agg(pg_catalog.byteacat(pg_catalog.tidsend(ctid), pg_catalog.xidsend(xmin)), '') FROM ONLY " + table.Name.SQL()
}

func listRowVersions(ctx context.Context, transaction pgx.Tx, table *catalog.Table) ([]storedRow, error) {
	var versions []byte
	if err := transaction.QueryRow(ctx, tablesql.FormatOwnerQuery(table, formatVersionsQuery(table), 0, "bytea")).Scan(&versions); err != nil {
		return nil, fmt.Errorf("list the rows: %w", postgres.RedactError(err))
	}
	return decodeRowVersions(versions), nil
}

func decodeRowVersions(versions []byte) []storedRow {
	rows := make([]storedRow, 0, len(versions)/rowVersionSize)
	for version := range slices.Chunk(versions, rowVersionSize) {
		rows = append(rows, storedRow{
			location: walscan.RowLocation(binary.BigEndian.Uint64(version) >> 16), xmin: binary.BigEndian.Uint32(version[6:]),
		})
	}
	slices.SortFunc(rows, func(left, right storedRow) int { return cmp.Compare(left.location, right.location) })
	return rows
}

// takeKnownHashes gives each of rows its hash in known, and returns the known rows that are gone.
func takeKnownHashes(rows, known []storedRow) (removed []storedRow) {
	for _, previous := range known {
		for len(rows) > 0 && rows[0].location < previous.location {
			rows = rows[1:]
		}
		if len(rows) > 0 && rows[0].location == previous.location && rows[0].xmin == previous.xmin {
			rows[0].hash = previous.hash
		} else {
			removed = append(removed, previous)
		}
	}
	return removed
}

// locationConditionSQL selects the rows at the locations $1.
const locationConditionSQL = " WHERE stored.ctid OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.text[]::pg_catalog.tid[])"

func encodeLocations(rows []*storedRow) [][]byte {
	var input tablesql.InputRows
	var text []byte
	for _, row := range rows {
		text = formatLocation(text[:0], row.location)
		input.AppendRow(change.Value{Kind: change.ValueText, Data: text})
	}
	return input.GetParameters()
}

func formatLocation(text []byte, location walscan.RowLocation) []byte {
	tid := convertToTID(location)
	text = strconv.AppendUint(append(text, '('), uint64(tid.BlockNumber), 10)
	return append(strconv.AppendUint(append(text, ','), uint64(tid.OffsetNumber), 10), ')')
}

// readRows visits those of rows that still exist, with the text of their columns, which is valid during the call.
// rows are in the order of their locations.
func (s *tableState) readRows(
	ctx context.Context, transaction pgx.Tx, rows []*storedRow, visit func(*storedRow, [][]byte) error,
) error {
	if len(rows) == 0 {
		return nil
	}
	if _, err := transaction.Exec(ctx, "SET LOCAL enable_seqscan = off"); err != nil {
		return err
	}
	selectList := strings.TrimSuffix("stored.ctid, stored.xmin, "+tablesql.FormatColumnList("stored.", s.columns), ", ")
	query := tablesql.FormatOwnerQuery(s.table, "SELECT "+selectList+" FROM ONLY "+s.table.Name.SQL()+" AS stored"+locationConditionSQL,
		1, append([]string{"tid", "xid"}, tablesql.ListTypes(s.columns)...)...)
	resultFormats := append([]int16{pgx.BinaryFormatCode, pgx.BinaryFormatCode}, make([]int16, len(s.columns))...)
	for batch := range slices.Chunk(rows, rowBatchSize) {
		result := transaction.Conn().PgConn().ExecParams(ctx, query, encodeLocations(batch), nil, tablesql.BinaryFormat, resultFormats)
		var visitError error
		for visitError == nil && result.NextRow() {
			values := result.Values()
			location := walscan.RowLocation(binary.BigEndian.Uint32(values[0]))<<16 | walscan.RowLocation(binary.BigEndian.Uint16(values[0][4:]))
			index, isFound := slices.BinarySearchFunc(batch, location, func(row *storedRow, location walscan.RowLocation) int {
				return cmp.Compare(row.location, location)
			})
			if isFound && batch[index].xmin == binary.BigEndian.Uint32(values[1]) {
				visitError = visit(batch[index], values[2:])
			}
		}
		if _, err := result.Close(); err != nil || visitError != nil {
			return fmt.Errorf("read the rows: %w", cmp.Or(visitError, postgres.RedactError(err)))
		}
	}
	return nil
}

// selectRows returns the rows that have one of keys, which are in order.
func (s *tableState) selectRows(keys []uint64) (rows []*storedRow) {
	// A key is a hash, so its low bits make a filter that spares most searches.
	filter := make([]bool, 1<<16)
	for _, key := range keys {
		filter[uint16(key)] = true
	}
	for index := range s.rows {
		if key := s.rows[index].getKey(); filter[uint16(key)] {
			if _, isFound := slices.BinarySearch(keys, key); isFound {
				rows = append(rows, &s.rows[index])
			}
		}
	}
	return rows
}

// readItems implements store.
func (t *tableStore) readItems(ctx context.Context, keys []uint64, visit func(item) error) error {
	return pgx.BeginFunc(ctx, t.pool, func(transaction pgx.Tx) error {
		state, err := t.lockTable(ctx, transaction, t.state.Load())
		if err != nil {
			return err
		}
		buffer := make([]byte, 0, 4096)
		return state.readRows(ctx, transaction, state.selectRows(keys), func(row *storedRow, values [][]byte) error {
			if newDigest(hashValues(buffer, values), 1) != row.getDigest() {
				// As after the rename of an object that a value of type regclass names.
				t.reset()
				return fmt.Errorf("the text of row %s has changed without an update", row.location)
			}
			read := item{Key: row.getKey(), Values: make([][]byte, len(values))}
			for index, value := range values {
				read.Values[index] = slices.Clone(value)
			}
			return visit(read)
		})
	})
}

// writeItems implements store. Every row that remains or arrives is in one state of the primary's index, so the rows
// satisfy the table's unique constraints.
func (t *tableStore) writeItems(ctx context.Context, keys, primaryKeys []uint64, fetch fetchFunc) error {
	known := t.state.Load()
	return runOnReplica(ctx, t.pool, func(transaction pgx.Tx) error {
		state, err := t.lockTable(ctx, transaction, known)
		if err != nil {
			return err
		} else if state.definition != known.definition {
			return fmt.Errorf("table %s has been altered since it was compared", t.name)
		}
		writeRows := func(statement string, parameters [][]byte) error {
			_, err := transaction.Conn().PgConn().ExecParams(ctx, tablesql.FormatOwnerWrite(state.table, statement, len(parameters)),
				parameters, nil, tablesql.BinaryFormat, nil).Close()
			if err != nil {
				return fmt.Errorf("write the rows: %w", postgres.RedactError(err))
			}
			return nil
		}
		if _, err := transaction.Exec(ctx, "SET LOCAL enable_seqscan = off; SET LOCAL lagproof.is_writer = on"); err != nil {
			return err
		}
		for batch := range slices.Chunk(state.selectRows(keys), rowBatchSize) {
			if err := writeRows("DELETE FROM ONLY "+t.name.SQL()+" AS stored"+locationConditionSQL, encodeLocations(batch)); err != nil {
				return err
			}
		}
		// A table without columns needs one parameter for its number of rows.
		parameterCount := max(len(state.columns), 1)
		insertSQL := fmt.Sprintf("INSERT INTO %s OVERRIDING SYSTEM VALUE SELECT %s FROM %s", tablesql.FormatTarget(t.name.SQL(), state.columns),
			tablesql.Join(state.columns, ", ", tablesql.FormatInputValue), tablesql.FormatInputRows(parameterCount))
		return fetch(ctx, primaryKeys, func(items []item) error {
			input := tablesql.InputRows{ExpectedRowCount: len(items)}
			values := make([]change.Value, parameterCount)
			for _, row := range items {
				if len(row.Values) != len(state.columns) {
					return fmt.Errorf("the primary has sent %d columns; expected %d", len(row.Values), len(state.columns))
				}
				for index, value := range row.Values {
					if values[index] = (change.Value{Kind: change.ValueText, Data: value}); value == nil {
						values[index].Kind = change.ValueNull
					}
				}
				input.AppendRow(values...)
			}
			return writeRows(insertSQL, input.GetParameters())
		})
	})
}

// clearRows empties a replica's table.
func (t *tableStore) clearRows(ctx context.Context) error {
	return runOnReplica(ctx, t.pool, func(transaction pgx.Tx) error {
		if _, err := t.lockTable(ctx, transaction, nil); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, "SELECT lagproof.clear_table($1::oid) WHERE pg_relation_size($1::oid) > 0", t.oid)
		return err
	})
}
