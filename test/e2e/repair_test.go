package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

var manualRepairSettings = []string{"repair.mode=manual"}

// requireOpenMismatches compares the unrepaired mismatches, each as "SITE TABLE ID KIND", with expected.
func requireOpenMismatches(t *testing.T, cluster *harness.Cluster, expected ...string) {
	t.Helper()
	// A dry run returns once every reachable replica has been localized at a new checkpoint.
	cluster.MustRun("repair", "--dry-run")
	var actual []string
	for _, mismatch := range cluster.ListMismatches() {
		if !mismatch.IsRepaired {
			actual = append(actual, fmt.Sprintf("%s %s %s %s",
				mismatch.Site, mismatch.Table, mismatch.Key["id"], mismatch.Kind))
		}
	}
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		t.Fatalf("open mismatches are %q, expected %q", actual, expected)
	}
}

func requireStdout(t *testing.T, result harness.Result, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(strings.Join(strings.Fields(result.Stdout), " "), expected) {
			t.Fatalf("the output lacks %q: %s", expected, result)
		}
	}
}

func TestManualRepairNamesQuarantinesAndAuditsRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE TABLE account (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code text UNIQUE, note text, doubled int GENERATED ALWAYS AS (id * 2) STORED);
		INSERT INTO account (code) SELECT 'code' || n FROM generate_series(1, 100) AS n;
		CREATE TABLE reading (value int, detail json);
		INSERT INTO reading VALUES (1, '{}'), (1, '{}'), (1, '{}'), (2, NULL);`})
	cluster.WriteBypassingFence(0, "cloud-b", `
		UPDATE account SET note = '' WHERE id = 1;
		DELETE FROM account WHERE id = 2;
		INSERT INTO account (id, code) OVERRIDING SYSTEM VALUE VALUES (500, 'code2');
		DELETE FROM reading WHERE ctid = (SELECT min(ctid) FROM reading WHERE value = 1);
		INSERT INTO reading VALUES (3, '[]')`)
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	requireOpenMismatches(t, cluster, "cloud-b public.account 1 different", "cloud-b public.account 2 missing",
		"cloud-b public.account 500 extra",
		"cloud-b public.reading  missing", "cloud-b public.reading  extra")

	var list struct{ Mismatches []struct{ ID, Kind string } }
	cluster.MustRun("mismatches", "--json").DecodeJSON(t, &list)
	for _, mismatch := range list.Mismatches {
		if mismatch.Kind == "different" {
			requireStdout(t, cluster.MustRun("mismatches", "show", mismatch.ID), "Key id=1",
				"Differing columns note Position", "Found by wal", "State open")
		}
	}
	requireStdout(t, cluster.Run("repair", "--from", "cloud-b").RequireExit(t, harness.ExitRefused), "outvoted")
	requireStdout(t, cluster.MustRun("repair"), "repaired rows: 5")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	requireOpenMismatches(t, cluster)

	var quarantinedCodes []string
	for line := range strings.Lines(cluster.MustRun("quarantine", "export", "--table", "public.account").Stdout) {
		var row struct{ Values struct{ ID, Code string } }
		if err := json.Unmarshal([]byte(line), &row); err != nil {
			t.Fatal(err)
		}
		quarantinedCodes = append(quarantinedCodes, row.Values.ID+":"+row.Values.Code)
	}
	slices.Sort(quarantinedCodes)
	if !slices.Equal(quarantinedCodes, []string{"1:code1", "500:code2"}) {
		t.Errorf("the quarantine holds %q, expected rows 1 and 500", quarantinedCodes)
	}
	harness.WaitUntil(t, "the audit log has the repair", func() bool {
		return strings.Contains(cluster.MustRun("audit").Stdout, "rows=5")
	})

	cluster.CutOver("cloud-a")
	harness.WaitUntil(t, "the new primary lists the earlier mismatches", func() bool {
		return len(cluster.ListMismatches()) == 5
	})
	cluster.WriteBypassingFence(0, "onprem", "DELETE FROM account WHERE id = 7")
	requireOpenMismatches(t, cluster, "onprem public.account 7 missing")
	cluster.MustRun("resync", "--site", "onprem", "--table", "public.account")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
}

func TestAutomaticRepairOfHotRowsSurvivesRestarts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"repair.rate=512KiB"}})
	load := cluster.StartLoad(300)
	// The applier locks the same rows in another order, so this transaction can be the victim of a deadlock.
	cluster.WriteBypassingFence(0, "cloud-b", `SET session_replication_role = replica;
		DO $$ BEGIN LOOP
			BEGIN
				DELETE FROM shipment;
				UPDATE document SET content = reverse(content);
				RETURN;
			EXCEPTION WHEN deadlock_detected THEN
			END;
		END LOOP; END $$`)
	for _, node := range []string{"cloud-b-0", "onprem-0"} {
		harness.WaitUntil(t, "the repair has begun", func() bool {
			return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-b"), "SELECT count(*) > 1000 FROM shipment")
		})
		cluster.InjectFault("kill", node, "--only", "process")
		cluster.InjectFault("start", node)
	}
	cluster.WaitForMatch()
	load.StopAndVerify()
	var list struct {
		Incidents []struct {
			Site, Table   string
			MismatchCount int `json:"mismatch_count"`
		}
	}
	cluster.Run("mismatches", "--table", "public.absent").RequireExit(t, harness.ExitUsage)
	cluster.MustRun("mismatches", "--json", "--table", "public.shipment", "--limit", "1").DecodeJSON(t, &list)
	if len(list.Incidents) != 1 || list.Incidents[0].Site != "cloud-b" || list.Incidents[0].MismatchCount < 10000 {
		t.Errorf("incidents are %+v, expected one at cloud-b with every shipment", list.Incidents)
	}
	requireOpenMismatches(t, cluster)
}

func TestOutvotedPrimaryWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		Settings: manualRepairSettings,
		InitSQL:  "CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item VALUES (1, 10), (2, 20)",
	})
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, "UPDATE item SET price = 11 WHERE id = 1")
	}
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	requireOpenMismatches(t, cluster, "onprem public.item 1 different")
	requireStdout(t, cluster.Run("repair").RequireExit(t, harness.ExitRefused), "the primary is the outlier")
	cluster.MustRun("repair", "--from", "onprem")
	cluster.RequireMatch()
	price := pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-c"), "SELECT price FROM item WHERE id = 1")
	if price != 10 {
		t.Errorf("price = %d, expected the primary's 10", price)
	}
	requireStdout(t, cluster.MustRun("audit"), "donor_override")
}

func TestResyncAfterLostSlotMovesOnlyDifferingRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings})
	const oldestVersionSQL = "SELECT min(xmin::text::bigint) FROM shipment"
	copiedVersion := pgtest.QueryValue[int64](t, cluster.GetDSN(0, "cloud-b"), oldestVersionSQL)
	load := cluster.StartLoad(200)
	for _, node := range []string{"onprem-0", "onprem-0-standby"} {
		cluster.InjectFault("kill", node, "--only", "process")
	}
	load.WaitForCommits(200)
	preventGapFill(t, cluster)
	harness.WaitUntil(t, "the log's slot is dropped", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "onprem"),
			"SELECT count(pg_drop_replication_slot(slot_name)) > 0 FROM pg_replication_slots WHERE slot_name LIKE "+
				"'lagproof_log%' AND NOT active")
	})
	for _, node := range []string{"onprem-0", "onprem-0-standby"} {
		cluster.InjectFault("start", node)
	}
	cluster.RequireMatch()
	load.StopAndVerify()
	if mismatches := cluster.ListMismatches(); len(mismatches) > 0 {
		t.Errorf("the resync raised %d false alarms, such as %+v", len(mismatches), mismatches[0])
	}
	version := pgtest.QueryValue[int64](t, cluster.GetDSN(0, "cloud-b"), oldestVersionSQL)
	if version != copiedVersion {
		t.Errorf("the oldest row version changed from %d to %d, so the table was recopied", copiedVersion, version)
	}
}
