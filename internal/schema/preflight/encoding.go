package preflight

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// encodingScanTimeout bounds the search of all tables for bytes that have no Unicode character.
const encodingScanTimeout = 30 * time.Second

// losslessEncodingPattern matches the server encodings whose every value lagproof's sessions can read.
var losslessEncodingPattern = regexp.MustCompile(`^(UTF8|SQL_ASCII|LATIN[^3]0?|ISO_8859_5|KOI8.|WIN866|WIN1256)$`)

// encodingScanBlock takes a table name. It raises an error whose detail is the ctid of the first row that cannot be
// converted.
const encodingScanBlock = `
DECLARE
    row_id tid;
    row_text text;
BEGIN
    FOR row_id, row_text IN SELECT scanned.ctid, ROW(scanned.*)::text FROM ONLY %s AS scanned LOOP
        CONTINUE WHEN convert_to(row_text, 'UTF8') IS NULL;
    END LOOP;
EXCEPTION WHEN untranslatable_character THEN
    RAISE untranslatable_character USING DETAIL = row_id;
END`

// checkEncoding names the tables with a value that the server cannot send as UTF-8. querier must be in a transaction.
func checkEncoding(ctx context.Context, querier postgres.Querier, options Options, facts Facts) ([]Finding, error) {
	if losslessEncodingPattern.MatchString(facts.Encoding) {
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
			"is %s, in which some bytes have no Unicode character; "+
				"a value with one stops the copy or the stream with an error",
			facts.Encoding,
		),
		"Make sure that the application's client_encoding is UTF8, so that the server refuses such bytes.")}
	for _, table := range slices.Sorted(maps.Keys(result.rowIDs)) {
		findings = append(findings, newFinding(table,
			fmt.Sprintf("has a byte without a Unicode character, first in the row with ctid %s", result.rowIDs[table]),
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
			"Run pg_dump --data-only --encoding=UTF8 to search them."))
	}
	return findings, nil
}
