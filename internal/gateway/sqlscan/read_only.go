package sqlscan

import (
	"slices"
	"strings"
)

// ScanReadOnly is Scan for a session that must not write. It replaces the transaction mode READ WRITE in sql by
// READ ONLY, because some drivers request that mode for every transaction.
func ScanReadOnly(sql []byte, hasBackslashEscapes bool) Summary {
	summary := scanStatements(sql, hasBackslashEscapes, true)
	summary.scanRequirement(lexer{input: sql, hasBackslashEscapes: hasBackslashEscapes})
	return summary
}

// replaceReadWrite overwrites each READ WRITE in the rest of a statement.
func replaceReadWrite(rest lexer) {
	var previous token
	for current := rest.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = rest.readToken() {
		if previous.isKeyword("read") && current.isKeyword("write") {
			copy(current.text, "ONLY ")
		}
		previous = current
	}
}

// scanReadOnlyAssignment handles the operands of SET, RESET or set_config. The server never reports
// transaction_read_only, and reports its default only at the end of a batch.
func (s *Summary) scanReadOnlyAssignment(rest lexer) {
	setting := strings.ToLower(rest.readToken().getName())
	isDefault := setting == DefaultReadOnlySetting
	if !isDefault && setting != "transaction_read_only" {
		return
	}
	value := "default"
	if separator := rest.readToken(); separator.kind != tokenEnd && !separator.isSymbol(';') {
		value = rest.readToken().getName()
	}
	if !slices.Contains([]string{"on", "true", "yes", "1"}, value) && (value != "default" || !isDefault) {
		s.Flags |= DisablesReadOnly
	}
}
