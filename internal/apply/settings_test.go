package apply_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/control"
	"lagproof.dev/lagproof/internal/pgtest"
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
			require.NoError(t, apply.ChangeState(t.Context(), pgtest.Connect(t, database.DSN), control.StateStreaming, test.state))
		}
		target.options.Start.State = test.state
		// The batch limits make this one transaction on one session, which writes indexed after item.
		target.options.Config.BatchBytes = 1
		indexedInsert := insertItem("1", largeValue)
		indexedInsert.Relation = &change.Relation{Name: change.TableName{Schema: "public", Table: "indexed"}, Columns: itemRelation.Columns}
		require.NoError(t, target.applyTransactions(target.options.Start.AppliedPosition, []change.Change{insertItem("1", largeValue), indexedInsert}))
		target.options.Start.AppliedPosition += 2

		require.Equal(t, []string{test.expectedMethod, "pglz"}, pgtest.QueryValue[[]string](t, database.DSN,
			"SELECT ARRAY[pg_column_compression(item.name), pg_column_compression(indexed.name)] FROM item, indexed"), test)
	}
}

func TestOnlyLargeBatchesUseBulkWriteSettings(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	dsn := target.options.Database.DSN
	pgtest.Exec(t, dsn, `
		CREATE TABLE observed (id int, setting text);
		CREATE FUNCTION observe() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN INSERT INTO public.observed VALUES (NEW.id, current_setting('wal_init_zero')); RETURN NULL; END $$;
		CREATE TRIGGER observe AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION observe();
		ALTER TABLE item ENABLE ALWAYS TRIGGER observe`)
	target.options.Config.BatchSize = 8
	require.NoError(t, apply.Run(t.Context(), target.options, func(_ context.Context, pipeline *apply.Pipeline) error {
		var position change.Position
		for _, changeCount := range []int{1, 3, 1} {
			transaction := &change.Transaction{StartPosition: position}
			for range changeCount {
				position++
				transaction.Changes = append(transaction.Changes, insertItem(fmt.Sprint(position), fmt.Sprint(position)))
			}
			require.NoError(t, pipeline.Append(transaction))
			require.NoError(t, pipeline.Drain())
		}
		return nil
	}))
	require.Equal(t, "on off off off on", pgtest.QueryValue[string](t, dsn, "SELECT string_agg(setting, ' ' ORDER BY id) FROM observed"))
}
