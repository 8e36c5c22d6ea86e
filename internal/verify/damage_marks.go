package verify

import (
	"context"
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// clearDamageEndpoint calls digestindex.Index.ClearDamage on a replica that matched the primary at the position.
const clearDamageEndpoint rpc.Endpoint[replicaRequest, rpc.Empty] = "/verify/clear-damage"

// replicaClearInterval paces clearDamageEndpoint.
const replicaClearInterval = 2 * time.Second

// clearPrimaryDamage clears the primary's damage marks at each checkpoint at which every copy matches.
func (v *Verifier) clearPrimaryDamage(ctx context.Context) error {
	for request := (replicaRequest{Epoch: v.state.Epoch}); ; {
		current, err := v.progress.WaitUntil(ctx, func(current progress) bool {
			return current.lastMatch.Position > request.Position
		})
		if request.Position = current.lastMatch.Position; err == nil {
			_, err = v.service.clearDamage(ctx, request)
		}
		if err != nil {
			return err
		}
	}
}

func (c *replicaComparer) clearReplicaDamage(ctx context.Context) error {
	for request := (replicaRequest{Epoch: c.verifier.state.Epoch}); host.Sleep(ctx, replicaClearInterval) == nil; {
		current, err := c.verifier.progress.WaitUntil(ctx, func(current progress) bool {
			return current.lastMatch.Position > request.Position
		})
		if request.Position = current.lastMatch.Position; err == nil {
			_, err = clearDamageEndpoint.Call(ctx, c.verifier.env.Client, c.agent, request)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// clearDamage leaves the work to a later match if the checkpoint or a table is gone.
func (s *Service) clearDamage(ctx context.Context, request replicaRequest) (rpc.Empty, error) {
	index, err := s.hasher.WaitForIndex(ctx)
	if err = errors.Join(err, s.checkEpoch(request.Epoch)); err == nil {
		err = index.ClearDamage(request.Position)
	}
	if errors.Is(err, digestindex.ErrCheckpointUnavailable) || errors.Is(err, digestindex.ErrTableDropped) {
		err = nil
	}
	return rpc.Empty{}, err
}
