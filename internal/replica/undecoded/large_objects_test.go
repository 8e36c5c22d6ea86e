package undecoded

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/topology"
)

const objectsSQL = `
	SET ROLE clerk;
	SELECT lo_from_bytea(id, convert_to(repeat(md5(id::text), id % 200), 'UTF8')) FROM generate_series(1, 600) AS id;
	SELECT lo_from_bytea(1001, convert_to(repeat('x', 1048576), 'UTF8')), lo_create(1002), lo_put(1002, 2500000, 'after a hole');
	REVOKE ALL ON LARGE OBJECT 1 FROM clerk; GRANT SELECT ON LARGE OBJECT 1, 2 TO PUBLIC; COMMENT ON LARGE OBJECT 2 IS E'it''s a \\';
	GRANT ALL ON LARGE OBJECT 3 TO "Audit Team" WITH GRANT OPTION; SET ROLE "Audit Team"; GRANT SELECT ON LARGE OBJECT 3 TO archive;
	SET ROLE archive; SELECT lo_create(1003);`

// formatRandomWrite returns a transaction on the objects from firstID on, which no other session writes.
func formatRandomWrite(random *rand.Rand, firstID int) string {
	var script strings.Builder
	script.WriteString("BEGIN; SET LOCAL synchronous_commit = " + []string{"on", "off"}[random.IntN(2)] + ";")
	for range 1 + random.IntN(3) {
		id := firstID + random.IntN(40)
		statement := []string{
			"PERFORM lo_unlink(%d)", "PERFORM lo_put(%d, %d, 'changed')", "PERFORM lo_truncate(lo_open(%d, 131072), %d)",
			"PERFORM lo_unlink(%d), lo_from_bytea(%[1]d, '%d')", "GRANT SELECT ON LARGE OBJECT %d TO archive",
			"REVOKE SELECT ON LARGE OBJECT %d FROM archive", "COMMENT ON LARGE OBJECT %d IS '%d'",
			"PERFORM lo_put(%d, %d, 'rolled back'); RAISE division_by_zero",
		}[random.IntN(8)]
		fmt.Fprintf(&script, `DO $$ BEGIN %s; EXCEPTION WHEN undefined_object THEN PERFORM lo_create(%d); WHEN division_by_zero THEN END $$;`,
			strings.Split(fmt.Sprintf(statement, id, 1+2*random.IntN(4500)), "%!")[0], id)
	}
	return script.String() + []string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(4)]
}

func TestProofFollowsRandomWrites(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]pairOptions{
		"with the WAL":    {},
		"without the WAL": {usesMigrator: true},
		"without SELECT":  {usesMigrator: true, schemaSQL: "ALTER ROLE migrator REPLICATION"},
		"from 13 to 18": {
			primaryOptions: []pgtest.Option{pgtest.WithVersion(13), pgtest.WithSetting("wal_compression", "on")},
			replicaOptions: []pgtest.Option{pgtest.WithVersion(18)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.dataSQL = objectsSQL
			pair := startPair(t, options)
			pair.waitUntilHorizonIsFollowed()
			for round := range uint64(6) {
				var writers errgroup.Group
				for writerIndex := range 3 {
					connection := pgtest.Connect(t, pair.primary.GetRoleDSN("clerk", "secret"))
					writers.Go(func() (err error) {
						defer postgres.Close(connection)
						random := rand.New(rand.NewPCG(round, uint64(writerIndex)))
						for range 100 {
							if _, err = connection.Exec(t.Context(), formatRandomWrite(random, 100+40*writerIndex)); err != nil {
								break
							}
						}
						return err
					})
				}
				pgtest.Exec(t, pair.primary.DSN(), []string{"VACUUM pg_largeobject, pg_largeobject_metadata", "CHECKPOINT", "SELECT pg_switch_wal()"}[round%3])
				require.NoError(t, writers.Wait())
				pair.requireProof()
			}
			require.Empty(t, pair.listReplacedObjects())
			scan := pair.replica.service.GetStatus().Collections[0].PrimaryScan
			require.Equal(t, options.usesMigrator, scan.FullScanReason != "", scan.FullScanReason)
		})
	}
}

