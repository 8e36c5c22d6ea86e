package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

func TestRepairOfOneOfManyEqualRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		Settings: manualRepairSettings, Arguments: []string{"--postgres-setting", "temp_file_limit=64MB"},
		InitSQL: "CREATE TABLE page_view AS SELECT 'home' AS page FROM generate_series(1, 20000)",
	})
	cluster.WriteBypassingFence(0, "cloud-b", "DELETE FROM page_view WHERE ctid = '(0,1)'")
	cluster.MustRun("repair", "--timeout", "1m")
	cluster.RequireIdenticalCopies()
}

func TestOneRepairRestoresLargeRowsAndDropsADeadPage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE document (id int PRIMARY KEY, body text) WITH (toast_tuple_target = 128);
		INSERT INTO document SELECT n, repeat('x', 1000000) FROM generate_series(1, 20) AS n;
		CREATE TABLE shipment AS SELECT n AS id, repeat('x', 50) AS note FROM generate_series(1, 1000) AS n;
		ALTER TABLE shipment ADD PRIMARY KEY (id);
		DELETE FROM shipment WHERE ctid >= '(2,0)' AND ctid < '(3,0)';
		REINDEX TABLE shipment`})
	filedamage.FindHeap(t, cluster, "onprem", "shipment").ModifyContent(func(content []byte) {
		copy(filedamage.GetPage(content, 2), strings.Repeat("\xff", 24))
	})
	filedamage.FindHeap(t, cluster, "onprem", "document").ModifyContent(func(content []byte) {
		clear(filedamage.GetPage(content, 0))
	})
	cluster.Run("scrub", "--site", "onprem").RequireExit(t, harness.ExitMismatch)
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.document missing": 20})
	cluster.MustRun("repair", "--from", "cloud-a", "--timeout", "1m")
	t.Run("the rows are preserved once, by several statements", func(t *testing.T) {
		require.Equal(t, "20 true", pgtest.QueryValue[string](t, cluster.GetDSN(0, "cloud-a"), `
			SELECT count(*) || ' ' || (count(DISTINCT cmin::text) > 1) FROM lagproof.quarantine WHERE reason = 'preserved'`))
	})
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}

func TestColumnThatIsAddedFilledAndRetypedIsNoDamage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TYPE invoice_state AS ENUM ('new', 'paid');
		CREATE TABLE invoice (id int PRIMARY KEY); INSERT INTO invoice SELECT generate_series(1, 10)`})
	for _, sql := range []string{
		"ALTER TABLE invoice ADD due timestamp; UPDATE invoice SET due = '2030-01-01'; " +
			"ALTER TABLE invoice ALTER due TYPE timestamptz",
		"ALTER TABLE invoice ADD state invoice_state; UPDATE invoice SET state = 'new'; " +
			"ALTER TYPE invoice_state RENAME VALUE 'new' TO 'open'",
	} {
		pgtest.Exec(t, cluster.GetGatewayDSN(0), "BEGIN; SET LOCAL TimeZone = 'UTC'; "+sql+"; COMMIT")
		cluster.RequireMatch()
		cluster.MustRun("scrub", "--timeout", "1m")
	}
	require.Empty(t, cluster.ListMismatches())
}
