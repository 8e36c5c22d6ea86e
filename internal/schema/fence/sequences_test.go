package fence_test

import (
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
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

const (
	createSequencesSQL = `
		CREATE SEQUENCE public.plain; CREATE SEQUENCE public.cached CACHE 50; CREATE SEQUENCE public.unused START 7;
		CREATE SEQUENCE public.descending AS smallint INCREMENT -3; CREATE SEQUENCE public.cycling MAXVALUE 99 CYCLE;
		CREATE UNLOGGED SEQUENCE public."Un'logged %s"; CREATE TABLE public.ticket (id int GENERATED ALWAYS AS IDENTITY)`
	listDefinitionsSQL = "SELECT string_agg(definition::text, ' ' ORDER BY seqrelid) FROM %s AS definition"
)

func (f fixture) loadSequences() []catalog.Sequence {
	sequences, err := fence.LoadSequences(f.t.Context(), f.connectAgent())
	require.NoError(f.t, err)
	return sequences
}

// createManySequencesSQL makes a SequenceStopper lock the sequences instead of narrowing them, in two chunks.
const createManySequencesSQL = `DO $$ BEGIN FOR i IN 1..250 LOOP EXECUTE 'CREATE SEQUENCE public.s' || i; END LOOP; END $$`

// newStopper returns a stopper of attempt 1 that has read the sequences.
func (f fixture) newStopper() *fence.SequenceStopper {
	stopper, err := fence.NewSequenceStopper(f.t.Context(), f.getAgentDatabase(), 1)
	require.NoError(f.t, err)
	f.t.Cleanup(stopper.Close)
	return stopper
}

func (f fixture) stopSequences(stopper *fence.SequenceStopper) ([]catalog.Sequence, error) {
	return f.stopSequencesWithin(stopper, testTimeout)
}

func (f fixture) stopSequencesWithin(stopper *fence.SequenceStopper, lockTimeout time.Duration) ([]catalog.Sequence, error) {
	pool, err := postgres.NewPool(f.getAgentDatabase(), "test", 2)
	require.NoError(f.t, err)
	defer pool.Close()
	return stopper.Stop(f.t.Context(), pool, lockTimeout, time.Hour)
}

func TestLockedSequencesStayExhaustedWithoutTheirSessionUntilTheFenceReopens(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		require.NoError(t, execute(database.connectAgent(), createSequencesSQL+";"+createManySequencesSQL+`;
			DROP SEQUENCE public."Un'logged %s";
			SELECT nextval(name) FROM unnest('{public.plain,public.descending,public.cycling}'::text[]) AS name`))
		original, stopper := database.loadSequences(), database.newStopper()
		_, err := database.stopSequences(stopper)
		require.ErrorContains(t, err, "the fence is not closed for attempt 1")
		stopper.Close()

		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		stopper = database.newStopper()
		stopped, err := database.stopSequences(stopper)
		require.NoError(t, err)
		require.ElementsMatch(t, original, stopped)
		require.NoError(t, stopper.Confirm(t.Context()))
		err = execute(database.connect("superuser"), "SET lock_timeout = 1; SELECT setval('plain', 1)")
		require.Equal(t, pgerrcode.LockNotAvailable, postgres.GetSQLState(err))

		require.NoError(t, execute(database.connect("superuser"), "CHECKPOINT"))
		database.Crash(t)
		require.Error(t, stopper.Confirm(t.Context()))
		client := database.connect("superuser")
		for _, sequence := range original {
			err := execute(client, "SELECT nextval("+postgres.QuoteLiteral(sequence.Name.SQL())+")")
			require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err), sequence.Name)
		}
		require.NoError(t, execute(database.connectAgent(), "SELECT lagproof.force_decision(1, 'aborted')"))
		resumed, err := catalog.LoadSequences(t.Context(), client)
		require.NoError(t, err)
		require.Equal(t, original, resumed)
	})
}

