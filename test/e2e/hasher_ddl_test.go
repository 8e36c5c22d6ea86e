package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestPrimaryThatLostItsIndexAdoptsTheLineagesOfTheReplicas(t *testing.T) {
	t.Parallel()
	const adoptionMessage = "indexing altered tables again"
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL:  "CREATE TABLE item (id integer PRIMARY KEY, body text) WITH (fillfactor = 10)",
		Settings: []string{"scrub.foreground_rate=1KB", "scrub.interval=1h"},
	})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO item SELECT generate_series(1, 3000), repeat('x', 500)")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE item ADD amount integer DEFAULT 7")
	cluster.RequireMatch()
	cluster.InjectFault("wipe", "onprem-0", "--only", "process")
	cluster.InjectFault("start", "onprem-0")
	harness.WaitUntil(t, "a copy adopts a lineage", func() bool {
		return strings.Contains(cluster.ReadLog("onprem-0")+cluster.ReadLog("cloud-a-0"), adoptionMessage)
	})
	// This ends the slow build, and keeps the lineage.
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "TRUNCATE item; INSERT INTO item VALUES (1, 'x', 7)")
	cluster.RequireMatch()
	for _, node := range []string{"cloud-a-0", "cloud-b-0", "cloud-c-0"} {
		require.NotContains(t, cluster.ReadLog(node), adoptionMessage)
	}
}

func TestAddedColumnsAndRenamesAreVerifiedWithoutReadingTheTable(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: `CREATE TABLE item (id integer PRIMARY KEY, body text); ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
			INSERT INTO item SELECT generate_series(1, 20), repeat('x', 4000);
			CREATE TABLE event AS SELECT generate_series(1, 20) AS code;`,
		Settings: []string{"repair.mode=manual", "scrub.interval=1h"},
	})
	// cloud-c receives every statement at once.
	cluster.InjectFault("partition", "cloud-c")
	for _, statement := range []string{
		"ALTER TABLE item ADD note text",
		"ALTER TABLE item ADD amount integer NOT NULL DEFAULT 7; UPDATE item SET amount = id WHERE id BETWEEN 6 AND 8",
		"ALTER TABLE item ADD created_at timestamptz DEFAULT now(), ADD tags text[] DEFAULT '{a,b}', " +
			"ADD label text DEFAULT ''",
		"UPDATE item SET label = NULL WHERE id = 1; UPDATE item SET note = '' WHERE id = 2; " +
			"INSERT INTO item (id) VALUES (21)",
		"ALTER TABLE item RENAME id TO number; ALTER TABLE item RENAME TO article; " +
			"UPDATE article SET amount = 7 WHERE number = 6",
		"ALTER TABLE event ADD is_open boolean DEFAULT true; DELETE FROM event WHERE code = 1",
		"ALTER TABLE event RENAME code TO status; UPDATE event SET is_open = false WHERE status = 2",
	} {
		pgtest.Exec(t, cluster.GetGatewayDSN(0), statement)
	}
	cluster.InjectFault("heal")
	// While this lock is held, the primary can match only if it needs no scan.
	locker := pgtest.Connect(t, cluster.GetDSN(0, "onprem"))
	cluster.InjectFault("pause", "onprem-0", "--only", "process")
	_, err := locker.Exec(t.Context(), `BEGIN; ALTER TABLE article ADD rank integer DEFAULT 1; ALTER TABLE article RENAME note TO remark;
		UPDATE article SET rank = 2 WHERE number = 9; COMMIT; BEGIN; LOCK TABLE article`)
	require.NoError(t, err)
	cluster.InjectFault("resume", "onprem-0", "--only", "process")
	cluster.RequireMatch()
	require.NoError(t, locker.Close(t.Context()))
	cluster.MustRun("scrub", "--timeout", "1m")

	// A copy whose index is new has to adopt the primary's form of the digests.
	cluster.InjectFault("wipe", "cloud-a-0", "--only", "process")
	cluster.InjectFault("start", "cloud-a-0")
	cluster.InjectFault("restart", "cloud-b-0")
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "VACUUM FULL article")
	cluster.RequireMatch()
	require.Empty(t, cluster.ListMismatches())
	require.NotContains(t, cluster.ReadLog("cloud-b-0")+cluster.ReadLog("cloud-c-0"), "indexing altered tables again")

	pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE article RENAME number TO id")
	cluster.RequireMatch()
	cluster.WriteBypassingFence(0, "cloud-b", "UPDATE article SET label = NULL WHERE id = 3")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	requireOpenMismatches(t, cluster, "cloud-b public.article 3 different")
	cluster.WriteBypassingFence(0, "cloud-b", "UPDATE article SET label = '' WHERE id = 3")
	cluster.RequireMatch()

	// The copies differ only in the value that the older rows take from the catalog.
	cluster.WriteBypassingFence(0, "cloud-b", "ALTER TABLE article ADD rate integer DEFAULT 2")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "ALTER TABLE article ADD IF NOT EXISTS rate integer DEFAULT 1")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
}
