// Package migrations creates and changes the relations of schema lagproof.
//
// Each file sql/NNNN_topic.sql runs once on each copy, in the order of the names, and before the functions of
// the schema are defined. NNNN is the schema version that introduces it; several files can share a version.
// A released file never changes.
package migrations

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

//go:embed sql/*.sql
var files embed.FS

const bootstrapSQL = `CREATE SCHEMA IF NOT EXISTS lagproof;
GRANT USAGE ON SCHEMA lagproof TO PUBLIC;
CREATE TABLE IF NOT EXISTS lagproof.migration (name text PRIMARY KEY, applied_at timestamptz NOT NULL DEFAULT now());
`

const migrationTemplate = `
DO $migration$ BEGIN
INSERT INTO lagproof.migration (name) VALUES ('%s') ON CONFLICT DO NOTHING;
IF FOUND THEN EXECUTE $migration_script$
%s$migration_script$; END IF;
END $migration$;
`

// ListNames returns the names of this release's migrations, in order.
func ListNames() []string {
	// Reading an embedded file system cannot fail.
	entries, _ := fs.ReadDir(files, "sql")
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = strings.TrimSuffix(entry.Name(), ".sql")
	}
	return names
}

// BuildSQL returns the script that runs the migrations that a database lacks.
func BuildSQL() string {
	var script strings.Builder
	script.WriteString(bootstrapSQL)
	for _, name := range ListNames() {
		content, _ := files.ReadFile("sql/" + name + ".sql")
		fmt.Fprintf(&script, migrationTemplate, name, content)
	}
	return script.String()
}

// BuildRecordSQL returns the statements that store Installation.DefinitionsDigest.
func BuildRecordSQL(definitionsDigest string) string {
	return "DELETE FROM lagproof.definitions;\nINSERT INTO lagproof.definitions VALUES (" +
		postgres.QuoteLiteral(definitionsDigest) + ");\n"
}

// Installation describes schema lagproof in one database. It is empty if the schema is not installed.
type Installation struct {
	// Names are the applied migrations, in order.
	Names []string
	// DefinitionsDigest identifies the text of the installed functions and event triggers.
	DefinitionsDigest string
}

// Load reads the installation of the connection's database.
func Load(ctx context.Context, connection *pgconn.PgConn) (Installation, error) {
	results, err := connection.Exec(ctx,
		"SELECT FROM unnest('{lagproof.format,lagproof.definitions}'::text[]) AS name "+
			"WHERE to_regclass(name) IS NOT NULL").ReadAll()
	if err != nil {
		return Installation{}, fmt.Errorf("look for schema lagproof: %w", err)
	}
	if tableCount := len(results[0].Rows); tableCount < 2 {
		// The first release has only lagproof.format.
		return Installation{Names: ListNames()[:tableCount]}, nil
	}
	results, err = connection.Exec(
		ctx, `SELECT name, (SELECT digest FROM lagproof.definitions) FROM lagproof.migration ORDER BY name COLLATE "C"`,
	).ReadAll()
	if err != nil {
		return Installation{}, fmt.Errorf("read lagproof.migration: %w", err)
	}
	var installation Installation
	for _, row := range results[0].Rows {
		installation.Names = append(installation.Names, string(row[0]))
		installation.DefinitionsDigest = string(row[1])
	}
	return installation, nil
}

// GetVersion returns the number of the last applied migration, or 0 if there is none.
func (i Installation) GetVersion() int {
	if len(i.Names) == 0 {
		return 0
	}
	number, _, _ := strings.Cut(i.Names[len(i.Names)-1], "_")
	version, _ := strconv.Atoi(number)
	return version
}

// NeedsUpgrade reports whether the schema is installed, has other definitions than definitionsDigest, and has no
// migration of a later release.
func (i Installation) NeedsUpgrade(definitionsDigest string) bool {
	knownNames := ListNames()
	isNewer := slices.ContainsFunc(i.Names, func(name string) bool { return !slices.Contains(knownNames, name) })
	return len(i.Names) > 0 && !isNewer && i.DefinitionsDigest != definitionsDigest
}
