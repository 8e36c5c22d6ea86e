package changelog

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
	// followEndpoint streams the messages of a preview.Sender. It ends without an error when the store has no next block to wait for.
	followEndpoint   rpc.StreamEndpoint[followRequest]          = "/log/follow"
	describeEndpoint rpc.Endpoint[describeRequest, description] = "/log/describe"
	// markerEndpoint waits for the marker with a token.
	markerEndpoint rpc.Endpoint[string, change.Position] = "/log/marker"
	// prepareEndpoint waits for the slot of a cutover attempt.
	prepareEndpoint     rpc.Endpoint[uint64, rpc.Empty]            = "/log/prepare"
	acknowledgeEndpoint rpc.Endpoint[acknowledgement, rpc.Empty]   = "/log/acknowledge"
	mirroredEndpoint    rpc.Endpoint[segment.Point, segment.Point] = "/log/mirrored"

	// codeDiverged reports that the store holds another transaction at the follower's position.
	codeDiverged   rpc.Code = "log_diverged"
	codeMarkerLost rpc.Code = "marker_lost"

	minCallRetryDelay = 10 * time.Millisecond
	maxCallRetryDelay = 200 * time.Millisecond
	// slowerCallTimeout lets the slower stores of callFirst answer, because cancelling a call closes its connection.
	slowerCallTimeout = 2 * time.Second
)

type followRequest struct {
	// After is the follower's position. The store checks its Cursor if that has an XID, and waits for
	// further blocks only if the log has reached its Epoch.
	After segment.Point `json:"After"`
	// Through, unless zero, ends the stream with the block that reaches it.
	Through change.Position `json:"Through"`
	// IncludesUnserved also requests the blocks that are appended but not yet served.
	IncludesUnserved bool `json:"IncludesUnserved"`
	// Witness, unless zero, is a transaction that the follower's node has received. It is checked like After.
	Witness segment.Point `json:"witness,omitzero"`
	// Site is the follower's, for the accounting of the transfer.
	Site string `json:"site,omitempty"`
	// Previews is nil unless the follower requests them.
	Previews preview.Holdings `json:"previews"`
}

type describeRequest struct {
	// ShouldWaitForLeader delays the response until the store extends the log in MinEpoch or later, or
	// can serve a follower at After.
	ShouldWaitForLeader bool          `json:"ShouldWaitForLeader"`
	MinEpoch            uint64        `json:"MinEpoch"`
	After               segment.Point `json:"After"`
	// Diverged, unless zero, makes the leader start a later generation first.
	Diverged segment.Point `json:"Diverged"`
	// Witness is followRequest.Witness.
	Witness segment.Point `json:"witness,omitzero"`
}

// description is what a store holds.
type description struct {
	Head        segment.Point   `json:"Head"`
	Tail        segment.Point   `json:"Tail"` // the last point appended
	IsExtending bool            `json:"IsExtending"`
	Ranges      []segment.Range `json:"Ranges"`
	// FollowedEpoch is storeState.followedEpoch.
	FollowedEpoch uint64 `json:"followed_epoch,omitempty"`
}

// willAppend reports whether the change after a point is a future part of the store's log.
func (d description) willAppend(after segment.Point) bool {
	return d.IsExtending && d.Head.Generation == after.Generation && d.Head.Epoch >= after.Epoch &&
		d.Head.Position <= after.Position
}

func (d description) hasNext(after segment.Point) bool {
	return slices.ContainsFunc(d.Ranges, func(storedRange segment.Range) bool {
		return storedRange.HasNext(after.Generation, after.Position)
	})
}

func (d description) canServe(after segment.Point) bool {
	return d.willAppend(after) || (after.Position < d.Head.Position && d.hasNext(after))
}

// getResumePoint returns the earliest point from which the store's log is contiguous up to its head.
func (d description) getResumePoint() segment.Point {
	point := segment.Point{Generation: d.Head.Generation, Position: d.Head.Position}
	for _, storedRange := range d.Ranges {
		if storedRange.Generation == d.Head.Generation && storedRange.After <= d.Head.Position &&
			d.Head.Position <= storedRange.Through {
			point.Position = storedRange.After
		}
	}
	return point
}

func receiveBlocks(
	ctx context.Context, client *rpc.Client, store config.Node, request followRequest,
	receive func(segment.Block) error,
) error {
	return followEndpoint.Receive(ctx, client, store, request, newBlockParser(receive))
}

// newBlockParser adapts receive to the messages of a stream without previews.
func newBlockParser(receive func(segment.Block) error) func(message []byte) error {
	return (*preview.Receiver)(nil).NewParser(receive)
}

// callFirst calls every store, retrying the unreachable ones, and returns the first response or the
// first error with codeMarkerLost.
func callFirst[Request, Response any](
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
				if err == nil || rpc.GetCode(err) == codeMarkerLost {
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
