package sqlscan

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

var testCatalog = NewCatalog([]Definition{
	{Name: "orders", Code: `"Audit"`},
	{Name: "Audit", Code: "BEGIN PERFORM lock_account(); END"},
	{Name: "lock_account", Code: `SELECT pg_advisory_lock(1), "Audit"()`},
	{Name: "run", Code: "BEGIN EXECUTE $1; END"},
	{Name: "last_id", Code: "SELECT lastval()"},
	{Name: "harmless", Code: "BEGIN UPDATE account SET balance = 0; SET LOCAL work_mem = '1GB'; END"},
}, nil)

var expectedFlags = map[string]Flags{
	"UPDATE account SET temp = 'set_config; listen' -- ; SET a = 1": 0,
	"SELECT $x$ ; SET a = 1 $x$, E'\\'; SET a = 1', harmless()":     0,
	"/* /* nested */ ; SET a = 1 */ SELECT 1":                       0,
	"SET LOCAL a.b = 1; SET TRANSACTION READ ONLY":                  PrecedesSnapshot,
	"SELECT set_config('a.b', f(1, ARRAY[2, 3]), TRUE)":             0,
	"set a.b to 1; reset all":                                       ChangesSession | OnlyAssignsSettings | ChangesParsing,
	"SET local.name = 1; (SELECT 1)":                                AssignsSettings,
	"SELECT '\\'; LISTEN a":                                         ChangesSession,
	"SELECT pg_catalog.SET_CONFIG($1::text, $2, $3)":                AssignsSettings,
	"INSERT INTO public.Orders DEFAULT VALUES":                      ChangesSession,
	"DO 'BEGIN IF true THEN EXECUTE ''LISTEN a''; END IF; END'":     ChangesSession | ExecutesPrepared,
	"SELECT run('')":                                            unknownEffects,
	"ALTER TABLE account ADD note text":                         ChangesSession,
	"ALTER TABLE orders RENAME TO sales":                        ChangesSession | DefinesCode,
	"SELECT last_id()":                                          MayReadSequenceState,
	"DO $$ BEGIN EXECUTE 'SELECT $1' USING a || b; END $$":      ExecutesPrepared,
	"DO $$ BEGIN EXECUTE 'SELECT ' || a; END $$":                ExecutesPrepared | unknownEffects,
	"DO $$ BEGIN EXECUTE format('TABLE %I', a); END $$":         ExecutesPrepared | unknownEffects,
	"SELECT 'mood'::regtype::oid":                               ReadsTypeIDs,
	"SELECT set_config(name, value, false) FROM preference":     AssignsSettings | ChangesHiddenState | ChangesParsing,
	"SET LOCAL TIME ZONE 'UTC'":                                 ChangesParsing,
	"SELECT set_config($1, $2, true)":                           0,
	"ROLLBACK; SELECT lastval()":                                ReadsSequenceState | EndsFailure,
	"DO $$ BEGIN LOAD 'library'; END $$":                        ChangesSession | ChangesHiddenState,
	"DO $$ BEGIN EXECUTE 'SELECT setseed(0)'; END $$":           ChangesSession | ChangesHiddenState | ExecutesPrepared,
	"DO $$ BEGIN EXECUTE a; RAISE 'Reset failed.'; END $$":      unknownEffects | ExecutesPrepared,
	"DO $$ BEGIN EXECUTE format('SET app.%s = 1', 'x'); END $$": unknownEffects | ChangesHiddenState | ExecutesPrepared,
	"CREATE TABLE pg_temp.scratch ()":                           ChangesSession | DefinesCode,
	"SELECT currval('ids')":                                     ReadsSequenceState,
	"SHOW lagproof.write_position":                              ReadsWritePosition,
	"SELECT current_setting('lagproof.write_position')":         ReadsWritePosition,
}

func TestFlags(t *testing.T) {
	for sql, expected := range expectedFlags {
		require.Equal(t, expected, testCatalog.ScanSQL([]byte(sql)).Flags, sql)
	}
}

func TestQuotedDynamicSQLCostsNothingWhileNoObjectChangesState(t *testing.T) {
	catalog := NewCatalog([]Definition{{Name: "route", Code: "BEGIN EXECUTE format('INSERT INTO %I VALUES (%2$L)', a, b); END"}}, nil)
	require.Zero(t, catalog.ScanSQL([]byte("SELECT route()")).Flags)
}

func TestLastAssignmentOfEachNameIsKeptInOrder(t *testing.T) {
	effects := testCatalog.ScanSQL([]byte(`SET a.b = 1; SET SESSION "App".c TO 'x'; SET a.b TO DEFAULT; DEALLOCATE "S""1"`))
	require.Equal(t, []Assignment{{Name: "app.c", Value: "x"}, {Name: "a.b", Value: "DEFAULT", IsReset: true}}, effects.Assignments)
	require.Equal(t, []string{`S"1`}, effects.DeallocatedNames)
}

func FuzzScan(f *testing.F) {
	for sql := range expectedFlags {
		f.Add([]byte(sql))
	}
	f.Fuzz(func(t *testing.T, sql []byte) {
		catalog := NewCatalog([]Definition{{Name: "a", Code: string(sql)}, {Name: "b", Code: "a"}}, nil)
		effects := catalog.ScanSQL(append([]byte("LISTEN a;"), sql...))
		require.True(t, effects.Has(ChangesSession))
		require.True(t, bytes.Contains(sql, FindPrepare(sql, "a")))
	})
}

func BenchmarkScanSQL(b *testing.B) {
	sql := []byte("UPDATE pgbench_accounts SET abalance = abalance + 1234 WHERE aid = 567890;")
	b.SetBytes(int64(len(sql)))
	for b.Loop() {
		testCatalog.ScanSQL(sql)
	}
}
