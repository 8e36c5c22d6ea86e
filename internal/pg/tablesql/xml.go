package tablesql

import (
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

// verbatimPattern is a regular expression, and verbatimPrefix the text that it matches. The prefix marks the rest of
// a value as stored text. The output function never prints it, and omits it if an earlier release stores it.
const (
	verbatimPrefix  = "<?xml\tversion='1.0'\t?>"
	verbatimPattern = "<[?]xml\tversion='1[.]0'\t[?]>"
)

// IsXML reports whether column is xml or a domain over it. A definition from an earlier release has no XMLPaths.
func IsXML(column catalog.Column) bool {
	return column.TypeOID == pgtype.XMLOID || column.XMLPaths == "$"
}

// FormatStoredXML returns an expression, and its type, from which FormatCast restores the stored text of the xml
// column value. The output function would omit a default declaration and a leading newline. A value of another type is
// returned unchanged.
func FormatStoredXML(value string, column catalog.Column) (expression, sqlType string) {
	if !IsXML(column) {
		return value, column.SQLType
	}
	return formatReplacement(value+"::pg_catalog.text", "^(\n|"+verbatimPattern+")", verbatimPrefix+`\1`), textType
}

// formatXMLInput adds a newline to each xml value in expression that starts with one, because the output function
// drops one.
func formatXMLInput(expression string, column catalog.Column) string {
	if IsXML(column) {
		return formatReplacement(formatReplacement(expression, "^\n", "\n\n"), "^"+verbatimPattern, "")
	}
	if column.XMLPaths == "" {
		return expression
	}
	prefixes := Join(strings.Fields(column.XMLPaths), "|", func(_ int, path string) string {
		return buildPrefixPattern(strings.Split(path, ".")[1:])
	})
	return formatReplacement(expression, "\"\n(?<=^(?:"+prefixes+")\n)", "\"\n\n")
}

func formatReplacement(expression, pattern, replacement string) string {
	return "pg_catalog.regexp_replace(" + expression + ` COLLATE pg_catalog."C", ` + postgres.QuoteLiteral(pattern) +
		", " + postgres.QuoteLiteral(replacement) + `, 'g') COLLATE pg_catalog."default"`
}

// buildPrefixPattern returns a regular expression for the text of an array or composite up to the opening quote of a
// value at steps, a path of catalog.Column.XMLPaths. A value with a newline is quoted, and so is each that contains it.
func buildPrefixPattern(steps []string) string {
	var pattern strings.Builder
	// These match one quote and one backslash of the current level, as the enclosing levels have escaped them.
	quote, backslash := `"`, `\\`
	for _, step := range steps {
		attributeNumber, _ := strconv.Atoi(step)
		escapedQuote, escapedBackslash := quote+quote, backslash+backslash
		if attributeNumber == 0 {
			escapedQuote = backslash + quote
		}
		quoted := quote + `(?:[^"\\]|` + escapedQuote + "|" + escapedBackslash + ")*" + quote
		if attributeNumber == 0 {
			pattern.WriteString(`(?:[^"\\]|` + quoted + ")*")
		} else {
			pattern.WriteString(`\(` + strings.Repeat(`(?:[^"\\,]*|`+quoted+"),", attributeNumber-1))
		}
		pattern.WriteString(quote)
		quote, backslash = escapedQuote, escapedBackslash
	}
	return pattern.String()
}
