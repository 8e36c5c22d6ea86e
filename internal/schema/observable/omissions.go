package observable

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// OmissionKind says why a verdict does not cover an object.
type OmissionKind string

// Omission kinds.
const (
	OmissionExcluded         OmissionKind = "excluded"
	OmissionUnloggedTable    OmissionKind = "unlogged_table"
	OmissionLargeObjects     OmissionKind = "large_objects"
	OmissionForeignTable     OmissionKind = "foreign_table"
	OmissionMaterializedView OmissionKind = "materialized_view"
	OmissionSequences        OmissionKind = "sequences"
	OmissionUncheckedIndex   OmissionKind = "unchecked_index"
	OmissionUnprovenRows     OmissionKind = "unproven_rows"
	// OmissionUnknown stands for the omissions that a copy's agent did not list.
	OmissionUnknown OmissionKind = "unknown"
)

var omissionDescriptions = map[OmissionKind]string{
	OmissionExcluded:         "schema.exclude",
	OmissionUnloggedTable:    "unlogged tables, which are copied outside the log and proved at a cutover",
	OmissionLargeObjects:     "large objects, which are copied outside the log and proved at a cutover",
	OmissionForeignTable:     "the rows of foreign tables",
	OmissionMaterializedView: "the rows of materialized views, which a cutover compares",
	OmissionSequences:        "the values of sequences, which a cutover copies",
	OmissionUncheckedIndex:   "indexes without a current check",
	OmissionUnprovenRows:     "quarantined rows that were replaced without proof of a write",
	OmissionUnknown:          "possibly more, which could not be listed",
}

// maxDescribedNameCount is the number of names in a line of DescribeOmissions.
const maxDescribedNameCount = 5

// Omission is something that a verdict does not cover.
type Omission struct {
	Kind  OmissionKind `json:"kind"`
	Shard string       `json:"shard,omitempty"`
	// Site is empty if the omission concerns every copy.
	Site string `json:"site,omitempty"`
	// Name is empty if the objects are not listed one by one.
	Name string `json:"name,omitempty"`
}

// Description returns the kind in words.
func (k OmissionKind) Description() string { return omissionDescriptions[k] }

const omissionsSQL = `
	SELECT CASE relkind WHEN 'r' THEN 'unlogged_table' WHEN 'f' THEN 'foreign_table' ELSE 'materialized_view' END,
		nspname::text, relname::text
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE (relkind IN ('f', 'm') OR relkind = 'r' AND relpersistence = 'u') AND ` + catalog.UserSchemaCondition + `
	UNION ALL
	SELECT 'large_objects', 'pg_catalog', 'pg_largeobject' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
	UNION ALL
	SELECT 'sequences', '', '' WHERE EXISTS (
		SELECT FROM pg_sequence JOIN pg_class ON pg_class.oid = seqrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE ` + catalog.UserSchemaCondition + `)
	ORDER BY 1 DESC, 2, 3`

// ListOmissions returns the data of a primary that no verdict covers. exclusions is schema.exclude.
func ListOmissions(ctx context.Context, querier postgres.Querier, exclusions []string) (omissions []Omission, _ error) {
	exclusions, err := catalog.LoadExclusions(ctx, querier, exclusions)
	if err != nil {
		return nil, err
	}
	var kind OmissionKind
	var name change.TableName
	rows, _ := querier.Query(ctx, omissionsSQL)
	_, err = pgx.ForEachRow(rows, []any{&kind, &name.Schema, &name.Table}, func() error {
		switch {
		case catalog.IsExcluded(exclusions, name):
		case kind == OmissionLargeObjects || kind == OmissionSequences:
			omissions = append(omissions, Omission{Kind: kind})
		default:
			omissions = append(omissions, Omission{Kind: kind, Name: strings.ToValidUTF8(name.String(), "?")})
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the data that no verdict covers: %w", err)
	}
	for _, excludedName := range exclusions {
		omissions = append(omissions, Omission{Kind: OmissionExcluded, Name: excludedName})
	}
	return omissions, nil
}

// DescribeOmissions returns one line for each kind, with its sites and its first names.
func DescribeOmissions(omissions []Omission) (lines []string) {
	var kinds []OmissionKind
	sites, names := map[OmissionKind][]string{}, map[OmissionKind][]string{}
	for _, omission := range omissions {
		if !slices.Contains(kinds, omission.Kind) {
			kinds = append(kinds, omission.Kind)
		}
		sites[omission.Kind] = append(sites[omission.Kind], omission.Site)
		names[omission.Kind] = append(names[omission.Kind], omission.Name)
	}
	for _, kind := range kinds {
		lines = append(lines, kind.Description()+formatNames(" at ", sites[kind])+formatNames(": ", names[kind]))
	}
	return lines
}

// formatNames returns prefix and the first distinct names, or "" if there is none.
func formatNames(prefix string, names []string) string {
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
	if omittedCount := len(names) - maxDescribedNameCount; omittedCount > 0 {
		return fmt.Sprintf("%s%s and %d more", prefix, strings.Join(names[:maxDescribedNameCount], ", "), omittedCount)
	} else if len(names) == 0 {
		return ""
	}
	return prefix + strings.Join(names, ", ")
}
