package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

// gapOutcome is how a resync ends. The zero value permits any outcome that loses no row.
type gapOutcome string

const (
	outcomeProven   gapOutcome = "proven"
	outcomeUnproven gapOutcome = "unproven"
	outcomeMismatch gapOutcome = "mismatch"
)

// gapCase describes one gap in the log of a new table, which its SQL calls TARGET.
type gapCase struct {
	name string
	// idType replaces "int PRIMARY KEY".
	idType string
	// longSQL starts a transaction before the table is filled, and lateSQL is its last statement before the gap.
	longSQL, lateSQL string
	// setupSQL follows the filling of the table.
	setupSQL string
	gapSQL   []string
	// losesEarlyWAL removes the WAL before the gap, and losesWAL that of the gap.
	isDamaged, losesEarlyWAL, losesWAL, losesIndex bool
	outcome                                        gapOutcome
}

const (
	gapInsertSQL     = "INSERT INTO TARGET VALUES (1001, 'new')"
	gapUpdateSQL     = "UPDATE TARGET SET note = 'updated' WHERE id = 20"
	gapDeleteSQL     = "DELETE FROM TARGET WHERE id <= 3"
	gapRewriteSQL    = "ALTER TABLE TARGET ALTER amount TYPE bigint"
	switchSegmentSQL = "SELECT pg_walfile_name(pg_switch_wal())"
	gapVolatileSQL   = "ALTER TABLE TARGET ADD token uuid DEFAULT gen_random_uuid(), ADD number serial"
	gapVacuumSQL     = "VACUUM FULL TARGET"
)

func TestGapNeverLosesOrResurrectsAnAcknowledgedRow(t *testing.T) {
	t.Parallel()
	for groupIndex, cases := range [][]gapCase{{
		{name: "long transaction without WAL", longSQL: "SELECT pg_current_xact_id()", isDamaged: true, losesWAL: true, outcome: outcomeMismatch},
		{name: "long writer of the table", longSQL: gapInsertSQL, isDamaged: true, losesEarlyWAL: true, outcome: outcomeMismatch},
		{name: "long delete", longSQL: "SELECT", lateSQL: gapDeleteSQL, losesEarlyWAL: true, outcome: outcomeUnproven},
		{name: "rewrite", gapSQL: []string{gapInsertSQL, gapUpdateSQL, gapRewriteSQL}, isDamaged: true, outcome: outcomeUnproven},
		{name: "volatile default without a key", idType: "int", gapSQL: []string{gapVolatileSQL}, isDamaged: true, outcome: outcomeUnproven},
		{
			name: "long writer of another table", idType: "int", longSQL: "INSERT INTO unused VALUES (1)",
			gapSQL: []string{gapUpdateSQL}, losesEarlyWAL: true, outcome: outcomeProven,
		},
	}, {
		{name: "reindexed table", gapSQL: []string{gapInsertSQL, gapVacuumSQL}, losesWAL: true, isDamaged: true, outcome: outcomeMismatch},
		{name: "lost machine", gapSQL: []string{gapUpdateSQL, gapDeleteSQL}, losesWAL: true, losesIndex: true, isDamaged: true, outcome: outcomeMismatch},
		{name: "delete before VACUUM FULL", gapSQL: []string{gapDeleteSQL, gapVacuumSQL}, losesIndex: true, outcome: outcomeUnproven},
		{name: "rewrite without WAL", gapSQL: []string{gapUpdateSQL, gapRewriteSQL}, isDamaged: true, losesWAL: true, outcome: outcomeUnproven},
		{name: "savepoint without WAL", longSQL: "SAVEPOINT a; " + gapInsertSQL, losesWAL: true, outcome: outcomeProven},
		{name: "volatile default without WAL", gapSQL: []string{gapUpdateSQL, gapVolatileSQL}, losesWAL: true, isDamaged: true, outcome: outcomeUnproven},
	}, {
		{name: "key change", setupSQL: "UPDATE TARGET SET amount = id + 5000 WHERE id <> 50", outcome: outcomeUnproven, gapSQL: []string{
			gapDeleteSQL, "ALTER TABLE TARGET DROP CONSTRAINT TARGET_pkey, ADD PRIMARY KEY (amount)",
		}},
		{name: "computed key", outcome: outcomeUnproven, gapSQL: []string{
			gapVolatileSQL, "ALTER TABLE TARGET DROP CONSTRAINT TARGET_pkey, ADD PRIMARY KEY (token)", gapUpdateSQL,
		}},
		{name: "constraint that fails on stale rows", isDamaged: true, losesIndex: true, outcome: outcomeUnproven, gapSQL: []string{
			"UPDATE TARGET SET amount = 2 WHERE id <> 50", "ALTER TABLE TARGET ADD CHECK (amount = 2 OR id = 50)",
		}},
		{name: "index that fails on stale rows", losesIndex: true, outcome: outcomeUnproven, gapSQL: []string{
			"UPDATE TARGET SET note = id, amount = id WHERE id < 100", "DELETE FROM TARGET WHERE id = 100",
			"CREATE UNIQUE INDEX ON TARGET (amount)",
		}},
		{name: "index that fails on the witness of damage", isDamaged: true, outcome: outcomeMismatch, gapSQL: []string{
			"UPDATE TARGET SET amount = id WHERE id <> 50 AND id > 1", "DELETE FROM TARGET WHERE id = 1",
			"CREATE UNIQUE INDEX ON TARGET (amount)",
		}},
	}, {
		{name: "rewrite without a key", idType: "int", gapSQL: []string{gapUpdateSQL, gapRewriteSQL}, isDamaged: true, outcome: outcomeUnproven},
		{name: "key that the WAL does not name", idType: "float8 PRIMARY KEY", isDamaged: true, outcome: outcomeUnproven, gapSQL: []string{
			gapUpdateSQL, gapDeleteSQL, gapRewriteSQL,
		}},
		{name: "deleted former key", isDamaged: true, outcome: outcomeUnproven, gapSQL: []string{
			"ALTER TABLE TARGET ALTER id TYPE int USING id + 30", "DELETE FROM TARGET WHERE id = 50",
			"ALTER TABLE TARGET ALTER id TYPE int USING id - 30",
		}},
		{name: "converted key", outcome: outcomeUnproven, gapSQL: []string{
			gapUpdateSQL, gapDeleteSQL, "ALTER TABLE TARGET ALTER id TYPE numeric(9, 2) USING id + 0",
		}},
		{name: "many rollbacks without WAL", longSQL: gapUpdateSQL, losesWAL: true, outcome: outcomeUnproven, setupSQL: `DO $$ BEGIN
			FOR n IN 1..3000 LOOP BEGIN INSERT INTO unused VALUES (0); RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$`,
			lateSQL: "SAVEPOINT a; " + gapUpdateSQL,
		},
	}, generateGapCases(1, 4)} {
		t.Run(fmt.Sprint(groupIndex), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartVerified(t, harness.Options{
				InitSQL:   "CREATE TABLE unused (id int PRIMARY KEY)",
				Arguments: []string{"--postgres-bin", pgtest.GetBinDirectory(t, 15), "--postgres-setting", "shared_buffers=16MB"},
			})
			for index, tested := range cases {
				t.Logf("%+v", tested)
				runGapCase(t, cluster, fmt.Sprint("invoice_", index), tested)
			}
		})
	}
}

