package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/test/harness"
)

// Three sessions always have a write transaction open that outlasts the maximum pause.
func TestRehearsalAndCutoverSucceedBesideLongTransactions(t *testing.T) {
	t.Parallel()
	fixture := startCutoverFixture(t)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers errgroup.Group
	for index := range 3 {
		connection := pgtest.Connect(t, fixture.GetGatewayDSN(0))
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = connection.Exec(t.Context(), "SELECT pg_current_xact_id(), pg_sleep(2.5 + $1::int * 0.7)", index)
			}
			return err
		})
	}

	rehearsal := fixture.MustRun("cutover", "--to", "cloud-a", "--rehearse", "--timeout", harness.Timeout.String())
	require.Regexp(t, `Site onprem is still the primary.\nWrites were paused for .*: hold \d+ ms, close`, rehearsal.Stdout)
	require.Contains(t, fixture.ReadLog("onprem-0"), `"phase":"voted"`)
	fixture.waitUntilWritable()
	require.Equal(t, "onprem", fixture.source)

	fixture.MustRun("cutover", "--to", "cloud-a", "--timeout", harness.Timeout.String())
	fixture.Run("cutover", "--to", "cloud-a", "--rehearse").RequireExit(t, harness.ExitRefused)
	stopWriters()
	require.NoError(t, writers.Wait())
	require.Empty(t, fixture.stopAndVerify())
}
