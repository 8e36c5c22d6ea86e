package fence_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	testTimeout = 30 * time.Second
	insertSQL   = "INSERT INTO public.item VALUES (1)"
)

// fixture is a fenced database whose installer, role lagproof, is not a superuser.
type fixture struct {
	*pgtest.Server
	t *testing.T
}

func runOnEachVersion(t *testing.T, options fence.Options, test func(t *testing.T, database fixture)) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint("postgres", version), func(t *testing.T) {
			t.Parallel()
			database := fixture{
				pgtest.Start(t, pgtest.WithVersion(version), pgtest.WithSetting("max_prepared_transactions", "2")), t,
			}
			pgtest.Exec(t, database.DSN(), `
				CREATE ROLE lagproof LOGIN PASSWORD 'secret'; CREATE ROLE application LOGIN PASSWORD 'secret';
				ALTER DATABASE postgres OWNER TO lagproof`)
			agent := database.connectAgent()
			require.NoError(t, control.Install(t.Context(), agent, control.StatePrimary))
			require.NoError(t, fence.Install(t.Context(), agent, options))
			require.NoError(t, execute(agent, `
				CREATE TABLE public.item (id int) PARTITION BY LIST (id);
				CREATE TABLE public.item_default PARTITION OF public.item DEFAULT;
				GRANT ALL ON public.item, public.item_default TO application;
				SELECT lagproof.fence_table('public.item'), lagproof.fence_table('public.item_default')`))
			test(t, database)
		})
	}
}

func (f fixture) connectAgent() *pgx.Conn {
	connection, err := postgres.Connect(f.t.Context(),
		postgres.Database{DSN: f.GetRoleDSN("lagproof", "secret")}, "test")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { postgres.Close(connection) })
	return connection
}

func (f fixture) connect(role string) *pgx.Conn {
	if role == "superuser" {
		return pgtest.Connect(f.t, f.DSN())
	}
	return pgtest.Connect(f.t, f.GetRoleDSN(role, "secret"))
}

func (f fixture) applyTransition(transition fence.Transition) error {
	_, err := fence.Apply(f.t.Context(), f.connectAgent(), transition)
	return err
}

func (f fixture) setState(state fence.State) {
	require.NoError(
		f.t,
		f.applyTransition(fence.Transition{
			LockTimeout: testTimeout, GetNext: func(fence.State) (fence.State, bool) { return state, true },
		}),
	)
}

func (f fixture) setPosition(position int) {
	pgtest.Exec(
		f.t, f.DSN(), "UPDATE lagproof.position SET state = 'streaming', position = $1, applied_position = $1",
		position,
	)
}

func newCloseTransition(lockTimeout time.Duration) fence.Transition {
	return fence.Transition{
		LockTimeout: lockTimeout, GetNext: func(state fence.State) (fence.State, bool) { return state.Close(1, 1) },
	}
}

func execute(connection *pgx.Conn, sql string) error {
	_, err := connection.Exec(context.Background(), sql)
	return err
}

func requireRefusal(t *testing.T, err error) {
	t.Helper()
	require.True(t, fence.IsRefusal(err), "expected SQLSTATE 25006, got %v", err)
}

func TestEachModeAcceptsOnlyItsSessions(t *testing.T) {
	sessions := []struct{ role, setup, acceptingModes string }{
		{"application", "", "open"},
		{"application", "SET lagproof.epoch = 3", "open"},
		{"application", "SET lagproof.epoch = 2", ""},
		{"application", "SET lagproof.epoch = 4", ""},
		{"application", "SET lagproof.epoch = 0", ""},
		{"application", "SET lagproof.epoch = -1", ""},
		{"application", "SET lagproof.epoch = 'text'", ""},
		{"application", "SET lagproof.agent = on", "open"},
		{"application", "SET lagproof.bypass_fence = on", "open"},
		{"lagproof", "", "open"},
		{"lagproof", "SET lagproof.agent = on", "open held replica"},
		{"superuser", "SET session_replication_role = replica", "open"},
		{"superuser", "SET lagproof.bypass_fence = on", "open held replica"},
		{"superuser", "SET lagproof.bypass_fence = on; SET lagproof.epoch = 2", ""},
	}
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		for _, mode := range []string{"closed", "open", "held", "open", "replica"} {
			database.setState(fence.State{Mode: fence.Mode(mode), Epoch: 3})
			for index, session := range slices.Concat(sessions, sessions) {
				if index == len(sessions) {
					require.Equal(t, mode == "open", database.enableShortcut())
				}
				connection := database.connect(session.role)
				err := execute(connection, session.setup+";"+insertSQL)
				postgres.Close(connection)
				if strings.Contains(session.acceptingModes, mode) {
					require.NoError(t, err, "mode %s, session %+v", mode, session)
				} else {
					require.True(t, fence.IsRefusal(err), "mode %s, session %+v: %v", mode, session, err)
				}
			}
		}
	})
}

