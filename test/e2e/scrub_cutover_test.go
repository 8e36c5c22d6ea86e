package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

const indexedSchema = `
CREATE FUNCTION get_prefix() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'x'; END$$;
CREATE FUNCTION fold_text(value text) RETURNS text IMMUTABLE LANGUAGE plpgsql SET search_path = public AS $$BEGIN RETURN get_prefix() || md5(value); END$$;
CREATE TABLE invoice (id integer PRIMARY KEY, reference text UNIQUE, tags text[]);
CREATE INDEX invoice_tags ON invoice USING gin (tags);
CREATE INDEX invoice_folded ON invoice (fold_text(reference));
INSERT INTO invoice SELECT n, 'reference ' || n || '.', ARRAY['tag ' || n || '.'] FROM generate_series(1, 100) AS n;
CREATE TABLE payment (id integer PRIMARY KEY, label text);
INSERT INTO payment SELECT n, 'label ' || n || '.' FROM generate_series(1, 100) AS n;
CREATE TABLE booking (id integer PRIMARY KEY, period int4range, CONSTRAINT booking_overlap EXCLUDE USING gist (period WITH &&));
INSERT INTO booking VALUES (1, '[1,5)');
`

func TestCutoverWaitsForTheScrubOfARestartedTarget(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: indexedSchema, Settings: []string{"scrub.interval=1h", "repair.max_rewrite_size=1B"},
	})
	stored := &storedCopy{t: t, cluster: cluster, site: "cloud-a"}
	// Without the pause, the scrub after the first restart can replace an index file before flipByte modifies it.
	cluster.MustRun("pause")
	stored.flipByte(filedamage.FindIndex(t, cluster, "cloud-a", "invoice_reference_key"), "reference 42.")
	stored.flipByte(filedamage.FindIndex(t, cluster, "cloud-a", "invoice_tags"), "tag 42.")
	stored.flipByte(stored.findHeap("payment"), "label 42.")
	cluster.MustRun("resume")

	const remedy = "lagproof accept index:public.booking_overlap"
	harness.WaitUntil(t, "only the index that can be neither checked nor rebuilt blocks", func() bool {
		var readiness struct{ Blockers []string }
		cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--timeout", "1s", "--json").RequireExit(
			t, harness.ExitRefused,
		).DecodeJSON(
			t, &readiness,
		)
		return len(readiness.Blockers) == 1 && strings.Contains(readiness.Blockers[0], "max_rewrite_size") &&
			strings.Contains(readiness.Blockers[0], remedy)
	})
	cluster.MustRun("accept", "index:public.booking_overlap")
	cluster.CutOver("cloud-a")

	for _, query := range []string{
		"SELECT count(*) FROM invoice WHERE reference = 'reference 42.'",
		"SELECT count(*) FROM invoice WHERE tags @> ARRAY['tag 42.']",
		"SELECT count(*) FROM payment WHERE label = 'label 42.'",
		"SELECT count(*) FROM pg_extension",
	} {
		require.Equal(t, 1, pgtest.QueryValue[int](t, stored.getDSN()+"&enable_seqscan=off", query), query)
	}
	require.Zero(t, pgtest.QueryValue[int](t, stored.getDSN(), "SELECT count(*) FROM pg_index WHERE NOT indisvalid"))

	// The primary's index is only named.
	stored.flipByte(filedamage.FindIndex(t, cluster, "cloud-a", "invoice_reference_key"), "reference 42.")
	result := cluster.Run("scrub", "--site", "cloud-a", "--timeout", "1m").RequireExit(t, harness.ExitMismatch)
	require.Contains(t, result.Stdout, "DAMAGED: index public.invoice_reference_key, which is not rebuilt")
	require.Contains(t, cluster.MustRun("status").Stdout, "REINDEX INDEX CONCURRENTLY public.invoice_reference_key")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "REINDEX INDEX CONCURRENTLY public.invoice_reference_key")
	cluster.MustRun("scrub", "--site", "cloud-a", "--timeout", "1m")
}

func TestCutoverWaitsForTheScrubOfARestartedTargetWithDataChecksums(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: archiveSchema, Arguments: []string{"--initdb-argument=--data-checksums", "--set=scrub.interval=1h"},
	})
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), archiveDigestSQL)
	filedamage.FindHeap(t, cluster, "cloud-a", "archive").ModifyContent(func(content []byte) {
		filedamage.FindText(t, content, "label-700.")[0] ^= 1
	})
	cluster.CutOver("cloud-a")
	requireArchiveDigest(t, cluster, expectedDigest)
}

func TestOperatorCanAcceptTheMissingScrubOfARestartedTargetWithDataChecksums(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: archiveSchema, Arguments: []string{"--initdb-argument=--data-checksums", "--set=scrub.interval=1h"},
	})
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), archiveDigestSQL)
	cluster.MustRun("throttle", "--scrub", "100B")
	cluster.InjectFault("kill", "cloud-a-0", "--only", "database")
	cluster.InjectFault("start", "cloud-a-0")
	harness.WaitUntil(t, "the missing scrub blocks the cutover", func() bool {
		result := cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--timeout", "1s", "--json")
		return strings.Contains(result.Stdout, "since the server started or was promoted; wait for the scrub, or run lagproof accept")
	})
	cluster.MustRun("accept", "scrub:cloud-a")
	cluster.CutOver("cloud-a")
	requireArchiveDigest(t, cluster, expectedDigest)
}