func generateGapCases(seed uint64, caseCount int) (cases []gapCase) {
	random := rand.New(rand.NewPCG(seed, 0))
	isChosen := func() bool { return random.IntN(2) == 0 }
	for range caseCount {
		generated := gapCase{isDamaged: isChosen(), losesEarlyWAL: isChosen(), losesWAL: isChosen(), losesIndex: isChosen()}
		if isChosen() {
			generated.longSQL, generated.lateSQL = "SAVEPOINT a; "+strings.Replace(gapInsertSQL, "1001", "1002", 1), gapDeleteSQL
		}
		for _, sql := range []string{gapInsertSQL, gapUpdateSQL, gapDeleteSQL, gapVacuumSQL, gapRewriteSQL} {
			if isChosen() {
				generated.gapSQL = append(generated.gapSQL, sql)
			}
		}
		cases = append(cases, generated)
	}
	return cases
}

func runGapCase(t *testing.T, cluster *harness.Cluster, table string, tested gapCase) {
	dsn := cluster.GetDSN(0, "onprem")
	format := func(sql string) string { return strings.ReplaceAll(sql, "TARGET", table) }
	readRows := func(site string) string {
		return pgtest.QueryValue[string](t, cluster.GetDSN(0, site),
			format("SELECT string_agg(TARGET::text, ' ' ORDER BY id) FROM TARGET"))
	}
	pgtest.Exec(t, dsn,
		format("CREATE TABLE TARGET (id "+cmp.Or(tested.idType, "int PRIMARY KEY")+", note text, amount int DEFAULT 1)"))
	longConn := pgtest.Connect(t, dsn)
	executeLong := func(sql string) {
		_, err := longConn.Exec(t.Context(), format(sql))
		require.NoError(t, err)
	}
	executeLong("BEGIN; " + tested.longSQL)
	pgtest.Exec(t, dsn, format("INSERT INTO TARGET SELECT n, format('note-%s.', n) FROM generate_series(1, 100) AS n; "+
		tested.setupSQL))
	executeLong(tested.lateSQL)
	lastXID := pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_xact_id()::text::bigint")
	var lostSegment string
	if tested.losesEarlyWAL {
		lostSegment = pgtest.QueryValue[string](t, dsn, switchSegmentSQL)
		// The second horizon follows the switch, and knows that the transaction is a long one.
		waitForHorizons(t, cluster, lastXID)
		lastXID = pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_xact_id()::text::bigint")
	}
	waitForHorizons(t, cluster, lastXID)
	flushIndexes(cluster)

	var expectedRows string
	runWithoutLogStores(cluster, func() {
		executeLong("COMMIT")
		if tested.isDamaged {
			damageWithoutRestart(t, cluster, table, "note-50.")
		}
		for _, sql := range tested.gapSQL {
			pgtest.Exec(t, dsn, format(sql))
		}
		dropLogSlot(t, cluster)
		if tested.losesWAL {
			lostSegment = pgtest.QueryValue[string](t, dsn, switchSegmentSQL)
		}
		if lostSegment != "" {
			waitForSegmentRemoval(t, cluster, lostSegment)
		}
		if tested.losesIndex {
			cluster.InjectFault("wipe", "onprem-0", "--only", "process")
		}
		expectedRows = strings.Replace(readRows("onprem"), "oote-50.", "note-50.", 1)
	})
	outcome := waitForResyncOutcome(t, cluster, table)
	require.Equal(t, cmp.Or(tested.outcome, outcome), outcome)
	switch {
	case outcome == outcomeMismatch:
		require.True(t, tested.isDamaged, "an intact table needs an operator")
		cluster.MustRun("repair", "--from", "cloud-a", "--timeout", "1m")
	case tested.isDamaged:
		require.Contains(t, exportUnprovenRows(cluster, table), `"note":"note-50."`)
		pgtest.Exec(t, dsn, format("UPDATE TARGET SET note = 'note-50.' WHERE id = 50"))
	}
	cluster.WaitForMatch()
	for _, site := range harness.Sites {
		require.Equal(t, expectedRows, readRows(site), site)
	}
}

