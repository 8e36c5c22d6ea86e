package verify

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

// historyEndpoint streams the pages of ledger.ExportHistory, once the agent's verifier has stopped.
const historyEndpoint rpc.StreamEndpoint[rpc.Empty] = "/verify/history"

func (s *Service) exportHistory(_ context.Context, _ rpc.Empty, send func([]byte) error) error {
	if !s.idleMutex.TryRLock() {
		return rpc.Errorf(rpc.CodeUnavailable, "the verifier of site %s has not stopped", s.env.Node.Site)
	}
	s.exports.Add(1)
	defer s.exports.Done()
	// Every copy matched at the final position, but the verifier may have stopped before it recorded that.
	err := s.closeEarlierDifferences()
	s.idleMutex.RUnlock()
	if err != nil {
		return err
	}
	return s.ledger.ExportHistory(func(page []ledger.HistoryEntry) error { return sendMessage(send, page) })
}

// closeEarlierDifferences closes the differences of earlier epochs and of removed sites.
func (s *Service) closeEarlierDifferences() error {
	state, _ := s.env.Topology.Get()
	start, _ := state.FindEpochStart(state.Epoch)
	comparison := ledger.Comparison{
		Epoch: state.Epoch, PrimarySite: s.env.Node.Site, ReplicaCount: len(state.Sites) - 1,
		Position: start.GetStartPosition(s.env.Node.Shard),
	}
	return s.ledger.CloseOtherDifferences(comparison, state.Sites)
}

// importHistory copies what the replica's agent found while its copy was the primary.
func (c *replicaComparer) importHistory(ctx context.Context) error {
	verifier, history := c.verifier, c.verifier.service.ledger
	if epoch, err := history.GetImportEpoch(c.agent.Site); err != nil || max(epoch, 1) >= verifier.state.Epoch {
		return err
	}
	err := historyEndpoint.Receive(ctx, verifier.env.Client, c.agent, rpc.Empty{}, func(message []byte) error {
		var page []ledger.HistoryEntry
		if err := codec.Unmarshal(message, &page); err != nil {
			return err
		}
		return history.ImportHistory(page)
	})
	if err != nil {
		return err
	}
	return history.SaveImportEpoch(c.agent.Site, verifier.state.Epoch)
}

func (v *Verifier) newComparison(position change.Position) ledger.Comparison {
	return ledger.Comparison{
		Epoch: v.state.Epoch, PrimarySite: v.state.PrimarySite, ReplicaCount: len(v.state.Sites) - 1,
		Position: position, Refusals: v.GetRefusals(),
		PreserveRows: func(keysByTable map[change.TableName][]change.Tuple) error {
			ctx, cancel := context.WithTimeout(v.ctx, markerTimeout)
			defer cancel()
			return control.PreserveRows(ctx, v.service.markerPool, keysByTable)
		},
	}
}

// MarkUnexplained is ledger.Ledger.MarkUnexplained for the replica at site.
func (v *Verifier) MarkUnexplained(site string, rows []ledger.DivergedRow) error {
	comparison := v.newComparison(0)
	comparison.Site = site
	return v.service.ledger.MarkUnexplained(comparison, rows)
}
