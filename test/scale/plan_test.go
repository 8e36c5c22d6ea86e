package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryPlanUsesEachOfItsDatabaseHosts(t *testing.T) {
	paths, err := filepath.Glob("*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		p, err := loadPlan(path, "")
		require.NoError(t, err)
		serverCounts := countServersByHost(p)
		for _, hosts := range p.DatabaseHosts {
			for _, hostName := range hosts {
				require.Positive(t, serverCounts[hostName], "%s of %s", hostName, path)
			}
		}
	}
}

func TestFirstAndLastHostOfTheScenarioHaveOneShard(t *testing.T) {
	p, err := loadPlan("scenario.yaml", "")
	require.NoError(t, err)
	require.Len(t, p.config.Nodes, 402)
	counts := countServersByHost(p)
	require.Equal(t, []int{1, 3, 3, 1}, []int{counts["source0"], counts["source1"], counts["source21"], counts["source22"]})
}

func countServersByHost(p *plan) map[string]int {
	counts := map[string]int{}
	for _, database := range p.copies {
		for _, server := range database.servers {
			counts[server.Config().Host]++
		}
	}
	return counts
}
