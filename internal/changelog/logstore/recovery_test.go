package logstore

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/logtest"
)

// A transaction that is applied twice or not at all changes the content of this table without a key.
const (
	createEventSQL = "CREATE TABLE event (number serial); ALTER TABLE event REPLICA IDENTITY FULL"
	insertEventSQL = "INSERT INTO event SELECT FROM generate_series(1, 100)"
)

// confirmSQL is the operator's statement that admits writes after a restart while no log store runs.
const confirmSQL = "SELECT lagproof.confirm_start()"

func (c *testCluster) logEvents() {
	pgtest.Exec(c.T, c.GetPrimaryDSN(), insertEventSQL)
	c.LogMarker(change.MarkerCheckpoint)
}

func (c *testCluster) waitForReopenedGeneration() {
	c.T.Helper()
	c.WaitUntil("generation 2 begins", func() bool { return c.GetHead().Generation == 2 })
	c.WaitUntil("the fence opens", func() bool {
		return pgtest.QueryValue[bool](c.T, c.GetPrimaryDSN(), "SELECT mode = 'open' FROM lagproof.fence")
	})
}

func (c *testCluster) requireRolledForward(expectedEventCount int) {
	c.T.Helper()
	c.waitForReopenedGeneration()
	pgtest.Exec(c.T, c.GetPrimaryDSN(), insertEventSQL)
	counts := pgtest.QueryValue[[]int](c.T, c.GetPrimaryDSN(),
		"SELECT ARRAY[count(*), count(DISTINCT number)] FROM event")
	require.Equal(c.T, []int{expectedEventCount + 100, expectedEventCount + 100}, counts)
}

func (c *testCluster) requireFencedUntilForced(expectedReason string) {
	c.T.Helper()
	c.WaitUntil("a store reports the divergence", func() bool {
		for _, store := range c.stores {
			if strings.Contains(store.GetStatus().LastError, expectedReason) {
				return true
			}
		}
		return false
	})
	_, err := pgtest.Connect(c.T, c.GetPrimaryDSN()).Exec(c.Ctx, "INSERT INTO item VALUES (0)")
	require.True(c.T, fence.IsRefusal(err), "the write returned %v", err)
	pgtest.Exec(c.T, c.GetPrimaryDSN(), "UPDATE lagproof.fence SET phase = 'loss_accepted'")
	c.waitForReopenedGeneration()
}

// requireEqualStores waits only if a leader has continued without its mirror.
func (c *testCluster) requireEqualStores() {
	c.T.Helper()
	areEqual := func() bool {
		return c.stores[logtest.FirstStore].log.GetTail().Position == c.stores[logtest.SecondStore].log.GetTail().Position
	}
	require.True(c.T, areEqual() || c.staleMirror.isLogged.Load(), "the mirror lacks a served transaction")
	c.WaitUntil("both stores hold the whole log", areEqual)
}

func (c *testCluster) stopStores() {
	for _, store := range c.stores {
		store.stop()
	}
}

func TestPrimaryWithAnOldDiskIsRolledForwardFromTheMirror(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startMirroredSite(t, primary.DSN())
	cluster.stopStores()
	pgtest.Exec(t, primary.DSN(), insertEventSQL) // It lies between the old disk's anchor and the fork.
	restoreDisk := primary.SaveDisk(t)
	cluster.startLeaderAndMirror()
	cluster.InsertRows(20000)
	cluster.logEvents()
	cluster.requireEqualStores()

	cluster.stores[logtest.FirstStore].stop()
	require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))
	restoreDisk()
	cluster.startStore(logtest.FirstStore)
	cluster.requireRolledForward(200)
	require.Equal(t, 20000, pgtest.QueryValue[int](t, primary.DSN(), "SELECT count(*) FROM item"))
}

