package verify

import (
	"context"
	"path/filepath"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/walscan"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// Each replica keeps a horizon of the primary that it has passed. After a gap in the log, that identifies the rows that
// the gap wrote, even if the primary has lost both its WAL and its digest index.

const (
	// HorizonEndpoint returns the last horizon that the replica has passed, or the zero value.
	HorizonEndpoint     rpc.Endpoint[rpc.Empty, LogHorizon] = "/verify/horizon"
	saveHorizonEndpoint rpc.Endpoint[LogHorizon, rpc.Empty] = "/verify/save-horizon"

	horizonInterval      = time.Second
	horizonFormatVersion = 1
)

// LogHorizon bounds the transactions of the primary of Epoch that follow Position.
type LogHorizon struct {
	Epoch    uint64          `json:"epoch"`
	Position change.Position `json:"position"`
	Horizon  walscan.Horizon `json:"horizon"`
	// Generation is that of Position.
	Generation uint64 `json:"generation,omitempty"`
}

// sendHorizon gives the replica the current horizon, once it has passed that without a gap.
func (c *replicaComparer) sendHorizon(ctx context.Context) error {
	verifier := c.verifier
	index, err := verifier.service.hasher.WaitForIndex(ctx)
	if err != nil {
		return err
	}
	// A horizon also holds at every later cursor.
	horizon, cursor := index.GetHorizon(), index.GetCursor()
	if horizon.OldestXID == 0 || cursor.Feed != digestindex.FeedLog || cursor.Epoch != verifier.state.Epoch {
		return host.Sleep(ctx, horizonInterval)
	}
	_, err = verifier.progress.WaitUntil(ctx, func(current progress) bool {
		checkpoint := current.copies[c.agent.Site].checkpoint
		return checkpoint.IsConsistent && checkpoint.Position >= cursor.Position
	})
	if err == nil {
		_, err = saveHorizonEndpoint.Call(ctx, verifier.env.Client, c.agent, LogHorizon{
			Epoch: cursor.Epoch, Position: cursor.Position, Horizon: horizon, Generation: cursor.Generation,
		})
	}
	if err != nil {
		return err
	}
	return host.Sleep(ctx, horizonInterval)
}

func (s *Service) getHorizonPath() (string, error) {
	directory, err := s.env.CreateDirectory("verify")
	return filepath.Join(directory, "horizon"), err
}

func (s *Service) saveHorizon(_ context.Context, horizon LogHorizon) (rpc.Empty, error) {
	path, err := s.getHorizonPath()
	if err != nil {
		return rpc.Empty{}, err
	}
	return rpc.Empty{}, statefile.Save(path, horizonFormatVersion, horizon)
}

// loadHorizon takes a corrupt file for an absent one, because the next saveHorizon replaces it.
func (s *Service) loadHorizon(context.Context, rpc.Empty) (horizon LogHorizon, err error) {
	path, err := s.getHorizonPath()
	if err != nil {
		return horizon, err
	}
	if _, err := statefile.Load(path, horizonFormatVersion, &horizon); err != nil {
		s.env.Logger.Warn("cannot read the primary's horizon", "error", err)
		return LogHorizon{}, nil
	}
	return horizon, nil
}