func TestLockedSequencesRefuseSetvalOnceTheirLocksAreReleasedAfterACommit(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		// So many take two sessions.
		require.NoError(t, execute(database.connectAgent(), "CREATE PUBLICATION lagproof;"+strings.Replace(createManySequencesSQL, "250", "1500", 1)))
		original := database.loadSequences()
		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		stopper := database.newStopper()
		_, err := database.stopSequences(stopper)
		require.NoError(t, err)
		database.setState(fence.State{Mode: fence.ModeReplica, Epoch: 2, Attempt: 1, Phase: fence.PhaseCommitted})
		require.NoError(t, stopper.Narrow(t.Context()))
		for _, name := range []string{"s1", "s300", "s1500"} {
			err = execute(database.connect("superuser"), "SELECT setval('"+name+"', 1)")
			require.Equal(t, pgerrcode.NumericValueOutOfRange, postgres.GetSQLState(err), name)
		}
		require.Equal(t, original, database.loadSequences())
	})
}

func TestStoppedSequencesRefuseEverySessionUntilTheFenceReopens(t *testing.T) {
	runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("superuser")
		require.NoError(t, execute(agent, createSequencesSQL))
		require.NoError(t, execute(client,
			"SELECT nextval(name) FROM unnest('{plain,cached,descending,cycling}'::text[]) AS name"))
		listDefinitions := func(relation string) string {
			return pgtest.QueryValue[string](t, database.DSN(), fmt.Sprintf(listDefinitionsSQL, relation))
		}
		original, definitions := database.loadSequences(), listDefinitions("pg_sequence")
		_, err := database.stopSequences(database.newStopper())
		require.ErrorContains(t, err, "the fence is not closed for attempt 1")
		require.Equal(t, definitions, listDefinitions("pg_sequence"), "a delayed call has no effect on an open fence")

		require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
		version, err := catalog.ReadSchemaVersion(t.Context(), agent)
		require.NoError(t, err)
		stopped, err := database.stopSequences(database.newStopper())
		require.NoError(t, err)
		for _, sequence := range original {
			name := postgres.QuoteLiteral(sequence.Name.SQL())
			require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded,
				postgres.GetSQLState(execute(client, "SELECT nextval("+name+")")), name)
			err := execute(client, fmt.Sprintf("SELECT setval(%s, %d)", name, sequence.LastValue))
			require.Equal(t, pgerrcode.NumericValueOutOfRange, postgres.GetSQLState(err), name)
		}
		require.Equal(t, original, database.loadSequences())
		require.ElementsMatch(t, original, stopped)
		require.Equal(t, definitions, listDefinitions("lagproof.sequence_definition"))
		laterVersion, err := catalog.ReadSchemaVersion(t.Context(), agent)
		require.NoError(t, err)
		require.Equal(t, version, laterVersion)

		database.Restart(t)
		require.NoError(t, execute(database.connectAgent(), "SELECT lagproof.force_decision(1, 'aborted')"))
		require.Equal(t, definitions, listDefinitions("pg_sequence"))
		resumed, err := catalog.LoadSequences(t.Context(), database.connectAgent())
		require.NoError(t, err)
		require.Equal(t, original, resumed)
	})
}

func TestPreparedRollbackKeepsTheSequencesExhaustedAndTheirStates(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent := database.connectAgent()
		require.NoError(t, execute(agent, createSequencesSQL+"; SELECT nextval('public.plain')"))
		original := database.loadSequences()
		for range 2 {
			require.NoError(t, execute(agent, "SELECT lagproof.stop_sequences()"))
			require.Error(t, execute(agent, "SELECT setval('public.plain', 1)"))
			require.NoError(t, fence.WidenSequences(t.Context(), agent, testTimeout))
			for _, sequence := range original {
				err := execute(agent, "SELECT nextval("+postgres.QuoteLiteral(sequence.Name.SQL())+")")
				require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err), sequence.Name)
			}
		}
		require.NoError(t, fence.ResumeSequences(t.Context(), agent))
		require.Equal(t, original, database.loadSequences())
	})
}

