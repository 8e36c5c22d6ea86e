package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyANameFromTheSettingsCatalogIsListable(t *testing.T) {
	for sql, isComputed := range map[string]bool{
		"SELECT set_config(name, 'view', false) FROM pg_settings WHERE name = 'a'":                                 false,
		"SELECT set_config(s.name, s.reset_val, false) AS value FROM pg_catalog.pg_settings AS s":                  false,
		"SELECT set_config(k, v, false) FROM preference WHERE k NOT IN (SELECT name FROM pg_settings)":             true,
		"SELECT set_config(name, v, false) FROM preference LEFT JOIN pg_settings USING (name)":                     true,
		"SELECT set_config(name, v, false), (SELECT count(*) FROM pg_settings) FROM preference":                    true,
		"SELECT set_config(p.name, v, false) FROM pg_settings s, preference p":                                     true,
		"SELECT set_config(name::text, 'a', false) FROM pg_settings":                                               false,
		"SELECT set_config(s.name, v, false) FROM (VALUES ('a', 'b')) p (name, v) JOIN pg_settings s USING (name)": false,
		"SELECT set_config(name, 'a', false) FROM (SELECT name FROM pg_settings WHERE name IN ('a')) s":            false,
		"SELECT set_config(name, 'a', false) FROM (SELECT name FROM pg_settings UNION SELECT k FROM preference) s": true,
		"SELECT set_config(s.name, v, false) FROM preference s WHERE EXISTS (SELECT FROM pg_settings s)":           true,
		"SELECT set_config(s.name, v, false) FROM preference s UNION SELECT name FROM pg_settings s":               true,
		"SELECT (SELECT set_config(s.name, v, false) FROM preference s) FROM pg_settings s":                        true,
		"SELECT set_config(name::text || '.a', 'a', false) FROM pg_settings":                                       true,
		"SELECT set_config('app.' || name, setting, false) FROM pg_settings":                                       true,
	} {
		summary := Scan([]byte(sql), false)
		require.Equal(t, isComputed, summary.Has(ComputesSettingName), sql)
	}
}

func TestStringValueIsNoReadOfTheTypeCatalog(t *testing.T) {
	for sql, expected := range map[string]bool{
		"SELECT 1 FROM a WHERE b IN ('pg_type', $$regtype$$)":        false,
		`SELECT oid FROM "pg_type"`:                                  true,
		"SELECT query_to_xml('TABLE ' || 'pg_type', true, true, '')": true,
		"DO $$ BEGIN EXECUTE format('TABLE %I', 'pg_type'); END $$":  true,
	} {
		summary := Scan([]byte(sql), false)
		require.Equal(t, expected, summary.Has(ReadsTypeIDs), sql)
	}
}

func TestQueryNamedHoldIsNoHoldableCursor(t *testing.T) {
	require.Empty(t, Scan([]byte("DECLARE c CURSOR WITHOUT HOLD FOR WITH hold AS (SELECT 1) TABLE hold"), false).Feature)
	for _, name := range []string{"c", `"for"`, `U&"c" UESCAPE '!'`} {
		require.NotEmpty(t, Scan([]byte("DECLARE "+name+" NO SCROLL CURSOR WITH HOLD FOR SELECT 1"), false).Feature, name)
	}
}

func TestSecondByteOfACharacterIsNoBackslash(t *testing.T) {
	for _, test := range []struct{ encoding, text string }{
		{"SJIS", "\x95\\"}, {"SJIS", "\xb1\\'"}, {"SHIFT_JIS_2004", "\x95\x95\\\\"}, {"BIG5", "\xb3\\"}, {"GBK", "\xb1\\"},
		{"GB18030", "\x81\x30\x81\x30\x81\\"}, {"UTF8", "\xe8\xa1\xa8\\'"},
	} {
		setup, preparation := "SET search_path = E'"+test.text+"';", " PREPARE a AS SELECT E'"+test.text+"';"
		original := setup + preparation + " SET app.tenant = 7"
		sql := []byte(original)
		summary := ScanEncoded(sql, test.encoding, func() Summary { return Scan(sql, false) })
		require.Equal(t, original, string(sql))
		require.Equal(t, []string{"app.tenant"}, summary.SettingNames, test)
		require.Equal(t, []Preparation{{Name: "a", SQL: preparation, Setup: []string{setup}}}, summary.Preparations, test)
	}
}
