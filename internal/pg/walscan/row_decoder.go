package walscan

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const attributesSQL = `
	SELECT attname, attlen, CASE attalign WHEN 'c' THEN 1 WHEN 's' THEN 2 WHEN 'i' THEN 4 ELSE 8 END, NOT attisdropped AND attgenerated = '',
		coalesce(base_oid, 0), (SELECT jsonb_object_agg(oid, enumlabel) FROM pg_enum WHERE enumtypid = base_oid)
	FROM pg_attribute LEFT JOIN LATERAL (
		WITH RECURSIVE ancestor AS (
			SELECT oid, typbasetype FROM pg_type WHERE oid = atttypid
			UNION ALL SELECT base.oid, base.typbasetype FROM ancestor JOIN pg_type AS base ON base.oid = ancestor.typbasetype)
		SELECT oid FROM ancestor WHERE typbasetype = 0) AS base (base_oid) ON true
	WHERE attrelid = $1 AND attnum > 0 ORDER BY attnum`

// attribute is a column of a table, or a dropped one.
type attribute struct {
	name       string
	layout     storage
	isStreamed bool
	// typeOID is that of the base type. labels has those of an enum.
	typeOID uint32
	labels  map[uint32]string
	// missingValue is its text in the rows that are older than it, or nil for NULL.
	missingValue []byte
}

// DecodeRemovedRows returns n.Removed as pgoutput sends the old tuples of deletes, without generated columns. querier must
// show the table with oid as it was in the gap.
func (n *NetWrites) DecodeRemovedRows(ctx context.Context, querier postgres.Querier, oid uint32) ([]change.Tuple, error) {
	if n.Removed.RemovedCount == 0 {
		return nil, nil
	} else if int64(len(n.Removed.OldKeys)) != n.Removed.RemovedCount {
		return nil, fmt.Errorf("the WAL has no replica identity for them, or over %d MiB", maxOldKeyBytes>>20)
	}
	attributes, err := loadAttributes(ctx, querier, oid)
	if err != nil {
		return nil, err
	}
	rows := make([]change.Tuple, len(n.Removed.OldKeys))
	for index, tuple := range n.Removed.OldKeys {
		values, err := decodeRow(attributes, tuple)
		if err != nil {
			return nil, err
		} else if n.Removed.needsConversion(values) {
			return nil, errors.New("a value is neither ASCII nor UTF-8")
		}
		rows[index] = change.AppendTuple(nil, values...)
	}
	return rows, nil
}

func loadAttributes(ctx context.Context, querier postgres.Querier, oid uint32) ([]attribute, error) {
	rows, _ := querier.Query(ctx, attributesSQL, oid)
	attributes, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (a attribute, err error) {
		err = row.Scan(&a.name, &a.layout.length, &a.layout.alignment, &a.isStreamed, &a.typeOID, &a.labels)
		return a, err
	})
	if err != nil {
		return nil, err
	}
	missingValues, err := catalog.LoadMissingValues(ctx, querier, []uint32{oid})
	for index, value := range missingValues[oid] {
		attributes[index].missingValue = value
	}
	return attributes, err
}

func decodeRow(attributes []attribute, tuple []byte) (values []change.Value, err error) {
	reader := newValueReader(tuple)
	for index, column := range attributes {
		var text []byte
		if index >= reader.attributeCount {
			text = column.missingValue
		} else if !reader.isNull(index) {
			if text, err = column.readText(reader); err != nil {
				return nil, err
			}
		}
		if column.isStreamed && text == nil {
			values = append(values, change.Value{Kind: change.ValueNull})
		} else if column.isStreamed {
			values = append(values, change.Value{Kind: change.ValueText, Data: text})
		}
	}
	if !reader.isExhausted() {
		return nil, errors.New("a row does not have the table's columns")
	}
	return values, nil
}

func (a attribute) readText(reader *valueReader) (text []byte, err error) {
	value, isPlain := reader.readValue(a.layout)
	var isValid bool
	if a.labels != nil {
		var label string
		label, isValid = a.labels[binary.LittleEndian.Uint32(value)]
		text = append([]byte{}, label...)
	} else if isPlain {
		text, isValid = convertValue(a.typeOID, value)
	}
	if a.isStreamed && !isValid {
		return nil, fmt.Errorf("the value of column %q is compressed, or of a type that only the server can print", a.name)
	}
	return text, nil
}

// DecodeMarkerKind returns the kind in a logged tuple of lagproof.marker.
func DecodeMarkerKind(tuple []byte) change.MarkerKind {
	reader := newValueReader(tuple)
	reader.readValue(storedTypes[pgtype.TextOID]) // token
	kind, _ := reader.readValue(storedTypes[pgtype.TextOID])
	return change.MarkerKind(kind)
}
