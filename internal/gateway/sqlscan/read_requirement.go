package sqlscan

var requirementFlags = map[string]Flags{"lagproof.min_position": AssignsMinPosition, "lagproof.max_staleness": AssignsMaxStaleness}

// scanRequirement finds the assignments of the settings that determine how recent a read must be.
func (s *Summary) scanRequirement(input lexer) {
	var hasSavepoint, hasQuery bool
	for len(input.input) > 0 {
		var control Summary
		current := input.readToken()
		afterFirst := input
		switch {
		case current.isKeyword("set"):
			rest := input
			if afterScope := input; afterScope.readToken().isKeyword("local", "session") {
				rest = afterScope
			}
			s.Flags |= requirementFlags[readSettingName(rest)]
		case current.isKeyword("savepoint", "release", "lock"), current.isKeyword("discard") && afterFirst.readToken().isKeyword("all"):
			hasSavepoint = true
		case current.kind == tokenEnd, current.isSymbol(';'), current.isKeyword("reset", "show"):
		case control.scanTransactionControl(current, input):
			if hasQuery && control.Has(EndsTransaction) {
				s.Flags |= EndsLastSnapshot
			}
		default:
			s.Flags &^= EndsLastSnapshot
			if hasQuery = true; s.Has(AssignsMinPosition) {
				s.Flags |= ContinuesAfterMinPosition
			}
		}
		for ; current.kind != tokenEnd && !current.isSymbol(';'); current = input.readToken() {
			if rest := input; current.isKeyword("set_config") && rest.readToken().isSymbol('(') {
				if name := rest.readToken(); name.kind == tokenParameter {
					s.Flags |= AssignsParameterName
				} else if name.kind == tokenString {
					s.Flags |= requirementFlags[NormalizeSettingName(name.text)]
				}
			}
		}
	}
	if hasSavepoint && !hasQuery {
		s.Flags |= OnlyControlsSavepoint
	}
}
