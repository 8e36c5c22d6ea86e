package apply_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestLargeValuesGetLZ4UnlessAnIndexCanHoldThem(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	largeValue := strings.Repeat("compressible ", 5000)
	for _, test := range []struct {
		indexSQL       string
		state          control.State
		expectedMethod string
	}{
		{"", control.StateStreaming, "lz4"},
		{"CREATE INDEX ON item (name)", control.StateStreaming, "pglz"},
		{"CREATE INDEX ON item (lower(name))", control.StateStreaming, "pglz"},
		{"", control.StateResyncRequired, "pglz"},
	} {
		database := target.options.Database
		pgtest.Exec(t, database.DSN, `DROP TABLE IF EXISTS item, indexed; CREATE TABLE item (id int PRIMARY KEY, name text);
			CREATE TABLE indexed (LIKE item INCLUDING ALL); CREATE INDEX ON indexed (name);`+test.indexSQL)
		if test.state != control.StateStreaming {
			require.NoError(t, apply.ChangeState(t.Context(), pgtest.Connect(t, database.DSN),
				control.StateStreaming, test.state))
		}
		target.options.Start.State = test.state
		// The batch limits make this one transaction on one session, which writes indexed after item.
		target.options.Config.BatchBytes = 1
		indexedInsert := insertItem("1", largeValue)
		indexedInsert.Relation = &change.Relation{
			Name: change.TableName{Schema: "public", Table: "indexed"}, Columns: itemRelation.Columns,
		}
		require.NoError(t, target.applyTransactions(target.options.Start.AppliedPosition, []change.Change{
			insertItem("1", largeValue), indexedInsert,
		}))
		target.options.Start.AppliedPosition += 2

		require.Equal(t, []string{test.expectedMethod, "pglz"}, pgtest.QueryValue[[]string](t, database.DSN,
			"SELECT ARRAY[pg_column_compression(item.name), pg_column_compression(indexed.name)] FROM item, indexed"),
			test)
	}
}
