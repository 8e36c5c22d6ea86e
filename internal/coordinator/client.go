package coordinator

import (
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// hedgeDelay is how long a request waits for one member before it is also sent to the next.
const hedgeDelay = 300 * time.Millisecond

// Client implements topology.Store. Get returns only what Read and Update have seen; see Watcher.
type Client struct {
	members   []config.Node
	rpcClient *rpc.Client
	known     *topology.MemoryStore
	// preferredIndex is the index in members of the one that is called first: the one that answered
	// last, unless isPreferenceFixed.
	preferredIndex    atomic.Int64
	isPreferenceFixed bool
}

// NewClient returns a client of the configured coordinator nodes. It performs no I/O.
func NewClient(configuration *config.Config, rpcClient *rpc.Client) *Client {
	return &Client{
		members:   configuration.SelectNodes(config.RoleCoordinator, "", ""),
		rpcClient: rpcClient,
		known:     topology.NewMemoryStore(topology.NewInitialState(configuration)),
	}
}

// Get implements topology.Store.
func (c *Client) Get() (topology.State, <-chan struct{}) {
	return c.known.Get()
}

// Advance implements topology.Store.
func (c *Client) Advance(state topology.State) bool {
	return c.known.Advance(state)
}

// Read implements topology.Store.
func (c *Client) Read(ctx context.Context) (topology.State, error) {
	state, err := callAnyMember(ctx, c, readEndpoint, rpc.Empty{})
	c.known.Advance(state)
	return state, err
}

// Update implements topology.Store. It starts from the known state, so it usually costs one consensus round.
func (c *Client) Update(ctx context.Context, modify func(*topology.State) error) (topology.State, error) {
	current, _ := c.Get()
	for isCurrent := false; ; isCurrent = true {
		next := current.Clone()
		var err error
		if current.Revision > 0 {
			err = modify(&next)
		}
		if err != nil && isCurrent {
			return current, err
		}
		if err != nil || current.Revision == 0 {
			if current, err = c.Read(ctx); err != nil {
				return current, err
			}
			continue
		}
		next.Revision = current.Revision + 1
		response, err := callAnyMember(ctx, c, swapEndpoint, swapRequest{State: next, Token: rand.Text()})
		if err != nil {
			return current, err
		}
		c.known.Advance(response.State)
		if response.IsSwapped {
			return next, nil
		}
		current = response.State
	}
}

// CreateRecord implements topology.Store.
func (c *Client) CreateRecord(ctx context.Context, key string, value []byte) error {
	isStored, err := callAnyMember(ctx, c, createRecordEndpoint, topology.Record{Key: key, Value: value})
	if err == nil && !isStored {
		return topology.ErrRecordExists
	}
	return err
}

// ListRecords implements topology.Store.
func (c *Client) ListRecords(ctx context.Context, prefix, afterKey string, limit int) ([]topology.Record, error) {
	return callAnyMember(ctx, c, listRecordsEndpoint, listRequest{Prefix: prefix, AfterKey: afterKey, Limit: limit})
}

// callAnyMember returns the first successful response to an idempotent request. It adds a member
// after each failure and after each hedgeDelay, and fails once every member has failed.
func callAnyMember[Request, Response any](
	ctx context.Context, client *Client, endpoint rpc.Endpoint[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		index    int
		response Response
		err      error
	}
	results := make(chan result, len(client.members))
	firstIndex := int(client.preferredIndex.Load())
	var failures []string
	for callCount := 0; len(failures) < len(client.members); callCount++ {
		if callCount < len(client.members) {
			index := (firstIndex + callCount) % len(client.members)
			go func() {
				response, err := endpoint.Call(ctx, client.rpcClient, client.members[index], request)
				results <- result{index, response, err}
			}()
		}
		select {
		case result := <-results:
			if result.err == nil {
				if !client.isPreferenceFixed {
					client.preferredIndex.Store(int64(result.index))
				}
				return result.response, nil
			}
			failures = append(failures, result.err.Error())
		case <-time.After(hedgeDelay):
		}
	}
	return *new(Response), rpc.Errorf(rpc.CodeUnavailable, "no coordinator member has a quorum: %s",
		strings.Join(failures, "; "))
}
