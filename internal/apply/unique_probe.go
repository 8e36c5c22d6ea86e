package apply

import (
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/tablesql"
)

const fingerprintSize = 8

//go:embed unique_probe.sql
var uniqueProbeTemplate string

var uniqueProbeQuery = expandGeneratedValue(uniqueProbeTemplate)

// uniqueProbe holds the two queries that return the fingerprints of many rows of one table, as one bytea.
type uniqueProbe struct {
	target     *table
	indexCount int
	// keySQL takes the keys of stored rows, and rowSQL the columns inputIndexes of new rows.
	keySQL, rowSQL string
	inputIndexes   []int
	// singleKeySQL is the statement.singleRowSQL of keySQL. rowSQL needs none: it does not name the table, so tables
	// with equal indexes share its plan.
	singleKeySQL string
	// hasOverlaps is set once a row has conflicted with a different entry of an exclusion constraint. From then on, all
	// rows that agree in the constraint's equality columns are ordered, which are all rows if it has no such column.
	hasOverlaps atomic.Bool
}

// recordConflict sets uniqueProbe.hasOverlaps for the table of the statement that failed with conflict.
func recordConflict(conflict error) {
	if failed, isFound := errors.AsType[*statementError](conflict); isFound && failed.statement.table.probe != nil {
		failed.statement.table.probe.hasOverlaps.Store(true)
	}
}

// isProbeFailure reports whether the server cannot evaluate a probe. The writes do not need one: without fingerprints
// they can only cause a violation, after which they run in log order.
func isProbeFailure(err error) bool {
	failed, isFound := errors.AsType[*statementError](err)
	code := postgres.GetSQLState(err)
	return isFound && failed.statement.readResult != nil && (pgerrcode.IsSyntaxErrororAccessRuleViolation(code) ||
		pgerrcode.IsFeatureNotSupported(code) || pgerrcode.IsProgramLimitExceeded(code) ||
		pgerrcode.IsCardinalityViolation(code))
}

// loadUniqueProbes sets table.probe for each of tables that has a key and another index that can refuse a row.
func loadUniqueProbes(ctx context.Context, querier postgres.Querier, tables []*table) error {
	var tableOIDs []uint32
	var indexNames []string
	tableByOID := map[uint32]*table{}
	for _, target := range tables {
		for _, index := range target.UniqueIndexes {
			if target.hasKey() {
				tableOIDs, indexNames, tableByOID[target.OID] =
					append(tableOIDs, target.OID), append(indexNames, index.Name), target
			}
		}
	}
	if len(tableOIDs) == 0 {
		return nil
	}
	var tableOID uint32
	var expressions, inputNames []string
	var generatedColumns string
	rows, _ := querier.Query(ctx, uniqueProbeQuery, dialect.Adapter, tableOIDs, indexNames)
	_, err := pgx.ForEachRow(rows, []any{&tableOID, &expressions, &inputNames, &generatedColumns}, func() error {
		tableByOID[tableOID].probe = newUniqueProbe(tableByOID[tableOID], expressions, inputNames, generatedColumns)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read the definitions of unique indexes: %w", err)
	}
	return nil
}

func newUniqueProbe(target *table, expressions, inputNames []string, generatedColumns string) *uniqueProbe {
	probe := &uniqueProbe{target: target, indexCount: len(expressions)}
	var newValues string
	probe.inputIndexes, newValues = target.selectInputColumns(inputNames)
	fingerprints := tablesql.Join(expressions, " OPERATOR(pg_catalog.||) ", func(_ int, expression string) string {
		return "pg_catalog.int8send(" + expression + ")"
	})
	// The aggregate receives the rows in the order of the input, because nothing between them sorts.
	formatQuery := func(value, source string, parameterCount int) string {
		query := fmt.Sprintf("SELECT pg_catalog.string_agg(%s, '') FROM %s", value, source)
		return tablesql.FormatOwnerQuery(target.Table, query, parameterCount, "bytea")
	}
	probe.keySQL = formatQuery(
		fmt.Sprintf(`coalesce((SELECT %s FROM ONLY %s AS stored WHERE %s LIMIT 1), '\x%0*d')`,
			fingerprints, target.Name.SQL(), tablesql.FormatKeyMatch(target.keyColumns, 0),
			2*fingerprintSize*len(expressions), 0),
		tablesql.FormatInputRows(len(target.keyColumns)), len(target.keyColumns))
	if !target.HasUserCode {
		probe.singleKeySQL = fmt.Sprintf("SELECT %s FROM ONLY %s AS stored WHERE %s",
			fingerprints, target.Name.SQL(), tablesql.FormatParameterKeyMatch(target.keyColumns))
	}
	probe.rowSQL = formatQuery(fingerprints,
		fmt.Sprintf("(SELECT * %s FROM (SELECT %s FROM %s OFFSET 0) AS new_row) AS candidate",
			generatedColumns, newValues, tablesql.FormatInputRows(len(probe.inputIndexes))), len(probe.inputIndexes))
	return probe
}

// probeRequest collects the input of one of the queries, and where each row's fingerprints belong.
type probeRequest struct {
	probe             *uniqueProbe
	sql, singleRowSQL string
	input             tablesql.InputRows
	destinations      [][]fingerprint

	values, selectedValues []change.Value
}

func (p *uniqueProbe) newKeyProbe() *probeRequest {
	return &probeRequest{probe: p, sql: p.keySQL, singleRowSQL: p.singleKeySQL}
}

func (p *uniqueProbe) newRowProbe() *probeRequest { return &probeRequest{probe: p, sql: p.rowSQL} }

func (r *probeRequest) addKey(key string, destination []fingerprint) {
	r.values = appendKeyValues(r.values[:0], key)
	r.input.AppendRow(r.values...)
	r.destinations = append(r.destinations, destination)
}

// addRow returns false, and adds nothing, if an index reads an unchanged TOAST value of row.
func (r *probeRequest) addRow(row change.Tuple, destination []fingerprint) bool {
	r.values = row.AppendValues(r.values[:0])
	r.selectedValues = appendSelectedValues(r.selectedValues[:0], r.values, r.probe.inputIndexes)
	if slices.ContainsFunc(r.selectedValues, func(value change.Value) bool {
		return value.Kind == change.ValueUnchanged
	}) {
		return false
	}
	r.input.AppendRow(r.selectedValues...)
	r.destinations = append(r.destinations, destination)
	return true
}

func (r *probeRequest) appendStatement(statements []*statement) []*statement {
	if len(r.destinations) == 0 {
		return statements
	}
	return append(statements, &statement{
		table: r.probe.target, sql: r.sql, singleRowSQL: r.singleRowSQL, parameters: r.input.GetParameters(),
		readResult: r.readResult,
	})
}

func (r *probeRequest) readResult(firstRowIndex int, result []byte) {
	rowCount := min(len(result)/(r.probe.indexCount*fingerprintSize), len(r.destinations)-firstRowIndex)
	hasOverlaps := r.probe.hasOverlaps.Load()
	for _, destination := range r.destinations[firstRowIndex : firstRowIndex+rowCount] {
		for index := range destination {
			destination[index], result = fingerprint(binary.BigEndian.Uint64(result)), result[fingerprintSize:]
			if !hasOverlaps {
				destination[index] = destination[index].spread()
			}
		}
	}
}
