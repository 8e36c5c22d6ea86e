package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/filedamage"
	"lagproof.dev/lagproof/test/harness"
)

// damageSchema has one table for each kind of damage. Row 7 has an out-of-line value, and no page has free space.
const damageSchema = `
SELECT format($$
	CREATE TABLE %1$I (id integer %2$s, label text, body text) WITH (autovacuum_enabled = false, toast.autovacuum_enabled = false);
	ALTER TABLE %1$I ALTER body SET STORAGE EXTERNAL;
	INSERT INTO %1$I SELECT n, 'label ' || n || '.', CASE n WHEN 7 THEN rpad('toasted', 8000) ELSE repeat('-', 500) END FROM generate_series(1, 100) AS n
	$$, name, CASE name WHEN 'keyless' THEN '' ELSE 'PRIMARY KEY' END)
FROM unnest(ARRAY['heap_byte', 'toast_byte', 'zeroed_page', 'zeroed_toast', 'invalid_page', 'old_page', 'keyless']) AS name \gexec
CREATE TABLE generated_byte (id integer PRIMARY KEY, label text GENERATED ALWAYS AS ('label ' || id::text || '.') STORED);
INSERT INTO generated_byte SELECT generate_series(1, 100);
`

// storedCopy gives access to the files of one copy.
type storedCopy struct {
	t       *testing.T
	cluster *harness.Cluster
	site    string
}

func (c *storedCopy) getDSN() string { return c.cluster.GetDSN(0, c.site) }

func (c *storedCopy) findHeap(table string) *filedamage.File {
	return filedamage.FindHeap(c.t, c.cluster, c.site, table)
}

func (c *storedCopy) findTOAST(table string) *filedamage.File {
	return filedamage.FindTOAST(c.t, c.cluster, c.site, table)
}

func (c *storedCopy) flipByte(file *filedamage.File, text string) {
	file.ModifyContent(func(content []byte) { filedamage.FindText(c.t, content, text)[0] ^= 1 })
}

func (c *storedCopy) listFirstPageKeys(table, kind string) []string {
	return pgtest.QueryValue[[]string](c.t, c.getDSN(),
		fmt.Sprintf("SELECT array_agg('public.%s ' || id || ' %s') FROM %[1]s WHERE ctid < '(1,0)'", table, kind))
}

// listDamagedKeys describes each mismatch, and requires that it names this copy.
func (c *storedCopy) listDamagedKeys() []string {
	var keys []string
	for _, mismatch := range c.cluster.ListMismatches() {
		require.Equal(c.t, c.site, mismatch.Site)
		if mismatch.Table == "public.keyless" {
			mismatch.Key = nil
		}
		keys = append(keys, fmt.Sprintf("%s %s %s", mismatch.Table, mismatch.Key["id"], mismatch.Kind))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func TestScrubNamesEveryKindOfFileDamage(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"onprem", "cloud-b"} {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartVerified(t, harness.Options{
				InitSQL: damageSchema, Settings: []string{"repair.mode=manual"},
			})
			stored := &storedCopy{t: t, cluster: cluster, site: site}
			oldContent := stored.findHeap("old_page").ReadContent()
			pgtest.Exec(t, cluster.GetGatewayDSN(0),
				"DELETE FROM old_page WHERE id = 2; UPDATE old_page SET body = repeat('+', 1500) WHERE id = 3")
			cluster.RequireMatch()
			cluster.MustRun("scrub", "--timeout", "1m")

			expectedKeys := slices.Concat(stored.listFirstPageKeys("zeroed_page", "missing"), stored.listFirstPageKeys(
				"invalid_page", "different",
			), []string{
				"public.heap_byte 42 different", "public.toast_byte 7 different", "public.zeroed_toast 7 different",
				"public.old_page 2 extra", "public.old_page 3 extra", "public.keyless  missing",
				"public.keyless  extra",
				"public.generated_byte 42 different",
			})
			zeroFirstPage := func(content []byte) { clear(filedamage.GetPage(content, 0)) }
			stored.flipByte(stored.findHeap("heap_byte"), "label 42.")
			stored.flipByte(stored.findHeap("generated_byte"), "label 42.")
			stored.flipByte(stored.findHeap("keyless"), "label 42.")
			stored.flipByte(stored.findTOAST("toast_byte"), "toasted")
			stored.findHeap("zeroed_page").ModifyContent(zeroFirstPage)
			stored.findTOAST("zeroed_toast").ModifyContent(zeroFirstPage)
			stored.findHeap("invalid_page").ModifyContent(func(content []byte) {
				copy(content, strings.Repeat("\xff", 24))
			})
			stored.findHeap("old_page").ModifyContent(func(content []byte) {
				copy(content, filedamage.GetPage(oldContent, 0))
			})
			require.Equal(
				t, 2, pgtest.QueryValue[int](t, stored.getDSN(), "SELECT count(label) FROM old_page WHERE id + 0 = 3"),
			)

			for range 2 {
				require.Contains(
					t, cluster.Run("scrub", "--timeout", "1m").RequireExit(t, harness.ExitMismatch).Stdout,
					"1 unreadable pages",
				)
				cluster.Verify().RequireExit(t, harness.ExitMismatch)
				require.ElementsMatch(t, expectedKeys, stored.listDamagedKeys())
			}
			cluster.MustRun("scrub", "--site", "cloud-c", "--table", "public.heap_byte")
			cluster.Run("scrub", "--table", "public.absent").RequireExit(t, harness.ExitUsage)
		})
	}
}

