package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/test/harness"
)

// primaryCapableSites have synchronous standbys in a local cluster.
var primaryCapableSites = []string{"onprem", "cloud-a"}

// cutoverSteps are the points at which cutoverFixture.runUntilStep can suspend an attempt.
var cutoverSteps = []string{"prepare", "drain", "hold", "close", "stop_sequences", "ready", "vote", "open", "demote"}

// cutoverFixture is a verified cluster of two shards under load, through the gateway and directly.
type cutoverFixture struct {
	*harness.Cluster
	t     *testing.T
	load  *harness.Load
	probe *writeProbe
	// source is the primary site as of the last waitUntilWritable, and target the other capable site.
	source, target    string
	lastSequenceValue int64
}

// suspendedCutover is a cutover command whose attempt waits at a step on shard 1. Shard 0 proceeds as far as it can.
type suspendedCutover struct {
	resume      func()
	stopCommand func()
	result      chan harness.Result
}

func startCutoverFixture(t *testing.T, arguments ...string) *cutoverFixture {
	cluster := harness.Start(t, harness.Options{
		ShardCount: 2, Settings: []string{"repair.mode=manual"}, Arguments: arguments,
	})
	for shardIndex := range 2 {
		pgtest.Exec(t, cluster.GetDSN(shardIndex, "onprem"), probeSchemaSQL)
	}
	// With so many, the source locks its sequences in the pause, and narrows them after the decision.
	pgtest.Exec(t, cluster.GetDSN(1, "onprem"), "DO $$ BEGIN FOR i IN 1..120 LOOP EXECUTE 'CREATE SEQUENCE counter_' || i; END LOOP; END $$")
	cluster.MustRun("start")
	cluster.RequireMatch()
	return &cutoverFixture{
		Cluster: cluster, t: t, load: cluster.StartLoad(100), probe: startWriteProbe(t, cluster), source: "onprem",
		target: "cloud-a",
	}
}

// runUntilStep starts one attempt and returns when it has reached step.
func (f *cutoverFixture) runUntilStep(step, maxPause string) suspendedCutover {
	f.MustRun("cutover", "--to", f.target, "--dry-run", "--timeout", harness.Timeout.String())
	resume, isReached := f.blockStep(step)
	ctx, cancel := context.WithCancel(f.t.Context())
	suspended := suspendedCutover{resume: resume, stopCommand: cancel, result: make(chan harness.Result, 1)}
	go func() {
		suspended.result <- harness.RunProgram(ctx, harness.GetBinaryPath(),
			"cutover", "--config", f.ConfigPath, "--to", f.target, "--max-pause", maxPause,
			"--timeout", harness.Timeout.String())
	}()
	harness.WaitUntil(f.t, "the attempt reaches step "+step, func() bool {
		if len(suspended.result) > 0 {
			require.FailNow(f.t, "cutover ended before step "+step, <-suspended.result)
		}
		return isReached()
	})
	return suspended
}

// blockStep uses only locks in PostgreSQL, so the product needs no test hook.
func (f *cutoverFixture) blockStep(step string) (resume func(), isReached func() bool) {
	const isLockAwaitedSQL = "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND locktype = $1)"
	const isStepBlockedSQL = `SELECT EXISTS (
		SELECT FROM pg_locks WHERE NOT granted AND locktype = 'advisory' AND (classid, objid) = (0, 1))`
	targetDSN := f.GetDSN(1, f.target)
	switch step {
	case "prepare":
		return f.beginTransaction(targetDSN, "SELECT pg_current_xact_id()"),
			func() bool { return pgtest.QueryValue[bool](f.t, targetDSN, isLockAwaitedSQL, "transactionid") }
	case "drain":
		return f.blockDrain()
	case "stop_sequences":
		sourceDSN := f.GetDSN(1, f.source)
		return f.beginTransaction(sourceDSN, "SELECT pg_sequence_last_value('counter_60')"), func() bool {
			return pgtest.QueryValue[bool](f.t, sourceDSN, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = 'counter_60'::regclass)")
		}
	case "hold":
		return f.beginTransaction(f.GetGatewayDSN(1), "SELECT 1"), func() bool { return !f.isGatewayAdmitting(0) }
	}
	point := map[string]struct {
		site  string
		phase fence.Phase
	}{
		"close": {f.source, fence.PhaseClosed}, "ready": {f.target, fence.PhaseReady},
		"vote": {f.source, fence.PhaseVoted},
		"open": {f.target, fence.PhaseCommitted}, "demote": {f.source, fence.PhaseCommitted},
	}[step]
	dsn := f.GetDSN(1, point.site)
	f.WriteBypassingFence(1, point.site, fmt.Sprintf(`
		ALTER TABLE lagproof.fence DROP CONSTRAINT IF EXISTS block_step,
		ADD CONSTRAINT block_step CHECK (phase <> '%s' OR pg_advisory_xact_lock_shared(1) IS NOT NULL) NOT VALID`,
		point.phase))
	return f.beginTransaction(dsn, "SELECT pg_advisory_xact_lock(1)"),
		func() bool { return pgtest.QueryValue[bool](f.t, dsn, isStepBlockedSQL) }
}

