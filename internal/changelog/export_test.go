package changelog

import (
	"context"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/segment"
)

// The relay's tests need a store, which imports this package, so they are in package changelog_test.

const (
	BatchQueueSize    = batchQueueSize
	BufferMemorySize  = bufferMemorySize
	FullBufferTimeout = fullBufferTimeout
)

func (c *Client) HasRoute(isRelayed bool) bool {
	current := c.readAhead.Load()
	return current != nil && current.router.isRelayed() == isRelayed
}

func (c *Client) GetBufferedPosition() change.Position {
	return c.findBuffer(1).getStatus().storedRange.Through
}

func (c *Client) GetBufferedPoint() segment.Point {
	point, _ := c.readAhead.Load().router.tail.Get()
	return point
}

func (c *Client) SetBufferSizeLimit(sizeLimit int64) {
	buffer := c.findBuffer(1)
	buffer.updateState(func() { buffer.sizeLimit = sizeLimit })
}

// FetchFromSurvivor returns the point that one source takes a follower to, without the primary's site.
func (c *Client) FetchFromSurvivor(ctx context.Context, after segment.Point, through change.Position) segment.Point {
	state, _ := c.env.Topology.Get()
	reader := follower{Client: c, after: after, deliver: func(context.Context, segment.Block) error { return nil }}
	_ = reader.fetchFromSurvivor(ctx, state.Sites, state.PrimarySite, through)
	return reader.after
}

func (c *Client) RelayAfter(ctx context.Context, after segment.Point) error {
	return c.handleRelayFollow(ctx, relayFollowRequest{Epoch: 1, After: after}, nil)
}
