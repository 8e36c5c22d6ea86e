package gateway

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
)

func decodeResultColumns(body []byte) (columns []protocol.ResultColumn) {
	var description pgproto3.RowDescription
	if description.Decode(body) != nil {
		return nil
	}
	for _, field := range description.Fields {
		columns = append(columns, protocol.ResultColumn{Name: string(field.Name), TypeID: field.DataTypeOID, TypeModifier: field.TypeModifier})
	}
	return columns
}

// hasSameColumns reports whether a result of source is known to have the columns of a result of target.
func hasSameColumns(ctx context.Context, sourceColumns, targetColumns []protocol.ResultColumn, source, target *route) bool {
	typeIDs := make([]uint32, len(sourceColumns))
	for index, column := range sourceColumns {
		typeIDs[index] = column.TypeID
	}
	typeIDs, err := translateTypeIDs(ctx, typeIDs, source, target)
	expected := slices.Clone(sourceColumns)
	for index, id := range typeIDs {
		expected[index].TypeID = id
	}
	return err == nil && slices.Equal(expected, targetColumns)
}
