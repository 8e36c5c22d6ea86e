package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestResyncCountsAColumnAsConvertedUnlessItIsOnlyCast(t *testing.T) {
	runForEachVersion(t, func(t *testing.T, version pgtest.Option) {
		m := newMigration(t, `CREATE TABLE item (id int PRIMARY KEY, aliased int, wrapped int, moment date, label int, amount int,
			commented int, rounded numeric, truncated text, narrowed float8, shifted int)`, version)
		m.transferSchema(t)
		pgtest.Exec(t, m.targetServer.DSN(),
			"UPDATE lagproof.position SET state = 'resync_required'; INSERT INTO lagproof.resync_start (position) VALUES (1)")
		for _, clause := range []string{
			"aliased TYPE bigint USING aliased::int8",
			"wrapped TYPE double precision USING CAST(wrapped AS float8)",
			"moment TYPE timestamptz USING moment::timestamp with time zone",
			"label TYPE character varying(20) USING label::varchar(20), ALTER amount TYPE numeric(9, 2) USING amount::decimal(9,2)",
			"commented/* renumbered */ TYPE bigint USING commented+100",
			"rounded TYPE numeric(9,2) USING rounded::numeric(9,0)",
			"truncated TYPE bpchar USING truncated::char",
			"narrowed TYPE numeric USING narrowed::int",
			"shifted TYPE bigint USING shifted::int8 + 1 /* ALTER other TYPE int USING other::select, */",
		} {
			m.replicateDDL(t, "ALTER TABLE item ALTER "+clause)
		}
		require.Equal(t, "commented narrowed rounded shifted truncated", pgtest.QueryValue[string](t, m.targetServer.DSN(), `
			SELECT string_agg(attname, ' ' ORDER BY attname) FROM lagproof.resync_start, pg_attribute
			WHERE concat(attrelid, '.', attnum) = ANY (converted_columns)`))
	})
}
