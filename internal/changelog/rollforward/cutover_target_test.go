package rollforward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestCutoverIsNotRepeatedWithADeviationOrAnUnknownSequenceValue(t *testing.T) {
	t.Parallel()
	connection := pgtest.Connect(t, pgtest.Start(t).DSN())
	require.NoError(t, control.Install(t.Context(), connection, control.StateCopying))
	require.NoError(t, fence.Install(t.Context(), connection, fence.Options{}))
	checkReplica := func(sql string, hasSequenceSample bool) error {
		transaction, err := connection.Begin(t.Context())
		require.NoError(t, err)
		defer func() { require.NoError(t, transaction.Rollback(t.Context())) }()
		_, err = transaction.Exec(t.Context(),
			sql+"; UPDATE lagproof.position SET state = 'streaming'; SELECT lagproof.stop_sequences()")
		require.NoError(t, err)
		return requireCompleteReplica(t.Context(), transaction, hasSequenceSample)
	}
	require.NoError(t, checkReplica("CREATE TABLE public.item (id serial, rank int GENERATED ALWAYS AS IDENTITY)", false))
	require.NoError(t, checkReplica("CREATE SEQUENCE public.number", true))
	require.ErrorContains(t, checkReplica("CREATE SEQUENCE public.number", false), "feeds no integer column")
	require.ErrorContains(t, checkReplica("INSERT INTO lagproof.deviation VALUES ('public', 'item', 1, 1)", true),
		"lagproof.deviation")
}
