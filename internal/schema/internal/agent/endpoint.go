// Package agent connects the packages of schema to the agent's database and to the primary's agent.
package agent

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

// Handle is HandleRequest for an endpoint without parameters.
func Handle[Response any](
	environment *host.Environment, endpoint rpc.Endpoint[rpc.Empty, Response], handler func(context.Context, *pgx.Conn) (Response, error),
) {
	HandleRequest(environment, endpoint, func(ctx context.Context, connection *pgx.Conn, _ rpc.Empty) (Response, error) {
		return handler(ctx, connection)
	})
}

// HandleRequest registers a handler that gets its own connection to the agent's database.
func HandleRequest[Request, Response any](
	environment *host.Environment, endpoint rpc.Endpoint[Request, Response],
	handler func(context.Context, *pgx.Conn, Request) (Response, error),
) {
	endpoint.Handle(environment.Server, func(ctx context.Context, request Request) (response Response, err error) {
		err = WithConnection(ctx, environment, func(connection *pgx.Conn) error {
			response, err = handler(ctx, connection, request)
			return err
		})
		return response, err
	})
}

// CallPrimary calls an endpoint of the agent of this shard's primary copy.
func CallPrimary[Request, Response any](
	ctx context.Context, environment *host.Environment, endpoint rpc.Endpoint[Request, Response], request Request,
) (Response, error) {
	state, _ := environment.Topology.Get()
	agent, _ := environment.Config.FindAgent(environment.Node.Shard, state.PrimarySite)
	response, err := endpoint.Call(ctx, environment.Client, agent, request)
	if err != nil {
		return response, fmt.Errorf("call %s on the primary: %w", endpoint, err)
	}
	return response, nil
}

// IsPrimary reports whether the topology names the node's site as the primary.
func IsPrimary(environment *host.Environment) bool {
	state, _ := environment.Topology.Get()
	return state.PrimarySite == environment.Node.Site
}
