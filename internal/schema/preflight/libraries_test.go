package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestLibraryThatPreventsSharedConnectionsIsNamed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	pgtest.Exec(t, server.DSN(), "CREATE EXTENSION dblink; CREATE EXTENSION isn; CREATE EXTENSION hstore")
	facts := inspectDatabase(t, server.DSN(), preflight.Options{}).Facts
	require.Empty(t, preflight.CheckLibraries(facts, config.Gateway{PoolMode: config.PoolModeSession}))
	findings := preflight.CheckLibraries(facts, config.Gateway{
		PoolMode: config.PoolModeTransaction, StatelessLibraries: []string{"isn"},
	})
	require.Equal(t, []string{"library dblink"}, listObjects(findings, preflight.SeverityWarning))
}
