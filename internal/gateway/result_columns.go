package gateway

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
)

// resultColumn is what a RowDescription shows of the properties that must not change in a prepared statement's result.
type resultColumn struct {
	name         string
	typeID       uint32
	typeModifier int32
}

func decodeResultColumns(body []byte) (columns []resultColumn) {
	var description pgproto3.RowDescription
	if description.Decode(body) != nil {
		return nil
	}
	for _, field := range description.Fields {
		columns = append(columns, resultColumn{string(field.Name), field.DataTypeOID, field.TypeModifier})
	}
	return columns
}

// hasSameColumns reports whether a result of source is known to have the columns of a result of target.
func hasSameColumns(ctx context.Context, sourceColumns, targetColumns []resultColumn, source, target *route) bool {
	typeIDs := make([]uint32, len(sourceColumns))
	for index, column := range sourceColumns {
		typeIDs[index] = column.typeID
	}
	typeIDs, err := translateTypeIDs(ctx, typeIDs, source, target)
	expected := slices.Clone(sourceColumns)
	for index, id := range typeIDs {
		expected[index].typeID = id
	}
	return err == nil && slices.Equal(expected, targetColumns)
}
