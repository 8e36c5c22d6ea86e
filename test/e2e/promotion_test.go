package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/test/harness"
)

var (
	promoteArguments = []string{"promote", "--to", "cloud-a", "--accept-data-loss", "--json"}
	sourceSiteNodes  = []string{"onprem-0", "onprem-0-standby", "onprem-gateway", "onprem-coordinator"}
)

const listNotesSQL = "SELECT array_agg(note ORDER BY id) FROM invoice"

func TestPromotionKeepsWhatSurvivedAndTheLostSiteRejoins(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: `
		CREATE TABLE invoice (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text UNIQUE);
		INSERT INTO invoice (note) VALUES ('first'), ('second'), ('untouched')`})
	oldPrimaryDSN := cluster.GetDSN(0, "onprem")
	const rowVersionSQL = "SELECT xmin::text FROM invoice WHERE note = 'untouched'"
	rowVersion := pgtest.QueryValue[string](t, oldPrimaryDSN, rowVersionSQL)
	requirePromotionRefusal(t, cluster, "the primary is reachable")

	t.Log("only cloud-b receives one transaction, and no site the following ones")
	cluster.InjectFault("kill", "cloud-a-0", "--only=process")
	cluster.InjectFault("kill", "cloud-c-0", "--only=process")
	pgtest.Exec(t, cluster.GetGatewayDSN(0), "INSERT INTO invoice (note) VALUES ('survives')")
	harness.WaitUntil(t, "cloud-b applies the transaction", func() bool {
		return slices.Contains(pgtest.QueryValue[[]string](t, cluster.GetDSN(0, "cloud-b"), listNotesSQL), "survives")
	})
	cluster.InjectFault("partition", "onprem")
	pgtest.Exec(t, oldPrimaryDSN, `
		INSERT INTO invoice (note) VALUES ('retried'); UPDATE invoice SET note = 'updated' WHERE id = 1`)
	harness.WaitUntil(t, "status, which reaches both sides, counts the unreplicated changes", func() bool {
		var status struct {
			Shards []struct {
				Copies []struct {
					LagChanges int     `json:"lag_changes"`
					LagSeconds float64 `json:"lag_seconds"`
				} `json:"copies"`
			} `json:"shards"`
		}
		cluster.Run("status", "--json").DecodeJSON(t, &status)
		survivor := status.Shards[0].Copies[slices.Index(harness.Sites, "cloud-b")]
		return survivor.LagChanges >= 2 && survivor.LagSeconds >= 1
	})
	for _, node := range sourceSiteNodes {
		cluster.InjectFault("kill", node, "--only=process")
	}
	// No log store reads this transaction before the promotion.
	pgtest.Exec(t, oldPrimaryDSN, "DELETE FROM invoice WHERE id = 2")
	cluster.InjectFault("heal")
	harness.WaitUntil(t, "status shows the exposure without the primary", func() bool {
		return strings.Contains(cluster.Run("status").Stdout, "may lack the last")
	})
	requirePromotionRefusal(t, cluster, "the primary is reachable")
	cluster.InjectFault("kill", "onprem-0")
	cluster.InjectFault("start", "cloud-a-0")
	requirePromotionRefusal(t, cluster, "may hold later transactions")
	cluster.InjectFault("start", "cloud-c-0")
	cluster.InjectFault("kill", "cloud-b-coordinator")
	requirePromotionRefusal(t, cluster, "no quorum")
	cluster.InjectFault("start", "cloud-b-coordinator")
	require.Contains(t, cluster.Run("region", "remove", "onprem", "--force-quorum").Stderr, "the quorum is restored")

	finalPosition := pgtest.QueryValue[int64](t, cluster.GetDSN(0, "cloud-b"), "SELECT position FROM lagproof.position")
	requirePromotionPreview(t, cluster, finalPosition)
	interruptPromotion(t, cluster)
	for range 2 {
		var outcome struct {
			Epoch          int              `json:"epoch"`
			FinalPositions map[string]int64 `json:"final_positions"`
		}
		cluster.MustRun(promoteArguments...).DecodeJSON(t, &outcome)
		require.Equal(t, 2, outcome.Epoch)
		require.Equal(t, finalPosition, outcome.FinalPositions["shard0"])
	}
	require.Regexp(t, "promotion_committed.*accept_data_loss", cluster.MustRun("audit").Stdout)
	gatewayDSN := cluster.GetEndpoints().Shards[0].Copies["cloud-c"].Gateway
	const retrySQL = "INSERT INTO invoice (note) VALUES ('retried') RETURNING id"
	require.Greater(t, pgtest.QueryValue[int](t, gatewayDSN, retrySQL), 1_000_000)

	requireStdout(t, cluster.MustRun("verify"), "The lost site onprem was not compared")
	requireStdout(t, cluster.MustRun("report", "--format", "html"), "<dd>the lost site onprem</dd>")

	t.Log("the lost site returns")
	for _, node := range sourceSiteNodes {
		cluster.InjectFault("start", node)
	}
	require.Equal(t, []string{"insert 5 retried", "update 1 updated", "delete 2 "}, waitForLostChanges(t, cluster))
	_, err := pgtest.Connect(t, oldPrimaryDSN).Exec(t.Context(), "DELETE FROM invoice")
	require.Equal(t, pgerrcode.ReadOnlySQLTransaction, postgres.GetSQLState(err))
	waitForRejoin(t, cluster)
	cluster.CutOver("onprem")
	cluster.RequireMatch()
	cluster.RequireIdenticalCopies()
	require.Equal(t, []string{"first", "second", "untouched", "survives", "retried"},
		pgtest.QueryValue[[]string](t, oldPrimaryDSN, listNotesSQL))
	require.Equal(t, rowVersion, pgtest.QueryValue[string](t, oldPrimaryDSN, rowVersionSQL), "the table was recopied")
}

