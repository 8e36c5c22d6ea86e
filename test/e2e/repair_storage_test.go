package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

const (
	archiveSchema = `
		CREATE TABLE archive (id int PRIMARY KEY, code int UNIQUE, label text, content text);
		ALTER TABLE archive ALTER content SET STORAGE EXTERNAL;
		INSERT INTO archive SELECT n, n, format('label-%s.', n), CASE WHEN n <= 50 THEN format('content-%s.', n) || repeat('x', 9000) END
		FROM generate_series(1, 1000) AS n;`
	// archiveDigestSQL reads every row through both indexes, so a stale index entry changes its result.
	archiveDigestSQL = `
		SELECT md5(string_agg(concat((SELECT a FROM archive AS a WHERE id = n), (SELECT a FROM archive AS a WHERE code = n)), '' ORDER BY n))
			|| (SELECT count(*) FROM archive) || (SELECT count(*) FROM pg_index WHERE NOT indisvalid)
		FROM generate_series(1, 1000) AS n`
)

// archiveDamages damage the table archive at one site.
var archiveDamages = []struct {
	name   string
	inject func(t *testing.T, cluster *harness.Cluster, site string)
}{
	{"flipped byte and zeroed page", func(t *testing.T, cluster *harness.Cluster, site string) {
		filedamage.FindHeap(t, cluster, site, "archive").ModifyContent(func(content []byte) {
			filedamage.FindText(t, content, "label-7.")[0] ^= 0xff
			clear(filedamage.GetPage(content, 2))
		})
	}},
	{"damaged TOAST", func(t *testing.T, cluster *harness.Cluster, site string) {
		filedamage.FindTOAST(t, cluster, site, "archive").ModifyContent(func(content []byte) {
			filedamage.FindText(t, content, "content-9.")[0] ^= 1
			clear(filedamage.GetPage(content, 30))
		})
	}},
	{"older page", func(t *testing.T, cluster *harness.Cluster, site string) {
		file := filedamage.FindHeap(t, cluster, site, "archive")
		olderContent := file.ReadContent()
		pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "UPDATE archive SET label = label WHERE id > 400")
		cluster.RequireMatch()
		file.ModifyContent(func(content []byte) {
			copy(filedamage.GetPage(content, 4), filedamage.GetPage(olderContent, 4))
		})
	}},
	{"unreadable page", func(t *testing.T, cluster *harness.Cluster, site string) {
		filedamage.FindHeap(t, cluster, site, "archive").ModifyContent(func(content []byte) {
			copy(filedamage.GetPage(content, 1), strings.Repeat("\xff", 24))
		})
	}},
}

func TestRepairOfStorageDamage(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"cloud-b", "onprem"} {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			options := harness.Options{InitSQL: archiveSchema}
			if site != "onprem" {
				options.Settings = manualRepairSettings
			}
			cluster := harness.StartVerified(t, options)
			expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), archiveDigestSQL)
			for _, damage := range archiveDamages {
				t.Log(damage.name)
				damage.inject(t, cluster, site)
				cluster.Run("scrub").RequireExit(t, harness.ExitMismatch)
				if site == "onprem" {
					requireStdout(t, cluster.Run("repair").RequireExit(t, harness.ExitRefused),
						"the primary is damaged")
					cluster.Run("repair", "--from", "onprem").RequireExit(t, harness.ExitRefused)
				}
				cluster.MustRun("repair", "--from", "cloud-c", "--timeout", "1m")
				cluster.RequireMatch()
				cluster.MustRun("scrub")
				requireArchiveDigest(t, cluster, expectedDigest)
				cluster.RequireMatch()
			}
			filedamage.FindHeap(t, cluster, site, "archive").ModifyContent(func([]byte) {})
			cluster.MustRun("scrub")
			standbyDSN := getStandbyDSN(cluster, "onprem")
			require.Equal(t, expectedDigest, pgtest.QueryValue[string](t, standbyDSN, archiveDigestSQL))
			for _, mismatch := range cluster.ListMismatches() {
				if mismatch.Site != site || !mismatch.IsRepaired {
					t.Fatalf("mismatch %+v is open or blames another site than %s", mismatch, site)
				}
			}
		})
	}
}

