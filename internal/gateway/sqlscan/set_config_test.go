package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnUnchangedArgumentIsForwarded(t *testing.T) {
	signature := Signature{Name: "assign", ArgumentNames: []string{"name", "is_local"}}
	for body, expected := range map[string][]Forwarding{
		"SELECT set_config((assign.name)::text, 'a', $2)":                     {{NameNumber: 1, LocalNumber: 2}},
		"BEGIN is_local := false; PERFORM set_config($1, 'a', is_local); END": {{NameNumber: 1}},
		"BEGIN name := 'a.b'; PERFORM set_config($1, 'a', false); END":        nil,
		"SELECT set_config(name, 'a', false) FROM setting":                    nil,
		"SELECT set_config(item.name, 'a', false)":                            nil,
		"SELECT set_config(lower(name), 'a', false)":                          nil,
	} {
		scanned := ScanBody([]byte(body), signature)
		require.Equal(t, expected, scanned.Forwardings, body)
		require.Equal(t, expected == nil, scanned.Flags == ComputesSettingName|AssignsParameterName, body)
		require.Equal(t, expected == nil, scanned.Flags&ComputesSettingName != 0, body)
	}
}

func TestUnknownSettingNameIsComputed(t *testing.T) {
	for _, sql := range []string{
		"SELECT set_config($1::varchar(5), 'a', false)",
		"SELECT set_config($1::character, 'a', false)",
		"SELECT set_config($1::pg_catalog.regclass::text, 'a', false)",
		"SELECT set_config(k, v, NOT $1) FROM a",
		"SELECT set_config(k, v, f(1, $1)) FROM a",
		"PREPARE a AS SELECT set_config(k, v, $1) FROM a",
		"SELECT set_config(k, v, false) FROM (VALUES ('a', 'b.c')) AS s (v, k)",
		"SELECT set_config(k, v, false) FROM (VALUES ('a', 'b'), ('a' || $1, 'b')) AS s (k, v)",
		"SELECT set_config(k, v, false) FROM (VALUES ('a', 'b') UNION TABLE a) AS s (k, v)",
		"SELECT set_config('a.' || k, v, false) FROM (VALUES ('a', 'b')) AS s (k, v)",
		"SELECT set_config(v, k, false), set_config(k, v, false) FROM (VALUES ('a', 'b.c')) AS s (k, v)",
	} {
		summary := Scan([]byte(sql), false)
		require.True(t, summary.Has(ComputesSettingName), sql)
	}
	require.Equal(t, ComputesSettingName|AssignsParameterName,
		ScanBody([]byte("SELECT set_config(k, v, $1) FROM a"), Signature{}).Flags)
	require.Equal(t, CreatesHiddenState, ScanBody([]byte("BEGIN EXECUTE 'SELECT setseed(0)'; END"), Signature{}).Flags)
}
