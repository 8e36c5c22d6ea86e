package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/process"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	// startupPeriod is the time within which the first exit of a node is taken for a configuration error.
	startupPeriod = 5 * time.Second
	restartDelay  = time.Second
	stopTimeout   = 30 * time.Second
	logTailBytes  = 1024
)

// SelectLocalNodes returns the nodes whose address belongs to this host.
func SelectLocalNodes(ctx context.Context, configuration *config.Config) []config.Node {
	return slices.DeleteFunc(slices.Clone(configuration.Nodes), func(node config.Node) bool {
		hostName, _, _ := net.SplitHostPort(node.Address)
		socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", net.JoinHostPort(hostName, "0"))
		return err != nil || socket.Close() != nil
	})
}

// GetLogPath returns the file to which Supervise sends the output of node.
func GetLogPath(node config.Node) string {
	return filepath.Join(node.DataDirectory, "node.log")
}

// Supervise runs each node as a child process and restarts it when it exits, until ctx ends.
func Supervise(ctx context.Context, configPath string, nodes []config.Node) error {
	var runners []func(context.Context) error
	for _, node := range nodes {
		runners = append(runners, func(ctx context.Context) error { return superviseNode(ctx, configPath, node) })
	}
	return runAll(ctx, runners)
}

func superviseNode(ctx context.Context, configPath string, node config.Node) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := statefile.CreateDirectory(node.DataDirectory); err != nil {
		return err
	}
	logPath := GetLogPath(node)
	for firstStartTime := time.Now(); ; {
		child, err := process.Start(exec.Command(executable, "node", "--config", configPath, "--name", node.Name),
			logPath, syscall.SIGTERM)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			stopContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
			defer cancel()
			child.Stop(stopContext, syscall.SIGTERM)
			return nil
		case <-child.Done():
		}
		if child.GetExitState().Exited() && time.Since(firstStartTime) < startupPeriod {
			return fmt.Errorf("node %s failed to start; %s ends with:\n%s",
				node.Name, logPath, process.ReadLogTail(logPath, logTailBytes))
		}
		slog.Warn("restarting a node", "node", node.Name, "exit", child.GetExitState().String(), "log", logPath)
		if err := host.Sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}
