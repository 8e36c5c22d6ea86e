package logstore

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/rollforward"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/test/logtest"
)

const (
	dropSlotsSQL = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
	// extendWALSQL makes the WAL longer than it was before a restore.
	extendWALSQL = "SELECT pg_logical_emit_message(true, 'other', repeat('x', 20000000))"
	// consumeXIDsSQL commits 1000 transactions that change nothing.
	consumeXIDsSQL = "DO $$ BEGIN FOR count IN 1..1000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$"
	// forgetLoggedLSNSQL leaves the sequence as the upgrade of schema lagproof creates it.
	forgetLoggedLSNSQL = "SELECT setval('lagproof.logged_lsn', 0, false)"
)

func (c *testCluster) waitForStoreError(name, expectedText string) {
	c.T.Helper()
	c.WaitUntil("the store reports: "+expectedText, func() bool {
		return strings.Contains(c.stores[name].GetStatus().LastError, expectedText)
	})
}

// requireNoWrite accepts a refusal, and a write that is still waiting for the confirmation.
func (c *testCluster) requireNoWrite() {
	c.T.Helper()
	_, err := pgtest.Connect(c.T, c.GetPrimaryDSN()).Exec(c.Ctx,
		"SET lagproof.epoch = 1; SET statement_timeout = '1s'; INSERT INTO item VALUES (0)")
	require.Error(c.T, err)
}

// startAgent serves what the agent of a replica knows: a topology, its last transaction and the primary's sequences.
func (c *testCluster) startAgent(
	name string, known topology.State, last segment.Point, history fence.SequenceHistory,
) (stop func()) {
	node, _ := c.Config.FindNode(name)
	env, err := host.NewEnvironment(c.Config, node, c.Environments[name].Logger)
	require.NoError(c.T, err)
	client := changelog.NewClient(env)
	client.RegisterRetainedLog()
	client.LastReceived.RecordPoint(last)
	registerEmptyReport(env)
	host.KnownTopologyEndpoint.Handle(env.Server, func(context.Context, rpc.Empty) (topology.State, error) {
		return known, nil
	})
	rollforward.SequenceHistoryEndpoint.Handle(env.Server, func(context.Context, rpc.Empty) (fence.SequenceHistory, error) {
		return history, nil
	})
	listener := hosttest.Listen(c.T, node.Address)
	return hosttest.Start(c.T, func(ctx context.Context) error { return env.Server.Serve(ctx, listener) })
}

func startSingleStore(t *testing.T, dsn string, otherSites ...hosttest.Site) *testCluster {
	cluster := newTestCluster(t, append([]hosttest.Site{{Name: "a", DSN: dsn}}, otherSites...)...)
	cluster.startStore(logtest.FirstStore)
	cluster.GetHead()
	return cluster
}

func TestRestoredPrimaryWithoutASlotStaysFenced(t *testing.T) {
	t.Parallel()
	for name, expectedReason := range map[string]string{
		"recent backup": "its last transaction is unknown", "backup without an anchor": "it predates generation 1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: primary.DSN(), HasMirror: true})
			if name == "recent backup" {
				cluster.startStore(logtest.FirstStore)
				cluster.GetHead()
				cluster.stopStores()
			}
			restoreDisk := primary.SaveDisk(t)
			cluster.startStore(logtest.FirstStore)
			cluster.GetHead()
			cluster.InsertRows(1)
			cluster.LogMarker(change.MarkerCheckpoint)
			cluster.stopStores()
			restoreDisk()
			pgtest.Exec(t, primary.DSN(), dropSlotsSQL+";"+extendWALSQL)
			cluster.startStore(logtest.FirstStore)
			cluster.waitForStoreError(logtest.FirstStore, expectedReason)

			// A store that knows nothing of the missing transaction must not reopen the fence.
			cluster.stopStores()
			delete(cluster.stores, logtest.FirstStore)
			cluster.startStore(logtest.SecondStore)
			cluster.requireFencedUntilForced("no reachable log store holds all of them")
		})
	}
}