const promotionSchemaSQL = "CREATE TABLE invoice (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note text)"

func TestPromotionBringsEverySurvivorToTheHighestPositionOfEachShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{ShardCount: 2, InitSQL: promotionSchemaSQL})
	// Each survivor misses one transaction more than the next. The target is last in shard 0, and between in shard 1.
	stopOrders := [][]string{{"cloud-a", "cloud-c", "cloud-b"}, {"cloud-b", "cloud-a", "cloud-c"}}
	for shardIndex, sites := range stopOrders {
		for index, site := range sites {
			pgtest.Exec(t, cluster.GetGatewayDSN(shardIndex), "INSERT INTO invoice (note) VALUES ('"+site+"')")
			harness.WaitUntil(t, site+" applies the transaction", func() bool {
				return len(pgtest.QueryValue[[]string](t, cluster.GetDSN(shardIndex, site), listNotesSQL)) == index+1
			})
			cluster.InjectFault("kill", fmt.Sprintf("%s-%d", site, shardIndex), "--only=process")
		}
	}
	killSourceSite(cluster, len(stopOrders))
	for shardIndex, sites := range stopOrders {
		for _, site := range sites {
			cluster.InjectFault("start", fmt.Sprintf("%s-%d", site, shardIndex))
		}
	}
	requirePromotionWithoutResync(t, cluster, stopOrders)
}

func TestGatewayThatStalledThroughAPromotionReturnsNoRowOfTheOldPrimary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: promotionSchemaSQL})
	gatewayDSN := cluster.GetEndpoints().Shards[0].Copies["onprem"].Gateway
	inTransaction, idle := pgtest.Connect(t, gatewayDSN).PgConn(), pgtest.Connect(t, gatewayDSN).PgConn()
	require.NoError(t, inTransaction.Exec(t.Context(), "BEGIN").Close())
	cluster.InjectFault("pause", "onprem-gateway")
	cluster.InjectFault("partition", "onprem")
	runWithoutLogStores(cluster, func() {
		cluster.InjectFault("pause", "onprem-0", "--only=database")
		cluster.MustRun(promoteArguments...)
		cluster.InjectFault("resume", "onprem-0", "--only=database")
		cluster.InjectFault("heal")
	})
	waitForRejoin(t, cluster)
	harness.WaitUntil(t, "the old primary has begun its resync", func() bool {
		return pgtest.QueryValue[bool](t, cluster.GetDSN(0, "onprem"),
			"SELECT state <> 'primary' AND generation > 0 FROM lagproof.position")
	})
	// The gateway can learn of the promotion only from the fence.
	cluster.InjectFault("partition", "onprem")
	for _, node := range []string{"onprem-0", "onprem-0-standby", "onprem-coordinator"} {
		cluster.InjectFault("kill", node, "--only=process")
	}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	const readModeSQL = "SELECT mode FROM lagproof.fence"
	transactionResult, idleResult := inTransaction.Exec(ctx, readModeSQL), idle.Exec(ctx, readModeSQL)
	cluster.InjectFault("resume", "onprem-gateway")
	responses, err := transactionResult.ReadAll()
	require.Empty(t, responses)
	require.Equal(t, pgerrcode.ConnectionFailure, postgres.GetSQLState(err), err)

	// The idle session waits for the topology, and then ends or moves to the new primary.
	cluster.InjectFault("heal")
	responses, err = idleResult.ReadAll()
	require.NoError(t, ctx.Err())
	require.True(t, err != nil || len(responses) == 1)
	for _, response := range responses {
		require.Equal(t, [][][]byte{{[]byte("open")}}, response.Rows)
	}
}