func TestStagedSequencesStayExhaustedUntilTheyStartOnce(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("superuser")
		require.NoError(t, execute(agent, createSequencesSQL))
		require.NoError(t, execute(agent, "SELECT lagproof.stop_sequences()"))
		require.NoError(t, execute(agent, "CREATE SEQUENCE public.running"))
		expected := database.loadSequences()
		for index := range expected {
			expected[index].LastValue *= 10
			expected[index].IsCalled = index%2 == 0
		}
		require.NoError(t, pgx.BeginFunc(t.Context(), agent, func(transaction pgx.Tx) error {
			return fence.StageSequences(t.Context(), transaction, expected)
		}))
		require.Equal(t, expected, database.loadSequences())

		t.Log("neither the stage nor a replayed statement lets a client take a value")
		require.NoError(t, execute(agent, "BEGIN; SELECT lagproof.resume_sequences(); ROLLBACK"))
		for _, name := range []string{"plain", "cached", "unused", "descending", "cycling", "ticket_id_seq"} {
			err := execute(client, "SELECT nextval('"+name+"')")
			require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err), name)
		}

		t.Log("an open transaction does not delay the start, and its repetition reuses no value")
		require.NoError(t, execute(agent, "DROP SEQUENCE public.cycling"))
		expected = slices.DeleteFunc(expected, func(sequence catalog.Sequence) bool { return sequence.Name.Table == "cycling" })
		require.NoError(t, execute(client, "BEGIN; TABLE pg_sequences"))
		require.NoError(t, execute(agent, "BEGIN; SELECT lagproof.start_widened_sequences(); ROLLBACK"))
		loadValues := func() []catalog.Sequence {
			sequences, err := catalog.LoadSequences(t.Context(), agent)
			require.NoError(t, err)
			return sequences
		}
		require.Equal(t, expected, loadValues())
		require.NoError(t, execute(client, "SELECT nextval(name) FROM unnest('{plain,unused,descending}'::text[]) AS name"))
		expected = loadValues()
		require.NoError(t, execute(agent, "SELECT lagproof.start_widened_sequences()"))
		require.Equal(t, expected, database.loadSequences())
	})
}

func TestStagedCycleSequenceResumesWhenTheFenceOpens(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("superuser")
		require.NoError(t, execute(agent, "CREATE SEQUENCE public.cycling MAXVALUE 99 CYCLE"))
		require.NoError(t, execute(agent, "SELECT lagproof.stop_sequences()"))
		staged := database.loadSequences()
		staged[0].LastValue, staged[0].IsCalled = 98, true

		require.NoError(t, execute(client, "BEGIN; TABLE pg_sequences"))
		err := fence.WidenSequences(t.Context(), agent, time.Millisecond)
		require.Equal(t, pgerrcode.LockNotAvailable, postgres.GetSQLState(err))
		require.NoError(t, execute(client, "COMMIT"))

		require.NoError(t, pgx.BeginFunc(t.Context(), agent, func(transaction pgx.Tx) error {
			return fence.StageSequences(t.Context(), transaction, staged)
		}))
		err = execute(client, "SELECT nextval('cycling')")
		require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err))
		database.setPosition(0)
		database.setState(fence.State{Mode: fence.ModeOpen, Epoch: 2, Attempt: 1, Phase: fence.PhaseCommitted})
		require.Equal(t, []int{99, 1},
			pgtest.QueryValue[[]int](t, database.DSN(), "SELECT ARRAY[nextval('cycling'), nextval('cycling')]"))
	})
}

func TestReplicaStopsItsSequencesInBatchesUntilItIsUninstalled(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent, options := database.connectAgent(), fence.ReplicaStopOptions{LockTimeout: testTimeout}
		require.NoError(t, execute(agent, `CREATE PUBLICATION lagproof;
			DO $$ BEGIN FOR i IN 1..250 LOOP EXECUTE 'CREATE SEQUENCE public.s' || i; END LOOP; END $$`))
		definitionsSQL := fmt.Sprintf(listDefinitionsSQL, "pg_sequence")
		definitions := pgtest.QueryValue[string](t, database.DSN(), definitionsSQL)
		require.NoError(t, fence.StopReplicaSequences(t.Context(), agent, options))
		require.Equal(t, definitions, pgtest.QueryValue[string](t, database.DSN(), definitionsSQL))
		require.Equal(t, []int{50, 200}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY(SELECT count(*) FROM lagproof.stopped_sequence GROUP BY xmin::text ORDER BY 1)"))

		require.NoError(t, execute(agent, "DROP PUBLICATION lagproof; SELECT lagproof.release_sequences()"))
		require.NoError(t, fence.StopReplicaSequences(t.Context(), agent, options))
		require.Equal(t, 1000002, pgtest.QueryValue[int](t, database.DSN(), "SELECT nextval('s1')"))
	})
}