// The restored server writes its own WAL past the end of the log, and only then changes its timeline.
func TestPromotionAfterARestoreDoesNotProveTheLostTransactions(t *testing.T) {
	t.Parallel()
	for _, isFencedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("fenced first ", isFencedFirst), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := startSingleStore(t, primary.DSN())
			restoreDisk := primary.SaveDisk(t)
			consumeXIDs := func() { pgtest.Exec(t, primary.DSN(), consumeXIDsSQL) }
			if !isFencedFirst {
				consumeXIDs()
			}
			cluster.InsertRows(1)
			cluster.LogMarker(change.MarkerCheckpoint)
			cluster.stopStores()
			restoreDisk()
			pgtest.Exec(t, primary.DSN(), dropSlotsSQL+";"+extendWALSQL)
			if isFencedFirst {
				cluster.startStore(logtest.FirstStore)
				cluster.waitForStoreError(logtest.FirstStore, "its last transaction is unknown")
				cluster.stopStores()
				consumeXIDs()
			}
			primary.RunWhileStopped(t, func() {
				require.NoError(t, os.WriteFile(filepath.Join(primary.Config().DataDirectory, "standby.signal"), nil, 0o644))
			})
			require.NoError(t, primary.Promote(cluster.Ctx))
			cluster.startStore(logtest.FirstStore)
			cluster.requireFencedUntilForced("its last transaction is unknown")
		})
	}
}

func TestDumpThatIsRestoredOnTheRunningServerIsFenced(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t, pgtest.WithVersion(15))
	pgtest.Exec(t, primary.DSN(), "CREATE DATABASE billing")
	dsn, dumpPath := primary.GetDSN("billing"), filepath.Join(t.TempDir(), "dump")
	runTool := func(name string, arguments ...string) {
		path := filepath.Join(pgtest.GetBinDirectory(t, 15), name)
		output, err := exec.CommandContext(t.Context(), path, arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	logtest.InstallSchema(t, dsn, control.StatePrimary)
	pgtest.Exec(t, dsn, "CREATE MATERIALIZED VIEW item_count AS SELECT count(*) FROM item")
	pgtest.Exec(t, dsn, ddl.CreateTriggersSQL)
	cluster := startSingleStore(t, dsn)
	runTool("pg_dump", "-Fc", "-f", dumpPath, "-d", dsn)
	cluster.InsertRows(1)
	cluster.LogMarker(change.MarkerCheckpoint)
	cluster.stopStores()
	cluster.WaitUntil("the slot is inactive", func() bool {
		return pgtest.QueryValue[bool](t, primary.DSN(), "SELECT NOT bool_or(active) FROM pg_replication_slots")
	})
	pgtest.Exec(t, primary.DSN(), "DROP DATABASE billing WITH (FORCE)")
	runTool("pg_restore", "--create", "-d", primary.DSN(), dumpPath)
	cluster.requireNoWrite()
	cluster.startStore(logtest.FirstStore)
	cluster.requireFencedUntilForced("its last transaction is unknown")

	// Unlike the REFRESH of pg_restore, one after the confirmation is captured.
	pgtest.Exec(t, dsn, "REFRESH MATERIALIZED VIEW item_count")
	require.Equal(t, 1, pgtest.QueryValue[int](t, dsn,
		"SELECT count(*) FROM lagproof.ddl_history WHERE payload ->> 'tag' = 'REFRESH MATERIALIZED VIEW'"))
}

func TestPrimaryThatOnlyLostItsSlotProvesThatItHoldsTheLog(t *testing.T) {
	t.Parallel()
	for _, lastTransaction := range []string{"rows in the store", "marker on a replica", "logged by an earlier release"} {
		t.Run(lastTransaction, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			pgtest.Exec(t, primary.DSN(), createEventSQL)
			cluster := startSingleStore(t, primary.DSN(), hosttest.Site{Name: "b"})
			earlierAnchor := pgtest.QueryValue[string](t, primary.DSN(), "SELECT anchor::text FROM lagproof.log_anchor")
			position := cluster.GetHead().Position
			pgtest.Exec(t, primary.DSN(), insertEventSQL)
			cluster.WaitUntil("the events are logged", func() bool { return cluster.GetHead().Position > position })
			if lastTransaction == "marker on a replica" {
				cluster.LogMarker(change.MarkerCheckpoint)
			}
			cluster.stopStores()
			tail := cluster.stores[logtest.FirstStore].log.GetTail()
			cluster.startAgent("b-0", topology.State{}, tail, fence.SequenceHistory{})
			switch lastTransaction {
			case "marker on a replica":
				require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))
			case "logged by an earlier release":
				pgtest.Exec(t, primary.DSN(), forgetLoggedLSNSQL)
			}
			// The anchor trails the log by up to a second.
			pgtest.Exec(t, primary.DSN(), `UPDATE lagproof.log_anchor SET anchor = $1::text::jsonb || jsonb_build_object(
				'xid', pg_current_xact_id(), 'write_time', $2::timestamptz - interval '1s')`,
				earlierAnchor, time.UnixMicro(tail.Cursor.CommitMicroseconds))
			primary.Restart(t)
			pgtest.Exec(t, primary.DSN(), dropSlotsSQL)
			cluster.startStore(logtest.FirstStore)
			cluster.requireRolledForward(100)
			require.Equal(t, 200, pgtest.QueryValue[int](t, primary.DSN(), "SELECT max(number) FROM event"))
			cluster.LogMarker(change.MarkerCheckpoint)
			xids, err := control.ReadLogStoreXIDs(cluster.Ctx, pgtest.Connect(t, primary.DSN()))
			require.NoError(t, err)
			require.NotContains(t, xids, uint64(0))
		})
	}
}

