package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// selectableTablesSQL returns each table that stores rows, with its extension and the partitioned tables above it.
const selectableTablesSQL = `
	SELECT nspname, relname,
		coalesce((SELECT extname FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid
			WHERE classid = pg_class.tableoid AND objid = pg_class.oid AND deptype = 'e'), ''),
		ARRAY(SELECT (pg_identify_object_as_address(pg_class.tableoid, relid, 0)).object_names
			FROM pg_partition_ancestors(pg_class.oid) WHERE relid <> pg_class.oid)
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE relkind IN ('r', 'f') AND ` + UserSchemaCondition

// Selection is schema.exclude and schema.include. An entry is SCHEMA.TABLE, which covers its partitions, SCHEMA.* or
// extension:NAME.
type Selection struct {
	Exclude []string `json:"exclude"`
	Include []string `json:"include"`
}

// Resolve returns the sorted names of the existing tables that s leaves out, and the entries that match no table.
func (s Selection) Resolve(ctx context.Context, querier postgres.Querier) (exclusions, unmatched []string, err error) {
	if len(s.Exclude)+len(s.Include) == 0 {
		return nil, nil, nil
	}
	isMatched := map[string]bool{LargeObjectTable.String(): true}
	if slices.Contains(s.Exclude, LargeObjectTable.String()) {
		exclusions = []string{LargeObjectTable.String()}
	}
	var name change.TableName
	var extension string
	var ancestors [][]string
	rows, _ := querier.Query(ctx, selectableTablesSQL)
	_, err = pgx.ForEachRow(rows, []any{&name.Schema, &name.Table, &extension, &ancestors}, func() error {
		schemaPrefix := strings.TrimSuffix(change.TableName{Schema: name.Schema, Table: "t"}.String(), "t")
		entries := []string{name.String(), schemaPrefix + "*"}
		if extension != "" {
			entries = append(entries, "extension:"+extension)
		}
		for _, ancestor := range ancestors {
			entries = append(entries, change.TableName{Schema: ancestor[0], Table: ancestor[1]}.String())
		}
		var isExcluded, isIncluded bool
		for _, entry := range entries {
			isMatched[entry] = true
			isExcluded, isIncluded = isExcluded || slices.Contains(s.Exclude, entry), isIncluded || slices.Contains(s.Include, entry)
		}
		if isExcluded || len(s.Include) > 0 && !isIncluded {
			exclusions = append(exclusions, name.String())
		}
		return nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("resolve schema.exclude and schema.include: %w", err)
	}
	slices.Sort(exclusions)
	return exclusions, slices.DeleteFunc(slices.Concat(s.Exclude, s.Include), func(entry string) bool { return isMatched[entry] }), nil
}

// LoadExclusions returns the sorted names of the tables that the database leaves out. s counts only until lagproof is
// installed there. From then on the list is part of the copy, and changes through the log.
func (s Selection) LoadExclusions(ctx context.Context, querier postgres.Querier) (exclusions []string, err error) {
	var isInstalled bool
	err = querier.QueryRow(ctx, "SELECT to_regclass('lagproof.excluded_table') IS NOT NULL").Scan(&isInstalled)
	if err == nil && !isInstalled {
		exclusions, _, err = s.Resolve(ctx, querier)
		return exclusions, err
	} else if err == nil {
		err = querier.QueryRow(ctx, "SELECT array_agg(qualified_name) FROM lagproof.excluded_table").Scan(&exclusions)
	}
	if err != nil {
		return nil, fmt.Errorf("read lagproof.excluded_table: %w", err)
	}
	slices.Sort(exclusions)
	return exclusions, nil
}

// LoadExclusions is Selection.LoadExclusions for the entries of schema.exclude.
func LoadExclusions(ctx context.Context, querier postgres.Querier, entries []string) ([]string, error) {
	return Selection{Exclude: entries}.LoadExclusions(ctx, querier)
}

// RemoveExcluded deletes the items whose table LoadExclusions returns.
func RemoveExcluded[Item any](
	ctx context.Context, querier postgres.Querier, entries []string, items []Item, getName func(Item) change.TableName,
) ([]Item, error) {
	exclusions, err := LoadExclusions(ctx, querier, entries)
	if err != nil || len(exclusions) == 0 {
		return items, err
	}
	return slices.DeleteFunc(items, func(item Item) bool {
		_, isExcluded := slices.BinarySearch(exclusions, getName(item).String())
		return isExcluded
	}), nil
}
