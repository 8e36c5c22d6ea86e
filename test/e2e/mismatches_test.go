package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestMismatchIsNamedAlthoughItEndedWhileTheVerifierWasCutOff(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings})
	waitForCheckpoints := func() {
		getPosition := func() int64 {
			return pgtest.QueryValue[int64](t, cluster.GetDSN(0, "cloud-b"), "SELECT position FROM lagproof.position")
		}
		expectedPosition := getPosition() + 2
		harness.WaitUntil(t, "the replica applies checkpoints", func() bool {
			pgtest.Exec(t, cluster.GetDSN(0, "onprem"),
				"SELECT lagproof.emit_marker(gen_random_uuid()::text, 'checkpoint', '')")
			return getPosition() >= expectedPosition
		})
	}
	cluster.InjectFault("kill", "onprem-0", "--only", "process")
	for _, increment := range []string{"1", "-1"} {
		cluster.WriteBypassingFence(0, "cloud-b", "UPDATE invoice SET amount = amount + "+increment+" WHERE id = 42")
		waitForCheckpoints()
	}
	cluster.InjectFault("start", "onprem-0")
	cluster.RequireMatch()
	requireOpenMismatches(t, cluster)
	mismatches := cluster.ListMismatches()
	require.Len(t, mismatches, 1)
	require.Equal(t, map[string]string{"id": "42"}, mismatches[0].Key)
}

func TestOpenMismatchesAreFoundAgainAfterTheLedgerIsCorrupted(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings})
	cluster.WriteBypassingFence(0, "cloud-b", "DELETE FROM invoice WHERE id = 42")
	cluster.WriteBypassingFence(0, "cloud-c", "ALTER TABLE document ADD COLUMN unexpected int")
	expected := []string{"cloud-b public.invoice 42 missing", "cloud-c public.document  schema"}
	waitForOpenMismatches(t, cluster, expected...)

	// The first restart moves the ledger from its write-ahead log into table files.
	for _, shouldCorrupt := range []bool{false, true} {
		cluster.InjectFault("kill", "onprem-0", "--only", "process")
		if shouldCorrupt {
			paths, err := filepath.Glob(filepath.Join(getDataDirectory(t, cluster, "onprem-0"), "ledger", "*.sst"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				content[10] ^= 0xff
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		}
		cluster.InjectFault("start", "onprem-0")
		requireOpenMismatches(t, cluster, expected...)
	}
	require.Contains(t, cluster.ReadLog("onprem-0"), "is discarded")

	requireStdout(t, cluster.Run("repair").RequireExit(t, harness.ExitRefused), "repaired rows: 1",
		"the table definitions differ")
	cluster.WriteBypassingFence(0, "cloud-c", "ALTER TABLE document DROP COLUMN unexpected")
	cluster.WaitForMatch()
	requireOpenMismatches(t, cluster)
}

// Ten minutes of lag are 600 checkpoints. The test emits them itself, so that it knows their positions.
func TestKeysAreExactAtEachCheckpointOfAReplicaThatIsFarBehind(t *testing.T) {
	t.Parallel()
	const positionsPerCheckpoint = 12
	cluster := harness.Start(t, harness.Options{
		Settings: []string{"repair.mode=manual", "verify.checkpoint_interval=1h", "scrub.interval=1h"},
		InitSQL: `
			CREATE TABLE item (id integer PRIMARY KEY, amount integer, label text);
			INSERT INTO item SELECT n, 0, 'label' FROM generate_series(1, 1000) AS n;`,
	})
	cluster.MustRun("start")
	harness.WaitUntil(t, "the copies match", func() bool {
		return cluster.Run("verify", "--timeout", "2s").ExitStatus == harness.ExitSuccess
	})
	cluster.InjectFault("partition", "cloud-b")
	cluster.WriteBypassingFence(0, "cloud-b", `
		UPDATE item SET amount = -1 WHERE id IN (101, 102);
		UPDATE item SET label = NULL WHERE id = 103;
		DELETE FROM item WHERE id = 104;
		INSERT INTO item VALUES (2000, 0, 'extra')`)
	// Each step changes ten healthy rows and one more, which from step 100 on replaces a damaged row for good.
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `DO $$ BEGIN
		FOR step IN 0..650 LOOP
			PERFORM set_config('synchronous_commit', CASE step WHEN 650 THEN 'on' ELSE 'off' END, true);
			UPDATE item SET amount = amount + 1 WHERE id <= 10;
			CASE step
				WHEN 300 THEN DELETE FROM item WHERE id = 104;
				WHEN 600 THEN UPDATE item SET label = 'new' WHERE id = 103;
				ELSE UPDATE item SET amount = step WHERE id = CASE WHEN step < 100 THEN 11 ELSE 101 END;
			END CASE;
			PERFORM lagproof.emit_marker(gen_random_uuid()::text, 'checkpoint', '');
			COMMIT;
		END LOOP;
	END $$`)
	cluster.InjectFault("heal")
	waitForOpenMismatches(t, cluster, "cloud-b public.item 102 different", "cloud-b public.item 2000 extra")

	var descriptions []string
	mismatches := cluster.ListMismatches()
	for _, mismatch := range mismatches {
		require.Equal(t, mismatches[0].Position, mismatch.Position)
		description := fmt.Sprint(mismatch.Site, " ", mismatch.Key["id"], " ", mismatch.Kind, " ", mismatch.Columns)
		if mismatch.IsRepaired {
			description += fmt.Sprint(" until step ",
				float64(mismatch.RepairedPosition-mismatch.Position)/positionsPerCheckpoint)
		}
		descriptions = append(descriptions, description)
	}
	require.ElementsMatch(t, []string{
		"cloud-b 101 different [amount] until step 100", "cloud-b 102 different [amount]",
		"cloud-b 103 different [label] until step 600",
		"cloud-b 104 missing [] until step 300", "cloud-b 2000 extra []",
	}, descriptions)
}

