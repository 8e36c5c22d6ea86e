package cutover

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/topology"
)

func TestSwitchThatEndsAfterARollbackIsUndone(t *testing.T) {
	newState := func(attempt uint64, primarySite, pausedSite string) topology.State {
		return topology.State{
			PrimarySite: primarySite, Cutover: topology.Cutover{Attempt: attempt},
			PendingHooks: topology.PendingHooks{Attempt: attempt, PausedSite: pausedSite},
		}
	}
	cutover, rollback := newState(1, "cloud", "onprem"), newState(2, "onprem", "cloud")

	latest := rollback
	recordHookResult(&latest, cutover, "suspended", true, nil)
	recordHookResult(&latest, rollback, "driver", true, nil)
	require.Equal(t, 1, latest.PendingHooks.StaleSwitchCount, "the rollback's switch may have been the earlier one")
	recordHookResult(&latest, latest, "driver", true, nil)
	require.Zero(t, latest.PendingHooks)

	recordHookResult(&latest, cutover, "suspended", true, errors.New("killed at its timeout"))
	require.Equal(t, topology.PendingHooks{Attempt: 2, PausedSite: "onprem", Node: "suspended", StaleSwitchCount: 1}, latest.PendingHooks)
}
