package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/compressed"
	"lagproof.dev/lagproof/internal/verify/ledger"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

// damageInvoice changes the note of one invoice on the primary's disk.
func damageInvoice(t *testing.T, cluster *harness.Cluster, note string) {
	filedamage.FindHeap(t, cluster, "onprem", "invoice").ModifyContent(func(content []byte) {
		filedamage.FindText(t, content, note)[0] ^= 1
	})
}

func requireAutomaticRepair(t *testing.T, cluster *harness.Cluster, sql string) {
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), gapDigestSQL)
	cluster.WriteBypassingFence(0, "cloud-b", sql)
	requireGapDigest(t, cluster, expectedDigest)
}

func TestReplicasOutvoteAPrimaryThatWasIndexedAgainWithThem(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	dsn := cluster.GetDSN(0, "onprem")
	runWithoutLogStores(cluster, func() {
		damageInvoice(t, cluster, "note-7.")
		killAgentAfterRestart(t, cluster)
		pgtest.Exec(t, dsn, "ALTER TABLE invoice DROP is_paid")
	})
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.invoice different": 1})
	cluster.Run("repair").RequireExit(t, harness.ExitRefused)

	pgtest.Exec(t, dsn, "ALTER TABLE invoice RENAME TO bill")
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.bill different": 1})
	cluster.MustRun("repair", "--from", "cloud-a", "--timeout", "1m")
	for _, site := range harness.Sites {
		require.Equal(t, "note-7.", pgtest.QueryValue[string](t, cluster.GetDSN(0, site), "SELECT note FROM bill WHERE id = 7"))
	}
}

func TestResyncCommandDoesNotChooseThePrimary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: gapSchema, Settings: manualRepairSettings})
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, "INSERT INTO draft VALUES (3)")
	}
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.draft missing": 1})
	cluster.Run("resync", "--table", "public.draft", "--timeout", "1m").RequireExit(t, harness.ExitRefused)
	require.Equal(t, 3, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-a"), "SELECT count(*) FROM draft"))
}

func TestOverwrittenMismatchOutlivesTheAgentsDisk(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	dsn, expectedMismatches := cluster.GetDSN(0, "onprem"), map[string]int{"onprem public.invoice different": 1}
	damageInvoice(t, cluster, "note-7.")
	cluster.Run("scrub", "--site", "onprem")
	waitForMismatches(t, cluster, "", expectedMismatches)
	harness.WaitUntil(t, "the mismatch is saved", func() bool {
		return pgtest.QueryValue[bool](t, dsn, "SELECT count(*) > 0 FROM lagproof.mismatch_backup")
	})
	for _, sql := range []string{"UPDATE invoice SET is_paid = true WHERE id = 7", "SELECT"} {
		cluster.InjectFault("wipe", "onprem-0", "--only", "process")
		pgtest.Exec(t, dsn, sql)
		cluster.InjectFault("start", "onprem-0")
		cluster.WaitForMatch()
		waitForMismatches(t, cluster, "overwritten", expectedMismatches)
	}
	cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--timeout", "2s").RequireExit(t, harness.ExitRefused)
	requireStdout(t, cluster.MustRun("repair", "--accept-overwritten"), "accepted rows: 1")
	cluster.CutOver("cloud-a")
}

func TestOverwrittenMismatchOutlivesAPromotion(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	waitForBackups := func(expectedCount int) {
		for _, site := range []string{"cloud-a", "cloud-b"} {
			harness.WaitUntil(t, "the replica's backup of the mismatches is current", func() bool {
				return pgtest.QueryValue[int](t, cluster.GetDSN(0, site),
					"SELECT count(*) FROM lagproof.mismatch_backup") == expectedCount
			})
		}
	}
	overwriteDamage := func(id int) {
		damageInvoice(t, cluster, fmt.Sprintf("note-%d.", id))
		cluster.Run("scrub", "--site", "onprem")
		waitForMismatches(t, cluster, "", map[string]int{"onprem public.invoice different": 1})
		pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "UPDATE invoice SET is_paid = true WHERE id = $1", id)
		waitForBackups(1)
	}
	overwriteDamage(8)
	staleBackup := pgtest.QueryValue[[]byte](t, cluster.GetDSN(0, "cloud-a"), "SELECT content FROM lagproof.mismatch_backup")
	cluster.WaitForMatch()
	requireStdout(t, cluster.MustRun("repair", "--accept-overwritten"), "accepted rows: 1")
	waitForBackups(0)
	overwriteDamage(7)
	cluster.WaitForMatch()
	for _, node := range []string{"onprem-0", "onprem-0-standby", "onprem-gateway", "onprem-coordinator"} {
		cluster.InjectFault("kill", node)
	}
	harness.WaitUntil(t, "the promotion is possible", func() bool {
		return strings.Contains(cluster.Run("promote", "--to", "cloud-a").Stderr, "nothing was changed")
	})
	// This stands for a target whose agent has missed the acceptance and the second mismatch.
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "UPDATE lagproof.mismatch_backup SET content = $1", staleBackup)
	cluster.MustRun(promoteArguments...)
	waitForMismatches(t, cluster, "overwritten", map[string]int{"cloud-a public.invoice different": 1})
	requireStdout(t, cluster.Run("mismatches", "--open"), "id=7")
	harness.WaitUntil(t, "status asks for the operator's choice", func() bool {
		return strings.Contains(cluster.Run("status").Stdout, "only you can choose the right version")
	})

	cluster.InjectFault("kill", "cloud-a-0", "--only", "process")
	cluster.InjectFault("start", "cloud-a-0")
	waitForMismatches(t, cluster, "overwritten", map[string]int{"cloud-a public.invoice different": 1})
	requireStdout(t, cluster.MustRun("repair", "--accept-overwritten"), "accepted rows: 1")
	harness.WaitUntil(t, "the replica has deleted the mismatch", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-b"), "SELECT count(*) = 0 FROM lagproof.mismatch_backup")
	})
}

