package change

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseResentRows(t *testing.T) {
	t.Parallel()
	const payload = `(public,"a ""b""",id,"x,y")(1,)(,"")(2,"\\""),(")`
	inserts, err := ParseResentRows([]byte(payload))
	require.NoError(t, err)
	relation := &Relation{
		Name: TableName{Schema: "public", Table: `a "b"`}, Columns: []Column{{Name: "id"}, {Name: "x,y"}},
	}
	null := Value{Kind: ValueNull}
	require.Equal(t, []Change{
		{Operation: OperationInsert, Relation: relation, New: AppendTuple(nil, NewText("1"), null)},
		{Operation: OperationInsert, Relation: relation, New: AppendTuple(nil, null, NewText(""))},
		{Operation: OperationInsert, Relation: relation, New: AppendTuple(nil, NewText("2"), NewText(`\"),(`))},
	}, inserts)

	for length := range len(payload) {
		if prefixInserts, err := ParseResentRows([]byte(payload[:length])); err == nil {
			require.Less(t, len(prefixInserts), len(inserts))
			require.Equal(t, byte(')'), payload[length-1])
		}
	}
	for _, malformed := range []string{"(public)", "(public,item,id)(1,2)", `(public,item,id)("1"`, "public"} {
		_, err := ParseResentRows([]byte(malformed))
		require.Error(t, err, malformed)
	}
}
