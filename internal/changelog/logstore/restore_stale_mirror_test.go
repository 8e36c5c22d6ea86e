package logstore

import (
	"testing"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/logtest"
)

func startMirroredSiteWithSilentReplica(t *testing.T, dsn string) *testCluster {
	cluster := newTestCluster(t, hosttest.Site{Name: "a", DSN: dsn, HasMirror: true}, hosttest.Site{Name: "b"})
	cluster.startLeaderAndMirror()
	return cluster
}

func TestStaleMirrorRollsARestoredPrimaryForwardOnlyToTheReplicasEnd(t *testing.T) {
	t.Parallel()
	for name, isMirrorStaleAtBackup := range map[string]bool{"earlier backup": false, "later backup": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := logtest.StartDatabase(t, control.StatePrimary)
			pgtest.Exec(t, primary.DSN(), createEventSQL)
			cluster := startMirroredSiteWithSilentReplica(t, primary.DSN())
			cluster.logEvents()
			var restoreBackup func()
			if isMirrorStaleAtBackup {
				cluster.stores[logtest.SecondStore].stop()
				cluster.logEvents()
				cluster.waitForConfirmation(logtest.FirstStore)
				restoreBackup = saveBaseBackup(t, primary)
			} else {
				restoreBackup = saveBaseBackup(t, primary)
				cluster.logEvents()
				cluster.requireEqualStores()
				cluster.stores[logtest.SecondStore].stop()
			}
			cluster.logEvents()
			last := cluster.stores[logtest.FirstStore].log.GetTail()
			cluster.stores[logtest.FirstStore].stop()
			restoreBackup()

			// This is the state of a mirror whose process was paused instead of stopped.
			cluster.startStore(logtest.SecondStore)
			cluster.stores[logtest.SecondStore].state.Update(func(state *storeState) { state.followedEpoch = 1 })
			cluster.waitForStoreError(logtest.SecondStore, "may lack logged transactions and refuses writes until nodes [b-0] answer")
			cluster.requireNoWrite()

			known, _ := cluster.Topology.Get()
			cluster.startAgent("b-0", known, last, fence.SequenceHistory{})
			cluster.waitForStoreError(logtest.SecondStore, "it stays fenced")
			cluster.startStore(logtest.FirstStore)
			cluster.requireRolledForward(300)
		})
	}
}

// The backup has all that the mirror has and no later anchor, as after a restart that lost only the leader.
func TestMirrorDoesNotConfirmABackupOfItsLastPositionWithoutTheReplicas(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary)
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	cluster := startMirroredSiteWithSilentReplica(t, primary.DSN())
	primary.Restart(t) // Both stores have kept running, so this needs no answer.
	cluster.logEvents()
	cluster.WaitUntil("both stores hold the whole log", func() bool {
		return cluster.stores[logtest.FirstStore].log.GetTail() == cluster.stores[logtest.SecondStore].log.GetTail()
	})
	cluster.stopStores()
	restoreDisk := primary.SaveDisk(t)
	pgtest.Exec(t, primary.DSN(), confirmSQL)
	cluster.startStore(logtest.FirstStore)
	cluster.logEvents()
	last := cluster.stores[logtest.FirstStore].log.GetTail()
	cluster.stores[logtest.FirstStore].stop()
	restoreDisk()

	cluster.startStore(logtest.SecondStore)
	cluster.stores[logtest.SecondStore].state.Update(func(state *storeState) { state.followedEpoch = 1 })
	cluster.waitForStoreError(logtest.SecondStore, "may lack logged transactions and refuses writes until nodes [b-0] answer")
	cluster.requireNoWrite()

	known, _ := cluster.Topology.Get()
	cluster.startAgent("b-0", known, last, fence.SequenceHistory{})
	cluster.waitForStoreError(logtest.SecondStore, "it stays fenced")
	cluster.startStore(logtest.FirstStore)
	cluster.requireRolledForward(200)
}

func TestFailoverWithoutTheLeaderNeedsNoAnswerOfAReplica(t *testing.T) {
	t.Parallel()
	primary := logtest.StartDatabase(t, control.StatePrimary, pgtest.WithVersion(15))
	pgtest.Exec(t, primary.DSN(), createEventSQL)
	standby := primary.StartStandby(t)
	cluster := startMirroredSiteWithSilentReplica(t, primary.GetFailoverDSN(standby))
	cluster.logEvents()
	cluster.waitForConfirmation(logtest.FirstStore)
	// The standby keeps running, but receives no more transactions.
	pgtest.Exec(t, primary.DSN(), "ALTER SYSTEM SET synchronous_standby_names = ''")
	pgtest.Exec(t, primary.DSN(), "SELECT pg_reload_conf()")
	pgtest.Exec(t, standby.DSN(), "ALTER SYSTEM SET primary_conninfo = ''")
	pgtest.Exec(t, standby.DSN(), "SELECT pg_reload_conf()")
	cluster.WaitUntil("the standby has disconnected", func() bool {
		return pgtest.QueryValue[bool](t, standby.DSN(), "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
	})
	cluster.logEvents()
	cluster.requireEqualStores()
	primary.Kill()
	cluster.stores[logtest.FirstStore].stop()
	primary.FailOver(t, standby)
	cluster.requireRolledForward(200)
}
