package apply_test

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

// These tests feed the pipeline logs that a healthy primary does not produce, or in batches of a chosen
// shape. Package replica tests it with real logs.

var itemRelation = &change.Relation{
	Name:    change.TableName{Schema: "public", Table: "item"},
	Columns: []change.Column{{Name: "id", IsKey: true}, {Name: "name"}},
}

func encodeRow(id, name string) change.Tuple {
	return change.AppendTuple(nil, change.NewText(id), change.NewText(name))
}

func insertItem(id, name string) change.Change {
	return change.Change{Operation: change.OperationInsert, Relation: itemRelation, New: encodeRow(id, name)}
}

func updateItem(id, name string) change.Change {
	return change.Change{Operation: change.OperationUpdate, Relation: itemRelation, New: encodeRow(id, name)}
}

func deleteItem(id string) change.Change {
	return change.Change{Operation: change.OperationDelete, Relation: itemRelation, Old: encodeRow(id, "")}
}

type target struct {
	t       testing.TB
	options apply.Options
	counts  apply.RowCounts
}

func newTarget(t testing.TB) *target { return newTargetOn(t, pgtest.Start(t)) }

func newTargetOn(t testing.TB, server *pgtest.Server) *target {
	dsn := server.DSN()
	conn := pgtest.Connect(t, dsn)
	require.NoError(t, control.Install(t.Context(), conn, control.StateCopying))
	require.NoError(t, apply.ChangeState(t.Context(), conn, control.StateCopying, control.StateStreaming))
	pgtest.Exec(t, dsn, "CREATE TABLE item (id int PRIMARY KEY, name text); CREATE UNIQUE INDEX ON item (lower(name))")
	result := &target{
		t: t,
		options: apply.Options{
			Database: postgres.Database{DSN: dsn}, Config: config.NewDefault().Apply,
			Start: control.PositionRow{State: control.StateStreaming},
		},
	}
	result.options.OnCommit = func(commit apply.Commit) { result.counts.Add(commit.Counts) }
	return result
}

// applyTransactions applies a log that starts after startPosition.
func (g *target) applyTransactions(startPosition change.Position, transactions ...[]change.Change) error {
	return apply.Run(g.t.Context(), g.options, func(_ context.Context, pipeline *apply.Pipeline) (err error) {
		for _, changes := range transactions {
			transaction := &change.Transaction{StartPosition: startPosition, Changes: changes}
			if err = pipeline.Append(transaction); err != nil {
				break
			}
			startPosition = transaction.EndPosition()
		}
		return cmp.Or(err, pipeline.Drain())
	})
}

func (g *target) readItems() string {
	return pgtest.QueryValue[string](g.t, g.options.Database.DSN,
		"SELECT coalesce(string_agg(id || name, ' ' ORDER BY id), '') FROM item")
}

func TestInvalidValuesAreSkippedAndQuarantined(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	require.NoError(t, target.applyTransactions(0, []change.Change{
		insertItem("1", "a"), insertItem("2", "b\xff\x00"), deleteItem("\xfe"), updateItem("x", "c"),
		insertItem("3", "d"),
	}))
	require.Equal(t, "1a 3d", target.readItems())
	require.Equal(t, apply.RowCounts{Written: 2, Missing: 1, Quarantined: 2}, target.counts)
	require.Equal(t, []string{"b\uFFFD\uFFFD", "c"},
		pgtest.QueryValue[[]string](t, target.options.Database.DSN,
			"SELECT array_agg(row_values ->> 'name' ORDER BY id) FROM lagproof.quarantine"))
}

func TestUnresolvedObjectNamesAreSkippedAndQuarantined(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	for columnType, names := range map[string][3]string{
		"regclass": {"pg_class", "pg_temp_9.scratch", "public.absent"},
		"regproc":  {"now", "pg_catalog.abs", "absent"},
	} {
		pgtest.Exec(t, target.options.Database.DSN,
			"DROP TABLE item; CREATE TABLE item (id int PRIMARY KEY, name "+columnType+")")
		require.NoError(t, target.applyTransactions(target.options.Start.AppliedPosition,
			[]change.Change{insertItem("1", names[0]), insertItem("2", names[1]), updateItem("1", names[2])}))
		require.Equal(
			t, "1"+names[0],
			pgtest.QueryValue[string](t, target.options.Database.DSN,
				"SELECT string_agg(concat(id, name), ' ') FROM item"),
		)
		target.options.Start.AppliedPosition += 3
	}
	require.Equal(t, apply.RowCounts{Written: 2, Quarantined: 4}, target.counts)
}

