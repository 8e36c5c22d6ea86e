package sqlscan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScan(t *testing.T) {
	const assignment = AssignsSetting | OnlyAssignsSettings | OnlyControlsSession
	const temporary = "a temporary object without ON COMMIT DROP"
	for sql, expected := range map[string]Summary{
		"UPDATE a SET b = 'LISTEN; SET c.d = 1' -- pg_type":                                                      {},
		"INSERT INTO temp VALUES (1); INSERT INTO temp (a) SELECT 1; CREATE TEMP TABLE a (b int) ON COMMIT DROP": {},
		"SELECT set_config('a.b', lower($1), true); SET LOCAL a.b = 1; PREPARE TRANSACTION 'a'": {
			Flags: DefinesSetting | EndsTransaction, SettingNames: []string{"a.b", "a.b"},
		},
		`/* /* */ */ SET SESSION "A".b TO 1`: {
			Flags: assignment, SettingNames: []string{"a.b"},
		},
		"SET local.b = 1": {
			Flags: assignment, SettingNames: []string{"local.b"},
		},
		"SELECT set_config($1, 'true', false)": {
			Flags: AssignsSetting, NameParameters: []int{1},
		},
		"SET lagproof.epoch = 1; RESET ALL": {
			Flags: assignment | ResetsEpoch | ResetsApplicationName, SettingNames: []string{EpochSetting},
		},
		"SET client_min_messages TO 'warning'": {
			Flags: assignment,
		},
		"SET LOCAL client_min_messages = error": {
			Flags: OnlyAssignsSettings | OnlyControlsSession,
		},
		"SHOW lagproof.write_position": {
			Flags: ReadsWritePosition | OnlyControlsSession,
		},
		"BEGIN; SELECT current_setting('lagproof.write_position'); TABLE a": {Flags: BeginsTransaction | ReadsWritePosition},
		"SELECT f(); SHOW lagproof.write_position":                          {Flags: ReadsWritePosition | ReadsWritePositionEarly},
		"INSERT INTO a VALUES ('lagproof.write_position')":                  {},
		"ROLLBACK WORK TO a": {Flags: OnlyControlsSession},
		"END AND CHAIN":      {Flags: OnlyControlsSession | EndsTransaction | BeginsTransaction},
		"SELECT 'a'::regtype": {
			Flags: ReadsTypeIDs,
		},
		"COMMIT PREPARED 'a';": {
			Flags: FinishesPrepared | EndsTransaction | OnlyControlsSession,
		},
		"COMMIT PREPARED 'a'; SELECT 1": {Flags: EndsTransaction | ContinuesAfterTransaction},
		`DEALLOCATE PREPARE "A"; DEALLOCATE b`: {
			Flags: Deallocates, DeallocatedNames: []string{"A", "b"},
		},
		"SELECT 1 INTO TEMP a": {
			Feature: temporary,
		},
		"CREATE OR REPLACE TEMP VIEW a AS TABLE b": {
			Feature: temporary,
		},
		"DO $$ BEGIN PERFORM pg_catalog.pg_try_advisory_lock(1); END $$": {
			Feature: "a session advisory lock",
		},
		"SELECT set_config(('A.b'), ('c'), ('FALSE'::boolean)), set_config(CAST(/**/ 'a.c' AS text), f(1, true), false)": {
			Flags: AssignsSetting, SettingNames: []string{"a.b", "a.c"},
		},
		"SELECT set_config('a.' || k, v, ('TRUE'::boolean))": {},
		"SELECT set_config('a.' || k, set_config('a.b', v, true), false)": {
			Flags: AssignsSetting | ComputesSettingName | DefinesSetting, SettingNames: []string{"a.b"},
		},
		"SELECT set_config(name, 'a', false) FROM pg_settings": {Flags: AssignsSetting},
		"UPDATE pg_settings SET setting = 'a'":                 {Flags: AssignsSetting},
		"SET /**/ app.SociÉtÉ = 1":                             {Flags: assignment, SettingNames: []string{"app.sociÉtÉ"}},
		"SET seed = 0":                                         {Flags: assignment | CreatesHiddenState, Feature: "setseed"},
		"LOAD 'a'":                                             {Flags: CreatesHiddenState, Feature: "LOAD"},
	} {
		require.Equal(t, expected, Scan([]byte(sql), false), sql)
	}
	require.Equal(t, "LISTEN", Scan([]byte(`SELECT 'it\'s'; LISTEN a`), true).Feature)
}

func TestFindPrepareReturnsOneStatement(t *testing.T) {
	require.Equal(t, " PREPARE b AS SELECT ';';",
		string(FindPrepare([]byte("PREPARE a AS SELECT 1; PREPARE b AS SELECT ';'; DROP TABLE c"), "b")))
}

func FuzzScan(f *testing.F) {
	f.Add([]byte("SET a.b = $x$; DO 'set_config((' ; DEALLOCATE; CREATE TEMP /*"))
	f.Add([]byte("DECLARE a b.c%TYPE; BEGIN PERFORM set_config($1, assign(name, ']', $2), name); EXECUTE 'TABLE a.'; PREPARE"))
	f.Fuzz(func(t *testing.T, sql []byte) {
		body := ScanBody(sql, Signature{Name: "assign", ArgumentNames: []string{"name"}})
		ScanForwardedCalls(sql, true, func(string) []Forwarding { return body.Forwardings })
		ListDeclaredTypes(sql)
		MayHaveDateLiteral(sql, true)
		summary := Scan(sql, false)
		require.False(t, summary.Has(AssignsEpoch) && summary.Has(ResetsEpoch))
	})
}

// A quadratic scan of these inputs would exceed the timeout of go test.
func TestScanIsLinear(t *testing.T) {
	const count = 300_000
	for _, test := range []struct{ prefix, repeated, suffix string }{
		{"SELECT ", "set_config(", ""}, {"SELECT ", "INTO TEMP a ", ""}, {"SET ", "a.", ""}, {"", "EXPLAIN (;", ""},
		{"DO $$", "GRANT ", "ON a $$"}, {"", "SET ROLE a; PREPARE a AS TABLE b;", ""}, {"SELECT ", "query_to_xml('a', ", ""},
	} {
		sql := []byte(test.prefix + strings.Repeat(test.repeated, count) + test.suffix + "; LISTEN a")
		require.Equal(t, "LISTEN", Scan(sql, false).Feature, test.repeated)
		ScanForwardedCalls(sql, false, func(string) []Forwarding { return []Forwarding{{NameNumber: 1}} })
	}
}
