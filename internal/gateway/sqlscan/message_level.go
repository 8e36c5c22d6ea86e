package sqlscan

import (
	"bytes"
	"strings"
)

// MessageLevelSetting is the setting that NamesMessageLevel and HidesWarnings refer to.
const MessageLevelSetting = "client_min_messages"

// scanMessageLevel handles an occurrence of MessageLevelSetting. rest is the input after it.
func (s *scanner) scanMessageLevel(rest lexer) {
	s.effects.Flags |= NamesMessageLevel
	if separator := rest.readToken(); separator.isKeyword("to") || separator.isSymbol('=') || separator.isSymbol(',') {
		switch strings.ToLower(getLiteral(rest.readToken())) {
		case "warning", "notice", "log", "debug":
		default:
			s.effects.Flags |= HidesWarnings
		}
	}
}

// AddMessageLevelUse covers an occurrence of MessageLevelSetting in data, which may be SQL or a setting's name.
func (e *Effects) AddMessageLevelUse(data []byte) {
	if bytes.Contains(bytes.ToLower(data), []byte(MessageLevelSetting)) {
		e.Flags |= NamesMessageLevel | HidesWarnings
	}
}