func TestSecondApplierCommitsNothing(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	require.NoError(t, target.applyTransactions(0, []change.Change{insertItem("1", "a")}))
	require.ErrorIs(t, target.applyTransactions(0, []change.Change{insertItem("2", "b")}), control.ErrPositionConflict)
	require.Equal(t, "1a", target.readItems())
}

func TestGapInTheLogIsRefused(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	require.ErrorContains(t, target.applyTransactions(5, []change.Change{insertItem("1", "a")}),
		"continues after position 5")
	require.Empty(t, target.readItems())
}

func TestSchemaDifferenceStopsBeforeItsTransaction(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	renamed := insertItem("2", "b")
	renamed.Relation = &change.Relation{
		Name: itemRelation.Name, Columns: []change.Column{{Name: "id"}, {Name: "title"}},
	}
	require.ErrorContains(t, target.applyTransactions(0, []change.Change{insertItem("1", "a"), renamed}),
		`column "name" of table public.item`)
	require.Empty(t, target.readItems())
}

// Each row takes and then releases the same value, in separate batches, so a later batch often holds the
// index entry that an earlier one needs.
func TestUniqueValuePassedBetweenConcurrentBatches(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	target.options.Config.BatchSize = 1
	var transactions [][]change.Change
	for index := range 10 {
		id := fmt.Sprint(index)
		transactions = append(transactions, []change.Change{insertItem(id, "shared")}, []change.Change{
			updateItem(id, "n"+id),
		})
	}
	require.NoError(t, target.applyTransactions(0, transactions...))
	require.Equal(t, "0n0 1n1 2n2 3n3 4n4 5n5 6n6 7n7 8n8 9n9", target.readItems())
	require.Equal(t, apply.RowCounts{Written: 20}, target.counts)
}

// An update that ran before the earlier batch's insert had committed would find no row, without an error.
func TestKeyOfAnUncommittedBatchIsWrittenAfterIt(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	target.options.Config.BatchSize = 1
	var transactions [][]change.Change
	for index := range 100 {
		id := fmt.Sprint(index)
		transactions = append(transactions, []change.Change{insertItem(id, "a"+id)},
			[]change.Change{updateItem(id, "b"+id)}, []change.Change{deleteItem(id)})
	}
	require.NoError(t, target.applyTransactions(0, transactions...))
	require.Empty(t, target.readItems())
	require.Equal(t, apply.RowCounts{Written: 300}, target.counts)
}

// loadedCopy is an initial copy in which every table has loaded rows.
type loadedCopy struct{ apply.PartialCopy }

func (loadedCopy) ShouldApply(change.XID, *catalog.Table) bool { return true }

func (loadedCopy) IsScanning(*catalog.Table) bool { return false }

func (loadedCopy) ExcludeLoads(context.Context, *pgx.Conn) error { return nil }

func (loadedCopy) RecordMoves(context.Context, *pgx.Conn, []apply.Move) error { return nil }

func TestEqualKeyWithAnotherTextSurvivesReplayDuringTheCopy(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	target.options.Config.BatchSize, target.options.PartialCopy = 1, loadedCopy{}
	pgtest.Exec(t, target.options.Database.DSN,
		"ALTER TABLE item ALTER id TYPE numeric; DROP INDEX item_lower_idx; "+
			"INSERT INTO item SELECT generate_series(0, 19)")
	var transactions [][]change.Change
	for index := range 20 {
		id := fmt.Sprint(index)
		transactions = append(transactions, []change.Change{updateItem(id, "old")}, []change.Change{
			deleteItem(id), insertItem(id+".0", "new"),
		})
	}
	require.NoError(t, target.applyTransactions(0, transactions...))
	require.Equal(
		t, 20, pgtest.QueryValue[int](t, target.options.Database.DSN, "SELECT count(*) FROM item WHERE name = 'new'"),
	)
}

