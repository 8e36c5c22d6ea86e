package formats_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/test/formats"
)

func TestEncodedTypes(t *testing.T) {
	loaded, err := formats.Load("../..")
	require.NoError(t, err)
	description := formats.Describe(formats.FindRoots(loaded))

	t.Run("every field has an explicit key", func(t *testing.T) {
		for _, field := range description.UntaggedFields {
			t.Errorf("%s: field %s is stored or transmitted, and needs a json tag", loaded[0].Fset.Position(field.Pos()), field.Name())
		}
	})
}
