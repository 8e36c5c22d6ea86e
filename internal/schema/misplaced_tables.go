package schema

import (
	"context"
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/migrations"
)

//go:embed dependent_objects.sql
var dependentObjectsSQL string

// listOwnTableNames returns the names of the tables that the migrations, package control and the initial copy create.
var listOwnTableNames = sync.OnceValue(func() []string {
	names := []string{"identity", "copy_state", "copy_chunk", "copy_missing", "copy_queue"}
	pattern := regexp.MustCompile(`\bTABLE (?:IF NOT EXISTS )?lagproof\.(\w+)`)
	for _, match := range pattern.FindAllStringSubmatch(migrations.BuildSQL(), -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
})

// formatOwnTableNames returns the result of listOwnTableNames as an array literal of several lines.
func formatOwnTableNames() string {
	var lines []string
	for names := range slices.Chunk(listOwnTableNames(), 7) {
		lines = append(lines, strings.Join(names, ", "))
	}
	return "'{\n    " + strings.Join(lines, ",\n    ") + "}'"
}

// listMisplacedTables returns the application's tables in schema lagproof. The event triggers refuse to create one, but
// a copy can lack them.
func listMisplacedTables(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	rows, _ := connection.Query(ctx, `
		SELECT oid::regclass::text FROM pg_class
		WHERE relnamespace = 'lagproof'::regnamespace AND relkind IN ('r', 'p') AND relname <> ALL ($1::name[]) ORDER BY 1`,
		listOwnTableNames())
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("list the tables of schema lagproof: %w", err)
	}
	return names, nil
}

func describeMisplacedTables(ctx context.Context, connection *pgx.Conn) (blockers []string, err error) {
	names, err := listMisplacedTables(ctx, connection)
	for _, name := range names {
		blockers = append(blockers, "table "+name+" is not replicated, because it is in schema lagproof; "+
			"copy it to another schema on the primary if you need its rows, and drop it")
	}
	return blockers, err
}

// listApplicationObjects describes the application's objects that would be dropped with schema lagproof.
func listApplicationObjects(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	rows, _ := connection.Query(ctx, "("+dependentObjectsSQL+") UNION ALL "+insertOwnObjectNames(misplacedObjectsSQL))
	objects, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, fmt.Errorf("list the objects that depend on schema lagproof: %w", err)
	}
	names, err := listMisplacedTables(ctx, connection)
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
