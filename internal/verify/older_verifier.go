package verify

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/verify/verdict"
)

// pollMatches reads the matches of a deviated replica from the primary's Status until ctx ends. A verifier of release
// fe3df62 or earlier calls finishResyncEndpoint only in a resync, so it would never end a deviation.
func (s *Service) pollMatches(ctx context.Context) {
	for host.Sleep(ctx, emptyBatchInterval) == nil {
		if err := s.fetchMatch(ctx); err != nil {
			s.env.Logger.Debug("cannot read this copy's last match from the primary", "error", err)
		}
	}
}

func (s *Service) fetchMatch(ctx context.Context) error {
	if s.replica.GetStatus().State != control.StateStreaming || !s.primaryContact.isConnected(time.Now()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*emptyBatchInterval)
	defer cancel()
	row, err := control.ReadPosition(ctx, s.hasher.GetQuerier())
	if err != nil || !row.HasDeviated {
		return err
	}
	state, _ := s.env.Topology.Get()
	primary, _ := s.env.Config.FindAgent(s.env.Node.Shard, state.PrimarySite)
	status, err := StatusEndpoint.Call(ctx, s.env.Client, primary, rpc.Empty{})
	for _, compared := range status.Copies {
		if compared.Site == s.env.Node.Site && compared.Verdict == verdict.Match {
			return s.replica.FinishResync(ctx, compared.Position)
		}
	}
	return err
}
