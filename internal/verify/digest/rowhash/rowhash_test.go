package rowhash

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
)

const (
	null      = "<null>"
	unchanged = "<unchanged>"
)

var (
	tableName = change.TableName{Schema: "a", Table: "b.c"}
	columns   = []string{"id", "prefix", "suffix"}
	longText  = strings.Repeat("x", 3000)
)

func newTuple(texts ...string) change.Tuple {
	var values []change.Value
	for _, text := range texts {
		value, isSpecial := map[string]change.Value{
			null: {Kind: change.ValueNull}, unchanged: {Kind: change.ValueUnchanged},
		}[text]
		if !isSpecial {
			value = change.NewText(text)
		}
		values = append(values, value)
	}
	return change.AppendTuple(nil, values...)
}

func newBinding(
	t testing.TB, secret string, table change.TableName, tupleColumns []string, keyColumns ...string,
) *Binding {
	layout, err := NewLayout([]byte(secret), table, columns, keyColumns)
	require.NoError(t, err)
	binding, err := layout.Bind(tupleColumns)
	require.NoError(t, err)
	return binding
}

func hashTuple(t testing.TB, binding *Binding, tuple, oldTuple change.Tuple) Row {
	row, err := NewHasher().HashRow(binding, tuple, oldTuple)
	require.NoError(t, err)
	return row
}

func TestSimilarRowsHaveDistinctDigests(t *testing.T) {
	binding := newBinding(t, "secret", tableName, columns, "id")
	digests := map[Digest]bool{}
	addDigest := func(binding *Binding, texts ...string) {
		digest := hashTuple(t, binding, newTuple(texts...), nil).Digest
		require.False(t, digests[digest], "row %q collides with an earlier one", texts)
		digests[digest] = true
	}
	valueDigest := string(hashTuple(t, binding, newTuple("1", null, longText), nil).Image[4:])
	for _, texts := range [][]string{
		{"north", "east"}, {"nor", "theast"}, {"east", "north"}, {null, "value"}, {"value", null}, {"", "value"},
		{null, longText}, {null, longText + "y"}, {null, valueDigest},
	} {
		addDigest(binding, "1", texts[0], texts[1])
		addDigest(binding, "2", texts[0], texts[1])
	}
	addDigest(newBinding(t, "another secret", tableName, columns, "id"), "1", "north", "east")
	addDigest(newBinding(t, "secret", change.TableName{Schema: "a.b", Table: "c"}, columns, "id"), "1", "north", "east")
}

func TestDigestIgnoresColumnOrderAndGeneratedColumns(t *testing.T) {
	expected := hashTuple(t, newBinding(t, "secret", tableName, columns, "id"), newTuple("1", "a", "b"), nil)
	reordered := newBinding(t, "secret", tableName, []string{"suffix", "generated", "id", "prefix"}, "id")
	require.Equal(t, expected, hashTuple(t, reordered, newTuple("b", "ignored", "1", "a"), nil))

	_, err := reordered.layout.Bind(columns[:2])
	require.ErrorContains(t, err, `lack column "suffix"`)
	_, err = NewHasher().HashRow(reordered, newTuple("1"), nil)
	require.ErrorContains(t, err, "has 1 columns, expected 4")
}

func TestUnchangedValueComesFromOldTupleOrPreviousImage(t *testing.T) {
	binding := newBinding(t, "secret", tableName, columns, "id")
	for _, text := range []string{longText, longText[:32]} {
		oldTuple, update := newTuple("1", "old", text), newTuple("1", "new", unchanged)
		expected := hashTuple(t, binding, newTuple("1", "new", text), nil)
		require.Equal(t, expected, hashTuple(t, binding, update, oldTuple))

		partial := hashTuple(t, binding, update, nil)
		require.True(t, partial.IsPartial)
		require.True(t, AppendMerged(nil, partial.Image, nil).HasUnknownColumn())
		merged := AppendMerged(nil, partial.Image, hashTuple(t, binding, oldTuple, nil).Image)
		require.Equal(t, expected.Digest, NewHasher().HashImage(binding.layout, merged))
	}
}

func FuzzDecodeKeyAndImage(f *testing.F) {
	binding := newBinding(f, "secret", tableName, columns, "suffix", "id")
	seed := hashTuple(f, binding, newTuple("1", null, longText), nil)
	f.Add(seed.Key)
	f.Add([]byte(seed.Image))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.Equal(t, Image(data).AppendChecksums(nil), AppendMerged(nil, data, data).AppendChecksums(nil))
		if key, err := binding.layout.DecodeKey(data); err == nil {
			encoded, err := binding.layout.EncodeKey(key)
			require.NoError(t, err)
			again, err := binding.layout.DecodeKey(encoded)
			require.NoError(t, err)
			require.Equal(t, key, again)
		}
	})
}

func BenchmarkHashRow(b *testing.B) {
	for name, length := range map[string]int{"narrow": 200, "19KB": 19000} {
		b.Run(name, func(b *testing.B) {
			binding, hasher, tuple := newBinding(b, "secret", tableName, columns, "id"), NewHasher(), newTuple(
				"1234567", "42", strings.Repeat("x", length),
			)
			b.SetBytes(int64(len(tuple)))
			b.ReportAllocs()
			for b.Loop() {
				_, _ = hasher.HashRow(binding, tuple, nil)
			}
		})
	}
}
