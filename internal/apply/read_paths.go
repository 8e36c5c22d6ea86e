package apply

import (
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

//go:embed read_paths.sql
var indexPathsQuery string

const (
	// A sample has up to maxSampleSize lookups, and needs minSampleSize.
	minSampleSize, maxSampleSize = 8, 64
	// A lookup of cached pages can take minMissDuration too: it can be preempted, wait for a lock, or be the first of its
	// backend to touch shared memory. So a sample shows reads from the disk only with minMissCount such lookups, which
	// cost each lookup minMeanWait, several times what a write computes. One counts as at most maxMissDuration.
	minMissDuration, maxMissDuration = 100 * time.Microsecond, time.Millisecond
	minMissCount                     = 4
	minMeanWait                      = 50 * time.Microsecond
	// maxQuietSampleCount is the number of consecutive samples without that result which a path stays active for.
	maxQuietSampleCount = 3
	// The interval between the samples of a table doubles while none of its paths is active.
	minSampleInterval, maxSampleInterval = 250 * time.Millisecond, 2 * time.Second

	// An update adds index entries only if it is not heap-only. Its leaves are read if one in maxUpdatesPerEntry does,
	// among at least minUpdateCount.
	maxUpdatesPerEntry = 4
	minUpdateCount     = 100

	// useBitmapScanSQL makes a backend request all heap pages of a statement at once. PostgreSQL 18 would by default
	// queue them for three processes.
	useBitmapScanSQL = `SELECT set_config('enable_indexscan', 'off', true), set_config('enable_bitmapscan', 'on', true)
		WHERE current_setting('io_method', true) IS DISTINCT FROM 'worker'`
)

// pathKind says which pages a readPath reads.
type pathKind int

const (
	// pathStoredRow is the key's leaf and the heap page of a row that is updated or deleted.
	pathStoredRow pathKind = iota
	// pathStoredValues is the TOAST values of a row that loses all of them.
	pathStoredValues
	// pathInsertedEntry and pathUpdatedEntry are the leaf of one index that gets the entry of a new row.
	pathInsertedEntry
	pathUpdatedEntry
)

// readPath is a query that reads pages which the writes of one table will need.
type readPath struct {
	kind pathKind
	// timedSQL returns the time after each lookup. bitmapSQL, if set, reads the same pages with fewer waits.
	timedSQL, bitmapSQL string
	// inputIndexes locates the input of an entry's query in the row. The others take the key.
	inputIndexes []int
	// remainingSampleCount is positive while the path is active.
	remainingSampleCount atomic.Int32
}

// readPaths is what the read-ahead knows of one table.
type readPaths struct {
	// paths is nil before the first sample.
	paths atomic.Pointer[[]*readPath]
	// nextSampleTime is in Unix nanoseconds. Whoever replaces it by math.MaxInt64 may use the fields below.
	nextSampleTime atomic.Int64

	sampleInterval        time.Duration
	updateCount, hotCount int64
	updatesAddEntries     bool
}

func (p *readPath) isActive() bool { return p.remainingSampleCount.Load() > 0 }

func (p *readPath) isUsedBy(next *netChange) bool {
	switch p.kind {
	case pathStoredRow:
		return next.wasStored
	case pathStoredValues:
		return next.wasStored && !next.isPartial
	case pathInsertedEntry:
		return next.row != nil && next.isReplaced
	default:
		return next.row != nil && !next.isReplaced
	}
}

func (p *readPath) buildParameters(netChanges []*netChange) [][]byte {
	input := tablesql.InputRows{ExpectedRowCount: len(netChanges)}
	var values, selected []change.Value
	for _, next := range netChanges {
		if p.inputIndexes == nil {
			selected = appendKeyValues(selected[:0], next.key)
		} else {
			values = next.row.AppendValues(values[:0])
			selected = appendSelectedValues(selected[:0], values, p.inputIndexes)
		}
		input.AppendRow(selected...)
	}
	return input.GetParameters()
}

// readPages plans its statement each time, because a hundred connections would each keep the plans of every table.
func (p *readPath) readPages(ctx context.Context, conn *pgconn.PgConn, netChanges []*netChange) error {
	var batch pgconn.Batch
	sql := p.timedSQL
	if p.bitmapSQL != "" {
		sql = p.bitmapSQL
		batch.ExecParams(useBitmapScanSQL, nil, nil, nil, nil)
	}
	batch.ExecParams(sql, p.buildParameters(netChanges), nil, tablesql.BinaryFormat, tablesql.BinaryFormat)
	return conn.ExecBatch(ctx, &batch).Close()
}

// sample decides whether the path is active. Two consecutive samples of other rows must agree to activate it.
// It passes the latency of each that waits for the disk to recordLatency.
func (p *readPath) sample(ctx context.Context, conn *pgconn.PgConn, netChanges []netChange, recordLatency func(time.Duration)) {
	var sampled []*netChange
	stride := max(1, len(netChanges)/(16*maxSampleSize))
	for index := len(netChanges) - 1; index >= 0 && len(sampled) < 2*maxSampleSize; index -= stride {
		if p.isUsedBy(&netChanges[index]) {
			sampled = append(sampled, &netChanges[index])
		}
	}
	isSlow := func(rows []*netChange) bool {
		result := conn.ExecParams(ctx, p.timedSQL, p.buildParameters(rows), nil, tablesql.BinaryFormat, tablesql.BinaryFormat).Read()
		if result.Err != nil {
			return false
		}
		latency := measureDiskLatency(result.Rows[0][0])
		if latency > 0 {
			recordLatency(latency)
		}
		return latency > 0
	}
	switch half := len(sampled) / 2; {
	case half < minSampleSize:
	case isSlow(sampled[:half]) && isSlow(sampled[half:]):
		p.remainingSampleCount.Store(maxQuietSampleCount)
	case p.isActive():
		p.remainingSampleCount.Add(-1)
	}
}

// measureDiskLatency interprets the result of readPath.timedSQL. It returns 0 unless the lookups wait for the disk, and
// otherwise the lower quartile of the misses, which queues and preemption prolong least.
func measureDiskLatency(times []byte) time.Duration {
	const timeSize = 8
	var totalWait time.Duration
	var misses []time.Duration
	for offset := timeSize; offset < len(times); offset += timeSize {
		microseconds := binary.BigEndian.Uint64(times[offset:]) - binary.BigEndian.Uint64(times[offset-timeSize:])
		if duration := time.Duration(microseconds) * time.Microsecond; duration >= minMissDuration {
			misses, totalWait = append(misses, duration), totalWait+min(duration, maxMissDuration)
		}
	}
	if len(misses) < minMissCount || totalWait < minMeanWait*time.Duration(len(times)/timeSize) {
		return 0
	}
	slices.Sort(misses)
	return misses[len(misses)/4]
}

// sampleReadPaths returns whether a path is active. The caller must hold readPaths.nextSampleTime.
func (t *table) sampleReadPaths(
	ctx context.Context, conn *pgx.Conn, netChanges []netChange, recordLatency func(time.Duration),
) (isActive bool, err error) {
	state := &t.readPaths
	if state.paths.Load() == nil {
		paths, err := t.loadReadPaths(ctx, conn)
		if err != nil {
			return false, err
		}
		state.paths.Store(&paths)
	}
	var updateCount, hotCount int64
	// If an ANALYZE has found pages but hardly any rows, as during a first load, the planner takes any index for as good as
	// the right one. A lookup then scans a whole index, which a sample would take for a wait for the disk.
	var hasToastValues, appearsEmpty bool
	if err := conn.QueryRow(ctx, `
		SELECT pg_stat_get_tuples_updated(oid), pg_stat_get_tuples_hot_updated(oid), coalesce(pg_relation_size(reltoastrelid) > 0, false),
			reltuples >= 0 AND reltuples < relpages
		FROM pg_class WHERE oid = $1`, t.OID).Scan(&updateCount, &hotCount, &hasToastValues, &appearsEmpty); err != nil {
		return false, err
	}
	if newCount := updateCount - state.updateCount; newCount >= minUpdateCount || newCount < 0 {
		state.updatesAddEntries = (newCount-(hotCount-state.hotCount))*maxUpdatesPerEntry >= newCount
		state.updateCount, state.hotCount = updateCount, hotCount
	}
	for _, path := range *state.paths.Load() {
		if appearsEmpty || path.kind == pathUpdatedEntry && !state.updatesAddEntries || path.kind == pathStoredValues && !hasToastValues {
			path.remainingSampleCount.Store(0)
		} else {
			path.sample(ctx, conn.PgConn(), netChanges, recordLatency)
		}
		isActive = isActive || path.isActive()
	}
	return isActive, nil
}

// formatTimedQuery runs lookup, which aggregates rows of the table to a number, for each row of source.
func (t *table) formatTimedQuery(source, lookup string, parameterCount int) string {
	return tablesql.FormatOwnerQuery(t.Table, "SELECT pg_catalog.string_agg(pg_catalog.timestamptz_send(pg_catalog.clock_timestamp()), '') "+
		"FROM "+source+" WHERE ("+lookup+") IS NOT NULL", parameterCount, "bytea")
}

// formatLookup counts ctid, which only the heap has.
func (t *table) formatLookup(condition string) string {
	return "SELECT pg_catalog.count(stored.ctid) FROM ONLY " + t.Name.SQL() + " AS stored WHERE " + condition
}

func (t *table) listStoredRowPaths() []*readPath {
	keyCount, keyMatch := len(t.keyColumns), tablesql.FormatKeyMatch(t.keyColumns, 0)
	input := tablesql.FormatInputRows(keyCount)
	rows := &readPath{kind: pathStoredRow, timedSQL: t.formatTimedQuery(input, t.formatLookup(keyMatch), keyCount)}
	if key := t.keyColumns[0]; keyCount == 1 && !strings.HasSuffix(key.SQLType, "[]") {
		rows.bitmapSQL = tablesql.FormatOwnerQuery(t.Table, t.formatLookup(fmt.Sprintf("%s %s ANY (ARRAY(SELECT %s FROM %s))",
			formatStoredValue(key), tablesql.FormatOperator(key, "="), tablesql.FormatOperand(tablesql.FormatInputValue(0, key), key),
			input)), 1, "bigint")
	}
	// A whole-row value includes its TOAST values.
	valuesLookup := "SELECT pg_catalog.sum(pg_catalog.pg_column_size(stored.*)) FROM ONLY " + t.Name.SQL() + " AS stored WHERE " + keyMatch
	return []*readPath{rows, {kind: pathStoredValues, timedSQL: t.formatTimedQuery(input, "coalesce(("+valuesLookup+"), 0)", keyCount)}}
}

func (t *table) loadReadPaths(ctx context.Context, querier postgres.Querier) (paths []*readPath, err error) {
	if t.hasKey() {
		paths = t.listStoredRowPaths()
	}
	var isKey bool
	var inputNames []string
	var selectList, condition, predicate string
	rows, _ := querier.Query(ctx, indexPathsQuery, t.OID)
	_, err = pgx.ForEachRow(rows, []any{&isKey, &inputNames, &selectList, &condition, &predicate}, func() error {
		inputIndexes, newValues := t.selectInputColumns(inputNames)
		entries := fmt.Sprintf("(SELECT %s FROM (SELECT %s FROM %s OFFSET 0) AS candidate WHERE %s OFFSET 0) AS entry",
			selectList, newValues, tablesql.FormatInputRows(len(inputIndexes)), predicate)
		sql := t.formatTimedQuery(entries, t.formatLookup(condition+" AND "+predicate), len(inputIndexes))
		paths = append(paths, &readPath{kind: pathInsertedEntry, timedSQL: sql, inputIndexes: inputIndexes})
		if !isKey {
			paths = append(paths, &readPath{kind: pathUpdatedEntry, timedSQL: sql, inputIndexes: inputIndexes})
		}
		return nil
	})
	return paths, err
}

// selectInputColumns returns the indexes of the columns with names, and the select list that converts them from input rows.
func (t *table) selectInputColumns(names []string) (indexes []int, selectList string) {
	var columns []catalog.Column
	for index, column := range t.columns {
		if slices.Contains(names, column.Name) {
			indexes, columns = append(indexes, index), append(columns, column)
		}
	}
	return indexes, tablesql.Join(columns, ", ", func(index int, column catalog.Column) string {
		return tablesql.FormatInputValue(index, column) + " AS " + postgres.QuoteIdentifier(column.Name)
	})
}
