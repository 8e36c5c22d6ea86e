package sqlscan_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

func TestFindEffects(t *testing.T) {
	readOnlyNames := map[string]bool{"count": true, "in": true, "as": true}
	for expected, texts := range map[sqlscan.Effects][]string{
		{}:                            {"COPY item FROM STDIN", "SELECT 1; copy item TO STDOUT"},
		{Class: sqlscan.ClassControl}: {"", "SET a.b = 'f()'", "ROLLBACK TO point", "DISCARD ALL"},
		{Class: sqlscan.ClassRead}: {
			"SELECT COUNT(*), 'update f()' FROM item WHERE id IN (1) -- delete", "(SELECT share FROM unnest AS t(a))",
			"WITH one(id) AS (SELECT 1) TABLE one", "DECLARE c CURSOR FOR SELECT 1", "SET a.b = 1; SELECT 1",
		},
		{Class: sqlscan.ClassCall}: {
			"SELECT app.pay(1)", `SELECT "COUNT"(1)`, "SELECT DISTINCT ON (a) pay(a)", "EXECUTE pay", "DISCARD TEMP; SELECT 1",
		},
		{Class: sqlscan.ClassWrite, IsOnlyWrite: true}: {"insert into item select 1", "/* job */ DELETE FROM item;"},
		{Class: sqlscan.ClassWrite}: {
			"DELETE FROM item; DELETE FROM item", "SELECT 1 FOR KEY SHARE", "SELECT 1 FOR UPDATE", "SELECT 1 INTO item",
			"WITH gone AS (DELETE FROM item) SELECT pay()", "EXPLAIN ANALYZE UPDATE item SET id = 1",
		},
		{Class: sqlscan.ClassUtility}:                                                                        {"CALL pay()", "DO $$ $$", "VACUUM", "DECLARE c CURSOR WITH HOLD FOR SELECT 1"},
		{Class: sqlscan.ClassControl, BlockChange: sqlscan.ClosesBlock}:                                      {"ROLLBACK"},
		{Class: sqlscan.ClassControl, BlockChange: sqlscan.ClosesBlock, HasCommit: true, IsOnlyCommit: true}: {"COMMIT", "end work;"},
		{Class: sqlscan.ClassControl, BlockChange: sqlscan.OpensBlock, HasCommit: true}:                      {"COMMIT AND CHAIN", "COMMIT; BEGIN"},
		{Class: sqlscan.ClassWrite, BlockChange: sqlscan.ClosesBlock, HasCommit: true}:                       {"BEGIN; DELETE FROM item; COMMIT"},
		{Class: sqlscan.ClassUtility, BlockChange: sqlscan.ClosesBlock, HasCommit: true}:                     {"COMMIT PREPARED 'a'", "PREPARE TRANSACTION 'a'"},
	} {
		for _, sql := range texts {
			assert.Equal(t, expected, sqlscan.FindEffects([]byte(sql), false, readOnlyNames), sql)
		}
	}
}