func TestReleasedSequenceWithoutASampleContinuesAfterItsOwnValue(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		require.NoError(t, execute(database.connectAgent(), `
			CREATE SEQUENCE public.used; SELECT setval('public.used', 5); CREATE SEQUENCE public.unused;
			CREATE SEQUENCE public.wrapped MAXVALUE 100 CYCLE; SELECT setval('public.wrapped', 10);
			CREATE TABLE public.slot (id int DEFAULT nextval('public.wrapped'));
			INSERT INTO public.slot SELECT id FROM generate_series(1, 100) AS id WHERE id NOT BETWEEN 16 AND 80;
			SELECT lagproof.stop_sequences(narrows_all => false); SELECT lagproof.release_sequences()`))
		require.Equal(t, []int{1000006, 1000002, 16}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY[nextval('used'), nextval('unused'), nextval('wrapped')]"))
	})
}

func TestExcludedTableKeepsItsSequenceOnAReplica(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("superuser")
		require.NoError(t, execute(agent, `CREATE PUBLICATION lagproof;
			CREATE TABLE public."Local cache" (id serial); CREATE TABLE public.invoice (id serial);
			INSERT INTO lagproof.excluded_table VALUES ('public."Local cache"'), ('public.absent')`))
		options := fence.ReplicaStopOptions{LockTimeout: testTimeout}
		require.NoError(t, fence.StopReplicaSequences(t.Context(), agent, options))
		require.NoError(t, execute(client, `INSERT INTO "Local cache" DEFAULT VALUES`))
		err := execute(client, "SELECT nextval('invoice_id_seq')")
		require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err))
	})
}

func TestPromotionKeepsTheSequencesStoppedAndWaitsForNoReader(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent, client := database.connectAgent(), database.connect("superuser")
		require.NoError(t, execute(agent, `SET lock_timeout = '10s';
			CREATE TABLE public.ticket (id serial); INSERT INTO public.ticket VALUES (40); CREATE SEQUENCE public.altered;
			CREATE SEQUENCE public.dumped MAXVALUE 999; SELECT setval('public.dumped', 999);
			SELECT lagproof.stop_sequences(narrows_all => false)`))
		require.NoError(t, execute(client, "SELECT setval('altered', 500)"))
		require.NoError(t, execute(database.connect("superuser"), "BEGIN; TABLE pg_sequences"))
		require.NoError(t, fence.WidenSequences(t.Context(), agent, testTimeout))
		require.NoError(t, pgx.BeginFunc(t.Context(), agent, func(transaction pgx.Tx) error {
			_, err := fence.AdvanceSequences(t.Context(), transaction, fence.SequenceHistory{}, 10)
			return err
		}))
		err := execute(client, "SELECT nextval('ticket_id_seq')")
		require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err))
		require.NoError(t, execute(agent, "SELECT lagproof.start_widened_sequences()"))
		require.Equal(t, []int{51, 12, 12}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY[nextval('ticket_id_seq'), nextval('altered'), nextval('dumped')]"))
	})
}

func TestStopReportsASequenceThatWasUsedAfterItWasRead(t *testing.T) {
	for name, setupSQL := range map[string]string{"narrowed": createSequencesSQL, "locked": createSequencesSQL + ";" + createManySequencesSQL} {
		t.Run(name, func(t *testing.T) {
			runOnEachVersion(t, fence.Options{IsPrimary: true}, func(t *testing.T, database fixture) {
				agent, client := database.connectAgent(), database.connect("superuser")
				require.NoError(t, execute(agent, "CREATE SEQUENCE public.first;"+setupSQL))
				require.NoError(t, database.applyTransition(newCloseTransition(testTimeout)))
				blocked, stopper := database.newStopper(), database.newStopper()
				require.NoError(t, execute(client, "BEGIN; SELECT nextval('first')"))
				_, err := database.stopSequencesWithin(blocked, 10*time.Millisecond)
				require.ErrorContains(t, err, "has used sequence public.first")
				blocked.Close()
				require.NoError(t, execute(client, "COMMIT"))
				stopped, err := database.stopSequences(stopper)
				require.NoError(t, err)
				require.Contains(t, stopped, catalog.Sequence{Name: change.TableName{Schema: "public", Table: "first"}, LastValue: 1, IsCalled: true})
			})
		})
	}
}

