package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

func TestRemedyFitsTheCase(t *testing.T) {
	loseReplica := func(f *fixture) { f.nodes["cloud-a-0"].Agent = nil }
	for expectedRemedy, modify := range map[string]func(*fixture){
		"lagproof region remove":         loseReplica,
		"restore the node or its link\n": func(f *fixture) { loseReplica(f); f.hasQuorum = false },
		"restore your link to the node": func(f *fixture) {
			loseReplica(f)
			f.getVerifier().Copies[1].IsConnected = true
		},
		"between the two sites": func(f *fixture) { f.getVerifier().Copies[1].IsUnreachable = true },
		"only you can choose":   func(f *fixture) { f.getVerifier().Copies[0].Verdict = verdict.Mismatch },
		"the resync has an open mismatch": func(f *fixture) {
			f.getReplica().Replica.State = control.StateResyncRequired
			f.getVerifier().Copies[1].Verdict, f.getVerifier().Copies[1].OpenMismatchCount = verdict.Pending, 1
		},
		"correct the error": func(f *fixture) {
			f.getReplica().Replica.State, f.getReplica().Replica.LastError = control.StateCopying, "permission denied"
		},
	} {
		f := newFixture(t, 1)
		modify(f)
		blockers := strings.Join(f.summarize().Blockers, "\n") + "\n"
		require.Contains(t, blockers, expectedRemedy)
		require.Equal(t, strings.Contains(expectedRemedy, "region remove"),
			strings.Contains(blockers, "region remove"), blockers)
	}
}
