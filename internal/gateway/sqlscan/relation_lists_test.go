package sqlscan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommaPrecedesARelationOnlyInAListOfRelations(t *testing.T) {
	for sql, expected := range map[string]bool{
		"INSERT INTO item (id, sample) VALUES (1, 2)":                                       false,
		"UPDATE item SET id = 2, sample = 3":                                                false,
		"SELECT id FROM item ORDER BY id, sample":                                           false,
		"SELECT count(*), sample FROM item":                                                 false,
		"SELECT (SELECT 1 FROM item), id IS DISTINCT FROM 1, sample FROM item":              false,
		"INSERT INTO item SELECT 1 FROM other ON CONFLICT DO UPDATE SET id = 1, sample = 2": false,
		"SELECT FROM (SELECT 1 FROM item WHERE true) AS inner_item (id), sample":            true,
		"SELECT FROM item JOIN other ON item.order IS DISTINCT FROM 1, public.sample":       true,
		"SELECT FROM item JOIN other ON CASE WHEN true THEN true END, sample":               true,
		"UPDATE item SET id = 1 FROM other, sample":                                         true,
		"DELETE FROM item USING other, sample":                                              true,
	} {
		require.Equal(t, expected, slices.Contains(slices.Collect(ListReferences([]byte(sql), false)), Reference{Read, "sample"}), sql)
	}
}
