package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/loopback"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

const (
	supervisorName          = "supervisor"
	supervisorFormatVersion = 1
	superviseInterval       = time.Second

	faultEndpoint  rpc.Endpoint[Fault, rpc.Empty]  = "/dev/fault"
	statusEndpoint rpc.Endpoint[rpc.Empty, Status] = "/dev/status"
)

// supervisorFile is the content of supervisor.json. It is valid while the lock file is locked.
type supervisorFile struct {
	PID     int    `json:"pid"`
	Address string `json:"address"`
}

// startEvent is one line of the supervisor's standard output. An event without Progress is the last.
type startEvent struct {
	Progress string `json:"Progress"`
	Error    string `json:"Error"`
}

// Supervise is the body of the process that Up starts. It reads Options from input, reports the start on
// output, and runs the cluster until ctx ends, its directory is removed or its owner exits.
func Supervise(ctx context.Context, input io.Reader, output io.Writer) error {
	syscall.CloseOnExec(inheritedLockDescriptor)
	lockFile := os.NewFile(inheritedLockDescriptor, lockFileName)
	defer func() { _ = lockFile.Close() }()
	var options Options
	if err := json.NewDecoder(input).Decode(&options); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := json.NewEncoder(output)
	cluster, err := newCluster(ctx, options)
	if err == nil {
		defer func() {
			cancel()
			cluster.stop()
		}()
		err = cluster.startWithAPI(ctx, func(message string) { _ = events.Encode(startEvent{Progress: message}) })
	}
	if err != nil {
		return errors.Join(err, events.Encode(startEvent{Error: err.Error()}))
	}
	if err := events.Encode(startEvent{}); err != nil {
		return err
	}
	for host.Sleep(ctx, superviseInterval) == nil && !options.isAbandoned(lockFile) {
		for _, node := range cluster.nodes {
			if err := node.restartIfFailed(ctx); err != nil {
				slog.Warn("restart failed", "error", err)
			}
		}
	}
	return nil
}

func (c *cluster) startWithAPI(ctx context.Context, reportProgress func(string)) error {
	listener, err := net.Listen("tcp", loopback.Host+":0")
	if err != nil {
		return err
	}
	content := supervisorFile{PID: os.Getpid(), Address: listener.Addr().String()}
	if err := statefile.Save(
		filepath.Join(c.options.Directory, supervisorFileName), supervisorFormatVersion, content,
	); err != nil {
		return err
	}
	if err := c.start(ctx, reportProgress); err != nil {
		return err
	}
	identity, err := pki.Load(filepath.Join(c.options.Directory, secretsDirectoryName), supervisorName)
	if err != nil {
		return err
	}
	server := rpc.NewServer(identity)
	statusEndpoint.Handle(server, c.getStatus)
	// A fault runs to its end even if its caller disconnects, so that no failover stops halfway.
	faultEndpoint.Handle(server, func(_ context.Context, fault Fault) (rpc.Empty, error) {
		return c.injectFault(ctx, fault)
	})
	go func() {
		if err := server.Serve(ctx, listener); err != nil {
			slog.Error("the supervisor's API failed", "error", err)
		}
	}()
	return nil
}

func (o Options) isAbandoned(lockFile *os.File) bool {
	info, err := lockFile.Stat()
	isRemoved := err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0
	return isRemoved || (o.OwnerPID > 0 && errors.Is(syscall.Kill(o.OwnerPID, 0), syscall.ESRCH))
}