func TestDuplicateRowsOnTheTargetsStandbyBlockCutover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: archiveSchema, Settings: []string{"scrub.interval=1h", "repair.max_rewrite_size=1B"},
	})
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), archiveDigestSQL)
	filedamage.FindHeap(t, cluster, "cloud-a", "archive").ModifyContent(func(content []byte) {
		clear(filedamage.GetPage(content, 2))
	})
	harness.WaitUntil(t, "the standby blocks the cutover", func() bool {
		result := cluster.Run("cutover", "--to", "cloud-a", "--dry-run", "--timeout", "1s", "--json")
		return strings.Contains(result.Stdout, "lagproof accept standby:")
	})
	pgtest.Exec(t, cluster.GetDSN(0, "cloud-a"), "VACUUM FULL archive")
	cluster.MustRun("scrub")
	cluster.CutOver("cloud-a")
	require.Equal(t, expectedDigest, pgtest.QueryValue[string](t, getStandbyDSN(cluster, "cloud-a"), archiveDigestSQL))
}

func getStandbyDSN(cluster *harness.Cluster, site string) string {
	return strings.Replace(cluster.GetDSN(0, site), "target_session_attrs=primary", "target_session_attrs=standby", 1)
}

// damageSourceStandby flips a bit of the reference of invoice 42 in the file of relation.
func damageSourceStandby(t *testing.T, cluster *harness.Cluster, relation string) {
	leaderDSN, standbyDSN := cluster.GetDSN(0, "onprem"), getStandbyDSN(cluster, "onprem")
	pgtest.Exec(t, leaderDSN, "VACUUM FREEZE invoice")
	pgtest.Exec(t, leaderDSN, "CHECKPOINT")
	position := pgtest.QueryValue[string](t, leaderDSN, "SELECT pg_current_wal_lsn()::text")
	harness.WaitUntil(t, "the standby has replayed the checkpoint", func() bool {
		return pgtest.QueryValue[bool](t, standbyDSN, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position)
	})
	pgtest.Exec(t, standbyDSN, "CHECKPOINT")
	signalPaths, _ := filepath.Glob(filepath.Join(cluster.Directory, "data", "onprem-0*", "standby.signal"))
	require.Len(t, signalPaths, 1)
	path := filepath.Join(filepath.Dir(signalPaths[0]), pgtest.QueryValue[string](t, standbyDSN,
		"SELECT pg_relation_filepath($1::text)", relation))
	cluster.InjectFault("kill", "onprem-0-standby", "--only", "database")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	filedamage.FindText(t, content, "reference 42.")[0] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	cluster.InjectFault("start", "onprem-0-standby")
}

func TestScrubReportsADamagedIndexOfAStandby(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: indexedSchema})
	damageSourceStandby(t, cluster, "invoice_reference_key")
	const remedy = "REINDEX INDEX CONCURRENTLY public.invoice_reference_key"
	output := cluster.Run("scrub", "--timeout", "1m").RequireExit(t, harness.ExitMismatch).Stdout
	require.Regexp(t, "standby .* has the damaged index public.invoice_reference_key.*"+remedy, output)
	require.Contains(t, cluster.MustRun("status").Stdout, remedy)

	pgtest.Exec(t, cluster.GetGatewayDSN(0), remedy)
	cluster.MustRun("scrub", "--timeout", "1m")
	require.NotContains(t, cluster.MustRun("status").Stdout, "damaged")
}

func TestScrubReportsADamagedStandbyWithARemedyThatWorks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: indexedSchema})
	standbyDSN := getStandbyDSN(cluster, "onprem")
	require.NotContains(t, cluster.MustRun("scrub", "--timeout", "1m").Stdout, "standby")

	damageSourceStandby(t, cluster, "invoice")

	const finding, remedy = `has 1 damaged row in table "public"."invoice"`, `VACUUM FULL "public"."invoice"`
	require.Contains(t, cluster.Run("scrub", "--timeout", "1m").RequireExit(t, harness.ExitMismatch).Stdout, finding)
	statusText := cluster.MustRun("status").Stdout
	require.Contains(t, statusText, finding)
	require.Contains(t, statusText, remedy)
	require.Empty(t, cluster.ListMismatches())

	pgtest.Exec(t, cluster.GetGatewayDSN(0), remedy)
	cluster.MustRun("scrub", "--timeout", "1m")
	require.NotContains(t, cluster.MustRun("status").Stdout, "damaged")
	require.Equal(
		t, "reference 42.", pgtest.QueryValue[string](t, standbyDSN, "SELECT reference FROM invoice WHERE id = 42"),
	)
}
