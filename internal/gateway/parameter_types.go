package gateway

import (
	"encoding/binary"
	"math"
	"strings"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
)

// PostgreSQL infers the parameter types of a prepared statement once, and casts the values after later DDL. Clients
// encode binary values for those types, so every repeated Parse must name them.

const (
	// maxParameterCount is the limit of Parse and Bind messages. The server prepares a statement with more, but no
	// client can execute it.
	maxParameterCount = math.MaxUint16
	// typeCountSize and typeIDSize are the field sizes of a list of types in a message.
	typeCountSize, typeIDSize = 2, 4
)

// decodeParameterTypes decodes the body of a ParameterDescription, whose count wraps above maxParameterCount.
func decodeParameterTypes(body []byte) (ids []uint32) {
	for offset := typeCountSize; offset+typeIDSize <= len(body); offset += typeIDSize {
		ids = append(ids, binary.BigEndian.Uint32(body[offset:]))
	}
	return ids
}

func limitParameterTypes(ids []uint32) []uint32 { return ids[:min(len(ids), maxParameterCount)] }

// formatDefinition returns the body of a Parse message after the name, for the server of view.
func formatDefinition(s *protocol.Statement, view *typeView) string {
	if s.ParameterTypes == nil {
		return view.translateDefinition(s.Definition)
	}
	sql, _, _ := strings.Cut(s.Definition, "\x00")
	ids := limitParameterTypes(s.ParameterTypes)
	definition := binary.BigEndian.AppendUint16(append([]byte(sql), 0), uint16(len(ids)))
	for _, id := range ids {
		definition = binary.BigEndian.AppendUint32(definition, id)
	}
	return string(definition)
}

// translateParameterTypes follows a move to another copy, also for result columns. source and target are nil if the client
// has never seen the ID of a user-defined type; the target then infers those types.
func translateParameterTypes(t *protocol.StatementTable, source, target *upstream.Types) {
	for _, prepared := range t.Confirmed {
		for isResult, ids := range map[bool][]uint32{false: prepared.ParameterTypes, true: prepared.ResultType.UserTypeIDs} {
			for index, id := range ids {
				if !protocol.IsUserType(id) {
					continue
				}
				translated, isKnown := uint32(0), true
				// Types omits the row types of partitions.
				if source != nil && (!isResult || source.GetType(id).Name != "") {
					translated, isKnown = source.TranslateID(id, target)
				}
				ids[index], prepared.HasDroppedType = translated, prepared.HasDroppedType || !isKnown
			}
		}
	}
}
