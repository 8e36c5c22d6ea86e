package rpc

import (
	"context"
	"sync"

	"lagproof.dev/lagproof/internal/config"
)

// Result is the outcome of a call to one node.
type Result[Response any] struct {
	Node     config.Node
	Response Response
	Err      error
}

// CallAll sends request to every node concurrently and returns the results in the order of nodes.
func (e Endpoint[Request, Response]) CallAll(
	ctx context.Context, client *Client, nodes []config.Node, request Request,
) []Result[Response] {
	results := make([]Result[Response], len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			response, err := e.Call(ctx, client, node, request)
			results[index] = Result[Response]{Node: node, Response: response, Err: err}
		})
	}
	group.Wait()
	return results
}