func TestOpenTransactionDoesNotKeepASupersededPrimaryWritable(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: promotionSchemaSQL})
	dsn := cluster.GetDSN(0, "onprem")
	writer := pgtest.Connect(t, dsn).PgConn()
	require.NoError(t, writer.Exec(t.Context(), "BEGIN; INSERT INTO invoice (note) VALUES ('open')").Close())
	runWithoutLogStores(cluster, func() {
		cluster.InjectFault("pause", "onprem-0", "--only=database")
		cluster.MustRun(promoteArguments...)
		cluster.InjectFault("resume", "onprem-0", "--only=database")
	})
	waitForRejoin(t, cluster)
	require.Error(t, writer.Exec(t.Context(), "COMMIT").Close())
	requireFenceRefusal(t, dsn)
	require.Empty(t, waitForLostChanges(t, cluster))
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}

func TestPreparedTransactionCannotCommitOnASupersededPrimary(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{InitSQL: promotionSchemaSQL})
	dsn := cluster.GetDSN(0, "onprem")
	pgtest.Exec(t, dsn, "BEGIN; INSERT INTO invoice (note) VALUES ('prepared'); PREPARE TRANSACTION 'late'")
	runWithoutLogStores(cluster, func() {
		cluster.InjectFault("pause", "onprem-0", "--only=database")
		cluster.MustRun(promoteArguments...)
		cluster.InjectFault("resume", "onprem-0", "--only=database")
	})
	waitForRejoin(t, cluster)
	_, err := pgtest.Connect(t, dsn).Exec(t.Context(), "COMMIT PREPARED 'late'")
	require.Equal(t, pgerrcode.UndefinedObject, postgres.GetSQLState(err))
	require.Contains(t, cluster.ReadLog("onprem-0")+cluster.ReadLog("onprem-0-standby"), "ROLLBACK PREPARED")
	require.Equal(t, []string{"prepare  "}, waitForLostChanges(t, cluster))
	require.Regexp(t, `"gid":"late","owner":"\w+","tables":\["public.invoice"]`, cluster.MustRun("lost-changes").Stdout)
	cluster.WaitForMatch()
	cluster.RequireIdenticalCopies()
}

func TestPromotionIsRefusedUntilACutoverIsDecided(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{ShardCount: 2, InitSQL: promotionSchemaSQL})
	for shardIndex := range 2 {
		pgtest.Exec(t, cluster.GetGatewayDSN(shardIndex), "INSERT INTO invoice (note) VALUES ('first')")
	}
	fixture := &cutoverFixture{Cluster: cluster, t: t, source: "onprem", target: "cloud-a"}
	suspended := fixture.runUntilStep("vote", "10m")
	require.Contains(t, cluster.Run(promoteArguments...).RequireExit(t, harness.ExitRefused).Stderr, "undecided")

	t.Log("the primary site is lost before shard 1 has voted")
	killSourceSite(cluster, 2)
	suspended.stopCommand()
	<-suspended.result
	requirePromotionWithoutResync(t, cluster, [][]string{{"first"}, {"first"}})
}

// The final position of an idle primary is a checkpoint, whose digests precede the local write.
func TestPromotionIsRefusedIfTheTargetChangedAfterItsLastCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := harness.StartVerified(t, harness.Options{
		InitSQL: promotionSchemaSQL + "; INSERT INTO invoice (note) VALUES ('first')",
	})
	killSourceSite(cluster, 1)
	harness.WaitUntil(t, "only --accept-data-loss is missing", func() bool {
		return strings.Contains(cluster.Run("promote", "--to", "cloud-a").Stderr, "nothing was changed")
	})
	cluster.WriteBypassingFence(0, "cloud-a", "DELETE FROM invoice")
	requirePromotionRefusal(t, cluster, "cloud-b differs")

	cluster.WriteBypassingFence(0, "cloud-a", "INSERT INTO invoice OVERRIDING SYSTEM VALUE VALUES (1, 'first')")
	requirePromotionWithoutResync(t, cluster, [][]string{{"first"}})
}

func waitForRejoin(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, "the lost site rejoins", func() bool {
		return strings.Contains(cluster.Run("audit").Stdout, "region_rejoin")
	})
}