func TestUpdatesStoreExactValuesInBinaryAndTextForm(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	const rowCount = 100
	pgtest.Exec(t, target.options.Database.DSN, `
		CREATE TABLE typed (id bigint PRIMARY KEY, small smallint, medium int, token uuid, day date, local timestamp(3), instant timestamptz);
		INSERT INTO typed (id) SELECT generate_series(0, 99)`)
	relation := &change.Relation{Name: change.TableName{Schema: "public", Table: "typed"}}
	for _, name := range []string{"id", "small", "medium", "token", "day", "local", "instant"} {
		relation.Columns = append(relation.Columns, change.Column{Name: name, IsKey: name == "id"})
	}
	conn, err := apply.Connect(t.Context(), target.options.Database, "test")
	require.NoError(t, err)
	defer postgres.Close(conn)

	// Each round adds one row to the statement. From the first special value on, its column is sent as text.
	rows := [][]string{
		{"", "", "", "", "", ""},
		{
			"-32768", "-2147483648", "00000000-0000-0000-0000-000000000001", "0001-01-01", "0001-01-01 00:00:00",
			"1582-10-10 23:59:59.999999+00",
		},
		{
			"32767", "2147483647", "ffeeddcc-bbaa-9988-7766-554433221100", "9999-12-31", "1999-12-31 23:59:59.5",
			"9999-12-31 23:59:59.000001+00",
		},
		{"0", "0", "", "1999-12-31", "infinity", "2024-02-29 12:00:00+00"},
		{"-1", "-1", "", "0044-03-15 BC", "10000-01-01 00:00:00", "0044-03-15 12:00:00+00 BC"},
	}
	for round := range rows {
		var changes []change.Change
		var expected []string
		for id := range rowCount {
			texts := append([]string{fmt.Sprint(id)}, rows[(id+round)%(round+1)]...)
			values := make([]change.Value, len(texts))
			for index, text := range texts {
				values[index] = change.NewText(text)
				if text == "" {
					values[index] = change.Value{Kind: change.ValueNull}
				}
			}
			changes = append(changes, change.Change{
				Operation: change.OperationUpdate, Relation: relation, New: change.AppendTuple(nil, values...),
			})
			expected = append(expected, "("+strings.Join(texts, ",")+")")
		}
		target.options.Start.AppliedPosition = change.Position(round * rowCount)
		require.NoError(t, target.applyTransactions(target.options.Start.AppliedPosition, changes))
		var stored []string
		require.NoError(
			t,
			conn.QueryRow(
				t.Context(), `SELECT array_agg(replace(typed::text, '"', '') ORDER BY id) FROM public.typed`,
			).Scan(&stored),
		)
		require.Equal(t, expected, stored)
	}
	require.Equal(t, apply.RowCounts{Written: int64(len(rows) * rowCount)}, target.counts)
}

func TestDrainStartsASmallBatchBesideARunningOne(t *testing.T) {
	t.Parallel()
	target := newTarget(t)
	// The first batch cannot commit until the second has written its row.
	dsn := target.options.Database.DSN
	blocker, observer := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	_, err := blocker.Exec(t.Context(), "BEGIN; SELECT FROM lagproof.position FOR UPDATE")
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		result <- target.applyTransactions(0, []change.Change{insertItem("1", "a")}, []change.Change{insertItem("2", "b")})
	}()
	require.Eventually(t, func() bool {
		var sessionCount int
		err := observer.QueryRow(t.Context(),
			"SELECT count(*) FROM pg_stat_activity WHERE application_name = 'lagproof apply' AND backend_xid IS NOT NULL").Scan(&sessionCount)
		return err == nil && sessionCount == 2
	}, time.Minute, time.Millisecond)
	require.NoError(t, blocker.Close(t.Context()))
	require.NoError(t, <-result)
	require.Equal(t, "1a 2b", target.readItems())
}
