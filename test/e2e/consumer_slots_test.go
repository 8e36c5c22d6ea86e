package e2e

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/cutover"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

// The subscriber's table has no key, so a repeated change would show as a second row.
func TestConsumersFollowACutoverAndARollback(t *testing.T) {
	t.Parallel()
	const tableSQL = "CREATE TABLE invoice (id int PRIMARY KEY, note text);"
	cluster := harness.Start(t, harness.Options{InitSQL: tableSQL + `CREATE PUBLICATION everything FOR ALL TABLES;
		CREATE PUBLICATION filtered FOR TABLE invoice (id) WHERE (id > 5) WITH (publish = 'insert');
		SELECT pg_create_logical_replication_slot('archive', 'test_decoding');`})
	subscriberDSN := pgtest.Start(t).DSN()
	pgtest.Exec(t, subscriberDSN, "CREATE TABLE invoice (id int, note text)")
	pgtest.Exec(t, subscriberDSN, "CREATE SUBSCRIPTION warehouse CONNECTION "+
		postgres.QuoteLiteral(cluster.GetDSN(0, "onprem"))+" PUBLICATION everything WITH (copy_data = false)")
	require.Contains(t, cluster.Run("start").RequireExit(t, harness.ExitRefused).Stderr, "lagproof publication replace everything")
	cluster.Run("publication", "replace", "filtered").RequireExit(t, harness.ExitRefused)
	cluster.MustRun("publication", "replace", "everything")
	cluster.MustRun("start")
	cluster.RequireMatch()
	const publicationsSQL = `SELECT string_agg((published, pubinsert, pubupdate)::text, '' ORDER BY pubname)
		FROM pg_publication_tables AS published JOIN pg_publication USING (pubname) WHERE pubname !~ '^lagproof'`
	expectedPublications := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), publicationsSQL)

	ctx, stopWriter := context.WithCancel(t.Context())
	var writer errgroup.Group
	var expectedIDs, archivedIDs []int
	connection := pgtest.Connect(t, cluster.GetGatewayDSN(0))
	writer.Go(func() (err error) {
		for ; err == nil && ctx.Err() == nil; expectedIDs = append(expectedIDs, len(expectedIDs)) {
			_, err = connection.Exec(t.Context(), "INSERT INTO invoice SELECT $1 FROM pg_sleep(0.005)", len(expectedIDs))
		}
		return err
	})
	readArchive := func(site, endLSN string) {
		output := harness.RunProgram(t.Context(), harness.FindPostgresProgram(t, "pg_recvlogical"), "--start", "--no-loop",
			"--slot=archive", "--file=-", "--endpos="+endLSN, "--dbname="+cluster.GetDSN(0, site)).RequireExit(t, 0).Stdout
		for _, match := range regexp.MustCompile(`public.invoice: INSERT: id\[integer\]:(\d+)`).FindAllStringSubmatch(output, -1) {
			id, _ := strconv.Atoi(match[1])
			archivedIDs = append(archivedIDs, id)
		}
	}
	waitForSQL := func(description, dsn, sql string, arguments ...any) {
		harness.WaitUntil(t, description, func() bool { return pgtest.QueryValue[bool](t, dsn, sql, arguments...) })
	}

	for _, option := range []string{"--dry-run", "--rehearse"} {
		cluster.MustRun("cutover", "--to", "cloud-a", option, "--timeout", harness.Timeout.String())
	}
	waitForSQL("the rehearsal leaves nothing behind", cluster.GetDSN(0, "cloud-a"), `SELECT NOT EXISTS (
		SELECT slot_name FROM pg_replication_slots WHERE slot_name IN ('archive', 'warehouse')
		UNION SELECT pubname FROM pg_publication WHERE pubname !~ '^lagproof')`)

	for _, site := range []string{"cloud-a", "onprem"} {
		var outcome cutover.Outcome
		cluster.MustRun("cutover", "--to", site, "--timeout", harness.Timeout.String(), "--json").DecodeJSON(t, &outcome)
		require.Len(t, outcome.MovedSlots, 2)
		archive, warehouse := outcome.MovedSlots[0], outcome.MovedSlots[1]
		sourceDSN, targetDSN := cluster.GetDSN(0, outcome.SourceSite), cluster.GetDSN(0, site)
		require.Equal(t, expectedPublications, pgtest.QueryValue[string](t, targetDSN, publicationsSQL))
		waitForSQL("the former primary has applied rows of the new epoch", sourceDSN, "SELECT max(id) > $1 FROM invoice",
			pgtest.QueryValue[int](t, targetDSN, "SELECT max(id) FROM invoice"))
		harness.WaitUntil(t, "the unread slot blocks a rollback", func() bool {
			return strings.Contains(cluster.Run("accept").Stdout, "slot:archive")
		})

		readArchive(outcome.SourceSite, archive.LastSourceLSN)
		waitForSQL("the subscriber has read the former primary", sourceDSN,
			"SELECT confirmed_flush_lsn >= $1::text::pg_lsn FROM pg_replication_slots WHERE slot_name = 'warehouse'", warehouse.LastSourceLSN)
		pgtest.Exec(t, subscriberDSN, "ALTER SUBSCRIPTION warehouse DISABLE")
		waitForSQL("the subscriber has stopped", subscriberDSN, "SELECT bool_and(pid IS NULL) FROM pg_stat_subscription")
		pgtest.Exec(t, subscriberDSN, fmt.Sprintf(`SELECT pg_replication_origin_advance('pg_' || oid, '%s') FROM pg_subscription;
			ALTER SUBSCRIPTION warehouse CONNECTION %s; ALTER SUBSCRIPTION warehouse ENABLE`,
			warehouse.FirstTargetLSN, postgres.QuoteLiteral(targetDSN)))
		waitForSQL("the former primary has dropped the slots and resumed its publications", sourceDSN,
			"SELECT ("+publicationsSQL+") = $1 AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name !~ '^lagproof' AND database IS NOT NULL)",
			expectedPublications)
	}

	stopWriter()
	require.NoError(t, writer.Wait())
	readArchive("onprem", pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), "SELECT pg_current_wal_flush_lsn()::text"))
	require.Equal(t, expectedIDs, archivedIDs)
	waitForSQL("the subscriber has the last row", subscriberDSN, "SELECT max(id) = $1 FROM invoice", len(expectedIDs)-1)
	require.Equal(t, expectedIDs, pgtest.QueryValue[[]int](t, subscriberDSN, "SELECT array_agg(id ORDER BY id) FROM invoice"))
}