func killSourceSite(cluster *harness.Cluster, shardCount int) {
	cluster.InjectFault("partition", "onprem")
	for shardIndex := range shardCount {
		cluster.InjectFault("kill", fmt.Sprintf("onprem-%d", shardIndex))
		cluster.InjectFault("kill", fmt.Sprintf("onprem-%d-standby", shardIndex))
	}
	cluster.InjectFault("kill", "onprem-gateway")
	cluster.InjectFault("kill", "onprem-coordinator")
	cluster.InjectFault("heal")
}

// requirePromotionWithoutResync promotes cloud-a. expectedNotes has the rows that every survivor must hold, by shard.
func requirePromotionWithoutResync(t *testing.T, cluster *harness.Cluster, expectedNotes [][]string) {
	t.Helper()
	harness.WaitUntil(t, "only --accept-data-loss is missing", func() bool {
		return strings.Contains(cluster.Run("promote", "--to", "cloud-a").Stderr, "nothing was changed")
	})
	require.NotContains(t, cluster.MustRun(promoteArguments...).Stderr, "resync")
	for shardIndex, notes := range expectedNotes {
		for _, site := range harness.Sites[1:] {
			require.Equal(
				t, notes, pgtest.QueryValue[[]string](t, cluster.GetDSN(shardIndex, site), listNotesSQL), site,
			)
		}
		gatewayDSN := cluster.GetEndpoints().Shards[shardIndex].Copies["cloud-b"].Gateway
		pgtest.Exec(t, gatewayDSN, "INSERT INTO invoice (note) VALUES ('promoted')")
	}
	cluster.RequireMatch()
	require.Empty(t, cluster.ListMismatches())
}

func requirePromotionRefusal(t *testing.T, cluster *harness.Cluster, expectedReason string) {
	t.Helper()
	harness.WaitUntil(t, "promote is refused with the reason "+expectedReason, func() bool {
		result := cluster.Run(promoteArguments...).RequireExit(t, harness.ExitRefused)
		return strings.Contains(result.Stderr, expectedReason)
	})
}

func requirePromotionPreview(t *testing.T, cluster *harness.Cluster, expectedPosition int64) {
	var result harness.Result
	harness.WaitUntil(t, "only --accept-data-loss is missing", func() bool {
		result = cluster.Run("promote", "--to", "cloud-a", "--json").RequireExit(t, harness.ExitRefused)
		return strings.Contains(result.Stderr, "nothing was changed")
	})
	var preview struct {
		Shards []struct {
			FinalPosition int64 `json:"final_position"`
		} `json:"shards"`
	}
	result.DecodeJSON(t, &preview)
	require.Equal(t, expectedPosition, preview.Shards[0].FinalPosition)
}

// interruptPromotion ends the command while a lock keeps the target from recording the phase "ready".
func interruptPromotion(t *testing.T, cluster *harness.Cluster) {
	targetDSN := cluster.GetDSN(0, "cloud-a")
	lockHolder := pgtest.Connect(t, targetDSN)
	defer postgres.Close(lockHolder)
	_, err := lockHolder.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
	require.NoError(t, err)
	cluster.WriteBypassingFence(0, "cloud-a", `ALTER TABLE lagproof.fence
		ADD CHECK (phase <> 'ready' OR pg_advisory_xact_lock_shared(1) IS NOT NULL) NOT VALID`)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan harness.Result, 1)
	arguments := slices.Concat(promoteArguments, []string{"--config", cluster.ConfigPath})
	go func() { results <- harness.RunProgram(ctx, harness.GetBinaryPath(), arguments...) }()
	harness.WaitUntil(t, "the attempt waits for the lock", func() bool {
		if len(results) > 0 {
			require.FailNow(t, "promote ended before the phase ready", <-results)
		}
		return pgtest.QueryValue[bool](t, targetDSN,
			"SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = 'advisory' AND objid = 1)")
	})
	cancel()
	<-results
	harness.WaitUntil(t, "the attempt is aborted", func() bool {
		return strings.Contains(cluster.Run("audit").Stdout, "promotion_aborted")
	})
}

// waitForLostChanges returns the operation, id and note of each exported change.
func waitForLostChanges(t *testing.T, cluster *harness.Cluster) (summaries []string) {
	var result harness.Result
	harness.WaitUntil(t, "the lost changes are saved", func() bool {
		result = cluster.Run("lost-changes")
		return result.ExitStatus == harness.ExitSuccess
	})
	for line := range strings.Lines(result.Stdout) {
		var lost struct {
			Operation string            `json:"operation"`
			Old       map[string]string `json:"old"`
			New       map[string]string `json:"new"`
		}
		require.NoError(t, json.Unmarshal([]byte(line), &lost))
		summaries = append(summaries, lost.Operation+" "+lost.Old["id"]+lost.New["id"]+" "+lost.New["note"])
	}
	return summaries
}