func TestCorrectedRowWithATOASTValueIsNoLongerDamaged(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	dsn, expectedMismatches := cluster.GetDSN(0, "onprem"), map[string]int{"onprem public.invoice different": 1}
	damageInvoice(t, cluster, "note-970.")
	cluster.Run("scrub", "--site", "onprem")
	waitForMismatches(t, cluster, "", expectedMismatches)
	pgtest.Exec(t, dsn, "UPDATE invoice SET is_paid = true WHERE id = 970")
	waitForMismatches(t, cluster, "overwritten", expectedMismatches)
	pgtest.Exec(t, dsn, "UPDATE invoice SET note = 'note-970.' WHERE id = 970")
	cluster.MustRun("repair", "--accept-overwritten")
	waitForIntactPrimary(t, cluster)
	requireAutomaticRepair(t, cluster, "UPDATE invoice SET is_paid = false WHERE id = 970")
}

func TestFailoverToAnIntactStandbyRepairsThePrimary(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	expectedMismatches := map[string]int{"onprem public.invoice different": 1}
	damageInvoice(t, cluster, "note-7.")
	cluster.Run("scrub", "--site", "onprem")
	waitForMismatches(t, cluster, "", expectedMismatches)
	cluster.InjectFault("failover", "onprem-0")
	waitForMismatches(t, cluster, "repaired", expectedMismatches)
	waitForIntactPrimary(t, cluster)
	requireAutomaticRepair(t, cluster, "DELETE FROM invoice WHERE id = 7")
}

func waitForIntactPrimary(t *testing.T, cluster *harness.Cluster) {
	cluster.WaitForMatch()
	harness.WaitUntil(t, "no row of the primary is marked as damaged", func() bool {
		return cluster.Run("scrub", "--site", "onprem", "--table", "public.invoice").ExitStatus == 0
	})
	cluster.RequireMatch()
}

func TestRepairOfThePrimaryObeysForeignKeysAndDeferrableConstraints(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE TABLE invoice (id int PRIMARY KEY) PARTITION BY HASH (id);
		CREATE TABLE invoice_0 PARTITION OF invoice FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		CREATE TABLE a_line (id int PRIMARY KEY, invoice_id int REFERENCES invoice);
		CREATE TABLE customer (name text COLLATE "C" PRIMARY KEY);
		CREATE TABLE contract (customer_name text COLLATE "POSIX" REFERENCES customer);
		CREATE ROLE clerk; ALTER TABLE contract OWNER TO clerk, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE TABLE payment (id int PRIMARY KEY DEFERRABLE, note text);
		CREATE TABLE booking (id int PRIMARY KEY, first_day int, last_day int,
			EXCLUDE USING gist (int4range(first_day, last_day) WITH &&) WHERE (id > 0) DEFERRABLE);
		INSERT INTO invoice VALUES (1), (2); INSERT INTO customer VALUES ('a'), ('b'); INSERT INTO contract VALUES ('a');
		INSERT INTO payment VALUES (1, 'first'); INSERT INTO booking VALUES (1, 1, 5)`})
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, `SET session_replication_role = replica;
			INSERT INTO invoice VALUES (3); INSERT INTO a_line VALUES (1, 1), (2, 2), (3, 3), (4, NULL), (5, 9);
			DELETE FROM customer; INSERT INTO payment VALUES (1, 'second'), (2, 'other');
			INSERT INTO booking VALUES (-1, 2, 3), (2, 4, 6), (3, 7, 8)`)
	}
	result := cluster.Run("repair", "--from", "cloud-a", "--site", "onprem", "--timeout", "1m").RequireExit(t, harness.ExitFailure)
	require.Contains(t, result.Stderr, "violates constraint")
	require.Equal(t, "{1,2,3,4} {a} {first,other} {-1,1,3}", pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), `
		SELECT concat_ws(' ', ARRAY(SELECT id FROM a_line ORDER BY 1), ARRAY(TABLE customer),
			ARRAY(SELECT note FROM payment ORDER BY 1), ARRAY(SELECT id FROM booking ORDER BY 1))`))
}

func TestKeyThatATransactionDropsAndRestoresHidesNoRow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE TABLE tariff (id int PRIMARY KEY, version int); INSERT INTO tariff SELECT generate_series(1, 20), 1`})
	for index, identity := range []string{"DEFAULT", "FULL"} {
		dsn := cluster.GetGatewayDSN(0)
		pgtest.Exec(t, dsn, "ALTER TABLE tariff REPLICA IDENTITY "+identity)
		cluster.RequireMatch()
		pgtest.Exec(t, dsn, `BEGIN; ALTER TABLE tariff DROP CONSTRAINT tariff_pkey;
			INSERT INTO tariff SELECT id, version + 1 FROM tariff WHERE id <= 10; CREATE INDEX ON tariff (id, version);
			DELETE FROM tariff AS old USING tariff AS new WHERE old.id = new.id AND old.version < new.version;
			ALTER TABLE tariff ADD PRIMARY KEY (id); COMMIT`)
		requireStdout(t, cluster.MustRun("verify", "--timeout", "1m"), " 20 rows")
		cluster.WriteBypassingFence(0, "cloud-a", "DELETE FROM tariff WHERE id = 5")
		require.Equal(t, harness.ExitMismatch, cluster.Verify().ExitStatus, index)
		cluster.MustRun("repair")
	}
	cluster.RequireIdenticalCopies()
}

