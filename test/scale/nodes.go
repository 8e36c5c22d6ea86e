package main

import (
	"context"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/node"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/process"
)

const (
	restartDelay = time.Second
	stopTimeout  = 30 * time.Second
)

// superviseNodes runs the nodes of the named hosts until ctx ends. SIGHUP restarts them with the lagproof program
// that is then in PATH, while the databases keep running.
func (p *plan) superviseNodes(ctx context.Context, hostNames []string) error {
	// A host without nodes must survive the signal too.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	group, ctx := errgroup.WithContext(ctx)
	for _, configured := range p.config.Nodes {
		if slices.Contains(hostNames, getHostName(configured.Address)) {
			group.Go(func() error { return p.superviseNode(ctx, configured) })
		}
	}
	return group.Wait()
}

func (p *plan) superviseNode(ctx context.Context, configured config.Node) error {
	restartRequests := make(chan os.Signal, 1)
	signal.Notify(restartRequests, syscall.SIGHUP)
	if err := os.MkdirAll(configured.DataDirectory, 0o700); err != nil {
		return err
	}
	for ctx.Err() == nil {
		arguments := []string{"node", "--config", p.configPath, "--name", configured.Name}
		command := exec.CommandContext(context.WithoutCancel(ctx), "lagproof", arguments...)
		child, err := process.Start(command, node.GetLogPath(configured), syscall.SIGKILL)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-restartRequests:
		case <-child.Done():
			log.Printf("node %s ended: %s", configured.Name, child.GetExitState())
			_ = host.Sleep(ctx, restartDelay)
		}
		stopContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
		child.Stop(stopContext, syscall.SIGTERM)
		cancel()
	}
	return nil
}
