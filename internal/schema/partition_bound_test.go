package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestReplayUsesThePrimarysPartitionBound(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE TABLE scan (scanned_at timestamptz, id int) PARTITION BY RANGE (scanned_at, id);
			CREATE TABLE label (name text) PARTITION BY LIST (name);
			CREATE TABLE route (stops text[]) PARTITION BY LIST (stops);
			CREATE TABLE delay (length interval) PARTITION BY LIST (length);
			CREATE SCHEMA archive; CREATE TABLE archive."Old scan" (LIKE scan)`, version)
		m.transferSchema(t)
		m.replicateDDL(t, `SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET IntervalStyle = sql_standard;
			CREATE TABLE "Old scan" PARTITION OF scan (PRIMARY KEY (id)) FOR VALUES FROM (MINVALUE, MINVALUE) TO ('2020-01-02', -1);
			ALTER TABLE scan ATTACH PARTITION archive."Old scan" FOR VALUES FROM (now() - interval '1 day', 1) TO ('now', 1);
			CREATE TABLE new_scan PARTITION OF scan FOR /* ) */ VALUES FROM (now(), (2)) TO (MAXVALUE, MAXVALUE) PARTITION BY HASH (id);
			CREATE TABLE new_scan_0 PARTITION OF new_scan FOR VALUES WITH (MODULUS 2, REMAINDER 0);
			CREATE TABLE other_scan PARTITION OF scan DEFAULT;
			CREATE TABLE short_delay PARTITION OF delay FOR VALUES IN ('-1 2:03:04', inet_server_port() * interval '1 s');
			CREATE TABLE first_label PARTITION OF label FOR VALUES IN ('a\b''', NULL) WITH (fillfactor = 50)`)
		connection := pgtest.Connect(t, m.sourceServer.DSN())
		for _, statement := range []string{
			`CREATE SCHEMA depot CREATE TABLE label_2 PARTITION OF public.label FOR VALUES IN ('b' || inet_server_port())
				CREATE TABLE other_label PARTITION OF public.label DEFAULT
				CREATE TABLE new_scan_1 PARTITION OF public.new_scan FOR VALUES WITH (MODULUS 2, REMAINDER 1)
				CREATE TABLE label_1 PARTITION OF public.label FOR VALUES IN ('a' || inet_server_port())`,
			"SET array_nulls = off",
			"CREATE TABLE route_a PARTITION OF route FOR VALUES IN (ARRAY[NULL, 'a'])",
			"SET standard_conforming_strings = off",
			`CREATE TABLE second_label PARTITION OF label FOR VALUES IN ('c\\d' || inet_server_port())`,
		} {
			_, err := connection.Exec(t.Context(), statement)
			require.NoError(t, err)
		}
		require.NoError(t, m.replayHistory(t))
		m.requireEqualSchemas(t)
	})
}
