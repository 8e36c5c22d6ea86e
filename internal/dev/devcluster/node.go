package devcluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/process"
)

const (
	pollInterval = 20 * time.Millisecond
	logTailBytes = 2000
	// restartTimeout is how long a restart waits for the process to drain before it is killed.
	restartTimeout = 30 * time.Second
)

// node stands for one machine: a lagproof process and, if database is set, a PostgreSQL server.
type node struct {
	config         config.Node
	options        *Options
	executablePath string
	database       *database
	// hostsStandby selects the database's current standby instead of its current primary.
	hostsStandby bool

	// mutex serializes faults and restarts. It is acquired before database.mutex.
	mutex   sync.Mutex
	process atomic.Pointer[process.Process]
	// isKilled suppresses restartIfFailed until the next startProcess.
	isKilled bool
}

func (n *node) getServer() *pgserver.Server {
	if n.hostsStandby {
		return n.database.getStandby()
	}
	return n.database.getPrimary()
}

// startProcess starts the lagproof process unless it is running, and waits until it listens.
func (n *node) startProcess(ctx context.Context) error {
	n.isKilled = false
	if n.process.Load().IsRunning() {
		return nil
	}
	command := exec.Command(n.executablePath, "node", "--config", filepath.Join(n.options.Directory, ConfigFileName),
		"--name", n.config.Name, "--log-level", n.options.LogLevel.String())
	if n.database != nil {
		command.Env = append(os.Environ(), "PATH="+n.getServer().Config().BinDirectory+":"+os.Getenv("PATH"))
	}
	logPath := GetLogPath(n.options.Directory, n.config.Name)
	child, err := process.Start(command, logPath, syscall.SIGKILL)
	if err != nil {
		return err
	}
	n.process.Store(child)
	for _, address := range []string{n.config.Address, n.config.GatewayAddress, n.config.ReadAddress} {
		for address != "" && !isListening(address) {
			if !child.IsRunning() {
				return fmt.Errorf("node %s exited; %s ends with:\n%s",
					n.config.Name, logPath, process.ReadLogTail(logPath, logTailBytes))
			}
			if err := host.Sleep(ctx, pollInterval); err != nil {
				return fmt.Errorf("wait for node %s to listen on %s: %w", n.config.Name, address, err)
			}
		}
	}
	return nil
}

// restartProcess stops the process as a service manager does, and starts executablePath.
func (n *node) restartProcess(ctx context.Context, executablePath string) error {
	stopContext, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	n.process.Load().Stop(stopContext, syscall.SIGTERM)
	n.executablePath = executablePath
	return n.startProcess(ctx)
}

func (n *node) killProcess() {
	n.isKilled = true
	n.process.Load().Kill()
}

// restartIfFailed does what a service manager does for a process that failed by itself.
func (n *node) restartIfFailed(ctx context.Context) error {
	if !n.mutex.TryLock() {
		return nil
	}
	defer n.mutex.Unlock()
	child := n.process.Load()
	if n.isKilled || child.IsRunning() || child.GetExitState().Success() {
		return nil
	}
	slog.Warn("restarting a node", "node", n.config.Name, "exit", child.GetExitState())
	return n.startProcess(ctx)
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}