func TestPromotedTargetRefusesEveryStatementOfAStaleEpoch(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		database.setPosition(0)
		database.setState(fence.State{Mode: fence.ModeOpen, Epoch: 2})
		require.NoError(t, fence.Install(t.Context(), database.connectAgent(), fence.Options{IsPrimary: true}),
			"a second installation changes nothing")
		client := database.connect("application")
		require.NoError(t, execute(client, "SET lagproof.epoch = 1"))
		for _, statement := range []string{
			insertSQL, "INSERT INTO item_default VALUES (1)", "UPDATE item SET id = 2", "DELETE FROM item",
			"TRUNCATE item",
			"MERGE INTO item USING (VALUES (1)) AS input (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (1)",
		} {
			requireRefusal(t, execute(client, statement))
			require.NoError(t, execute(client, "SET LOCAL lagproof.epoch = 2;"+statement))
			require.NoError(t, execute(client, "SET LOCAL lagproof.epoch = '';"+statement))
		}
		_, err := client.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY item FROM STDIN")
		requireRefusal(t, err)
	})
}

func TestUnstampedTransactionMustBeginAfterTheFenceOpened(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent, early, late := database.connectAgent(), database.connect("application"), database.connect("application")
		replica, opened := fence.State{Mode: fence.ModeReplica, Epoch: 1}, fence.State{Mode: fence.ModeOpen, Epoch: 2}
		requireOnlyLateWrites := func(open func()) {
			t.Helper()
			require.NoError(t, execute(early, "BEGIN; SELECT FROM item"))
			open()
			// The writes of other clients enable the trigger's shortcut, from the second after the opening on.
			for range 3 {
				require.NoError(t, execute(late, insertSQL))
				requireRefusal(t, execute(early, "SAVEPOINT retry;"+insertSQL))
				require.NoError(t, execute(early, "ROLLBACK TO retry; SELECT pg_sleep(0.55)"))
			}
			require.NoError(t, execute(early, "ROLLBACK"))
			require.NoError(t, execute(early, insertSQL))
			description, err := fence.DescribeUnstampedWriter(t.Context(), agent, time.Hour)
			require.NoError(t, err)
			require.Contains(t, description, "role application")
		}
		database.setState(replica)
		database.setPosition(0)
		requireRefusal(t, execute(late, insertSQL))
		requireOnlyLateWrites(func() {
			require.NoError(t, fence.OpenTarget(t.Context(), agent, replica, opened, testTimeout))
		})

		t.Log("a transaction that began in an earlier term of this primary")
		requireOnlyLateWrites(func() {
			database.setState(replica)
			database.setPosition(0)
			database.setState(opened)
		})

		t.Log("an aborted attempt changes no row")
		require.NoError(t, execute(early, "BEGIN; SELECT FROM item"))
		database.setState(fence.State{Mode: fence.ModeClosed, Epoch: 2})
		database.setState(opened)
		require.NoError(t, execute(early, insertSQL+"; COMMIT"))
	})
}

func TestCloseWaitsForOpenWritersAndRefusesLaterOnes(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		openWriter, oldSnapshot, queuedWriter :=
			database.connect("application"), database.connect("application"), database.connect("application")
		require.NoError(t, execute(openWriter,
			"BEGIN; SAVEPOINT first_write;"+insertSQL+"; ROLLBACK TO first_write;"+insertSQL))
		require.NoError(t, execute(oldSnapshot,
			"BEGIN ISOLATION LEVEL REPEATABLE READ; SET lagproof.epoch = 1; SELECT count(*) FROM item"))
		require.NoError(t, fence.WarmUp(t.Context(), database.connectAgent()), "a warm-up does not wait for writers")
		waitForLockWaiters := func(expectedCount int) {
			require.Eventually(t, func() bool {
				return pgtest.QueryValue[int](t, database.DSN(),
					"SELECT count(*) FROM pg_locks WHERE NOT granted") == expectedCount
			}, testTimeout, 10*time.Millisecond)
		}
		closeResult, writeResult := make(chan error, 1), make(chan error, 1)
		go func() { closeResult <- database.applyTransition(newCloseTransition(testTimeout)) }()
		waitForLockWaiters(1)
		go func() { writeResult <- execute(queuedWriter, insertSQL) }()
		waitForLockWaiters(2)

		require.NoError(t, execute(openWriter, insertSQL+"; COMMIT"))
		require.NoError(t, <-closeResult)
		requireRefusal(t, <-writeResult)
		requireRefusal(t, execute(oldSnapshot, insertSQL))

		database.Crash(t)
		requireRefusal(t, execute(database.connect("application"), insertSQL))
		requireRefusal(t, control.EmitMarker(t.Context(), database.connectAgent(),
			control.NewMarker(change.MarkerCheckpoint, nil)))
		require.Equal(t, 2, pgtest.QueryValue[int](t, database.DSN(), "SELECT count(*) FROM item"))
	})
}

