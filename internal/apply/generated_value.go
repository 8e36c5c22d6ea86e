package apply

import "strings"

// generatedValueSQL yields, for a row of pg_attribute and its row of pg_attrdef, the expression of the stored value.
// pg_get_expr alone hides the assignment cast to the column's type, and lacks the column's collation.
const generatedValueSQL = `format('(%s)::%s%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod),
	' COLLATE ' || nullif(attcollation, 0)::regcollation)`

func expandGeneratedValue(query string) string {
	return strings.ReplaceAll(query, "{{generated_value}}", generatedValueSQL)
}