func TestContinuousScrubFindsDamageButNoneInHotRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: damageSchema, Settings: []string{"repair.mode=manual", "scrub.interval=1ms", "scrub.rate=10MB"},
	})
	pgtest.Exec(t, cluster.GetGatewayDSN(0), `DO $$ BEGIN
		FOR n IN 1..5000 LOOP
			PERFORM set_config('synchronous_commit', CASE n % 20 WHEN 0 THEN 'on' ELSE 'off' END, true);
			UPDATE toast_byte SET label = n WHERE id IN (7, n % 100);
			UPDATE zeroed_toast SET id = -id WHERE id IN (7, -7);
			IF n % 10 = 0 THEN
				UPDATE keyless SET label = n WHERE id IN (7, 8);
			END IF;
			COMMIT;
		END LOOP;
	END $$`)
	cluster.RequireMatch()
	require.Empty(t, cluster.ListMismatches())
	for _, site := range harness.Sites {
		require.NotContains(t, cluster.ReadLog(site+"-0"), "storage damage")
	}

	stored := &storedCopy{t: t, cluster: cluster, site: "cloud-c"}
	stored.flipByte(stored.findTOAST("toast_byte"), "toasted")
	harness.WaitUntil(t, "the continuous scrub reports the damage", func() bool {
		pgtest.Exec(t, cluster.GetGatewayDSN(0), "UPDATE toast_byte SET label = label::integer + 1 WHERE id = 7")
		return len(cluster.ListMismatches()) > 0 && strings.Contains(cluster.ReadLog("cloud-c-0"), "storage damage")
	})
	require.Equal(t, []string{"public.toast_byte 7 different"}, stored.listDamagedKeys())
}

func TestContinuousScrubReadsOnWhileItsMarkersAreDelayed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: `
			CREATE TABLE item (id integer PRIMARY KEY, body text) WITH (fillfactor = 10);
			INSERT INTO item SELECT id, repeat('x', 500) FROM generate_series(1, 3000) AS id`,
		Settings:  []string{"scrub.interval=1ms", "scrub.rate=20KB"},
		Arguments: []string{"--postgres-setting=cloud-b:log_statement=all"},
	})
	dsn := cluster.GetDSN(0, "cloud-b")
	senderID := pgtest.QueryValue[int](t, dsn, "SELECT active_pid FROM pg_replication_slots WHERE active")
	require.NoError(t, syscall.Kill(senderID, syscall.SIGSTOP))
	resumeSender := sync.OnceFunc(func() { require.NoError(t, syscall.Kill(senderID, syscall.SIGCONT)) })
	defer resumeSender()

	// Each row has a page of its own, so the table has 24 chunks. Concurrent loads can extend it by a few empty pages.
	lastPageQuery := pgtest.QueryValue[string](t, dsn, `SELECT format('ctid < ''(%s,0)''', pg_relation_size('item') / 8192)`)
	readCount := strings.Count(cluster.ReadLog("cloud-b-0.postgres-1"), lastPageQuery)
	cluster.MustRun("throttle", "--scrub", "1GB")
	harness.WaitUntil(t, "the scrub has read the last page", func() bool {
		return strings.Count(cluster.ReadLog("cloud-b-0.postgres-1"), lastPageQuery) > readCount
	})
	resumeSender()
	cluster.RequireMatch()
}

