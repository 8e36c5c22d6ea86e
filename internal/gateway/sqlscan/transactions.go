package sqlscan

// scanTransactionControl reports whether the statement begins or ends a transaction, or returns to a savepoint.
func (s *Summary) scanTransactionControl(first token, rest lexer) bool {
	switch {
	case first.isKeyword("begin", "start"):
		s.Flags |= BeginsTransaction
	case first.isKeyword("commit", "end", "rollback", "abort"):
		if hasPhrase(rest, "and", "chain") {
			s.Flags |= BeginsTransaction
		}
		if second, third := rest.readToken(), rest.readToken(); !second.isKeyword("to") && !third.isKeyword("to") {
			s.Flags |= EndsTransaction
		}
	case first.isKeyword("prepare") && rest.readToken().isKeyword("transaction"):
		s.Flags |= EndsTransaction
	default:
		return false
	}
	return true
}