func TestRepairOfAWrongValueRebuildsNoIndex(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: archiveSchema + "CREATE UNIQUE INDEX ON archive (label)", Settings: manualRepairSettings,
	})
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), archiveDigestSQL)
	const filesSQL = "SELECT array_agg(pg_relation_filenode(indexrelid) ORDER BY indexrelid)::text FROM pg_index WHERE indrelid = 'archive'::regclass"
	filesBySite := map[string]string{}
	for site, text := range map[string]string{"cloud-b": "label-700.", "onprem": "label-800."} {
		filesBySite[site] = pgtest.QueryValue[string](t, cluster.GetDSN(0, site), filesSQL)
		filedamage.FindHeap(t, cluster, site, "archive").ModifyContent(func(content []byte) { filedamage.FindText(t, content, text)[0] ^= 1 })
	}
	cluster.Run("scrub").RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair", "--from", "cloud-c", "--timeout", "1m")
	cluster.RequireMatch()
	cluster.MustRun("scrub")
	requireArchiveDigest(t, cluster, expectedDigest)
	for site, files := range filesBySite {
		require.Equal(t, files, pgtest.QueryValue[string](t, cluster.GetDSN(0, site), filesSQL), site)
		require.Equal(t, []int{700, 800}, pgtest.QueryValue[[]int](t, cluster.GetDSN(0, site), `
			SELECT ARRAY(SELECT (SELECT id FROM archive WHERE label = sought) FROM unnest('{label-700.,label-800.}'::text[]) AS sought)`), site)
	}
}

func requireArchiveDigest(t *testing.T, cluster *harness.Cluster, expectedDigest string) {
	t.Helper()
	for _, site := range harness.Sites {
		if digest := pgtest.QueryValue[string](t, cluster.GetDSN(0, site), archiveDigestSQL); digest != expectedDigest {
			t.Fatalf("the table at %s has digest %s, expected the original %s", site, digest, expectedDigest)
		}
	}
}

func TestDamageThatStopsTheApplierIsRepairedAutomatically(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: archiveSchema, Arguments: []string{"--initdb-argument=--data-checksums"},
	})
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), archiveDigestSQL)
	filedamage.FindHeap(t, cluster, "cloud-b", "archive").ModifyContent(func(content []byte) {
		filedamage.FindText(t, content, "label-700.")[0] ^= 1
	})
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "UPDATE archive SET label = label WHERE id = 700")
	cluster.WaitForMatch()
	requireArchiveDigest(t, cluster, expectedDigest)
	cluster.MustRun("scrub")
}

func TestDamageThatStoppedTheApplierNeverMatches(t *testing.T) {
	t.Parallel()
	// No rewrite follows, which would make the table pending for another reason.
	cluster := harness.StartVerified(t, harness.Options{InitSQL: archiveSchema, Arguments: []string{
		"--initdb-argument=--data-checksums", "--set=repair.mode=manual", "--set=repair.max_rewrite_size=1B",
	}})
	filedamage.FindHeap(t, cluster, "cloud-b", "archive").ModifyContent(func(content []byte) {
		filedamage.FindText(t, content, "label-700.")[0] ^= 1
	})
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "UPDATE archive SET label = label WHERE id = 700")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
}

func TestRepairOfKeysThatDamageMadeInvalidOrDuplicate(t *testing.T) {
	t.Parallel()
	// The pass that follows the server's restart could otherwise lead to a repair before the scrub command starts.
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"repair.mode=manual"}, InitSQL: `
		CREATE TABLE port (name text PRIMARY KEY, berth_count int);
		INSERT INTO port SELECT format('port-%s.', n), n FROM generate_series(1, 9) AS n`})
	for _, site := range []string{"cloud-b", "onprem"} {
		filedamage.FindHeap(t, cluster, site, "port").ModifyContent(func(content []byte) {
			filedamage.FindText(t, content, "port-3.")[0] = 0xff
			copy(filedamage.FindText(t, content, "port-5."), "port-6.")
		})
		cluster.Run("scrub").RequireExit(t, harness.ExitMismatch)
		cluster.MustRun("repair", "--from", "cloud-c", "--timeout", "1m")
		cluster.RequireMatch()
		cluster.RequireIdenticalCopies()
		require.Equal(
			t, 9,
			pgtest.QueryValue[int](t, cluster.GetDSN(0, site),
				"SELECT count(*) FROM port WHERE name = format('port-%s.', berth_count)"),
		)
	}
}

