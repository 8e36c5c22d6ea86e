package uninstall

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/install"
)

//go:embed dependent_objects.sql
var dependentObjectsSQL string

// listApplicationObjects describes the application's objects that would be dropped with schema lagproof.
func listApplicationObjects(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	rows, _ := connection.Query(ctx, "("+dependentObjectsSQL+") UNION ALL "+install.BuildMisplacedObjectsQuery())
	objects, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("list the objects that depend on schema lagproof: %w", err)
	}
	names, err := install.ListMisplacedTables(ctx, connection)
	for _, name := range names {
		objects = append(objects, "table "+name)
	}
	slices.Sort(objects)
	return objects, err
}

func refuseApplicationObjects(objects []string) error {
	if len(objects) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.CodeRefused, "dropping schema lagproof would drop %s, which lagproof did not create; "+
		"copy each table in that schema to another and drop it, redefine or drop each other object (on a fenced copy, "+
		"under SET lagproof.bypass_fence = on), and run uninstall again", strings.Join(objects, ", "))
}