func TestProofCoversWritesThatTheTrackerCannotAttribute(t *testing.T) {
	t.Parallel()
	pair := startPair(t, pairOptions{dataSQL: objectsSQL, replicaOptions: []pgtest.Option{pgtest.WithVersion(18)}})
	pgtest.Exec(t, pair.replica.DSN(), "ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT SELECT ON LARGE OBJECTS TO archive")
	pair.waitUntilEqual()
	for _, statement := range []string{
		"VACUUM FULL pg_largeobject_metadata",
		"SELECT lo_unlink(7)", "VACUUM FULL pg_largeobject", "SELECT lo_put(8, 0, 'new')", "REASSIGN OWNED BY archive TO clerk",
		"REVOKE ALL ON LARGE OBJECT 9 FROM clerk",
	} {
		pgtest.Exec(t, pair.primary.DSN(), statement)
		pair.requireProof()
	}

	t.Log("a transaction is older than the tracker")
	pair.primary.Restart(t)
	resume := pair.primary.pause()
	writer := pgtest.Connect(t, pair.primary.DSN())
	_, err := writer.Exec(t.Context(), "BEGIN; SELECT lo_put(10, 0, 'early'); SELECT pg_switch_wal()")
	require.NoError(t, err)
	pair.primary.service.disconnect()
	resume()
	require.Eventually(t, func() bool {
		return strings.Contains(pair.primary.service.GetStatus().Collections[0].Scan.FullScanReason, "older than")
	}, testTimeout, 10*time.Millisecond)
	for _, script := range []string{"COMMIT", "SELECT lo_put(10, 0, 'without an ID at the close'); COMMIT"} {
		_, err := writer.Exec(t.Context(), "BEGIN")
		require.NoError(t, err)
		var ended errgroup.Group
		ended.Go(func() error {
			time.Sleep(50 * time.Millisecond)
			_, err := writer.Exec(t.Context(), script)
			return err
		})
		pair.requireProof()
		require.NoError(t, ended.Wait())
	}
	require.Empty(t, pair.listReplacedObjects())

	pgtest.Exec(t, pair.primary.DSN(), "DELETE FROM pg_largeobject WHERE loid = 199 AND pageno = 1")
	pair.waitUntilEqual()
	pair.replica.service.CheckCopy(t.Context())
	require.ErrorContains(t, pair.runAttempt(func() { pgtest.Exec(t, pair.primary.DSN(), "SELECT lo_put(11, 0, 'late')") }),
		"a direct client changed a large object")
}

func TestReplicaSavesWhatThePrimaryMayNeverHaveHad(t *testing.T) {
	t.Parallel()
	pair := startPair(t, pairOptions{dataSQL: objectsSQL})
	pair.waitUntilEqual()
	_, err := pgtest.Connect(t, pair.replica.GetRoleDSN("clerk", "secret")).Exec(t.Context(), "SELECT lo_create(0)")
	require.Equal(t, pgerrcode.InsufficientPrivilege, postgres.GetSQLState(err))

	t.Log("a crash of either server loses no evidence")
	pair.replica.Crash(t)
	pgtest.Exec(t, pair.primary.DSN(), "SELECT lo_unlink(20), lo_put(21, 0, 'changed')")
	pair.primary.Crash(t)
	pair.waitUntilEqual()
	require.Empty(t, pair.listReplacedObjects())

	t.Log("a superuser writes to the replica")
	pgtest.Exec(t, pair.replica.DSN(), "SELECT lo_from_bytea(5000, 'stray'), lo_put(22, 0, 'stray'), lo_unlink(23)")
	pair.waitUntilEqual()
	require.Equal(t, []uint32{22, 5000}, pair.listReplacedObjects())
	pair.replica.service.CheckCopy(t.Context())
	require.Equal(t, replacedObjectsName, pair.replica.service.GetStatus().ListConditions()[0].Name)
	pgtest.Exec(t, pair.replica.DSN(), "DELETE FROM lagproof.replaced_large_object")

	t.Log("the primary is restored from a backup")
	restore := pair.primary.SaveDisk(t)
	pgtest.Exec(t, pair.primary.DSN(), "SELECT lo_from_bytea(6000, 'acknowledged')")
	pair.waitUntilEqual()
	pair.requireProof()
	restore()
	pair.waitUntilEqual()
	require.Equal(t, []uint32{6000}, pair.listReplacedObjects())
}

