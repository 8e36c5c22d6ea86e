package backfill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
)

func newTestTable(settings config.Copy) *tableLoad {
	return &tableLoad{lane: &lane{readWindow: newWindow(settings, 0)}}
}

func TestSlowCatchUpReadsShrinkNoOtherWindowAndLetTheDonorSupplyTheRest(t *testing.T) {
	settings, env := config.NewDefault().Copy, &host.Environment{Node: config.Node{Site: "slow"}}
	r := &round{
		Copier: &Copier{env: env, relay: newRelayClient(env, nil, 1)}, transferState: newTransferState(settings, &transferState{}),
	}
	initialSize, table := r.proposalWindow.size, newTestTable(settings)
	// fillCatchUpWindow returns chunks whose first message took preparation.
	fillCatchUpWindow := func(preparation time.Duration) (chunks []*chunk) {
		for r.chooseProposalWindow(table.lane) == &r.catchUpWindow {
			next := &chunk{table: table, startTime: time.Now().Add(-preparation), headerTime: time.Now()}
			next.response.header = &readHeader{}
			next.ProposerSite, next.RelaySite, next.IsCatchUp, next.ExpectedBytes = "slow", "fast", true, minChunkSize
			r.changeTransferUsage(next, 1)
			chunks = append(chunks, next)
		}
		return chunks
	}
	r.isBehind = true
	chunks := fillCatchUpWindow(2 * baseTargetLatency)
	require.Nil(t, r.chooseProposalWindow(table.lane), "the donor is not read before a catch-up read has been slow")
	for _, next := range chunks {
		r.recordTransfer(next, time.Now(), nil)
		r.changeTransferUsage(next, -1)
	}
	require.Greater(t, r.catchUpWindow.size, initialSize)
	require.Greater(t, r.transferWindow.size, initialSize)
	require.Equal(t, initialSize, r.proposalWindow.size)
	fillCatchUpWindow(0)
	require.Same(t, &r.proposalWindow, r.chooseProposalWindow(table.lane))
}

func TestDonorsDelayShrinksOnlyTheWindowOfALaneWhoseRowsAreSlow(t *testing.T) {
	const delay = 4 * baseTargetLatency
	for _, header := range []readHeader{{WaitDuration: delay}, {RowsDuration: delay}} {
		settings, env := config.NewDefault().Copy, &host.Environment{Node: config.Node{Site: "target"}}
		r := &round{
			Copier: &Copier{env: env, relay: newRelayClient(env, nil, 1)}, transferState: newTransferState(settings, &transferState{}),
		}
		initialSize := r.proposalWindow.size
		next := &chunk{table: newTestTable(settings), startTime: time.Now().Add(-delay), response: response{header: &header}}
		next.ProposerSite, next.RelaySite, next.ExpectedBytes = "target", "target", initialSize
		r.changeTransferUsage(next, 1)
		r.recordTransfer(next, next.startTime.Add(delay+baseTargetLatency/2), nil)
		require.Greater(t, r.proposalWindow.size, initialSize)
		require.Greater(t, r.transferWindow.size, initialSize)
		require.Equal(t, header.RowsDuration > 0, next.table.lane.readWindow.size < initialSize)
	}
}
