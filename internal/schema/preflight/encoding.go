package preflight

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// encodingScanTimeout bounds the search of all tables for characters that UTF-8 cannot carry.
const encodingScanTimeout = 30 * time.Second

// encodingScanBlock takes a table name. It raises an error whose detail is the ctid of the first row that cannot be
// converted to UTF-8, or has other bytes after the conversion back.
const encodingScanBlock = `
DECLARE
    row_id tid;
    row_text text;
BEGIN
    FOR row_id, row_text IN SELECT scanned.ctid, ROW(scanned.*)::text FROM ONLY %s AS scanned LOOP
        IF convert_from(convert_to(row_text, 'UTF8'), 'UTF8') <> row_text COLLATE "C" THEN
            RAISE untranslatable_character;
        END IF;
    END LOOP;
EXCEPTION WHEN untranslatable_character THEN
    RAISE untranslatable_character USING DETAIL = row_id;
END`

// checkEncoding names the tables with a value that does not survive the conversion to UTF-8. querier must be in a
// transaction.
func checkEncoding(ctx context.Context, querier postgres.Querier, options Options, facts Facts) ([]Finding, error) {
	if catalog.IsLosslessEncoding(facts.Encoding) {
		return nil, nil
	}
	result, err := scanTables(ctx, querier, options, tableScan{
		block: encodingScanBlock, sqlState: pgerrcode.UntranslatableCharacter, timeout: encodingScanTimeout,
		isSelected: func(*catalog.Table) bool { return true },
	})
	if err != nil {
		return nil, err
	}
	// An error would keep lagproof run from resuming the migration.
	newFinding := newError
	if facts.IsInstalled {
		newFinding = newWarning
	}
	findings := []Finding{newWarning("server_encoding",
		fmt.Sprintf(
			"is %s, in which some characters have no Unicode code point of their own; "+
				"a trigger checks each written row, and refuses such a character",
			facts.Encoding,
		),
		"Allow for slower writes. A client whose client_encoding is UTF8 cannot send such a character.")}
	for _, table := range slices.Sorted(maps.Keys(result.rowIDs)) {
		findings = append(findings, newFinding(table,
			fmt.Sprintf("has a character of %s without a Unicode code point of its own, first in the row with ctid %s",
				facts.Encoding, result.rowIDs[table]),
			fmt.Sprintf(
				"Correct the values in a session with client_encoding %s, "+
					"or list the table in schema.exclude before start.",
				facts.Encoding,
			)))
	}
	if skipped := result.skippedTables; len(skipped) > 0 {
		findings = append(findings, newWarning(skipped[0].Name.String(),
			fmt.Sprintf("and %d larger tables were not searched for such bytes within %s",
				len(skipped)-1, encodingScanTimeout),
			"Search each for rows in which convert_from(convert_to(t::text, 'UTF8'), 'UTF8') fails or differs from t::text."))
	}
	return findings, nil
}

// textHashPartitionsSQL lists the partitions whose rows are assigned by a hash of text.
var textHashPartitionsSQL = catalog.ExpandSQL(`
	SELECT DISTINCT nspname, relname
	FROM ({{text_hash_tables}}) AS hashed, pg_partition_tree(partrelid) AS tree JOIN pg_class ON pg_class.oid = tree.relid
		JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE relkind = 'r' AND relpersistence = 'p'
	ORDER BY 1, 2`)

func listTextHashPartitions(
	ctx context.Context, querier postgres.Querier, exclusions []string,
) (names []string, err error) {
	rows, _ := querier.Query(ctx, textHashPartitionsSQL)
	var name change.TableName
	_, err = pgx.ForEachRow(rows, []any{&name.Schema, &name.Table}, func() error {
		if !catalog.IsExcluded(exclusions, name) {
			names = append(names, name.String())
		}
		return nil
	})
	return names, err
}

// compareHashPartitions refuses a conversion that would assign rows to other partitions. SQL_ASCII is not converted.
func compareHashPartitions(source, target Facts) []Finding {
	if len(source.TextHashPartitions) == 0 || source.Encoding == target.Encoding || source.Encoding == "SQL_ASCII" {
		return nil
	}
	return []Finding{newError(source.TextHashPartitions[0],
		fmt.Sprintf("is a hash partition on text, whose hash differs between the source's encoding %s and %s here, "+
			"so its rows would belong to another partition", source.Encoding, target.Encoding),
		fmt.Sprintf("Create the database with ENCODING '%s' TEMPLATE template0.", source.Encoding))}
}
