package fence_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestDirectChangesOfStoppedSequencesKeepThemStoppedAndTheirDefinitions(t *testing.T) {
	const createSQL = `CREATE SCHEMA %s; SET LOCAL search_path = %[1]s;
		CREATE SEQUENCE widened AS int; CREATE SEQUENCE descending AS int INCREMENT -1; CREATE SEQUENCE assigned;
		CREATE SEQUENCE cycling MAXVALUE 99 CYCLE; CREATE SEQUENCE made_cycling MAXVALUE 99`
	const alterSQL = `SET LOCAL search_path = %[1]s; ALTER SEQUENCE widened AS bigint; ALTER SEQUENCE descending AS bigint;
		ALTER SEQUENCE cycling MAXVALUE 999; ALTER SEQUENCE made_cycling CYCLE`
	const definitionsSQL = `
		SELECT string_agg((relname, seqtypid, seqstart, seqmin, seqmax, seqcycle)::text, ' ' ORDER BY relname)
		FROM %s JOIN pg_class ON oid = seqrelid WHERE relnamespace = $1::text::regnamespace`
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent := database.connectAgent()
		listDefinitions := func(relation, schema string) string {
			return pgtest.QueryValue[string](t, database.DSN(), fmt.Sprintf(definitionsSQL, relation), schema)
		}
		require.NoError(t, execute(agent, fmt.Sprintf("CREATE PUBLICATION lagproof;"+createSQL+";"+alterSQL, "expected")))
		expected := listDefinitions("pg_sequence", "expected")
		for _, refusesSetval := range []bool{false, true} {
			schema := fmt.Sprint("narrowed_", refusesSetval)
			options := fence.ReplicaStopOptions{LockTimeout: testTimeout, RefusesSetval: refusesSetval}
			require.NoError(t, execute(agent, fmt.Sprintf(createSQL, schema)))
			require.NoError(t, fence.StopReplicaSequences(t.Context(), agent, options))
			require.NoError(t, execute(agent, fmt.Sprintf(alterSQL, schema)))
			require.Equal(t, refusesSetval, execute(agent, "SELECT setval('"+schema+".assigned', 10)") != nil)
			require.Equal(t, expected, listDefinitions("lagproof.sequence_definition", schema))

			require.NoError(t, fence.StopReplicaSequences(t.Context(), agent, options))
			for _, name := range []string{"widened", "descending", "assigned", "cycling", "made_cycling"} {
				err := execute(agent, "SELECT nextval('"+schema+"."+name+"')")
				require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err), name)
			}
			require.NoError(t, fence.ResumeSequences(t.Context(), agent))
			require.Equal(t, expected, listDefinitions("pg_sequence", schema))
			require.Equal(t, 1, pgtest.QueryValue[int](t, database.DSN(), "SELECT nextval('"+schema+".assigned')"))
		}
	})
}

func TestManualNoCycleIsKeptAfterResumingTheSequences(t *testing.T) {
	runOnEachVersion(t, fence.Options{}, func(t *testing.T, database fixture) {
		agent, options := database.connectAgent(), fence.ReplicaStopOptions{LockTimeout: testTimeout}
		require.NoError(t, execute(agent, "CREATE PUBLICATION lagproof; CREATE SEQUENCE public.number MAXVALUE 99 CYCLE"))
		require.NoError(t, fence.StopReplicaSequences(t.Context(), agent, options))
		require.NoError(t, execute(agent, "SELECT lagproof.resume_sequences(); ALTER SEQUENCE public.number NO CYCLE"))
		require.NoError(t, fence.StopReplicaSequences(t.Context(), agent, options))
		err := execute(agent, "SELECT nextval('public.number')")
		require.Equal(t, pgerrcode.SequenceGeneratorLimitExceeded, postgres.GetSQLState(err))
		require.NoError(t, fence.ResumeSequences(t.Context(), agent))
		require.Equal(t, "(1,99,f)", pgtest.QueryValue[string](t, database.DSN(),
			"SELECT (seqmin, seqmax, seqcycle)::text FROM pg_sequence WHERE seqrelid = 'public.number'::regclass"))
	})
}
