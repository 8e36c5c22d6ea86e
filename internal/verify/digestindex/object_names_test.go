package digestindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

func TestRenameDiscardsDigestsOnlyIfAValueCanHaveTheName(t *testing.T) {
	t.Parallel()
	countRename := func(name string) catalog.RenameCounts {
		return catalog.RenameCounts(fmt.Sprintf("0:0 %d:1", catalog.HashName(name)))
	}
	for name, testCase := range map[string]struct {
		counts                              catalog.RenameCounts
		isUpgraded, overflows, keepsDigests bool
	}{
		"unrelated name":         {counts: countRename("tariff"), keepsDigests: true},
		"text of another column": {counts: countRename("remark"), keepsDigests: true},
		"scrubbed value":         {counts: countRename("invoice")},
		"streamed value":         {counts: countRename("payment")},
		"unknown name":           {counts: "0:1"},
		"too many names":         {counts: countRename("tariff"), overflows: true},
		"upgraded index":         {counts: countRename("tariff"), isUpgraded: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			defineTable := func(counts catalog.RenameCounts) testTable {
				table := newTestTable("item", false)
				table.NameColumns, table.Fingerprint.RenameCounts = testColumns[1:2], counts
				return table
			}
			table := defineTable("0:0")
			if testCase.isUpgraded {
				table = newTestTable("item", false)
			}
			f := newFixture(t, table)
			f.scrubTable(table, []string{"1", `public."Invoice"`, "remark"})
			f.applyChanges(table.newChange(change.OperationInsert, nil, newTuple("2", "{public.payment}", "remark")))
			for index := 0; testCase.overflows && index < 2*maxNameHashCount; index++ {
				key := fmt.Sprint("key", index)
				f.applyChanges(table.newChange(change.OperationInsert, nil, newTuple(key, key, "remark")))
			}
			f.sealCheckpoint()
			require.NoError(t, f.index.Flush())
			f.closeIndex()
			f.tables[0] = defineTable("0:0")
			f.openIndex()
			require.True(t, f.sealCheckpoint().IsComplete)

			f.tables[0] = defineTable(testCase.counts)
			require.Equal(t, testCase.keepsDigests, f.sealCheckpoint().IsComplete)
			f.reconcileTables()
			require.Equal(t, testCase.keepsDigests, f.getTable(table).IsBuilt)

			// A transaction can write the former name before the rename, and commit after it.
			f.applyChanges(table.newChange(change.OperationInsert, nil, newTuple("3", "tariff", "remark")))
			require.False(t, testCase.counts == countRename("tariff") && f.sealCheckpoint().IsComplete)
		})
	}
}
