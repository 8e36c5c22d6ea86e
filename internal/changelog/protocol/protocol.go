// Package protocol defines the calls between the log stores and their readers.
package protocol

import (
	"context"
	"errors"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog/preview"
	"lagproof.dev/lagproof/internal/changelog/segment"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// FollowEndpoint streams the messages of a preview.Sender. It ends without an error when the store has no next block to wait for.
	FollowEndpoint   rpc.StreamEndpoint[FollowRequest]          = "/log/follow"
	DescribeEndpoint rpc.Endpoint[DescribeRequest, Description] = "/log/describe"
	// MarkerEndpoint waits for the marker with a token.
	MarkerEndpoint rpc.Endpoint[string, change.Position] = "/log/marker"
	// PrepareEndpoint waits for the slot of a cutover attempt.
	PrepareEndpoint     rpc.Endpoint[uint64, rpc.Empty]            = "/log/prepare"
	AcknowledgeEndpoint rpc.Endpoint[Acknowledgement, rpc.Empty]   = "/log/acknowledge"
	MirroredEndpoint    rpc.Endpoint[segment.Point, segment.Point] = "/log/mirrored"

	// CodeDiverged reports that the store holds another transaction at the follower's position.
	CodeDiverged   rpc.Code = "log_diverged"
	CodeMarkerLost rpc.Code = "marker_lost"

	minCallRetryDelay = 10 * time.Millisecond
	maxCallRetryDelay = 200 * time.Millisecond
	// slowerCallTimeout lets the slower stores of CallFirst answer, because cancelling a call closes its connection.
	slowerCallTimeout = 2 * time.Second
)

type FollowRequest struct {
	// After is the follower's position. The store checks its Cursor if that has an XID, and waits for
	// further blocks only if the log has reached its Epoch.
	After segment.Point `json:"After"`
	// Through, unless zero, ends the stream with the block that reaches it.
	Through change.Position `json:"Through"`
	// IncludesUnserved also requests the blocks that are appended but not yet served.
	IncludesUnserved bool `json:"IncludesUnserved"`
	// LastReceivedPoint, unless zero, is a transaction that the follower's node has received. It is checked like After.
	LastReceivedPoint segment.Point `json:"last_received_point,omitzero"`
	// Site is the follower's, for the accounting of the transfer.
	Site string `json:"site,omitempty"`
	// Previews is nil unless the follower requests them.
	Previews preview.Holdings `json:"previews"`
}

type DescribeRequest struct {
	// ShouldWaitForLeader delays the response until the store extends the log in MinEpoch or later, or
	// can serve a follower at After.
	ShouldWaitForLeader bool          `json:"ShouldWaitForLeader"`
	MinEpoch            uint64        `json:"MinEpoch"`
	After               segment.Point `json:"After"`
	// Diverged, unless zero, makes the leader start a later generation first.
	Diverged segment.Point `json:"Diverged"`
	// LastReceivedPoint is FollowRequest.LastReceivedPoint.
	LastReceivedPoint segment.Point `json:"last_received_point,omitzero"`
}

// Description is what a store holds.
type Description struct {
	Head        segment.Point   `json:"Head"`
	Tail        segment.Point   `json:"Tail"` // the last point appended
	IsExtending bool            `json:"IsExtending"`
	Ranges      []segment.Range `json:"Ranges"`
	// FollowedEpoch is the latest epoch in which the process has had the end of the log.
	FollowedEpoch uint64 `json:"followed_epoch,omitempty"`
}

// WillAppend reports whether the change after a point is a future part of the store's log.
func (d Description) WillAppend(after segment.Point) bool {
	return d.IsExtending && d.Head.Generation == after.Generation && d.Head.Epoch >= after.Epoch &&
		d.Head.Position <= after.Position
}

func (d Description) HasNext(after segment.Point) bool {
	return slices.ContainsFunc(d.Ranges, func(storedRange segment.Range) bool {
		return storedRange.HasNext(after.Generation, after.Position)
	})
}

func (d Description) CanServe(after segment.Point) bool {
	return d.WillAppend(after) || (after.Position < d.Head.Position && d.HasNext(after))
}

// GetResumePoint returns the earliest point from which the store's log is contiguous up to its head.
func (d Description) GetResumePoint() segment.Point {
	point := segment.Point{Generation: d.Head.Generation, Position: d.Head.Position}
	for _, storedRange := range d.Ranges {
		if storedRange.Generation == d.Head.Generation && storedRange.After <= d.Head.Position &&
			d.Head.Position <= storedRange.Through {
			point.Position = storedRange.After
		}
	}
	return point
}

func ReceiveBlocks(
	ctx context.Context, client *rpc.Client, store config.Node, request FollowRequest,
	receive func(segment.Block) error,
) error {
	return FollowEndpoint.Receive(ctx, client, store, request, NewBlockParser(receive))
}

// NewBlockParser adapts receive to the messages of a stream without previews.
func NewBlockParser(receive func(segment.Block) error) func(message []byte) error {
	return (*preview.Receiver)(nil).NewParser(receive)
}

// CallFirst calls every store, retrying the unreachable ones, and returns the first response or the
// first error with CodeMarkerLost.
func CallFirst[Request, Response any](
	ctx context.Context, client *rpc.Client, endpoint rpc.Endpoint[Request, Response], stores []config.Node,
	request Request,
) (rpc.Result[Response], error) {
	if len(stores) == 0 {
		return rpc.Result[Response]{}, errors.New("the site has no node with the role log_store for this shard")
	}
	callCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	results := make(chan rpc.Result[Response], len(stores))
	for _, store := range stores {
		go func() {
			backoff := host.Backoff{Min: minCallRetryDelay, Max: maxCallRetryDelay}
			for callCtx.Err() == nil {
				response, err := endpoint.Call(callCtx, client, store, request)
				if err == nil || rpc.GetCode(err) == CodeMarkerLost {
					results <- rpc.Result[Response]{Node: store, Response: response, Err: err}
					return
				}
				_ = backoff.Sleep(callCtx)
			}
		}()
	}
	result, err := host.ReceiveValue(ctx, results)
	if err != nil {
		cancel()
		return result, err
	}
	time.AfterFunc(slowerCallTimeout, cancel)
	return result, result.Err
}

// Consumer is a reader of the log on whose progress retention depends.
type Consumer string

// Acknowledgement holds the durable positions of the consumers of one site.
type Acknowledgement struct {
	Site      string                       `json:"Site"`
	Positions map[Consumer]change.Position `json:"Positions"`
}

// SelectLater returns first unless second has a later position.
func SelectLater(first, second segment.Point) segment.Point {
	if second.Position > first.Position {
		return second
	}
	return first
}

// CompareHistory returns CodeDiverged unless the first change of block belongs to the follower's last transaction.
func CompareHistory(block segment.Block, follower segment.Point) error {
	fragments, err := new(segment.Decoder).DecodeBlock(block)
	if err != nil || fragments[0].GetCursor() == follower.Cursor {
		return err
	}
	return rpc.Errorf(CodeDiverged,
		"position %d belongs to transaction %d in the log, and to transaction %d in the follower",
		follower.Position, fragments[0].XID, follower.Cursor.XID)
}

// Endpoints of an agent. They answer like DescribeEndpoint and FollowEndpoint, from its retained log.
const (
	DescribeRetainedEndpoint rpc.Endpoint[DescribeRequest, Description] = "/log/retained/describe"
	FollowRetainedEndpoint   rpc.StreamEndpoint[FollowRequest]          = "/log/retained/follow"
)
