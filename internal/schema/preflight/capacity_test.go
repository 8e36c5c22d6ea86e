package preflight_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

func TestSlotsAreCountedForAllShardsOfAServer(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, pgtest.WithSetting("max_replication_slots", "3"),
		pgtest.WithSetting("max_wal_senders", "3"))
	var copies []preflight.Copy
	for _, shard := range []string{"first", "second"} {
		copies = append(copies, preflight.Copy{
			Shard: shard, Facts: inspectDatabase(t, server.CreateDatabase(t), preflight.Options{}).Facts,
		})
	}
	expectedObjects := []string{"max_replication_slots", "max_wal_senders"}
	findings := preflight.CheckCapacity(copies[:1], config.NewDefault())[0]
	require.Empty(t, listObjects(findings, preflight.SeverityError))
	require.Equal(t, expectedObjects, listObjects(findings, preflight.SeverityWarning), "too few for parallel decoding")
	for _, findings := range preflight.CheckCapacity(copies, config.NewDefault()) {
		require.Equal(t, expectedObjects, listObjects(findings, preflight.SeverityError))
	}
}

func TestTargetNeedsAConnectionForEachClientUnlessTransactionsShareThem(t *testing.T) {
	t.Parallel()
	source, options := startSafeServer(t)
	target := pgtest.Start(t, pgtest.WithSetting("max_connections", "53"))
	for range 20 {
		pgtest.Connect(t, source.DSN())
	}
	configuration := config.NewDefault()
	configuration.Nodes = []config.Node{{Name: "gateway", Roles: []config.Role{config.RoleGateway}}}
	checkCapacity := func() [][]preflight.Finding {
		return preflight.CheckCapacity([]preflight.Copy{
			{IsPrimary: true, Facts: inspectDatabase(t, source.DSN(), options).Facts},
			{Facts: inspectDatabase(t, target.DSN(), preflight.Options{}).Facts},
		}, configuration)
	}
	findings := checkCapacity()
	require.Empty(t, findings[0])
	require.Equal(t, []string{"max_connections"}, listObjects(findings[1], preflight.SeverityError))
	require.Regexp(t, "allows 50 connections.* 20 for clients.*gateway.pool_mode", fmt.Sprint(findings[1]))

	configuration.Gateway.PoolMode, configuration.Gateway.PoolSize = config.PoolModeTransaction, 4
	pgtest.Exec(t, source.DSN(), "ALTER DATABASE postgres CONNECTION LIMIT 30")
	findings = checkCapacity()
	require.Equal(t, []string{"the database's CONNECTION LIMIT"}, listObjects(findings[0], preflight.SeverityError))
	require.Empty(t, findings[1])
}
