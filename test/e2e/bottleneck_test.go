package e2e

import (
	"encoding/json"
	"fmt"
	"regexp"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/observe/bottleneck"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/stage"
	"lagproof.dev/lagproof/test/harness"
)

// plantedCostSchema makes the write of a row compute while advisory lock 1 is held on its server, and read files while
// lock 2 is.
const plantedCostSchema = `
	CREATE EXTENSION pg_prewarm;
	CREATE TABLE archive AS SELECT id, repeat('-', 1000) AS content FROM generate_series(1, 5000) AS id;
	ALTER TABLE archive ADD PRIMARY KEY (id);
	CREATE FUNCTION spend_time() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
		WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP END LOOP;
		WHILE NOT pg_try_advisory_xact_lock_shared(2) LOOP PERFORM public.pg_prewarm('public.archive', 'read'); END LOOP;
		RETURN true;
	END $$;
	CREATE TABLE event (id serial PRIMARY KEY CHECK (spend_time()))`

// waitForBottleneck returns the bottleneck of the copy at site once it has the expected stage, cause and trend.
func waitForBottleneck(
	t *testing.T, cluster *harness.Cluster, site string, name stage.Name, cause bottleneck.Cause, trend bottleneck.Trend,
) (found bottleneck.Bottleneck) {
	t.Helper()
	defer func() { t.Logf("the last bottleneck of %s: %+v", site, found) }()
	harness.WaitUntil(t, fmt.Sprintf("the bottleneck of %s is %s, %s, with trend %q", site, name, cause, trend), func() bool {
		var current status.Cluster
		require.NoError(t, json.Unmarshal([]byte(cluster.MustRun("status", "--json").Stdout), &current))
		for _, shardCopy := range current.Shards[0].Copies {
			if shardCopy.Site == site && shardCopy.Bottleneck != nil {
				found = *shardCopy.Bottleneck
			}
		}
		return found.Stage == name && found.Cause == cause && found.Trend == trend
	})
	return found
}

func TestStatusNamesEachPlantedBottleneck(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: plantedCostSchema, Settings: []string{"cutover.max_lag=3s"}})
	page := openDashboard(t, cluster)
	plantFault := func(site, sql string) *pgx.Conn {
		connection := pgtest.Connect(t, cluster.GetDSN(0, site))
		_, err := connection.Exec(t.Context(), sql)
		require.NoError(t, err)
		return connection
	}
	holders := []*pgx.Conn{
		plantFault("cloud-a", "BEGIN; LOCK event IN SHARE MODE"), plantFault("cloud-b", "SELECT pg_advisory_lock(1)"),
		plantFault("cloud-c", "SELECT pg_advisory_lock(2)"),
	}
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO event DEFAULT VALUES")
	lock := waitForBottleneck(t, cluster, "cloud-a", stage.Apply, bottleneck.CauseLock, bottleneck.TrendGrowing)
	require.Equal(t, holders[0].PgConn().PID(), lock.BlockingPID)
	waitForBottleneck(t, cluster, "cloud-b", stage.Apply, bottleneck.CauseProcessors, bottleneck.TrendGrowing)
	waitForBottleneck(t, cluster, "cloud-c", stage.Apply, bottleneck.CauseDisk, bottleneck.TrendGrowing)
	lockPattern := regexp.MustCompile(fmt.Sprintf(`lock of backend %d, .*not catching up`, lock.BlockingPID))
	harness.WaitUntil(t, "status names the lock", func() bool { return lockPattern.MatchString(cluster.MustRun("status").Stdout) })
	for site, expected := range map[string]string{"cloud-a": "lock", "cloud-b": "processors", "cloud-c": "disk"} {
		page.waitForText("[data-site="+site+"] .bottleneck", "Apply: "+expected)
	}
	page.waitForText("[data-site=cloud-a] p", "not catching up")
	require.True(t, page.evaluateCondition(
		`document.querySelector("[data-site=cloud-c] .bottleneck .share-disk").getBoundingClientRect().width > 0`))
	page.saveScreenshot("bottlenecks")
	for _, holder := range holders {
		require.NoError(t, holder.Close(t.Context()))
	}
	page.waitForText("#readiness.passed", "Safe to cut over")

	cluster.InjectFault("delay", "cloud-b", "30s")
	waitForBottleneck(t, cluster, "cloud-b", stage.Transfer, bottleneck.CauseLink, bottleneck.TrendGrowing)
	cluster.InjectFault("heal")
	cluster.MustRun("pause")
	waitForBottleneck(t, cluster, "cloud-a", stage.Apply, bottleneck.CausePause, bottleneck.TrendGrowing)
}
