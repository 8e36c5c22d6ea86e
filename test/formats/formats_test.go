package formats_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/test/formats"
)

// retiredKeyPattern matches the released keys that a reader now skips. They refined the evidence of a gap, and without them
// a row is unproven. An open gap without them reads each row from its OldestXID on.
var retiredKeyPattern = regexp.MustCompile(`^pg/walscan\.LoggedSnapshot | \$\.(FormerFileNodes\[|Gap\.(HasRowCount |writers\.)|` +
	`[Hh]orizon\.(open\.xids|delivered\.(omitted|last_time|old_xid|sample_)))`)

func TestEncodedTypes(t *testing.T) {
	loaded, err := formats.Load("../..")
	require.NoError(t, err)
	description := formats.Describe(formats.FindRoots(loaded))

	t.Run("every field has an explicit key", func(t *testing.T) {
		for _, field := range description.UntaggedFields {
			t.Errorf("%s: field %s is stored or transmitted, and needs a json tag",
				loaded[0].Fset.Position(field.Pos()), field.Name())
		}
	})
	// encodings.txt holds the Description.Lines of the release, without its messages, which only one protocol version
	// reads. Edit it only for a renamed root type, or for one that is neither stored nor printed.
	t.Run("every released key keeps its type", func(t *testing.T) {
		runForEachRelease(t, func(t *testing.T, r release) {
			for line := range strings.Lines(string(r.readFile(t, "encodings.txt"))) {
				line = strings.TrimSpace(line)
				// A JSON number that fitted 32 bits reads as the same value in 64.
				widened := strings.Replace(line, " uint32", " uint64", 1)
				if !slices.Contains(description.Lines, line) && !slices.Contains(description.Lines, widened) &&
					!retiredKeyPattern.MatchString(line) {
					t.Errorf("the release encodes %s, and the source no longer does", line)
				}
			}
		})
	})
}
