package schema

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/migrations"
)

// listOwnTableNames returns the names in schema lagproof that the migrations use, and those of the tables that package
// control and the initial copy create.
var listOwnTableNames = sync.OnceValue(func() []string {
	names := []string{"identity", "copy_state", "copy_chunk", "copy_queue"}
	for _, match := range regexp.MustCompile(`\blagproof\.(\w+)`).FindAllStringSubmatch(migrations.BuildSQL(), -1) {
		names = append(names, match[1])
	}
	return names
})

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

func refuseMisplacedTables(ctx context.Context, connection *pgx.Conn) error {
	names, err := listMisplacedTables(ctx, connection)
	if err != nil || len(names) == 0 {
		return err
	}
	return rpc.Errorf(rpc.CodeRefused, "dropping schema lagproof would drop %s, which lagproof did not create; "+
		"use ALTER TABLE ... SET SCHEMA or DROP TABLE, and run uninstall again", strings.Join(names, ", "))
}