func TestFailoverToAnAsynchronousStandby(t *testing.T) {
	t.Parallel()
	const insertSQL, writesReason = "INSERT INTO item VALUES (1)", "its fence has admitted writes since its promotion"
	for name, later := range map[string]struct {
		statements     []string
		crashes        bool
		expectedReason string
	}{
		"no later write":           {},
		"no later write and crash": {crashes: true},
		"truncate":                 {statements: []string{confirmSQL, "TRUNCATE event"}, expectedReason: writesReason},
		"insert and crash":         {statements: []string{confirmSQL, insertSQL}, crashes: true, expectedReason: writesReason},
		// A backend reports no statistics while it is in a transaction.
		"insert and open transaction": {
			statements:     []string{confirmSQL, "BEGIN; " + insertSQL + "; COMMIT; BEGIN; SELECT 1"},
			expectedReason: writesReason,
		},
		"bypass": {statements: []string{"SET lagproof.bypass_fence = on; " + insertSQL}, expectedReason: writesReason},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
			pgtest.Exec(t, primary.DSN(), createEventSQL)
			standby := primary.StartStandby(t)
			cluster := startMirroredSite(t, primary.GetFailoverDSN(standby))
			cluster.logEvents()
			standby.RunWhileStopped(t, func() {
				pgtest.Exec(t, primary.DSN(), "ALTER SYSTEM SET synchronous_standby_names = ''")
				pgtest.Exec(t, primary.DSN(), "SELECT pg_reload_conf()")
				cluster.logEvents()
				cluster.stopStores()
				primary.Kill()
			})
			primary.FailOver(t, standby)
			client := pgtest.Connect(t, standby.DSN())
			for _, statement := range later.statements {
				_, err := client.Exec(cluster.Ctx, statement)
				require.NoError(t, err)
			}
			if later.crashes {
				standby.Crash(t)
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

func TestPrimaryThatCannotBeRolledForwardStaysFenced(t *testing.T) {
	t.Parallel()
	for expectedReason, statement := range map[string]string{
		"it has accepted other writes since": "INSERT INTO item VALUES (1, 'other')",
		"its last transaction is unknown":    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots",
	} {
		t.Run(expectedReason, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := startMirroredSite(t, primary.DSN())
			cluster.stopStores()
			restoreDisk := primary.SaveDisk(t)
			cluster.startLeaderAndMirror()
			cluster.InsertRows(5000)
			cluster.LogMarker(change.MarkerCheckpoint)
			cluster.requireEqualStores()
			cluster.stopStores()
			restoreDisk()
			pgtest.Exec(t, primary.DSN(), confirmSQL)
			pgtest.Exec(t, primary.DSN(), statement)
			cluster.startStore(logtest.FirstStore)
			cluster.startStore(logtest.SecondStore)
			cluster.requireFencedUntilForced(expectedReason)
		})
	}
}

func TestFollowerDetectsSiteThatReturnedToAnEarlierState(t *testing.T) {
	t.Parallel()
	for _, laterRowCount := range []int{0, 3000} {
		t.Run(fmt.Sprint(laterRowCount, " later rows"), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: primary.DSN()})
			cluster.Config.Log.OnDivergedPrimary = config.DivergedPrimaryResync
			cluster.startStore(logtest.FirstStore)
			follower := cluster.StartFollower(1, cluster.GetHead().Position)
			restoreDisk := primary.SaveDisk(t)
			cluster.InsertRows(1000)
			follower.RequireRowsAfter(0)

			cluster.stopStores()
			require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))
			restoreDisk()
			pgtest.Exec(t, primary.DSN(), confirmSQL)
			cluster.InsertRows(laterRowCount)
			cluster.startStore(logtest.FirstStore)
			require.EqualValues(t, 2, follower.RequireResync().Generation)
			record, _ := follower.Record.Get()
			require.Len(t, record.Ids, 1000)
			cluster.waitForReopenedGeneration()
		})
	}
}

func TestRestartedFollowerDetectsSiteThatReturnedToAnEarlierState(t *testing.T) {
	t.Parallel()
	for _, laterRowCount := range []int{0, 3000} {
		t.Run(fmt.Sprint(laterRowCount, " later rows"), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: primary.DSN()})
			cluster.startStore(logtest.FirstStore)
			cluster.GetHead()
			restoreDisk := primary.SaveDisk(t)
			cluster.InsertRows(1000)
			position := cluster.LogMarker(change.MarkerCheckpoint)
			stopClient, errReceived := hosttest.Start(t, cluster.Client.Run), errors.New("received")
			require.ErrorIs(
				t,
				cluster.Client.Follow(cluster.Ctx, position-1, 1, func([]*change.Transaction) error {
					return errReceived
				}),
				errReceived,
			)
			cluster.WaitUntil("the last received point is recorded", func() bool {
				return cluster.Client.LastReceived.GetPoint(1, 1).Position == position
			})
			stopClient()

			cluster.stopStores()
			require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))
			restoreDisk()
			pgtest.Exec(t, primary.DSN(), confirmSQL)
			cluster.InsertRows(laterRowCount)
			cluster.startStore(logtest.FirstStore)
			cluster.Client = changelog.NewClient(cluster.Environments[logtest.FirstStore])
			follower := cluster.StartFollower(1, position)
			cluster.requireFencedUntilForced("the primary lacks logged transactions")
			require.EqualValues(t, 2, follower.RequireResync().Generation)
			record, _ := follower.Record.Get()
			require.Empty(t, record.Ids)
		})
	}
}