func TestFailedCloseLeavesTheFenceOpen(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		require.NoError(t, execute(database.connect("application"),
			"BEGIN;"+insertSQL+"; PREPARE TRANSACTION 'pending'"))
		database.Crash(t)
		require.NoError(t, fence.ConfirmStart(t.Context(), database.connectAgent()))
		err := database.applyTransition(newCloseTransition(50 * time.Millisecond))
		require.Equal(t, pgerrcode.LockNotAvailable, postgres.GetSQLState(err),
			"a prepared writer must block the close")
		require.NoError(t, execute(database.connect("application"), "COMMIT PREPARED 'pending'"))

		require.NoError(t, execute(database.connectAgent(),
			"BEGIN; SELECT lagproof.set_fence((true, 'closed', 1, 1, 'closed', 0, 0)); ROLLBACK"))
		require.NoError(t, execute(database.connect("application"), insertSQL))
	})
}

func TestWaitUntilOpenFollowsTheFence(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		monitor := database.connectAgent()
		isOpen := func(epoch uint64) bool {
			observation, err := fence.WaitUntilOpen(t.Context(), monitor, epoch, 1, 10*time.Millisecond)
			require.NoError(t, err)
			return observation.IsOpen
		}
		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		require.False(t, isOpen(1))
		require.NoError(t, database.applyTransition(fence.Transition{
			LockTimeout: testTimeout, GetNext: func(state fence.State) (fence.State, bool) { return state.Expire(1) },
		}))
		require.ErrorIs(t, database.applyTransition(newCloseTransition(testTimeout)), fence.ErrTransitionRefused,
			"a delayed close has no effect")
		require.True(t, isOpen(1))
		require.False(t, isOpen(2))
	})
}

func TestOnlyUnstampedWritersAreReported(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("application")
		describeWriter := func() string {
			description, err := fence.DescribeUnstampedWriter(t.Context(), agent, time.Hour)
			require.NoError(t, err)
			return description
		}
		require.NoError(t, execute(agent, insertSQL))
		require.NoError(t, execute(client, "SET LOCAL lagproof.epoch = 1;"+insertSQL))
		require.Empty(t, describeWriter())
		require.NoError(t, execute(client, insertSQL))
		require.Equal(t, fmt.Sprintf("backend %d, role application", client.PgConn().PID()), describeWriter())
	})
}

func TestUnstampedWritesCallCheckFenceOnceASecond(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		client := database.connect("superuser")
		require.NoError(t, execute(client, "BEGIN; SET LOCAL track_functions = pl;"+strings.Repeat(insertSQL+";", 200)))
		var callCount, elapsedSeconds int
		require.NoError(t, client.QueryRow(t.Context(), `
			SELECT pg_stat_get_xact_function_calls('lagproof.check_fence'::regproc), ceil(date_part('epoch', clock_timestamp() - now()))::int`,
		).Scan(&callCount, &elapsedSeconds))
		require.Positive(t, callCount)
		require.LessOrEqual(t, callCount, elapsedSeconds+1)
	})
}

func TestRecordedUnstampedWriteAdmitsNoOtherEpochOrMode(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		const recordSQL = "SELECT setval('lagproof.unstamped_window', date_part('epoch', " +
			"clock_timestamp())::bigint << 32);"
		client := database.connect("superuser")
		require.NoError(t, execute(client, recordSQL+insertSQL))
		requireRefusal(t, execute(client, recordSQL+"SET LOCAL lagproof.epoch = 2;"+insertSQL))
		for _, mode := range []fence.Mode{fence.ModeClosed, fence.ModeReplica} {
			database.setState(fence.State{Mode: mode, Epoch: 1})
			requireRefusal(t, execute(client, recordSQL+insertSQL))
		}
	})
}

func TestTargetOpensOnlyAtTheFinalPosition(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		const commitSQL = "SELECT lagproof.force_decision(4, 'committed')"
		agent := database.connectAgent()
		require.ErrorContains(t, execute(agent, commitSQL), "attempt 4 cannot be committed here")
		database.setState(fence.State{
			Mode: fence.ModeReplica, Epoch: 1, Attempt: 4, Phase: fence.PhaseReady, LogEnd: fence.LogEnd{Position: 7},
		})
		database.setPosition(6)
		require.ErrorContains(t, execute(agent, commitSQL), "not streaming at final position 7")
		database.setPosition(7)
		require.NoError(t, execute(agent, commitSQL))
		require.NoError(t, execute(database.connect("application"), "SET lagproof.epoch = 2;"+insertSQL))
		require.ErrorContains(t, execute(agent, "SELECT lagproof.force_decision(4, 'aborted')"),
			"attempt 4 cannot be aborted here")
	})
}

