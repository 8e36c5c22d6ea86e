// Package lostchange describes and saves the changes that a promotion or a restore has left out of the log.
package lostchange

import (
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"lagproof.dev/lagproof/internal/change"
)

const lostChangeFormatVersion = 1

// AbandonedEpoch is the key in lagproof.lost_change of the logged changes that a restored primary has continued without.
const AbandonedEpoch uint64 = 0

// Change is a change that a primary committed, and that a promotion or a restore left out of the migration.
type Change struct {
	Version  int             `json:"version"`
	Shard    string          `json:"shard"`
	Site     string          `json:"site"`
	Epoch    uint64          `json:"epoch"`
	Position change.Position `json:"position"`
	// XID is the same for the consecutive changes of one transaction.
	XID        uint32    `json:"xid"`
	CommitTime time.Time `json:"commit_time"`
	// Operation is insert, update, delete, truncate or ddl. A transaction that was only prepared has one Change,
	// with operation prepare, position 0, and the time of PREPARE TRANSACTION.
	Operation string `json:"operation"`
	Table     string `json:"table,omitempty"`
	// Old has the replica identity of a deleted row, or of an updated one if it changed. New omits each out-of-line
	// value that an update left unchanged. Values are PostgreSQL text.
	Old map[string]*string `json:"old,omitempty"`
	New map[string]*string `json:"new,omitempty"`
	// IsHex is true if every value is instead the hexadecimal form of its text, because one is not valid UTF-8.
	IsHex bool `json:"is_hex,omitempty"`
	// DDL is the payload of a change.MarkerDDL.
	DDL json.RawMessage `json:"ddl,omitempty"`
	// GID, Owner and Tables describe a prepared transaction. Tables are those that it has locked for writing.
	GID    string   `json:"gid,omitempty"`
	Owner  string   `json:"owner,omitempty"`
	Tables []string `json:"tables,omitempty"`
}

var operationNames = map[change.Operation]string{
	change.OperationInsert: "insert", change.OperationUpdate: "update", change.OperationDelete: "delete",
	change.OperationTruncate: "truncate", change.OperationMarker: "ddl",
}

// NewChange describes the change at index of fragment. It returns false for a marker of lagproof's own.
func NewChange(fragment *change.Transaction, index int) (Change, bool) {
	source := fragment.Changes[index]
	lost := Change{
		Version: lostChangeFormatVersion, Epoch: fragment.Epoch,
		Position: fragment.StartPosition + change.Position(index) + 1,
		XID:      uint32(fragment.XID), CommitTime: fragment.CommitTime.UTC(), Operation: operationNames[source.Operation],
	}
	if source.Marker != nil {
		lost.DDL = source.Marker.Payload
		return lost, source.Marker.Kind == change.MarkerDDL
	}
	lost.Table = source.Relation.Name.String()
	lost.Old, lost.New =
		DecodeColumns(source.Relation, source.Old, true), DecodeColumns(source.Relation, source.New, false)
	texts := slices.DeleteFunc(slices.AppendSeq(slices.Collect(maps.Values(lost.Old)), maps.Values(lost.New)),
		func(text *string) bool { return text == nil })
	if lost.IsHex = slices.ContainsFunc(texts, func(text *string) bool { return !utf8.ValidString(*text) }); lost.IsHex {
		for _, text := range texts {
			*text = hex.EncodeToString([]byte(*text))
		}
	}
	return lost, true
}

func DecodeColumns(relation *change.Relation, tuple change.Tuple, isKeyOnly bool) map[string]*string {
	if tuple == nil {
		return nil
	}
	texts := map[string]*string{}
	for index, value := range tuple.AppendValues(nil) {
		switch column := relation.Columns[index]; {
		case isKeyOnly && !column.IsKey, value.Kind == change.ValueUnchanged:
		case value.Kind == change.ValueNull:
			texts[column.Name] = nil
		default:
			texts[column.Name] = new(string(value.Data))
		}
	}
	return texts
}