func TestLogContinuityIsConfirmedWhenAStoreHasCheckedTheServer(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	cluster := startMirroredSite(t, primary.DSN())
	cluster.stopStores()
	primary.Restart(t)
	connection := pgtest.Connect(t, primary.DSN())
	require.ErrorIs(t, control.CheckLogContinuity(cluster.Ctx, connection), control.ErrUnconfirmed)
	cluster.startStore(logtest.FirstStore)
	for control.CheckLogContinuity(cluster.Ctx, connection) != nil {
		require.NoError(t, host.Sleep(cluster.Ctx, 20*time.Millisecond))
	}
}

func TestInterruptedRollForwardIsResumedByTheOtherStore(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startMirroredSite(t, primary.DSN())
	restoreDisk := primary.SaveDisk(t)
	cluster.logEvents()
	pgtest.Exec(t, primary.DSN(), "TRUNCATE item")
	cluster.logEvents()
	// SaveDisk restarts the server, after which either store may lead without waiting for the other.
	cluster.waitForCompleteLog(logtest.FirstStore)
	cluster.waitForCompleteLog(logtest.SecondStore)
	cluster.stopStores()
	restoreDisk()

	blocker := pgtest.Connect(t, primary.DSN())
	_, err := blocker.Exec(cluster.Ctx, "BEGIN; LOCK item IN ACCESS SHARE MODE")
	require.NoError(t, err)
	cluster.startStore(logtest.FirstStore)
	cluster.WaitUntil("the first events are applied", func() bool {
		return pgtest.QueryValue[int](t, primary.DSN(), "SELECT count(*) FROM event") == 100
	})
	cluster.stopStores()
	require.NoError(t, blocker.Close(cluster.Ctx))
	cluster.startStore(logtest.SecondStore)
	cluster.requireRolledForward(200)
}

func TestStaleStoreDoesNotRollForwardShortOfAFollower(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startMirroredSite(t, primary.DSN())
	follower, restoreDisk := cluster.StartFollower(1, 0), primary.SaveDisk(t)
	cluster.logEvents()
	cluster.waitForCompleteLog(logtest.SecondStore)
	cluster.stores[logtest.SecondStore].stop()
	cluster.logEvents()
	follower.RequireRowsAfter(0)
	cluster.stopStores()

	primary.Kill()
	cluster.startStore(logtest.SecondStore)
	stale := cluster.stores[logtest.SecondStore]
	cluster.WaitUntil("the follower connects", func() bool { return stale.getState().furthestFollower.Position > 0 })
	restoreDisk()
	cluster.WaitUntil("the store reports the gap", func() bool {
		return strings.Contains(stale.GetStatus().LastError, "no reachable log store")
	})
	cluster.startStore(logtest.FirstStore)
	cluster.requireRolledForward(200)
}

func TestLeaderWaitsForASlowStoreAfterThePrimaryRestarts(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startMirroredSite(t, primary.DSN())
	restoreDisk := primary.SaveDisk(t)
	cluster.logEvents()
	cluster.waitForCompleteLog(logtest.SecondStore)
	cluster.stores[logtest.FirstStore].stop()
	require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))

	// While its state is locked, the store answers no request.
	cluster.stores[logtest.SecondStore].state.Update(func(*storeState) {
		restoreDisk()
		cluster.startStore(logtest.FirstStore)
		cluster.WaitUntil("the empty store leads", func() bool {
			return cluster.stores[logtest.FirstStore].GetStatus().Role == changelog.RoleLeader
		})
		time.Sleep(2 * peerTimeout)
	})
	cluster.requireRolledForward(100)
}

func TestStoreThatReturnsToAnotherHistoryAbandonsNoTransaction(t *testing.T) {
	t.Parallel()
	for _, reusesPosition := range []bool{false, true} {
		t.Run(fmt.Sprint("reused position ", reusesPosition), func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			pgtest.Exec(t, primary.DSN(), createEventSQL)
			cluster := startMirroredSite(t, primary.DSN())
			restoreDisk := primary.SaveDisk(t)
			cluster.logEvents()
			cluster.waitForCompleteLog(logtest.SecondStore)
			cluster.stopStores()
			require.NoError(t, os.RemoveAll(cluster.getLogDirectory(logtest.FirstStore)))
			restoreDisk()

			cluster.startStore(logtest.FirstStore)
			cluster.GetHead()
			if reusesPosition {
				cluster.LogMarker(change.MarkerCheckpoint)
				cluster.waitForConfirmation(logtest.FirstStore)
			}
			cluster.stopStores()
			cluster.startStore(logtest.SecondStore)
			if reusesPosition {
				cluster.requireFencedUntilForced("the log has continued without them")
			} else {
				cluster.requireRolledForward(100)
			}
		})
	}
}
