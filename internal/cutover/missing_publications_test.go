package cutover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

func TestMissingPublicationHasABlockerWithARemedy(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	listBlockers := func() []string {
		status := Status{
			Fence:               fence.State{Mode: fence.ModeOpen, Epoch: 1},
			MissingPublications: pgtest.QueryValue[[]string](t, dsn, control.MissingPublicationsSQL),
		}
		return status.ListBlockers(config.Cutover{}, topology.State{Epoch: 1, PrimarySite: "a"}, "a")
	}
	require.Empty(t, listBlockers())
	pgtest.Exec(t, dsn, `DO $$ BEGIN CREATE PUBLICATION lagproof;
		FOR suffix IN 1..15 LOOP EXECUTE format('CREATE PUBLICATION lagproof_%s', suffix); END LOOP; END $$`)
	require.Empty(t, listBlockers())

	pgtest.Exec(t, dsn, "DROP PUBLICATION lagproof_9")
	blockers := listBlockers()
	require.Len(t, blockers, 1)
	require.Contains(t, blockers[0], "run CREATE PUBLICATION lagproof_9")
}
