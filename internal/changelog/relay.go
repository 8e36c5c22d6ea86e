package changelog

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/protocol"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// The relay is the agent of one replica that serves its read-ahead buffer to the other replicas, so that the log
// leaves the primary's site once. It decides nothing: after any error a replica asks the stores.
const (
	relayFollowEndpoint rpc.StreamEndpoint[relayFollowRequest] = "/log/relay/follow"
	// relayReportEndpoint renews the caller's readerLease and returns the range that the relay holds.
	relayReportEndpoint rpc.Endpoint[relayReport, segment.Range] = "/log/relay/report"
)

type relayFollowRequest struct {
	// Epoch is that of the caller's topology.
	Epoch uint64 `json:"epoch"`
	// After is the end of the last block that the caller received, from any sender.
	After    segment.Point    `json:"after"`
	Previews preview.Holdings `json:"previews"`
}

type relayReport struct {
	Epoch    uint64          `json:"epoch"`
	Site     string          `json:"site"`
	Position change.Position `json:"position"`
}

// registerRelay serves the buffer of FollowAndRetain to the other replicas.
func (c *Client) registerRelay() {
	relayFollowEndpoint.HandleStriped(c.env.Server, c.handleRelayFollow)
	relayReportEndpoint.Handle(c.env.Server, func(_ context.Context, report relayReport) (segment.Range, error) {
		buffer := c.findBuffer(report.Epoch)
		if buffer == nil {
			return segment.Range{}, nil
		}
		buffer.renewLease(report.Site, report.Position)
		return buffer.getStatus().storedRange, nil
	})
}

func (c *Client) findBuffer(epoch uint64) *blockBuffer {
	if current := c.readAhead.Load(); current != nil && current.epoch == epoch {
		return current.buffer
	}
	return nil
}

// handleRelayFollow serves only a caller whose last transaction is in the buffer. Two replicas can hold different
// histories of one generation if the primary's site has returned to an earlier state.
func (c *Client) handleRelayFollow(ctx context.Context, request relayFollowRequest, send func([]byte) error) error {
	after, buffer := request.After, c.findBuffer(request.Epoch)
	if buffer == nil || buffer.getStatus().storedRange.Generation != after.Generation {
		return rpc.Errorf(rpc.CodeUnavailable, "the relay does not read generation %d in epoch %d",
			after.Generation, request.Epoch)
	}
	block, err := buffer.readBlock(ctx, after.Position-1)
	if err != nil {
		return err
	}
	if err := protocol.CompareHistory(block, after); err != nil {
		return err
	}
	sender := preview.NewSender(&c.previews.Set, request.Previews, after.Position, send)
	for position := after.Position; err == nil; {
		_, changed := buffer.changes.Get()
		if status := buffer.getStatus(); status != (bufferStatus{}) && status.storedRange.Through <= position {
			err = sender.SendChunkOrWait(ctx, changed)
		} else if block, err = buffer.readBlock(ctx, position); err == nil {
			position, err = block.End.Position, sender.SendBlock(block)
		}
	}
	return err
}
