package hasher

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest"
	"lagproof.dev/lagproof/internal/verify/digestindex"
)

// SealEndpoint returns the checkpoint of a replica that has stopped at a position, where the log need not have a
// marker.
const SealEndpoint rpc.Endpoint[change.Position, digest.Checkpoint] = "/hasher/seal" + rpc.DigestScoped

func (s *Service) sealPosition(ctx context.Context, position change.Position) (digest.Checkpoint, error) {
	_, err := s.pool.Exec(
		ctx, "UPDATE lagproof.position SET is_checkpoint = true, previous_position = position WHERE position = $1",
		position,
	)
	if err != nil {
		return digest.Checkpoint{}, fmt.Errorf("mark position %d as a checkpoint: %w", position, err)
	}
	checkpoints, err := s.ListCheckpoints(ctx, position-1, 1)
	if err != nil {
		return digest.Checkpoint{}, fmt.Errorf("wait for the checkpoint at position %d: %w", position, err)
	}
	if checkpoints[0].Position != position {
		return digest.Checkpoint{}, fmt.Errorf("position %d: %w", position, digestindex.ErrCheckpointUnavailable)
	}
	return checkpoints[0], nil
}