// blockDrain opens two sessions that have run only a long transaction. One blocks the drain, which holds the other.
func (f *cutoverFixture) blockDrain() (resume func(), isReached func() bool) {
	blocker, held := pgtest.Connect(f.t, f.GetGatewayDSN(1)), pgtest.Connect(f.t, f.GetGatewayDSN(1))
	const longSQL = "SELECT pg_sleep(1)"
	_, err := blocker.Exec(f.t.Context(), longSQL)
	require.NoError(f.t, err)
	_, err = held.Exec(f.t.Context(), longSQL)
	require.NoError(f.t, err)
	_, err = blocker.Exec(f.t.Context(), "BEGIN")
	require.NoError(f.t, err)
	return func() { postgres.Close(blocker) }, func() bool {
		ctx, cancel := context.WithTimeout(f.t.Context(), 3*time.Second)
		defer cancel()
		_, err := held.Exec(ctx, longSQL)
		return err != nil
	}
}

// requireSequenceFollowsPrimary takes the next value of a sequence at the primary, which the other site must refuse.
func (f *cutoverFixture) requireSequenceFollowsPrimary() {
	const takeValueSQL = "SELECT nextval('counter_120')"
	value := pgtest.QueryValue[int64](f.t, f.GetDSN(1, f.source), takeValueSQL)
	require.Greater(f.t, value, f.lastSequenceValue)
	f.lastSequenceValue = value
	harness.WaitUntil(f.t, "the replica refuses nextval", func() bool {
		connection, err := pgx.Connect(f.t.Context(), f.GetDSN(1, f.target))
		if err != nil {
			return false
		}
		defer postgres.Close(connection)
		_, err = connection.Exec(f.t.Context(), takeValueSQL)
		require.Error(f.t, err, "a replica has returned a value")
		return postgres.GetSQLState(err) == pgerrcode.SequenceGeneratorLimitExceeded
	})
}

// beginTransaction leaves a transaction open after sql until the returned function disconnects.
func (f *cutoverFixture) beginTransaction(dsn, sql string) (disconnect func()) {
	connection := pgtest.Connect(f.t, dsn)
	_, err := connection.Exec(f.t.Context(), "BEGIN;"+sql)
	require.NoError(f.t, err)
	return func() { postgres.Close(connection) }
}

// isGatewayAdmitting reports whether a write through the gateway succeeds within a second.
func (f *cutoverFixture) isGatewayAdmitting(shardIndex int) bool {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
	defer cancel()
	connection, err := pgx.Connect(ctx, f.GetGatewayDSN(shardIndex))
	if err != nil {
		return false
	}
	defer postgres.Close(connection)
	_, err = connection.Exec(ctx, "DELETE FROM probe WHERE false")
	return err == nil
}

func (f *cutoverFixture) readFence(shardIndex int, site string) fence.State {
	connection := pgtest.Connect(f.t, f.GetDSN(shardIndex, site))
	defer postgres.Close(connection)
	state, err := fence.Read(f.t.Context(), connection)
	require.NoError(f.t, err)
	return state
}

// waitUntilWritable waits until both shards are open at the same site and the gateway admits writes to them.
func (f *cutoverFixture) waitUntilWritable() {
	harness.WaitUntil(f.t, "writes resume on every shard", func() bool {
		if f.readFence(0, f.target).Mode == fence.ModeOpen {
			f.source, f.target = f.target, f.source
		}
		return f.readFence(0, f.source).Mode == fence.ModeOpen && f.readFence(1, f.source).Mode == fence.ModeOpen &&
			f.isGatewayAdmitting(0) && f.isGatewayAdmitting(1)
	})
}

// stopAndVerify requires identical copies, every acknowledged write and no mismatch. It returns the load's first error.
func (f *cutoverFixture) stopAndVerify() string {
	f.probe.stop()
	summary := f.load.StopAndVerify()
	f.probe.requireConsistentHistory(f.t, f.Cluster, "cloud-c")
	require.Empty(f.t, f.ListMismatches())
	return summary.FirstError
}