func TestRepairOfThePrimaryRestoresOnlyCurrentRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE company (id int PRIMARY KEY);
		CREATE TABLE team (id int PRIMARY KEY, company_id int REFERENCES company);
		CREATE TABLE member (id bigint PRIMARY KEY, team_id int REFERENCES team);
		INSERT INTO company VALUES (1), (2); INSERT INTO team VALUES (1, 1), (2, 2); INSERT INTO member VALUES (10, 1), (20, 2);
		CREATE TABLE invoice AS SELECT n AS id, format('note-%s.', n) AS note FROM generate_series(1, 20) AS n`})
	dsn := cluster.GetDSN(0, "onprem")

	// A foreign key rejects the lost parent of a lost row.
	const membersSQL = "SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM member"
	for _, table := range []string{"team", "member"} {
		filedamage.FindHeap(t, cluster, "onprem", table).ModifyContent(func(content []byte) { clear(content) })
	}
	cluster.Run("scrub", "--site", "onprem")
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.team missing": 2, "onprem public.member missing": 2})
	pgtest.Exec(t, dsn, "DELETE FROM company WHERE id = 2")
	cluster.Run("repair", "--from", "cloud-a", "--timeout", "1m").RequireExit(t, harness.ExitFailure)
	require.Equal(t, "10", pgtest.QueryValue[string](t, dsn, membersSQL))
	pgtest.Exec(t, dsn, "INSERT INTO company VALUES (2)")
	cluster.MustRun("repair", "--from", "cloud-a", "--timeout", "1m")
	require.Equal(t, "10 20", pgtest.QueryValue[string](t, dsn, membersSQL))

	// The application updates a damaged row of a table without a key.
	const notesSQL = "SELECT string_agg(note, ' ' ORDER BY note) FROM invoice WHERE id = 7"
	damageInvoice(t, cluster, "note-7.")
	pgtest.Exec(t, dsn, "UPDATE invoice SET note = 'updated' WHERE id = 7")
	cluster.Run("scrub", "--site", "onprem")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	result := cluster.Run("repair", "--from", "cloud-a", "--timeout", "1m").RequireExit(t, harness.ExitRefused)
	require.Contains(t, result.String(), "can be obsolete")
	harness.WaitUntil(t, "the backup of the mismatch names the table", func() bool {
		backup, err := compressed.Unmarshal[ledger.Backup](pgtest.QueryValue[[]byte](t, dsn,
			"SELECT (SELECT content FROM lagproof.mismatch_backup)"))
		return err == nil && len(backup.ReplacedOIDs) > 0 && len(backup.Rows) > 0
	})
	cluster.InjectFault("wipe", "onprem-0", "--only", "process")
	cluster.InjectFault("start", "onprem-0")
	harness.WaitUntil(t, "the new digest index has a verdict", func() bool {
		return cluster.Verify().ExitStatus == harness.ExitMismatch
	})
	result = cluster.Run("repair", "--from", "cloud-a", "--timeout", "1m").RequireExit(t, harness.ExitRefused)
	require.Contains(t, result.String(), "can be obsolete")
	require.Equal(t, "updated", pgtest.QueryValue[string](t, dsn, notesSQL))
	cluster.MustRun("repair", "--from", "cloud-a", "--restore-deleted", "--timeout", "1m")
	require.Equal(t, "note-7. updated", pgtest.QueryValue[string](t, dsn, notesSQL))
}
