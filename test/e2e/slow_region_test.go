package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// The first target receives 100 kB/s, and so needs three minutes for the rows.
func TestSlowLinkOfOneRegionDelaysNoOtherCopy(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{InitSQL: `
		CREATE TABLE photo (id int PRIMARY KEY, content bytea);
		INSERT INTO photo SELECT n / 300, string_agg(sha512(int4send(n)), '') FROM generate_series(0, 299999) AS n GROUP BY 1`})
	countRows := func(site string) int {
		if dsn := cluster.GetDSN(0, site); pgtest.QueryValue[bool](t, dsn, "SELECT to_regclass('photo') IS NOT NULL") {
			return pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM photo")
		}
		return 0
	}
	cluster.InjectFault("bandwidth", "cloud-a", "100kB", "--direction", "in")
	cluster.MustRun("start")
	harness.WaitUntil(t, "all rows at cloud-b and cloud-c", func() bool {
		return countRows("cloud-b") == 1000 && countRows("cloud-c") == 1000
	})
	require.Less(t, countRows("cloud-a"), 500)
	cluster.InjectFault("heal")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
}
