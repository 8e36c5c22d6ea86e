package apply

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

func TestEachReadPathReadsOnlyItsOwnRelations(t *testing.T) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			ctx, dsn := t.Context(), pgtest.Start(t, pgtest.WithVersion(version)).DSN()
			require.NoError(t, control.Install(ctx, pgtest.Connect(t, dsn), control.StateCopying))
			pgtest.Exec(t, dsn, `
				CREATE TYPE mood AS ENUM ('calm');
				CREATE TABLE item (id int PRIMARY KEY, "Name" varchar(20), state mood, body text);
				ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
				INSERT INTO item SELECT n, n, 'calm', repeat('x', CASE WHEN n <= 100 THEN 3000 END) FROM generate_series(1, 5000) AS n;
				CREATE INDEX pair ON item (state, "Name" COLLATE "C" DESC);
				CREATE INDEX expression ON item (lower("Name") text_pattern_ops) WHERE state = 'calm';
				CREATE INDEX excluding ON item ((id + 1)) WHERE id / 1000 = 4;
				CREATE INDEX ON item USING hash ("Name");
				ANALYZE item`)
			conn, err := Connect(ctx, postgres.Database{DSN: dsn}, "test")
			require.NoError(t, err)
			defer postgres.Close(conn)
			definition, err := catalog.LoadTable(ctx, conn, change.TableName{Schema: "public", Table: "item"})
			require.NoError(t, err)
			target := newTable(definition)
			paths, err := target.loadReadPaths(ctx, conn)
			require.NoError(t, err)
			var rows []*netChange
			for index := range 100 {
				id := change.NewText(fmt.Sprint(index + 1))
				rows = append(rows, &netChange{
					key: string(change.AppendTuple(nil, id)),
					row: change.AppendTuple(nil, id, id, change.NewText("calm"), change.Value{Kind: change.ValueUnchanged}),
				})
			}

			const readCountsSQL = `
				SELECT jsonb_object_agg(CASE WHEN relkind = 't' THEN 'toast' ELSE relname END, pg_stat_get_xact_blocks_fetched(oid))
				FROM pg_class WHERE relnamespace = 'public'::regnamespace
				   OR oid = (SELECT reltoastrelid FROM pg_class WHERE oid = 'public.item'::regclass)`
			_, err = conn.Exec(ctx, readerSettingsSQL+"; RESET lock_timeout; RESET statement_timeout; BEGIN")
			require.NoError(t, err)
			var descriptions []string
			for _, path := range paths {
				var before, after map[string]int
				// The first plan reads the metapage of each index.
				for range 2 {
					require.NoError(t, conn.QueryRow(ctx, readCountsSQL).Scan(&before))
					require.NoError(t, path.readPages(ctx, conn.PgConn(), rows))
				}
				require.NoError(t, conn.QueryRow(ctx, readCountsSQL).Scan(&after))
				_, err = conn.Exec(ctx, "RESET enable_indexscan; SET enable_bitmapscan = off")
				require.NoError(t, err)
				var names []string
				for name, count := range after {
					if count > before[name] {
						names = append(names, name)
					}
				}
				slices.Sort(names)
				descriptions = append(descriptions, fmt.Sprint(path.kind, names))
			}
			require.ElementsMatch(t, []string{
				fmt.Sprint(pathStoredRow, " [item item_pkey]"), fmt.Sprint(pathStoredValues, " [item item_pkey toast]"),
				fmt.Sprint(pathInsertedEntry, " [item_pkey]"),
				fmt.Sprint(pathInsertedEntry, " [pair]"), fmt.Sprint(pathUpdatedEntry, " [pair]"),
				fmt.Sprint(pathInsertedEntry, " [expression]"), fmt.Sprint(pathUpdatedEntry, " [expression]"),
				fmt.Sprint(pathInsertedEntry, " []"), fmt.Sprint(pathUpdatedEntry, " []"),
			}, descriptions)
		})
	}
}

func TestTableThatWasAnalyzedDuringItsFirstLoadIsNotReadAhead(t *testing.T) {
	t.Parallel()
	ctx, dsn := t.Context(), pgtest.Start(t, pgtest.WithSetting("autovacuum", "off")).DSN()
	pgtest.Exec(t, dsn, "CREATE TABLE item (id int PRIMARY KEY)")
	_, err := pgtest.Connect(t, dsn).Exec(ctx, "BEGIN; INSERT INTO item SELECT generate_series(1, 5000)")
	require.NoError(t, err)
	conn := pgtest.Connect(t, dsn)
	require.NoError(t, control.Install(ctx, conn, control.StateCopying))
	definition, err := catalog.LoadTable(ctx, conn, change.TableName{Schema: "public", Table: "item"})
	require.NoError(t, err)
	target := newTable(definition)
	paths := target.listStoredRowPaths()
	paths[0].remainingSampleCount.Store(maxQuietSampleCount)
	target.readPaths.paths.Store(&paths)
	for _, expected := range []bool{true, false} {
		isActive, err := target.sampleReadPaths(ctx, conn, nil, nil)
		require.NoError(t, err)
		require.Equal(t, expected, isActive)
		pgtest.Exec(t, dsn, "ANALYZE item")
	}
}