func TestTargetAcceptsWritesBeforeItsOpeningIsReplicated(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		database.setPosition(0)
		pgtest.Exec(t, database.DSN(), "ALTER SYSTEM SET synchronous_standby_names = 'absent'")
		pgtest.Exec(t, database.DSN(), "SELECT pg_reload_conf()")
		require.Eventually(t, func() bool {
			return pgtest.QueryValue[string](t, database.DSN(), "SHOW synchronous_standby_names") == "absent"
		}, testTimeout, 10*time.Millisecond)
		applied, agent, client := make(chan error, 1), database.connectAgent(), database.connect("application")
		ready, opened := fence.State{Mode: fence.ModeReplica}, fence.State{Mode: fence.ModeOpen, Epoch: 2}
		require.NoError(t, fence.OpenTarget(t.Context(), agent,
			fence.State{Mode: fence.ModeReplica, Attempt: 1}, opened, testTimeout))
		requireRefusal(t, execute(client, "SET LOCAL lagproof.epoch = 2;"+insertSQL))
		go func() { applied <- fence.OpenTarget(t.Context(), agent, ready, opened, testTimeout) }()
		observation, err := fence.WaitUntilOpen(t.Context(), database.connectAgent(), 2, 0, testTimeout)
		require.NoError(t, err)
		require.True(t, observation.IsOpen)
		require.NoError(t, execute(client, "BEGIN; SET LOCAL lagproof.epoch = 2;"+insertSQL+"; ROLLBACK"))
		pgtest.Exec(t, database.DSN(), "ALTER SYSTEM RESET synchronous_standby_names")
		pgtest.Exec(t, database.DSN(), "SELECT pg_reload_conf()")
		require.NoError(t, <-applied)
	})
}

func TestInterruptedOpeningRefusesWritesUntilTheEpochIsPublished(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		const stampedInsertSQL = "SET lagproof.epoch = 2;" + insertSQL
		agent, client := database.connectAgent(), database.connect("application")
		database.setPosition(0)
		require.NoError(t, fence.PublishEpoch(t.Context(), agent))
		require.NoError(t, execute(agent, "SELECT lagproof.set_fence((true, 'open', 2, 1, 'committed', 0, 0))"))
		requireRefusal(t, execute(client, stampedInsertSQL))
		observation, err := fence.WaitUntilOpen(t.Context(), database.connectAgent(), 2, 1, 10*time.Millisecond)
		require.NoError(t, err)
		require.False(t, observation.IsOpen)
		require.NoError(t, fence.PublishEpoch(t.Context(), agent))
		require.NoError(t, execute(client, stampedInsertSQL))
	})
}

func TestResyncAfterReadyDoesNotKeepACommittedTargetClosed(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		database.setState(fence.State{
			Mode: fence.ModeReplica, Epoch: 1, Attempt: 4, Phase: fence.PhaseReady, LogEnd: fence.LogEnd{Position: 7},
		})
		agent := database.connectAgent()
		require.NoError(t, execute(agent,
			"UPDATE lagproof.position SET state = 'resync_required', applied_position = 1000"))
		require.NoError(t, execute(agent, "SELECT lagproof.force_decision(4, 'committed')"))
		require.Equal(
			t, "primary 7",
			pgtest.QueryValue[string](t, database.DSN(),
				"SELECT state || ' ' || applied_position FROM lagproof.position"),
		)
	})
}

func startFencedDatabase(b *testing.B) *pgx.Conn {
	client := pgtest.Connect(b, pgtest.Start(b).DSN())
	require.NoError(b, control.Install(b.Context(), client, control.StatePrimary))
	require.NoError(b, fence.Install(b.Context(), client, fence.Options{IsPrimary: true}))
	return client
}

func TestSessionKeepsOnePlanForEachFencedTable(t *testing.T) {
	const tableCount = 20
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		client := database.connect("superuser")
		require.NoError(t, execute(client, "SET lagproof.epoch = 1"))
		require.True(t, database.enableShortcut())
		planCounts := make([]int, 1+tableCount)
		for index := range planCounts {
			pgtest.Exec(t, database.DSN(),
				fmt.Sprintf("CREATE TABLE item_%[1]d (); SELECT lagproof.fence_table('item_%[1]d')", index))
			require.NoError(t, execute(client, fmt.Sprint("DELETE FROM item_", index)))
			require.NoError(t, client.QueryRow(t.Context(),
				"SELECT count(*) FROM pg_backend_memory_contexts WHERE name = 'CachedPlanSource'",
			).Scan(&planCounts[index]))
		}
		require.Equal(t, tableCount, planCounts[tableCount]-planCounts[0])
	})
}
