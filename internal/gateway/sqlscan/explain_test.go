package sqlscan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExplainsTableCreation(t *testing.T) {
	for sql, expected := range map[string]bool{
		"EXPLAIN ANALYZE CREATE TABLE a AS SELECT 1":                                    true,
		"SELECT 1; explain analyse verbose create materialized view a as select 1":      true,
		"EXPLAIN (FORMAT JSON, ANALYZE) CREATE UNLOGGED TABLE a AS SELECT 1":            true,
		"EXPLAIN (ANALYZE 'on', COSTS off) WITH b AS (SELECT 1) SELECT * INTO a FROM b": true,
		"EXPLAIN VERBOSE CREATE TABLE a AS SELECT 1":                                    false,
		"EXPLAIN (ANALYZE FALSE) SELECT 1 INTO a":                                       false,
		"EXPLAIN ANALYZE CREATE LOCAL TEMP TABLE a AS SELECT 1":                         false,
		"EXPLAIN ANALYZE CREATE TABLE IF NOT EXISTS pg_temp.a AS SELECT 1":              false,
		"EXPLAIN ANALYZE SELECT 1 INTO TEMPORARY a":                                     false,
		"EXPLAIN ANALYZE WITH b AS (INSERT INTO a VALUES (1)) MERGE INTO a USING b":     false,
		"EXPLAIN ANALYZE SELECT a.into AS into FROM a; SELECT 1 INTO b":                 false,
		"DO $$ BEGIN PERFORM 'EXPLAIN ANALYZE SELECT 1 INTO a'; END $$":                 false,
		"EXPLAIN (ANALYZE": false,
	} {
		summary := Scan([]byte(sql), false)
		require.Equal(t, expected, summary.Has(ExplainsTableCreation), sql)
	}
}