func TestRecentBackupOfAnEarlierReleaseWithoutASlotStaysFenced(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startSingleStore(t, primary.DSN())
	restoreDisk := primary.SaveDisk(t)
	pgtest.Exec(t, primary.DSN(), consumeXIDsSQL)
	cluster.InsertRows(1)
	cluster.LogMarker(change.MarkerCheckpoint)
	cluster.stopStores()
	restoreDisk()
	pgtest.Exec(t, primary.DSN(), forgetLoggedLSNSQL+";"+dropSlotsSQL+";"+extendWALSQL)
	cluster.startStore(logtest.FirstStore)
	cluster.requireFencedUntilForced("its last transaction is unknown")
}

// saveBaseBackup returns a function that replaces the server's files with a pg_basebackup and starts it.
func saveBaseBackup(t *testing.T, server *pgtest.Server) (restore func()) {
	current, saved := server.Config().DataDirectory, filepath.Join(t.TempDir(), "data")
	output, err := exec.CommandContext(t.Context(), filepath.Join(server.Config().BinDirectory, "pg_basebackup"),
		"--dbname", server.DSN(), "--pgdata", saved, "--checkpoint=fast", "--no-sync").CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, exec.CommandContext(t.Context(), "chown", "-R", "--reference", current, saved).Run())
	return func() {
		server.StopImmediately()
		require.NoError(t, os.RemoveAll(current))
		require.NoError(t, os.Rename(saved, current))
		require.NoError(t, server.Start(t.Context()))
	}
}

func TestBaseBackupOnTheSameTimelineIsRolledForwardUnlessItsForkIsUnknown(t *testing.T) {
	t.Parallel()
	for name, later := range map[string]struct {
		statements     []string
		crashes        bool
		expectedReason string
	}{
		"first run": {statements: []string{extendWALSQL, consumeXIDsSQL}},
		// The second run replays WAL of the first at the LSNs, and with the XIDs, of the missing transactions.
		"second run": {[]string{extendWALSQL, consumeXIDsSQL, extendWALSQL}, true, "its last transaction is unknown"},
		"later write": {
			statements:     []string{confirmSQL, "INSERT INTO item VALUES (1)"},
			expectedReason: "its fence has admitted writes since its restore",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			pgtest.Exec(t, primary.DSN(), createEventSQL)
			cluster := startSingleStore(t, primary.DSN())
			cluster.logEvents()
			restoreBackup := saveBaseBackup(t, primary)
			cluster.logEvents()
			cluster.stopStores()
			restoreBackup()
			for _, statement := range later.statements {
				pgtest.Exec(t, primary.DSN(), statement)
			}
			if later.crashes {
				time.Sleep(time.Second) // pg_stat_file reports whole seconds.
				primary.Crash(t)
			}
			cluster.startStore(logtest.FirstStore)
			if later.expectedReason == "" {
				cluster.requireRolledForward(200)
			} else {
				cluster.requireFencedUntilForced(later.expectedReason)
			}
		})
	}
}

// A backup under load ends with transactions that lagproof.logged_lsn does not cover yet.
func TestBackupThatEndsWithUnloggedTransactionsIsRolledForward(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startSingleStore(t, primary.DSN())
	cluster.stopStores()
	pgtest.Exec(t, primary.DSN(), insertEventSQL)
	restoreBackup := saveBaseBackup(t, primary)
	cluster.startStore(logtest.FirstStore)
	cluster.logEvents()
	cluster.stopStores()
	restoreBackup()
	cluster.startStore(logtest.FirstStore)
	cluster.requireRolledForward(200)
}