// A copy releases its checkpoints once a second, so a prompt cutover finds those of the mismatch still retained.
func TestRepairedReplicaBlamesNoOtherCopyOnceItIsThePrimary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		Settings: manualRepairSettings, InitSQL: "CREATE TABLE item (id integer PRIMARY KEY);",
	})
	var expectedSites []string
	for _, site := range []string{"cloud-a", "onprem", "cloud-a"} {
		cluster.WriteBypassingFence(0, site, "INSERT INTO item VALUES (1)")
		cluster.Verify().RequireExit(t, harness.ExitMismatch)
		cluster.WriteBypassingFence(0, site, "DELETE FROM item")
		cluster.CutOver(site)
		cluster.RequireMatch()
		expectedSites = append(expectedSites, site)
	}
	var sites []string
	harness.WaitUntil(t, "the primary has the history of every epoch", func() bool {
		sites = nil
		for _, mismatch := range cluster.ListMismatches() {
			sites = append(sites, mismatch.Site)
		}
		return len(sites) >= len(expectedSites)
	})
	require.ElementsMatch(t, expectedSites, sites)
	requireOpenMismatches(t, cluster)
}

func waitForOpenMismatches(t *testing.T, cluster *harness.Cluster, expected ...string) {
	t.Helper()
	harness.WaitUntil(t, "the mismatches are listed", func() bool {
		return len(slices.DeleteFunc(cluster.ListMismatches(), func(mismatch harness.Mismatch) bool {
			return mismatch.IsRepaired
		})) >= len(expected)
	})
	requireOpenMismatches(t, cluster, expected...)
}

func getDataDirectory(t *testing.T, cluster *harness.Cluster, nodeName string) string {
	configuration, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	node, _ := configuration.FindNode(nodeName)
	return node.DataDirectory
}