func TestRepairOfAPrimaryTableWithoutAKey(t *testing.T) {
	t.Parallel()
	// Each row occurs three times, on different pages.
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE event (code int, label text);
		INSERT INTO event SELECT n % 300, format('event-%s.', n % 300) FROM generate_series(1, 900) AS n`})
	const digestSQL = "SELECT md5(string_agg(event::text, '' ORDER BY code, label)) FROM event"
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), digestSQL)
	filedamage.FindHeap(t, cluster, "onprem", "event").ModifyContent(func(content []byte) {
		filedamage.FindText(t, filedamage.GetPage(content, 0), "event-7.")[0] ^= 1
		clear(filedamage.GetPage(content, 2))
	})
	cluster.Run("scrub").RequireExit(t, harness.ExitMismatch)
	cluster.MustRun("repair", "--from", "cloud-c", "--timeout", "1m")
	cluster.RequireMatch()
	for _, site := range harness.Sites {
		require.Equal(t, expectedDigest, pgtest.QueryValue[string](t, cluster.GetDSN(0, site), digestSQL), site)
	}
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetDSN(0, "cloud-b"), "SELECT count(*) FROM lagproof.quarantine"))

	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "INSERT INTO event VALUES (7, 'event-7.')")
	cluster.MustRun("scrub")
	cluster.RequireIdenticalCopies()
}

func TestRewriteOfADamagedPrimaryDoesNotOverwriteItsOnlyReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: archiveSchema})
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), archiveDigestSQL)
	for _, site := range harness.Sites[2:] {
		cluster.MustRun("region", "remove", site)
	}
	filedamage.FindHeap(t, cluster, "onprem", "archive").ModifyContent(func(content []byte) {
		filedamage.FindText(t, content, "label-7.")[0] ^= 1
		clear(filedamage.GetPage(content, 2))
	})
	pgtest.Exec(t, cluster.GetDSN(0, "onprem"), "VACUUM FULL archive")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.Run("repair").RequireExit(t, harness.ExitRefused)
	cluster.MustRun("repair", "--from", "cloud-a")

	cluster.WriteBypassingFence(0, "cloud-a", "DELETE FROM archive WHERE id = 900")
	cluster.WaitForMatch()
	requireArchiveDigest(t, cluster, expectedDigest)
}

func TestRepairOfUnreadablePagesAndInvalidValuesInATableWithoutAKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: manualRepairSettings, InitSQL: `
		CREATE TABLE event (code int, label text);
		INSERT INTO event SELECT n % 300, format('event-%s.', n % 300) FROM generate_series(1, 900) AS n`})
	const digestSQL = "SELECT md5(string_agg(event::text, '' ORDER BY code, label)) FROM event"
	expectedDigest := pgtest.QueryValue[string](t, cluster.GetDSN(0, "onprem"), digestSQL)
	for _, site := range []string{"cloud-b", "onprem"} {
		filedamage.FindHeap(t, cluster, site, "event").ModifyContent(func(content []byte) {
			filedamage.FindText(t, filedamage.GetPage(content, 0), "event-7.")[0] = 0xff
			copy(filedamage.GetPage(content, 2), strings.Repeat("\xff", 24))
		})
		cluster.Run("scrub").RequireExit(t, harness.ExitMismatch)
		cluster.MustRun("repair", "--from", "cloud-c", "--timeout", "1m")
		cluster.RequireMatch()
		require.Equal(t, expectedDigest, pgtest.QueryValue[string](t, cluster.GetDSN(0, site), digestSQL), site)
	}
}

func TestRepairDropsAnUnreadablePageWithoutLiveRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE event (id int PRIMARY KEY, label text);
		INSERT INTO event SELECT n, format('event-%s.', n) FROM generate_series(1, 900) AS n`})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "UPDATE event SET label = upper(label)")
	cluster.RequireMatch()
	const countSQL = "SELECT count(label) FROM event"
	for _, site := range []string{"cloud-b", "onprem"} {
		dsn := cluster.GetDSN(0, site)
		harness.WaitUntil(t, "no index entry points to a dead row", func() bool {
			pgtest.Exec(t, dsn, "REINDEX TABLE event")
			return pgtest.QueryValue[bool](t, dsn, "SELECT reltuples = 900 FROM pg_class WHERE relname = 'event_pkey'")
		})
		require.Zero(t, pgtest.QueryValue[int](t, dsn, countSQL+" WHERE ctid < '(1,0)'"))
		filedamage.FindHeap(t, cluster, site, "event").ModifyContent(func(content []byte) {
			copy(filedamage.GetPage(content, 0), strings.Repeat("\xff", 24))
		})
		cluster.Run("scrub").RequireExit(t, harness.ExitMismatch)
		cluster.MustRun("repair")
		if site == "onprem" {
			_, err := pgtest.Connect(t, dsn).Exec(t.Context(), countSQL)
			require.ErrorContains(t, err, "invalid page")
			cluster.MustRun("repair", "--from", "cloud-c")
		}
		require.Equal(t, 900, pgtest.QueryValue[int](t, dsn, countSQL), site)
		cluster.MustRun("scrub")
	}
	cluster.RequireIdenticalCopies()
}