// BenchmarkStopSequences times the two directions for 100 sequences.
func BenchmarkStopSequences(b *testing.B) {
	client := startFencedDatabase(b)
	require.NoError(b, execute(
		client, "DO $$ BEGIN FOR i IN 1..100 LOOP EXECUTE 'CREATE SEQUENCE s' || i; END LOOP; END $$",
	))
	durations := map[string]time.Duration{}
	for b.Loop() {
		for _, function := range []string{"stop", "resume"} {
			startTime := time.Now()
			require.NoError(b, execute(client, "SELECT lagproof."+function+"_sequences()"))
			durations[function] += time.Since(startTime)
		}
	}
	for function, duration := range durations {
		b.ReportMetric(float64(duration.Microseconds())/float64(100*b.N), function+"-µs/sequence")
	}
}

func TestUnloggedSequenceRestartsAfterACrashOfTheNewPrimary(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		const takeValueSQL = "SELECT nextval('public.request')"
		require.NoError(t, execute(database.connectAgent(),
			"CREATE UNLOGGED SEQUENCE public.request START 3;"+takeValueSQL+"; SELECT lagproof.stop_sequences(narrows_all => false)"))
		require.NoError(t, fence.WidenSequences(t.Context(), database.connectAgent(), testTimeout))
		require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded,
			postgres.GetSQLState(execute(database.connectAgent(), takeValueSQL)))
		database.setPosition(0)
		database.setState(fence.State{Mode: fence.ModeOpen, Epoch: 2})
		require.Equal(t, 4, pgtest.QueryValue[int](t, database.DSN(), takeValueSQL))
		database.Crash(t)
		require.Equal(t, 3, pgtest.QueryValue[int](t, database.DSN(), takeValueSQL))
	})
}

func TestConstantAtTheEndOfItsRangeDoesNotExhaustASequence(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		require.NoError(t, execute(database.connectAgent(), `
			CREATE TABLE public.rising (id serial); INSERT INTO public.rising VALUES (100), (2147483647);
			CREATE TABLE public.falling (id int GENERATED BY DEFAULT AS IDENTITY (INCREMENT -1));
			INSERT INTO public.falling VALUES (-100), (-2147483648);
			CREATE TABLE public.dense (id smallserial); INSERT INTO public.dense SELECT generate_series(1, 32700);
			SELECT lagproof.stop_sequences(narrows_all => false); SELECT lagproof.release_sequences()`))
		require.Equal(t, []int{101, -101, 32701}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY[nextval('rising_id_seq'), nextval('falling_id_seq'), nextval('dense_id_seq')]"))
	})
}

func TestStagingRewindsNoSequenceOfAnExcludedTable(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent := database.connectAgent()
		require.NoError(t, execute(agent, `
			CREATE TABLE public.cache (ahead serial, behind serial); CREATE SEQUENCE public.running;
			INSERT INTO lagproof.excluded_table VALUES ('public.cache');
			SELECT setval('public.cache_ahead_seq', 100), setval('public.cache_behind_seq', 5), setval('public.running', 100)`))
		staged := database.loadSequences()
		for index := range staged {
			staged[index].LastValue = 10
		}
		require.NoError(t, pgx.BeginFunc(t.Context(), agent, func(transaction pgx.Tx) error {
			return fence.StageSequences(t.Context(), transaction, staged)
		}))
		require.Equal(t, []int{101, 11, 11}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY[nextval('cache_ahead_seq'), nextval('cache_behind_seq'), nextval('running')]"))
	})
}

func TestPromotionKeepsInterleavedSequencesOnTheirOwnValues(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent := database.connectAgent()
		require.NoError(t, execute(agent, `
			CREATE TABLE public.shipment (
				falling int GENERATED BY DEFAULT AS IDENTITY (INCREMENT -10), rising int GENERATED BY DEFAULT AS IDENTITY (INCREMENT 10));
			INSERT INTO public.shipment VALUES (DEFAULT, DEFAULT), (-5002, 5002)`))
		history := fence.SequenceHistory{}.AddSample(fence.SequenceSample{Time: time.Now(), Sequences: database.loadSequences()})
		require.NoError(t, pgx.BeginFunc(t.Context(), agent, func(transaction pgx.Tx) error {
			_, err := fence.AdvanceSequences(t.Context(), transaction, history, 2)
			return err
		}))
		require.Equal(t, []int{-5031, 5031}, pgtest.QueryValue[[]int](t, database.DSN(),
			"SELECT ARRAY[nextval('shipment_falling_seq'), nextval('shipment_rising_seq')]"))
	})
}