func TestReplicaSavesWhatThePrimaryHasLostToDamage(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]pairOptions{"with SELECT": {}, "without SELECT": {usesMigrator: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.dataSQL = objectsSQL
			pair := startPair(t, options)
			pair.waitUntilHorizonIsFollowed()
			const damageSQL = "DELETE FROM pg_largeobject_metadata WHERE oid = 40;" +
				"DELETE FROM pg_largeobject WHERE (loid, pageno) IN ((198, 1), (199, 3))"
			resume := pair.primary.pause()
			pgtest.Exec(t, pair.primary.DSN(), damageSQL+"; SELECT lo_unlink(41), lo_put(42, 3, 'written'), lo_truncate(lo_open(197, 131072), 100)")
			pair.primary.Restart(t)
			resume()
			pair.waitUntilEqual()
			require.Equal(t, []uint32{40, 198, 199}, pair.listReplacedObjects())
		})
	}
}

func TestReplicasTellAnEmptiedObjectFromDamageAroundACutover(t *testing.T) {
	t.Parallel()
	pair := startPair(t, pairOptions{dataSQL: objectsSQL, hasThirdCopy: true})
	third := &pairFixture{t: t, primary: pair.primary, replica: pair.third}
	pair.waitUntilHorizonIsFollowed()
	third.waitUntilHorizonIsFollowed()
	const emptySQL = "SELECT lo_unlink(%d), lo_create(%[1]d), lo_truncate(lo_open(%d, 131072), 2048)"
	resumeThird := sync.OnceFunc(third.replica.pause())
	defer resumeThird()
	pgtest.Exec(t, pair.primary.DSN(), fmt.Sprintf(emptySQL, 50, 190)+", lo_unlink(52)")
	pair.commitCutover(func() {
		pgtest.Exec(t, pair.primary.DSN(), fmt.Sprintf(emptySQL, 51, 191)+", lo_create(52); DELETE FROM pg_largeobject WHERE (loid, pageno) = (199, 3)")
		pair.primary.Restart(t)
	})
	resumeThird()
	third.primary = pair.primary
	for _, follower := range []*pairFixture{pair, third} {
		follower.waitUntilEqual()
		require.Equal(t, []uint32{199}, follower.listReplacedObjects())
	}
}

func TestTargetWithoutWALIsScannedUnlessAccepted(t *testing.T) {
	t.Parallel()
	pair := startPair(t, pairOptions{dataSQL: objectsSQL, usesMigrator: true})
	pair.waitUntilEqual()
	pair.requireProof()
	status := pair.replica.service.GetStatus()
	require.Empty(t, status.ListPauseConditions(time.Hour))
	require.Contains(t, status.ListPauseConditions(time.Microsecond)[0].Message, "the physical WAL cannot be read")
	status.Collections[0].PrimaryScan = Scan{}
	require.Equal(t, UnscannedTargetName, status.ListPauseConditions(time.Microsecond)[0].Name)

	pgtest.Exec(t, pair.replica.DSN(), "SELECT lo_unlink(30)")
	pair.requireProof()
	pair.cluster.UpdateTopology(func(state *topology.State) { state.AddAcceptance(topology.Acceptance{Name: UnscannedTargetName}) })
	pgtest.Exec(t, pair.primary.DSN(), "SELECT lo_put(31, 0, 'changed')")
	pair.requireProof()
}