func TestPreparedTransactionsOfARestoredPrimaryDoNotKeepItOpen(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithSetting("max_prepared_transactions", "2"))
	pgtest.Exec(t, primary.DSN(), createEventSQL+"; SELECT lagproof.fence_table('event')")
	cluster := startSingleStore(t, primary.DSN())
	for _, identifier := range []string{"committed", "aborted"} {
		pgtest.Exec(t, primary.DSN(), fmt.Sprintf("BEGIN; %s; PREPARE TRANSACTION '%s'", insertEventSQL, identifier))
	}
	restoreDisk := primary.SaveDisk(t)
	pgtest.Exec(t, primary.DSN(), "COMMIT PREPARED 'committed'")
	pgtest.Exec(t, primary.DSN(), "ROLLBACK PREPARED 'aborted'")
	cluster.logEvents()
	restoreDisk()
	cluster.waitForStoreError(logtest.FirstStore, `no commit of its prepared transactions ["aborted"]`)
	_, err := pgtest.Connect(t, primary.DSN()).Exec(cluster.Ctx, insertEventSQL)
	require.True(t, fence.IsRefusal(err), "the write returned %v", err)
	pgtest.Exec(t, primary.DSN(), "ROLLBACK PREPARED 'aborted'")
	cluster.requireRolledForward(200)
}

func TestRollForwardSkipsEverySequencePastItsIssuedValues(t *testing.T) {
	t.Parallel()
	const drawSQL = "INSERT INTO item SELECT nextval('explicit'), 'INV-' || nextval('label') FROM generate_series(1, 10)"
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), "CREATE SEQUENCE explicit; CREATE SEQUENCE label INCREMENT -1; CREATE SEQUENCE unstored")
	cluster := startSingleStore(t, primary.DSN(), hosttest.Site{Name: "b"})
	restoreDisk := primary.SaveDisk(t)
	pgtest.Exec(t, primary.DSN(), drawSQL+"; SELECT setval('unstored', 50000000)")
	cluster.LogMarker(change.MarkerCheckpoint)
	sequences, err := catalog.LoadSequences(cluster.Ctx, pgtest.Connect(t, primary.DSN()))
	require.NoError(t, err)
	sample := fence.SequenceSample{Time: time.Now()}
	for _, sequence := range sequences {
		if sequence.Name.Table == "unstored" {
			sample.Sequences = append(sample.Sequences, sequence)
		}
	}
	cluster.startAgent("b-0", topology.State{}, segment.Point{}, fence.SequenceHistory{}.AddSample(sample))
	restoreDisk()
	cluster.waitForReopenedGeneration()
	pgtest.Exec(t, primary.DSN(), drawSQL)
	require.Equal(t, 20, pgtest.QueryValue[int](t, primary.DSN(), "SELECT count(DISTINCT name) FROM item"))
	require.Greater(t, pgtest.QueryValue[int](t, primary.DSN(), "SELECT nextval('unstored')"), 50000000)
}

func TestRollForwardDiscardsCachedSequenceValues(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), "CREATE SEQUENCE cached CACHE 20 OWNED BY item.id")
	cluster := startSingleStore(t, primary.DSN())
	restoreDisk := primary.SaveDisk(t)
	pgtest.Exec(t, primary.DSN(), "INSERT INTO item SELECT nextval('cached') FROM generate_series(1, 10)")
	cluster.LogMarker(change.MarkerCheckpoint)
	cluster.stopStores()
	restoreDisk()
	client := pgtest.Connect(t, primary.DSN())
	var value int
	require.NoError(t, client.QueryRow(cluster.Ctx, "SELECT nextval('cached')").Scan(&value))
	cluster.startStore(logtest.FirstStore)
	cluster.waitForReopenedGeneration()
	require.NoError(t, client.QueryRow(cluster.Ctx, "SELECT nextval('cached')").Scan(&value))
	require.Greater(t, value, 20)
}