func exportUnprovenRows(cluster *harness.Cluster, table string) string {
	return cluster.MustRun("quarantine", "export", "--unproven", "--site", "cloud-b", "--table", "public."+table).Stdout
}

// waitForResyncOutcome waits until the primary has read table from storage, and the resync has ended or needs a donor.
func waitForResyncOutcome(t *testing.T, cluster *harness.Cluster, table string) (outcome gapOutcome) {
	harness.WaitUntil(t, "the resync has ended or waits for the operator", func() bool {
		cluster.Run("scrub", "--site", "onprem", "--table", "public."+table)
		if outcome = outcomeMismatch; cluster.Run("repair", "--timeout", "1m").ExitStatus == harness.ExitRefused {
			return true
		}
		outcome = outcomeProven
		return cluster.Verify().ExitStatus == 0
	})
	if outcome == outcomeProven && exportUnprovenRows(cluster, table) != "" {
		return outcomeUnproven
	}
	return outcome
}

func waitForSegmentRemoval(t *testing.T, cluster *harness.Cluster, segment string) {
	harness.WaitUntil(t, "the server has removed WAL segment "+segment, func() bool {
		pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "CHECKPOINT")
		_, err := os.Stat(filepath.Join(cluster.GetEndpoints().Shards[0].Copies["onprem"].DataDirectory, "pg_wal", segment))
		return os.IsNotExist(err)
	})
}

// waitForHorizons waits until the horizon of each replica, and thus that of the primary's index, follows xid.
func waitForHorizons(t *testing.T, cluster *harness.Cluster, xid uint64) {
	for _, site := range harness.Sites[1:] {
		waitForHorizon(t, getDataDirectory(t, cluster, site+"-0"), xid)
	}
}

// waitForHorizon waits until the agent with dataDirectory has saved a horizon that follows xid.
func waitForHorizon(t *testing.T, dataDirectory string, xid uint64) {
	harness.WaitUntil(t, dataDirectory+" has a recent horizon", func() bool {
		var stored struct {
			Value struct {
				Horizon struct{ Snapshot struct{ XMax uint64 } }
			}
		}
		content, _ := os.ReadFile(filepath.Join(dataDirectory, "verify", "horizon"))
		return json.Unmarshal(content, &stored) == nil && stored.Value.Horizon.Snapshot.XMax > xid
	})
}

