package sqlscan

import "regexp"

// transactionEndPattern matches the body of a DO that may end its transaction.
var transactionEndPattern = regexp.MustCompile(`(?i)\b(commit|rollback|call)\b`)

// changesRoles reports whether the statement that begins with first can change a role or a membership.
func changesRoles(first token, rest lexer) bool {
	if first.isKeyword("grant", "revoke") {
		// A privilege on an object other than these fires an event trigger.
		return !hasKeyword(rest, "on") || hasPhrase(rest, "on", "database") || hasPhrase(rest, "on", "parameter")
	}
	if first.isKeyword("reassign") {
		return rest.readToken().isKeyword("owned")
	}
	return first.isKeyword("create", "alter", "drop") && rest.readToken().isKeyword("role", "user", "group") &&
		!rest.readToken().isKeyword("mapping")
}

// containsRoleChange is changesRoles for the body of DO, whose statements can begin at any token or be
// the string of an EXECUTE.
func containsRoleChange(body lexer) bool {
	hasScannedPrivilege := false
	for current := body.readToken(); current.kind != tokenEnd; current = body.readToken() {
		if current.kind == tokenString {
			dynamic := lexer{input: current.text}
			if first := dynamic.readToken(); changesRoles(first, dynamic) {
				return true
			}
		} else if isPrivilege := current.isKeyword("grant", "revoke"); !isPrivilege || !hasScannedPrivilege {
			if changesRoles(current, body) {
				return true
			}
			// Each further call would read to the end of the statement again.
			hasScannedPrivilege = isPrivilege || hasScannedPrivilege && !current.isSymbol(';')
		}
	}
	return false
}

// hasKeyword reports whether the rest of the statement has keyword.
func hasKeyword(rest lexer, keyword string) bool {
	for current := rest.readToken(); current.kind != tokenEnd && !current.isSymbol(';'); current = rest.readToken() {
		if current.isKeyword(keyword) {
			return true
		}
	}
	return false
}
