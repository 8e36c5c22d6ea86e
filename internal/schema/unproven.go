package schema

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/control"
)

const maxNamedUnprovenTables = 5

// findUnprovenRows returns the condition, if any, for the rows that this copy has replaced without proof of a write. It
// blocks a cutover to any site, and an acceptance does not cover later rows.
func (s *Service) findUnprovenRows(ctx context.Context, connection *pgx.Conn) []readiness.Condition {
	tables, err := control.ListUnprovenTables(ctx, connection)
	if err != nil {
		return []readiness.Condition{{Kind: readiness.KindQuarantine, Message: err.Error()}}
	} else if len(tables) == 0 {
		return nil
	}
	var names []string
	var rowCount, latestTime int64
	for _, table := range tables {
		names = append(names, table.Name.String())
		rowCount, latestTime = rowCount+table.RowCount, max(latestTime, table.LatestAt.UnixMicro())
	}
	if len(names) > maxNamedUnprovenTables {
		names = append(names[:maxNamedUnprovenTables], fmt.Sprintf("and %d more tables", len(names)-maxNamedUnprovenTables))
	}
	condition := readiness.Condition{
		Kind: readiness.KindQuarantine, Name: readiness.FormatName(readiness.KindQuarantine, "unproven"),
		Message: fmt.Sprintf("%d rows of %s were replaced without proof that the application wrote them",
			rowCount, strings.Join(names, ", ")),
		Remedy: "review them with lagproof quarantine export --unproven and restore any that the primary has lost",
	}
	return []readiness.Condition{condition.WithValues(s.environment.Node.Name, fmt.Sprint(latestTime))}
}
