package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
)

func TestBeginResyncInvalidatesReadsDespiteAnOpenReader(t *testing.T) {
	t.Parallel()
	ctx, dsn := t.Context(), pgtest.Start(t).DSN()
	agent := pgtest.Connect(t, dsn)
	var reader control.ResyncCountReader
	requireCount := func(expected int64) {
		t.Helper()
		count, err := reader.ReadCount(ctx, agent)
		require.NoError(t, err)
		require.Equal(t, expected, count)
	}
	requireCount(0)
	require.NoError(t, control.Install(ctx, agent, control.StateCopying))
	require.NoError(t, fence.Install(ctx, agent, fence.Options{}))
	pgtest.Exec(t, dsn, "UPDATE lagproof.position SET state = 'streaming', position = 0")
	requireCount(0)

	_, err := pgtest.Connect(t, dsn).Exec(ctx, "BEGIN; TABLE pg_sequences; TABLE lagproof.resync_count")
	require.NoError(t, err)
	require.NoError(t, beginResync(ctx, agent))
	requireCount(1)
}
