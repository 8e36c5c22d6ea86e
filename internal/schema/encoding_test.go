package schema_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

func TestUpgradeAddsTheEncodingTriggerAndKeepsTheUncheckedRowsAsACondition(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE product (name text)", func(_ testing.TB, config *pgserver.Config) {
		config.InitdbArguments = []string{"--encoding=EUC_JP", "--locale=C"}
	})
	m.transferSchema(t)
	listConditions := func() (names []string) {
		reader, err := observable.NewReader(m.target.GetDatabase(), pgtest.Connect(t, m.targetServer.DSN()), nil)
		require.NoError(t, err)
		defer reader.Close()
		profile, err := reader.ReadProfile(t.Context(), func(string) bool { return false })
		require.NoError(t, err)
		for _, condition := range observable.ListPrimaryConditions(profile) {
			names = append(names, condition.Name)
		}
		return names
	}
	require.Empty(t, listConditions())

	dsn := m.targetServer.DSN()
	pgtest.Exec(t, dsn, `SET lagproof.agent = on; DROP FUNCTION lagproof.enforce_encoding CASCADE;
		DROP TABLE lagproof.other_encoding; DELETE FROM lagproof.migration WHERE name = '0003_encoding';`+outdateSQL)
	waitForUpgrade(t, m.target)
	require.Equal(t, []string{"encoding:EUC_JP"}, listConditions())
	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseRunning })
	hosttest.Start(t, m.targetService.Run)
	const countSQL = "SELECT count(*) FROM pg_trigger WHERE tgname = 'lagproof_encoding' AND tgrelid = 'product'::regclass"
	for deadline := time.Now().Add(time.Minute); pgtest.QueryValue[int](t, dsn, countSQL) == 0; {
		require.True(t, time.Now().Before(deadline), "table product has no trigger lagproof_encoding")
		time.Sleep(10 * time.Millisecond)
	}
}

func TestUninstallRemovesTheEncodingTrigger(t *testing.T) {
	t.Parallel()
	m := newMigration(t, "CREATE TABLE product (name text)", func(_ testing.TB, config *pgserver.Config) {
		config.InitdbArguments = []string{"--encoding=WIN1252", "--locale=C"}
	})
	expectedDump := dumpSchema(t, m.sourceServer)
	callEndpoint(t, m.source, install.Endpoint)
	require.Contains(t, dumpSchema(t, m.sourceServer), "lagproof_encoding AFTER INSERT OR UPDATE ON public.product")
	m.UpdateTopology(func(state *topology.State) { state.Phase = topology.PhaseStopped })
	callEndpoint(t, m.source, uninstall.Endpoint)
	require.Equal(t, expectedDump, dumpSchema(t, m.sourceServer))
}
