package sqlscan

// ScanReadOnly is Scan for a session that must not write. It replaces the transaction mode READ WRITE in sql by
// READ ONLY, because some drivers request that mode for every transaction.
func ScanReadOnly(sql []byte, hasBackslashEscapes bool) Summary {
	summary := Scan(sql, hasBackslashEscapes)
	for input := (lexer{sql, hasBackslashEscapes}); len(input.input) > 0; {
		first := input.readToken()
		setsMode := first.isKeyword("begin", "start", "set")
		var previous token
		for current := first; current.kind != tokenEnd && !current.isSymbol(';'); current = input.readToken() {
			switch {
			case setsMode && previous.isKeyword("read") && current.isKeyword("write"):
				copy(current.text, "ONLY ")
			case first.isKeyword("set", "reset") && disablesReadOnly(current, input),
				current.isKeyword("set_config") && callDisablesReadOnly(input):
				summary.Flags |= DisablesReadOnly
			}
			previous = current
		}
	}
	return summary
}

func callDisablesReadOnly(rest lexer) bool {
	if !rest.readToken().isSymbol('(') {
		return false
	}
	name := rest.readToken()
	return disablesReadOnly(name, rest)
}

// disablesReadOnly examines an assignment to name, which continues with rest.
func disablesReadOnly(name token, rest lexer) bool {
	setting := name.getName()
	isDefault := setting == "default_transaction_read_only"
	if !isDefault && setting != "transaction_read_only" {
		return false
	}
	value := "default"
	if separator := rest.readToken(); separator.kind != tokenEnd && !separator.isSymbol(';') {
		value = rest.readToken().getName()
	}
	switch value {
	case "on", "true", "yes", "1":
		return false
	case "default":
		return !isDefault
	default:
		return true
	}
}
