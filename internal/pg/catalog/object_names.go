package catalog

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// NameHash identifies an object name, ignoring case. Several names can have the same hash.
type NameHash uint16

// AnyNameHash stands for the name of every object. HashName never returns it.
const AnyNameHash NameHash = 0

const nameHashCount = 1<<14 - 1

// HashName returns the hash of an unqualified, unquoted name.
func HashName(name string) NameHash {
	return NameHash(1 + crc32.ChecksumIEEE([]byte(strings.ToLower(name)))%nameHashCount)
}

// RenameCounts counts the captured statements that renamed or moved an object, by the hash of its former name. It is a
// list of "hash:count", separated by spaces, that always includes AnyNameHash.
type RenameCounts string

// NoRenames is the RenameCounts of a history without a rename.
const NoRenames RenameCounts = "0:0"

// ListChangedHashes returns the hashes whose count differs in other, possibly twice.
func (c RenameCounts) ListChangedHashes(other RenameCounts) (hashes []NameHash) {
	if c == other {
		return nil
	}
	isInBoth := map[string]bool{}
	for entry := range strings.FieldsSeq(string(c + " " + other)) {
		_, isInBoth[entry] = isInBoth[entry]
	}
	for entry, isUnchanged := range isInBoth {
		if !isUnchanged {
			hash := AnyNameHash
			_, _ = fmt.Sscanf(entry, "%d:", &hash)
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// renamesSQL returns the number of statements for each former name. The name is empty unless the statement is a plain
// rename of an object whose name is one ASCII word. SET SCHEMA also moves objects that it does not mention. An index
// takes the name of its constraint.
const renamesSQL = `
	WITH altering AS (
		SELECT payload ->> 'statement' AS statement FROM lagproof.ddl_history
		WHERE payload ->> 'tag' ~ '^ALTER (?!TRIGGER|POLICY|RULE|STATISTICS|EVENT|PUBLICATION|SERVER)'
	)
	SELECT coalesce(name, ''), count(*) FROM (
		SELECT substring(statement FROM '(?i)^\s*ALTER\s[a-z\s]*\s(?:"?\w+"?\.)?"?([a-z0-9_]{1,63})"?'
			'\s*(?:\([^()]*\))?\s+RENAME\s+TO\s+"?\w+"?[\s;]*$')
		FROM altering WHERE statement ~* '\m(RENAME\s+TO|SET\s+SCHEMA)\M'
		UNION ALL
		SELECT btrim(captures[1], '"')
		FROM altering, regexp_matches(statement, '\m(?:RENAME\s+CONSTRAINT|(?:KEY|UNIQUE)\s+USING\s+INDEX)\M'
			'(?:\s+([a-z0-9_]{1,63}|"[a-z0-9_]{1,63}")(?=[\s,;]|$))?', 'gi') AS captures
	) AS former (name)
	GROUP BY 1`

// countRenames reads lagproof.ddl_history, if it exists.
func countRenames(ctx context.Context, querier postgres.Querier) (RenameCounts, error) {
	counts := map[NameHash]int64{AnyNameHash: 0}
	var isInstalled bool
	err := querier.QueryRow(ctx, "SELECT to_regclass('lagproof.ddl_history') IS NOT NULL").Scan(&isInstalled)
	if err == nil && isInstalled {
		var name string
		var count int64
		rows, _ := querier.Query(ctx, renamesSQL)
		_, err = pgx.ForEachRow(rows, []any{&name, &count}, func() error {
			hash := AnyNameHash
			if name != "" {
				hash = HashName(name)
			}
			counts[hash] += count
			return nil
		})
	}
	var entries []string
	for _, hash := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprintf("%d:%d", hash, counts[hash]))
	}
	return RenameCounts(strings.Join(entries, " ")), err
}

var nameColumnsQuery = WithUserTables(typeDefinitionsSQL + `
	SELECT attrelid, attname FROM pg_attribute WHERE attrelid = ANY ($1) AND atttypid IN (TABLE name_type)`)

// LoadNameColumns returns, by OID, the columns of the tables with the given OIDs that contain regclass or similar values.
func LoadNameColumns(ctx context.Context, querier postgres.Querier, oids []uint32) (map[uint32][]string, error) {
	rows, _ := querier.Query(ctx, nameColumnsQuery, dialect.Adapter, oids)
	var oid uint32
	var name string
	columnNames := map[uint32][]string{}
	_, err := pgx.ForEachRow(rows, []any{&oid, &name}, func() error {
		columnNames[oid] = append(columnNames[oid], name)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the columns that contain object names: %w", err)
	}
	return columnNames, nil
}
