package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

func TestOversizedRowStopsNoOtherTableAndIsNoDamage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE attachment (id integer PRIMARY KEY, content bytea); " +
			"INSERT INTO attachment VALUES (1, 'x'); CREATE TABLE payment (id integer PRIMARY KEY)",
	})
	flushIndexes(cluster)
	waitUntilNamedBy := func(component string) {
		harness.WaitUntil(t, component+" to name the row", func() bool {
			for line := range strings.Lines(cluster.Run("status").Stdout) {
				if strings.Contains(line, component) && strings.Contains(line, "table public.attachment has a row") &&
					strings.Contains(line, "with key (77)") && strings.Contains(line, "Delete the row") {
					return true
				}
			}
			return false
		})
	}
	primary := cluster.GetDSN(0, "onprem")
	pgtest.Exec(t, primary, "INSERT INTO attachment VALUES (77, repeat(repeat('x', 1024), 540 * 1024)::bytea)")
	pgtest.Exec(t, primary, "INSERT INTO payment VALUES (1)")
	harness.WaitUntil(t, "the payment to arrive", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "cloud-b"), "SELECT EXISTS (TABLE payment)")
	})
	waitUntilNamedBy("scrub:")
	require.False(t, cluster.GetStatus().IsCutoverReady)

	pgtest.Exec(t, primary, "UPDATE attachment SET content = 'y' WHERE id = 77")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
	require.NotContains(t, cluster.ReadLog("onprem-0"), "storage damage")
}

func TestResyncWaitsForARowThatCannotBeOutput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: "CREATE TABLE note (id int PRIMARY KEY, created_at timestamp)",
	})
	flushIndexes(cluster)
	primary := cluster.GetDSN(0, "onprem")
	pgtest.Exec(t, primary, "CREATE CAST (bigint AS timestamp) WITHOUT FUNCTION")
	cluster.WaitForMatch()
	pgtest.Exec(t, primary, "INSERT INTO note VALUES (1, (-9e18)::bigint::timestamp)")
	harness.WaitUntil(t, "status to name the table", func() bool {
		return strings.Contains(cluster.Run("status").Stdout, "public.note has a new value that the server cannot output")
	})

	pgtest.Exec(t, primary, "UPDATE note SET created_at = NULL")
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}
