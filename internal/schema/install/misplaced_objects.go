package install

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"sync"

	"lagproof.dev/lagproof/internal/schema/control"
)

var (
	//go:embed misplaced_objects.sql
	misplacedObjectsSQL string
	// releasedFunctionNames has the functions of every release, so that an upgrade can drop the obsolete ones.
	//
	//go:embed released_functions.txt
	releasedFunctionNames string
)

// formatOwnObjectNames returns an array literal with the names of lagproof's functions, views and sequences.
var formatOwnObjectNames = sync.OnceValue(func() string {
	names := append(strings.Fields(releasedFunctionNames), "list_misplaced_objects")
	pattern := regexp.MustCompile(`\b(?:FUNCTION|PROCEDURE|VIEW|SEQUENCE) (?:IF NOT EXISTS )?lagproof\.(\w+)`)
	for _, match := range pattern.FindAllStringSubmatch(BuildDefinitionsSQL(control.StateCopying, 0), -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return "'{" + strings.Join(slices.Compact(names), ",") + "}'"
})

func insertOwnObjectNames(sql string) string {
	return strings.Replace(sql, "{{own_names}}", formatOwnObjectNames(), 1)
}

// BuildMisplacedObjectsQuery returns the query for the application's objects, other than tables, in schema lagproof.
func BuildMisplacedObjectsQuery() string { return insertOwnObjectNames(misplacedObjectsSQL) }

// buildMisplacedObjectsFunctionSQL stores misplacedObjectsSQL for the emergency SQL, which any release can have printed.
func buildMisplacedObjectsFunctionSQL() string {
	return `CREATE OR REPLACE FUNCTION lagproof.list_misplaced_objects()
RETURNS SETOF text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $function$
` + BuildMisplacedObjectsQuery() + "$function$;"
}