// damageWithoutRestart changes the first byte of text in the primary's file, and makes the server read that again.
func damageWithoutRestart(t *testing.T, cluster *harness.Cluster, table, text string) {
	modifyWithoutRestart(t, cluster, table, text, func(content []byte) { filedamage.FindText(t, content, text)[0] ^= 1 })
}

// modifyWithoutRestart applies modify to the primary's file, and waits until the server has no row with the note text.
func modifyWithoutRestart(t *testing.T, cluster *harness.Cluster, table, text string, modify func(content []byte)) {
	dsn := cluster.GetDSN(0, "onprem")
	directory := cluster.GetEndpoints().Shards[0].Copies["onprem"].DataDirectory
	// A query of every row sets the hint bits, so that the server does not write the page again.
	pgtest.Exec(t, dsn, "SELECT count(*) FROM "+table+" WHERE note <> ''; CHECKPOINT")
	path := filepath.Join(directory, pgtest.QueryValue[string](t, dsn, "SELECT pg_relation_filepath('"+table+"')"))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	modify(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	harness.WaitUntil(t, "the page is evicted", func() bool {
		pgtest.Exec(t, strings.Replace(dsn, "/app", "/postgres", 1), `CREATE EXTENSION IF NOT EXISTS pg_prewarm;
			CREATE UNLOGGED TABLE IF NOT EXISTS filler WITH (fillfactor = 10) AS SELECT repeat('x', 900) FROM generate_series(1, 2600);
			SELECT pg_prewarm('filler') FROM generate_series(1, 8)`)
		return pgtest.QueryValue[bool](t, dsn, "SELECT count(*) = 0 FROM "+table+" WHERE note = $1", text)
	})
}

func TestDamageIsNoWriteOfTheGapWhileTheAgentWasDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL:   "CREATE TABLE invoice (id int PRIMARY KEY, note text)",
		Arguments: []string{"--postgres-bin", pgtest.GetBinDirectory(t, 15), "--postgres-setting", "shared_buffers=16MB"},
	})
	dsn := cluster.GetDSN(0, "onprem")
	for id, fault := range []string{"kill", "wipe", "kill"} {
		note := fmt.Sprintf("note-%d.", id)
		waitForHorizons(t, cluster, pgtest.QueryValue[uint64](t, dsn, "SELECT pg_current_xact_id()::text::bigint"))
		flushIndexes(cluster)
		cluster.InjectFault(fault, "onprem-0", "--only", "process")
		// The log does not name the ID of a subtransaction, so nothing proves that its row precedes the gap.
		insertSQL, expectedOutcome := fmt.Sprintf("INSERT INTO invoice VALUES (%d, '%s')", id, note), outcomeMismatch
		if id == 2 {
			insertSQL, expectedOutcome = "BEGIN; SAVEPOINT a; "+insertSQL+"; COMMIT", outcomeUnproven
		}
		pgtest.Exec(t, dsn, insertSQL)
		for _, site := range harness.Sites[1:] {
			harness.WaitUntil(t, site+" has the row", func() bool {
				return pgtest.QueryValue[bool](t, cluster.GetDSN(0, site), "SELECT count(*) > 0 FROM invoice WHERE id = $1", id)
			})
		}
		cluster.InjectFault("kill", "onprem-0-standby", "--only", "process")
		dropLogSlot(t, cluster)
		damageWithoutRestart(t, cluster, "invoice", note)
		waitForSegmentRemoval(t, cluster, pgtest.QueryValue[string](t, dsn, switchSegmentSQL))
		cluster.InjectFault("start", "onprem-0-standby")
		cluster.InjectFault("start", "onprem-0")
		require.Equal(t, expectedOutcome, waitForResyncOutcome(t, cluster, "invoice"))
		if expectedOutcome == outcomeMismatch {
			cluster.MustRun("repair", "--from", "cloud-a", "--timeout", "1m")
		} else {
			restoreRows(t, cluster, exportUnprovenRows(cluster, "invoice"), "--overwrite").RequireExit(t, 0)
		}
		require.Equal(t, note, pgtest.QueryValue[string](t, dsn, "SELECT note FROM invoice WHERE id = $1", id), fault)
		cluster.WaitForMatch()
	}
}
