package lostchange

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

func TestChangeKeepsBytesThatAreNotUTF8(t *testing.T) {
	encodeInsert := func(name string) string {
		lost, _ := NewChange(&change.Transaction{Changes: []change.Change{{
			Operation: change.OperationInsert, Relation: &change.Relation{Columns: []change.Column{{Name: "id"}, {Name: "name"}}},
			New: change.AppendTuple(nil, change.NewText("1"), change.NewText(name)),
		}}}, 0)
		content, err := json.Marshal(lost)
		require.NoError(t, err)
		return string(content)
	}
	require.Contains(t, encodeInsert("Mü"), `"new":{"id":"1","name":"Mü"}}`)
	require.Contains(t, encodeInsert("M\xfc"), `"new":{"id":"31","name":"4dfc"},"is_hex":true`)
}