func TestStoredGeneratedValueThatDiffersFromItsExpressionNeverMatches(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Settings: []string{
		"repair.mode=manual", "scrub.interval=1h",
	}, InitSQL: `
		CREATE FUNCTION get_price() RETURNS integer IMMUTABLE RETURN 2;
		CREATE FUNCTION compute_total(quantity integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN quantity * public.get_price(); END';
		CREATE TABLE item (id integer PRIMARY KEY, label text, quantity integer, total numeric(8, 2) GENERATED ALWAYS AS (compute_total(quantity)) STORED);
		INSERT INTO item VALUES (1, 'stale', 10);
		CREATE OR REPLACE FUNCTION get_price() RETURNS integer IMMUTABLE RETURN 3;
		INSERT INTO item VALUES (2, 'current', 10);`})
	cluster.MustRun("start")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "UPDATE item SET label = 'keeps the total'")
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	require.Equal(t, []string{"public.item 1 different"},
		(&storedCopy{t: t, cluster: cluster, site: "onprem"}).listDamagedKeys())

	pgtest.Exec(t, cluster.GetGatewayDSN(0), "UPDATE item SET quantity = quantity")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()

	cluster.WriteBypassingFence(0, "cloud-a", `
		CREATE OR REPLACE FUNCTION get_price() RETURNS integer IMMUTABLE RETURN 4;
		UPDATE item SET quantity = quantity WHERE id = 2;
		CREATE OR REPLACE FUNCTION get_price() RETURNS integer IMMUTABLE RETURN 3`)
	cluster.Verify().RequireExit(t, harness.ExitMismatch)
	cluster.WriteBypassingFence(0,
		"cloud-b",
		"CREATE OR REPLACE FUNCTION get_price() RETURNS integer IMMUTABLE RETURN 4; "+
			"UPDATE item SET quantity = quantity")
	cluster.WriteBypassingFence(0,
		"cloud-c",
		"ALTER TABLE item DROP total, ADD total numeric(8, 2) GENERATED ALWAYS AS (compute_total(quantity) + 1) STORED")
	// The mismatch of the primary's row that the application overwrote stays open until an operator accepts it.
	waitForOpenMismatches(t, cluster, "cloud-a public.item 2 different", "cloud-b public.item  schema",
		"cloud-c public.item  schema", "onprem public.item 1 different")
}

// The function stands for a library whose result depends on the server, which no catalog shows.
func TestGeneratedValueThatAReplicaComputesDifferentlyNeverMatches(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{Settings: []string{"scrub.interval=1h"}, InitSQL: `
		CREATE FUNCTION fold_name(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql
			AS $$BEGIN RETURN CASE name WHEN 'rare' THEN inet_server_port()::text ELSE upper(name) END; END$$;
		CREATE TABLE keyed (note text, id integer PRIMARY KEY, name text, folded text GENERATED ALWAYS AS (fold_name(name)) STORED);
		CREATE TABLE keyless (
			note text, name text COLLATE "und-x-icu", folded text GENERATED ALWAYS AS (fold_name(name)) STORED,
			is_early boolean GENERATED ALWAYS AS (name < 'B') STORED, constant integer GENERATED ALWAYS AS (1) STORED);
		INSERT INTO keyed SELECT 'note', n, rpad(n::text, 500, 'a') FROM generate_series(1, 3000) AS n;
		INSERT INTO keyless VALUES (NULL, 'a'), (NULL, NULL);`})
	for _, table := range []string{"keyless", "keyed"} {
		pgtest.Exec(t, cluster.GetGatewayDSN(0),
			"UPDATE "+table+" SET name = 'rare' WHERE name = 'a' OR name LIKE '42a%'")
		cluster.RequireMatch()
		harness.WaitUntil(t, "the scrub suspends the table", func() bool {
			cluster.Run("scrub", "--site", "cloud-b", "--table", "public."+table, "--timeout", "1s")
			result := cluster.Run("verify", "--timeout", "1s")
			return result.ExitStatus == harness.ExitRefused &&
				strings.Contains(result.Stdout, "cloud-b: table public."+table+": a stored generated column differs")
		})
		pgtest.Exec(t, cluster.GetGatewayDSN(0), "UPDATE "+table+" SET name = 'common' WHERE name = 'rare'")
		cluster.RequireMatch()
	}
	require.Contains(t, cluster.ReadLog("cloud-b-0"), `with key [\"42\"]`)
	cluster.RequireIdenticalCopies()
}
