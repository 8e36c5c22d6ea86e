package apply

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
)

// createNamedRolesSQL takes regrole values, and arrays of them. A value that names no role is a number or "-".
const createNamedRolesSQL = `
	SELECT lagproof.create_missing_role((parse_ident(name))[1])
	FROM (SELECT unnest($1::text[]) UNION SELECT unnest(names::text[]) FROM unnest($2::text[]) AS names) AS named (name)
	WHERE name !~ '^(\d+|-)$'`

// createNamedRoles creates the missing roles that the regrole values of changes name. Role synchronization never sees a
// role that the primary has dropped again.
func (s *session) createNamedRoles(ctx context.Context, changes []rowChange) error {
	textsByType := map[string][]string{}
	for _, next := range changes {
		var values []change.Value
		for index, column := range next.table.columns {
			if next.row == nil || column.SQLType != "regrole" && column.SQLType != "regrole[]" {
				continue
			}
			if values == nil {
				values = next.row.AppendValues(nil)
			}
			if values[index].Kind == change.ValueText {
				textsByType[column.SQLType] = append(textsByType[column.SQLType], string(values[index].Data))
			}
		}
	}
	if len(textsByType) == 0 {
		return nil
	}
	if _, err := s.conn.Exec(ctx, createNamedRolesSQL, textsByType["regrole"], textsByType["regrole[]"]); err != nil {
		return fmt.Errorf("create the roles that regrole values name: %w", err)
	}
	return nil
}