func TestRestartedSiteAcceptsWritesOnlyAfterEveryReplicaHasAnswered(t *testing.T) {
	t.Parallel()
	for _, answer := range []string{"same log", "later transaction", "later epoch"} {
		t.Run(answer, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := startSingleStore(t, primary.DSN(), hosttest.Site{Name: "b"})
			// The store's process has followed the log, so it needs no answer.
			restoreDisk := primary.SaveDisk(t)
			cluster.InsertRows(1)
			cluster.LogMarker(change.MarkerCheckpoint)
			last := cluster.stores[logtest.FirstStore].log.GetTail()
			known, _ := cluster.Topology.Get()
			cluster.stopStores()
			if answer == "later transaction" {
				require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))
				restoreDisk()
			} else {
				primary.Restart(t)
			}
			cluster.startStore(logtest.FirstStore)
			cluster.waitForStoreError(logtest.FirstStore, "until nodes [b-0] answer")
			cluster.requireNoWrite()

			if answer == "later epoch" {
				known.Revision, known.Epoch = known.Revision+1, 2
			}
			cluster.startAgent("b-0", known, last, fence.SequenceHistory{})
			switch answer {
			case "same log":
				cluster.InsertRows(1)
				cluster.StartFollower(1, 0).RequireRowsAfter(0)
			case "later transaction":
				cluster.requireFencedUntilForced("no reachable log store holds all of them")
			default:
				cluster.waitForStoreError(logtest.FirstStore, "epoch 2 has begun")
				cluster.requireNoWrite()
			}
		})
	}
}

func TestRestartOutsideAMigrationIsConfirmed(t *testing.T) {
	t.Parallel()
	for _, phase := range []topology.Phase{topology.PhaseIdle, topology.PhaseStopped} {
		t.Run(string(phase), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: primary.DSN()}, hosttest.Site{Name: "b"})
			cluster.UpdateTopology(func(state *topology.State) { state.Phase = phase })
			cluster.startStore(logtest.FirstStore)
			primary.Restart(t)
			if phase == topology.PhaseIdle {
				// The site may have been restored to a time before the start.
				cluster.waitForStoreError(logtest.FirstStore, "until nodes [b-0] answer")
				cluster.requireNoWrite()
				known, _ := cluster.Topology.Get()
				cluster.startAgent("b-0", known, segment.Point{}, fence.SequenceHistory{})
			}
			cluster.InsertRows(1)
		})
	}
}

func TestBypassOnAStandbyThatStartedBeforeItsPrimaryIsNotOverwritten(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	standby := primary.StartStandby(t)
	primary.Restart(t)
	cluster := startSingleStore(t, primary.GetFailoverDSN(standby))
	cluster.logEvents()
	require.NoError(t, primary.AlterSystem(cluster.Ctx, "synchronous_standby_names", ""))
	require.NoError(t, standby.AlterSystem(cluster.Ctx, "primary_conninfo", ""))
	cluster.WaitUntil("the standby disconnects", func() bool {
		return pgtest.QueryValue[bool](t, standby.DSN(), "SELECT count(*) = 0 FROM pg_stat_wal_receiver")
	})
	cluster.logEvents()
	cluster.stopStores()
	primary.FailOver(t, standby)
	pgtest.Exec(t, standby.DSN(), "SET lagproof.bypass_fence = on; INSERT INTO item VALUES (1)")
	cluster.startStore(logtest.FirstStore)
	cluster.requireFencedUntilForced("its fence has admitted writes since its promotion")
}

func TestBackupOfAnEarlierReleaseIsRolledForwardUnlessItHasCountedAWrite(t *testing.T) {
	t.Parallel()
	for _, hasWrite := range []bool{false, true} {
		t.Run(fmt.Sprint("write ", hasWrite), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
			pgtest.Exec(t, primary.DSN(), createEventSQL)
			standby := primary.StartStandby(t)
			cluster := startSingleStore(t, primary.GetFailoverDSN(standby))
			cluster.logEvents()
			standby.RunWhileStopped(t, func() {
				require.NoError(t, primary.AlterSystem(cluster.Ctx, "synchronous_standby_names", ""))
				cluster.logEvents()
				cluster.stopStores()
				primary.Kill()
			})
			primary.FailOver(t, standby)
			// This is the state in which the upgrade of schema lagproof leaves such a backup.
			pgtest.Exec(t, standby.DSN(), forgetLoggedLSNSQL+";"+confirmSQL)
			if !hasWrite {
				cluster.startStore(logtest.FirstStore)
				cluster.requireRolledForward(200)
				return
			}
			client := pgtest.Connect(t, standby.DSN())
			_, err := client.Exec(cluster.Ctx, "BEGIN; INSERT INTO item VALUES (1); COMMIT; BEGIN; SELECT 1")
			require.NoError(t, err)
			cluster.startStore(logtest.FirstStore)
			cluster.waitForStoreError(logtest.FirstStore, "are idle and outside a transaction")
			require.NoError(t, client.Close(cluster.Ctx))
			cluster.requireFencedUntilForced("it has accepted other writes since")
		})
	}
}
