package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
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

func TestRewriteInTheGapExplainsADifferenceOnlyInATableThatWasWritten(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	primary := cluster.GetDSN(0, "onprem")
	var expectedDigest string
	runWithoutLogStores(cluster, func() {
		pgtest.Exec(t, primary, "UPDATE rate SET note = 'updated' WHERE id = 940")
		pgtest.Exec(t, primary, "VACUUM FULL rate")
		pgtest.Exec(t, primary, "ALTER TABLE rate ALTER note TYPE varchar(20)")
		pgtest.Exec(t, primary, "CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1)")
		expectedDigest = pgtest.QueryValue[string](t, primary,
			strings.Replace(gapDigestSQL, "invoice::text", "ROW(id, note, id = 801, content)::text", 1))
		filedamage.FindHeap(t, cluster, "onprem", "invoice").ModifyContent(func(content []byte) {
			filedamage.FindText(t, content, "note-500.")[0] ^= 1
		})
		killAgentAfterRestart(t, cluster)
		pgtest.Exec(t, primary, "ALTER TABLE invoice ALTER id TYPE bigint")
		pgtest.Exec(t, primary, "UPDATE invoice SET is_paid = true WHERE id = 801")
		dropLogSlot(t, cluster)
	})
	waitForMismatches(t, cluster, "", map[string]int{"onprem public.invoice different": 1})
	cluster.MustRun("repair", "--from", "cloud-b", "--timeout", "1m")
	requireGapDigest(t, cluster, expectedDigest)
	waitForMismatches(t, cluster, "repaired", map[string]int{"onprem public.invoice different": 1})
}

func TestResyncCountsRowsAcrossARewrite(t *testing.T) {
	t.Parallel()
	cluster := startWithGapSchema(t)
	primary := cluster.GetDSN(0, "onprem")
	runWithoutLogStores(cluster, func() {
		pgtest.Exec(t, primary, "DELETE FROM rate WHERE id <= 10")
		pgtest.Exec(t, primary, "ALTER TABLE rate ALTER note TYPE varchar(20)")
		dropLogSlot(t, cluster)
	})
	requireGapDigest(t, cluster, pgtest.QueryValue[string](t, primary, gapDigestSQL))
	require.Empty(t, cluster.ListMismatches())
}
