package gateway

import (
	"bytes"
	"hash/fnv"
	"strings"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// opening identifies the start of a transaction block: the first statement that the client sent with BEGIN, without its
// constants. It tells the outer of a client's two overlapping transactions from the inner, even on the same connection.
type opening uint32

const (
	// noOpening stands for a transaction that opens no block, or that began while the endpoint recorded none.
	noOpening opening = iota
	// bareOpening stands for a BEGIN that the client sent alone.
	bareOpening
)

// maxOpeningSize bounds the part of a statement that an opening covers.
const maxOpeningSize = 1024

// recordOpeningLocked precedes the admission of a transaction whose first message is s.frame, with summary.
func (s *session) recordOpeningLocked(summary *sqlscan.Summary) {
	s.opening, s.opensWithSchemaChange = noOpening, summary.Effects.ChangesSchema && !s.hasCreatedTemporary
	if !s.endpoint.recordsOpenings.Load() {
		s.hasMixedOpenings, s.firstOpening = false, nil
		return
	}
	if summary.Has(sqlscan.BeginsTransaction) {
		s.opening = s.findOpeningLocked()
	}
	if s.firstOpening == nil {
		s.firstOpening = new(s.opening)
	}
	s.hasMixedOpenings = s.hasMixedOpenings || s.opening != *s.firstOpening
}

func (s *session) findOpeningLocked() opening {
	messageType, body, rest := s.frame.Type, s.frame.Body(), s.reader.Buffered()
	for isFound := true; isFound; messageType, body, rest, isFound = wire.CutMessage(rest) {
		sql := s.findStatementTextLocked(messageType, body)
		sql = sql[:min(len(sql), maxOpeningSize)]
		if summary := sqlscan.Scan(sql, s.observations.hasBackslashEscapes); len(sql) > 0 && !summary.Has(sqlscan.OnlyControlsSession) {
			return hashWithoutConstants(sql)
		}
	}
	return bareOpening
}

// findStatementTextLocked returns nil for a message without a known statement.
func (s *session) findStatementTextLocked(messageType byte, body []byte) (sql []byte) {
	first, rest, _ := wire.CutString(body)
	second, _, _ := wire.CutString(rest)
	switch messageType {
	case wire.Query:
		return first
	case wire.Parse:
		return second
	case wire.Bind:
		if known := s.machine.Statements.Confirmed[string(second)]; known != nil && len(second) > 0 {
			text, _, _ := strings.Cut(known.Definition, "\x00")
			return []byte(text[:min(len(text), maxOpeningSize)])
		}
	}
	return nil
}

// hashWithoutConstants covers the letters outside string literals.
func hashWithoutConstants(sql []byte) opening {
	hash, isLiteral := fnv.New32a(), false
	for part := range bytes.SplitSeq(sql, []byte("'")) {
		if !isLiteral {
			hash.Write(bytes.Map(func(character rune) rune {
				if character < 'A' {
					return -1
				}
				return character
			}, part))
		}
		isLiteral = !isLiteral
	}
	return max(opening(hash.Sum32()), bareOpening+1)
}
