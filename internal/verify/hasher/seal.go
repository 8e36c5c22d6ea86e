package hasher

import (
	"context"
	"fmt"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify/digest"
)

// SealEndpoint returns the current digests of a replica that has stopped at a position, where the log need not have a
// marker. Unlike an earlier checkpoint at that position, they include every later local write and scrub finding.
const SealEndpoint rpc.Endpoint[change.Position, digest.Checkpoint] = "/hasher/seal"

func (s *Service) sealPosition(ctx context.Context, position change.Position) (digest.Checkpoint, error) {
	// A new index learns its position only from an update of this row.
	_, err := s.pool.Exec(ctx, `
		UPDATE lagproof.position SET previous_position = applied_position
		WHERE state = 'streaming' AND applied_position = $1`, position)
	if err != nil {
		return digest.Checkpoint{}, fmt.Errorf("rewrite lagproof.position at position %d: %w", position, err)
	}
	if _, err := s.WaitForIndex(ctx); err != nil {
		return digest.Checkpoint{}, fmt.Errorf("wait for the digest index: %w", err)
	}
	barrier := s.registerBarrier(&Barrier{needsSummary: true})
	if err := barrier.emitAndWait(ctx); err != nil {
		return digest.Checkpoint{}, fmt.Errorf("wait for the digests at position %d: %w", position, err)
	}
	if summary := barrier.summary; summary.IsComplete && summary.Position != position {
		return digest.Checkpoint{}, fmt.Errorf("the digests are of position %d; expected %d", summary.Position, position)
	}
	return barrier.summary, nil
}
