package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestRepairOfThePrimaryKeepsRowsWhoseEqualKeysDifferInText(t *testing.T) {
	t.Parallel()
	// The 3,000 differing keys fill two batches, so that many keys are repaired apart from their equals.
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE TABLE item (id numeric PRIMARY KEY, price int); INSERT INTO item SELECT n, n FROM generate_series(1, 1500) AS n`})
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, "UPDATE item SET id = id + 0.0")
	}
	cluster.MustRun("repair", "--from", "cloud-a")
	cluster.RequireMatch()
	rowCount := pgtest.QueryValue[int](t, cluster.GetDSN(0, "onprem"), "SELECT count(*) FROM item WHERE scale(id) = 1")
	if rowCount != 1500 {
		t.Errorf("the primary has %d rows of the donor, expected 1500", rowCount)
	}
}

func TestRepairOfThePrimaryKeepsConcurrentWritesOfEqualKeys(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE TABLE item (id numeric PRIMARY KEY, price int); INSERT INTO item VALUES (2.00, 2)`})
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, "DELETE FROM item; INSERT INTO item VALUES (1.0, 1), (2.0, 2)")
	}
	cluster.Verify().RequireExit(t, harness.ExitMismatch)

	// The writer commits between the repair's fetch and its write, when the repair waits for the table's lock.
	writer := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO item VALUES (1.00, 7); DELETE FROM item WHERE id = 2")
	require.NoError(t, err)
	commitErr := make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), `DO $$ BEGIN
			WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'item'::regclass AND NOT granted) LOOP PERFORM pg_sleep(0.001); END LOOP;
			END $$; COMMIT`)
		commitErr <- err
	}()
	cluster.MustRun("repair", "--from", "cloud-a")
	require.NoError(t, <-commitErr)
	cluster.WaitForMatch()
	require.Equal(
		t, "(1.00,7)",
		pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), "SELECT string_agg(item::text, ' ') FROM item"),
	)
}

func TestRepairOfRowsThatViolateACheckConstraint(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE TABLE item (id int PRIMARY KEY, price int) PARTITION BY RANGE (id);
		CREATE TABLE first_item PARTITION OF item DEFAULT;
		INSERT INTO item VALUES (1, -1), (2, 2);
		ALTER TABLE item ADD CHECK (price > 0) NOT VALID;
		CREATE TABLE parcel (id int PRIMARY KEY, weight int);
		INSERT INTO parcel VALUES (1, 1), (2, 2)`})
	cluster.WriteBypassingFence(0, "cloud-b", "UPDATE item SET price = 7")
	requireStdout(t, cluster.MustRun("repair", "--timeout", "1m"), "repaired rows: 2")
	cluster.RequireMatch()

	cluster.WriteBypassingFence(0, "cloud-b", "UPDATE parcel SET weight = 7; ALTER TABLE parcel ADD CHECK (weight > 1)")
	result := cluster.Run("repair", "--timeout", "1m").RequireExit(t, harness.ExitFailure)
	if !strings.Contains(result.Stderr, "rejects 1 of the primary's rows") {
		t.Errorf("the error does not name the rejected row: %s", result)
	}
	requireOpenMismatches(t, cluster, "cloud-b public.parcel 1 different")
}

func TestRepairKeepsDuplicatesInAnIndexThatThePrimaryHasReleased(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE customer (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX email ON customer (email);
		INSERT INTO customer VALUES (1, 'a')`})
	dsn := cluster.GetDSN(0, "onprem")
	runWithoutLogStores(cluster, func() {
		// This is the state that an interrupted DROP INDEX CONCURRENTLY leaves.
		pgtest.Exec(t, dsn, `UPDATE pg_index SET indisvalid = false, indisready = false, indislive = false
			WHERE indexrelid = 'email'::regclass; ANALYZE customer`)
		pgtest.Exec(t, dsn, "INSERT INTO customer VALUES (2, 'a')")
		preventGapFill(t, cluster)
		dropLogSlot(t, cluster)
	})
	cluster.WaitForMatch()
	require.Equal(t, "2 0", pgtest.QueryValue[string](t, cluster.GetDSN(0, "cloud-a"),
		"SELECT concat_ws(' ', count(*), (SELECT count(*) FROM lagproof.quarantine)) FROM customer"))
}

func TestReplicasThatRejectARowDoNotOutvoteThePrimary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: "CREATE TABLE parcel (id int PRIMARY KEY, weight int)"})
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, "ALTER TABLE parcel ADD CONSTRAINT is_heavy CHECK (weight > 1)")
	}
	dsn := cluster.GetDSN(0, "onprem")
	pgtest.Exec(t, dsn, "INSERT INTO parcel VALUES (1, 1)")
	expectedMismatches := map[string]int{}
	for _, site := range harness.Sites[1:] {
		expectedMismatches[site+" public.parcel missing"] = 1
	}
	waitForMismatches(t, cluster, "", expectedMismatches)
	harness.WaitUntil(t, "verify names the replicas", func() bool {
		return strings.Contains(cluster.Run("verify").Stdout, "diverged: "+strings.Join(harness.Sites[1:], ", "))
	})
	reason := fmt.Sprintf(`"reason": "diverged: %s"`, strings.Join(harness.Sites[1:], ", "))
	requireStdout(t, cluster.Run("report"), reason)
	var lastPosition int64
	for _, mismatch := range cluster.ListMismatches() {
		lastPosition = max(lastPosition, mismatch.Position)
	}
	requireStdout(t, cluster.Run("report", "--shard", "shard0", "--position", fmt.Sprint(lastPosition)), reason)
	cluster.Run("repair", "--from", "cloud-a", "--timeout", "1m").RequireExit(t, harness.ExitRefused)
	require.Equal(t, 1, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM parcel"))
	for _, site := range harness.Sites[1:] {
		cluster.WriteBypassingFence(0, site, "ALTER TABLE parcel DROP CONSTRAINT is_heavy")
	}
	cluster.WaitForMatch()
}
