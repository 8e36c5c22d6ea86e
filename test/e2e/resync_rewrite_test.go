package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

func TestResyncFindsTheWritesThatPrecedeARewriteOfTheirTable(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	primary := cluster.GetDSN(0, "onprem")
	runWithoutLogStores(cluster, func() {
		for _, table := range []string{"invoice", "rate", "event"} {
			pgtest.Exec(t, primary, strings.ReplaceAll(`
				DELETE FROM TARGET WHERE id BETWEEN 900 AND 910; UPDATE TARGET SET note = 'updated' WHERE id = 940;
				INSERT INTO TARGET VALUES (3000, 'new')`, "TARGET", table))
			pgtest.Exec(t, primary, "VACUUM FULL "+table)
			pgtest.Exec(t, primary, fmt.Sprintf("DELETE FROM %s WHERE id = 5", table))
		}
		dropLogSlot(t, cluster)
	})
	requireGapDigest(t, cluster, pgtest.QueryValue[string](t, primary, gapDigestSQL))
	require.Empty(t, cluster.ListMismatches())
}
