package sqlscan

import "strings"

// scanSnapshotUse handles the first word of a top-level statement. rest is the input after it.
func (s *scanner) scanSnapshotUse(command []byte, rest lexer) {
	isOrdered := false
	switch s.isInControlStatement = true; string(command) {
	case "lock":
		isOrdered = true
	case "set":
		name := rest.readToken()
		if name.isKeyword("local", "session") {
			name = rest.readToken()
		}
		isOrdered = strings.HasPrefix(name.getName(), "transaction")
	case "begin", "start", "savepoint", "release", "rollback", "reset", "show":
	default:
		s.isInControlStatement, s.hasSnapshotStatement = false, true
	}
	if isOrdered && !s.hasSnapshotStatement {
		s.effects.Flags |= PrecedesSnapshot
	}
}
