// Package node runs the services of one node's roles in one process.
package node

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/stage"
)

// Run runs the node until ctx ends or one of its services fails.
func Run(ctx context.Context, configuration *config.Config, node config.Node, logger *slog.Logger) error {
	lockFile, err := lockDataDirectory(node.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = lockFile.Close() }()
	environment, err := host.NewEnvironment(configuration, node, logger)
	if err != nil {
		return err
	}
	defer environment.Client.Close()
	if err := claimDataDirectory(environment); err != nil {
		return err
	}
	services, err := newServiceSet(environment)
	if err != nil {
		return err
	}
	status.NodeEndpoint.Handle(environment.Server, services.getReport)
	health := new(host.Health)
	monitoringHandler := registerMonitoring(environment, services, health)
	if err := services.addListener(ctx, node.Address, environment.Server.Serve); err != nil {
		return err
	}
	if node.MonitoringAddress != "" {
		err := services.addListener(ctx, node.MonitoringAddress, func(ctx context.Context, listener net.Listener) error {
			return rpc.ServeHTTP(ctx, listener, monitoringHandler)
		})
		if err != nil {
			return err
		}
	}
	environment.Logger.Info("node started",
		"site", node.Site, "shard", node.Shard, "roles", node.Roles, "address", node.Address)
	return services.run(stage.WithRecorder(host.WithHealth(ctx, health), environment.Stages))
}

// run keeps the servers up until every service has stopped, so that a draining gateway still answers cutover and health
// checks.
func (s *serviceSet) run(ctx context.Context) error {
	serverContext, stopServers := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return runAll(serverContext, s.servers) })
	group.Go(func() error {
		defer stopServers()
		return runAll(ctx, s.runners)
	})
	return group.Wait()
}

func (s *serviceSet) addListener(
	ctx context.Context, address string, serve func(context.Context, net.Listener) error,
) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.environment.Node.GetListenAddress(address))
	if err != nil {
		return err
	}
	s.servers = append(s.servers, func(ctx context.Context) error { return serve(ctx, listener) })
	return nil
}

func runAll(ctx context.Context, runners []func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range runners {
		group.Go(func() error {
			if err := run(ctx); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
