package catalog

import (
	"regexp"
	"slices"
)

// losslessEncodingPattern matches the server encodings whose every value lagproof's sessions read unchanged.
const losslessEncodingPattern = `^(UTF8|SQL_ASCII|LATIN[^3]0?|ISO_8859_5|KOI8.|WIN866|WIN1256)$`

var losslessEncodingRegexp = regexp.MustCompile(losslessEncodingPattern)

// IsLosslessEncoding reports whether every value of the server encoding survives the conversion to UTF-8 and back.
func IsLosslessEncoding(encoding string) bool { return losslessEncodingRegexp.MatchString(encoding) }

// IsAmbiguousEncoding reports whether different characters of the server encoding convert to the same UTF-8 text.
// In any other encoding, a value that does not survive the conversion makes it fail.
func IsAmbiguousEncoding(encoding string) bool {
	return slices.Contains([]string{"EUC_JP", "EUC_JIS_2004", "EUC_TW"}, encoding)
}

// textHashTablesSQL lists the OIDs of the partitioned tables that assign rows by a hash of text, which covers its
// encoded bytes.
const textHashTablesSQL = `
	SELECT partrelid
	FROM pg_partitioned_table, unnest(partclass, partcollation) AS key (class_oid, collation_oid), pg_opclass
	WHERE partstrat = 'h' AND pg_opclass.oid = class_oid
		AND (collation_oid <> 0 OR opcintype = ANY ('{jsonb,record}'::regtype[]))`
