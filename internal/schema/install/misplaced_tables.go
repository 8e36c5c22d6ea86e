package install

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/schema/migrations"
)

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

// FormatOwnTableNames returns the result of listOwnTableNames as an array literal of several lines.
func FormatOwnTableNames() string {
	var lines []string
	for names := range slices.Chunk(listOwnTableNames(), 7) {
		lines = append(lines, strings.Join(names, ", "))
	}
	return "'{\n    " + strings.Join(lines, ",\n    ") + "}'"
}

// ListMisplacedTables returns the application's tables in schema lagproof. The event triggers refuse to create one, but
// a copy can lack them.
func ListMisplacedTables(ctx context.Context, connection *pgx.Conn) ([]string, error) {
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
