package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestResyncOfTheLatestReleaseFinishesAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	releasedBinary := harness.BuildReleasedBinary(t, harness.Releases[len(harness.Releases)-1])
	cluster := harness.Start(t, harness.Options{Arguments: []string{"--node-binary", releasedBinary}, InitSQL: gapSchema + `
		CREATE TABLE bill (id int PRIMARY KEY, note text); INSERT INTO bill SELECT generate_series(1, 30000)`})
	cluster.OperatorBinary = releasedBinary
	cluster.MustRun("start")
	flushIndexes(cluster)
	cluster.MustRun("throttle", "--repair", "1KB")
	dsn := cluster.GetDSN(0, "onprem")
	runWithoutLogStores(cluster, func() {
		pgtest.Exec(t, dsn, "UPDATE bill SET note = md5(id::text); ALTER TABLE rate ADD number serial UNIQUE; DELETE FROM draft WHERE id = 1")
		dropLogSlot(t, cluster)
		waitForSegmentRemoval(t, cluster, pgtest.QueryValue[string](t, dsn, switchSegmentSQL))
	})
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.draft missing": 1})
	require.True(t, pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-a"), "SELECT count(note) < count(*) FROM bill"))

	for _, name := range (&upgradeFixture{Cluster: cluster, t: t}).listOldNodes() {
		cluster.InjectFault("restart", name, "--binary", harness.GetBinaryPath())
	}
	cluster.OperatorBinary = ""
	cluster.MustRun("throttle", "--repair", "0")
	// That release made a mismatch of a row that the application may have deleted, so no replica restores it unasked.
	requireStdout(t, cluster.Run("repair", "--from", "cloud-a", "--timeout", "1m").RequireExit(t, harness.ExitRefused), "may have deleted")
	cluster.MustRun("repair", "--from", "onprem", "--table", "public.draft", "--timeout", "1m")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
	waitForCutoverRefusal(t, cluster, "30001 rows of public.bill, public.draft were replaced without proof")
}
