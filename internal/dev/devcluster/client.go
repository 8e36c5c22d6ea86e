package devcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/platform/statefile"
)

// inheritedLockDescriptor is where the supervisor receives the locked lock file, which it holds until it exits.
const inheritedLockDescriptor = 3

// Up starts a cluster in the background and returns when its nodes listen. supervisorArguments make this program
// call Supervise. After a failure, only the logs remain.
func Up(ctx context.Context, options Options, supervisorArguments []string, reportProgress func(string)) error {
	if err := os.MkdirAll(filepath.Join(options.Directory, LogDirectoryName), 0o700); err != nil {
		return err
	}
	lockFile, err := lockDirectory(options.Directory, os.O_CREATE)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return rpc.Errorf(rpc.CodeInvalid, "a cluster is already running in %s", options.Directory)
	} else if err != nil {
		return err
	}
	defer func() { _ = lockFile.Close() }()
	for _, name := range clusterEntries {
		if _, err := os.Lstat(filepath.Join(options.Directory, name)); err == nil {
			return rpc.Errorf(rpc.CodeInvalid, "%s already contains %s; choose another --dir, or delete this one",
				options.Directory, name)
		}
	}
	if err = startSupervisor(ctx, options, supervisorArguments, lockFile, reportProgress); err != nil {
		for _, name := range clusterEntries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(options.Directory, name)))
		}
	}
	return err
}

func startSupervisor(
	ctx context.Context, options Options, arguments []string, lockFile *os.File, reportProgress func(string),
) error {
	executablePath, pathErr := os.Executable()
	input, encodeErr := json.Marshal(options)
	logFile, logErr := os.OpenFile(GetLogPath(options.Directory, supervisorName),
		os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	defer func() { _ = logFile.Close() }()
	if err := errors.Join(pathErr, encodeErr, logErr); err != nil {
		return err
	}
	command := exec.Command(executablePath, arguments...)
	command.Stdin, command.Stderr, command.ExtraFiles = bytes.NewReader(input), logFile, []*os.File{lockFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if options.ShouldUseTmpfs {
		useMountNamespace(command.SysProcAttr)
	}
	events, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil && options.ShouldUseTmpfs {
		return fmt.Errorf("--tmpfs needs root or unprivileged user namespaces: %w", err)
	} else if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(syscall.SIGTERM) })()
	if err := readStartEvents(events, reportProgress); err != nil {
		_ = command.Wait() // err has the cause.
		return err
	}
	return nil
}

func readStartEvents(events io.Reader, reportProgress func(string)) error {
	for decoder := json.NewDecoder(events); ; {
		var event startEvent
		switch err := decoder.Decode(&event); {
		case err != nil:
			return fmt.Errorf("the supervisor exited; see %s: %w", GetLogPath("", supervisorName), err)
		case event.Error != "":
			return errors.New(event.Error)
		case event.Progress == "":
			return nil
		}
		reportProgress(event.Progress)
	}
}

// Down stops the cluster in directory, if it is running, and keeps its files.
func Down(ctx context.Context, directory string) error {
	supervisor, err := readSupervisorFile(directory)
	if err != nil || !isRunning(directory) {
		return err
	}
	if err := syscall.Kill(supervisor.PID, syscall.SIGTERM); err != nil {
		return fmt.Errorf("stop the supervisor, process %d: %w", supervisor.PID, err)
	}
	for isRunning(directory) {
		if err := host.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// InjectFault returns once fault has taken effect in the cluster in directory.
func InjectFault(ctx context.Context, directory string, fault Fault) error {
	_, err := callSupervisor(ctx, directory, faultEndpoint, fault)
	return err
}

// GetStatus describes the cluster in directory.
func GetStatus(ctx context.Context, directory string) (Status, error) {
	return callSupervisor(ctx, directory, statusEndpoint, rpc.Empty{})
}

func callSupervisor[Request, Response any](
	ctx context.Context, directory string, endpoint rpc.Endpoint[Request, Response], request Request,
) (response Response, err error) {
	supervisor, err := readSupervisorFile(directory)
	if err != nil {
		return response, err
	}
	if !isRunning(directory) {
		return response, fmt.Errorf("the cluster in %s is not running", directory)
	}
	identity, err := pki.Load(filepath.Join(directory, secretsDirectoryName), pki.OperatorName)
	if err != nil {
		return response, err
	}
	client := rpc.NewClient(identity, rpc.NewDialer(nil))
	defer client.Close()
	response, err = endpoint.Call(ctx, client, config.Node{Name: supervisorName, Address: supervisor.Address}, request)
	if handlerError, isFound := errors.AsType[*rpc.Error](err); isFound {
		return response, handlerError
	}
	return response, err
}

func readSupervisorFile(directory string) (supervisorFile, error) {
	var supervisor supervisorFile
	isFound, err := statefile.Load(filepath.Join(directory, supervisorFileName), supervisorFormatVersion, &supervisor)
	if err == nil && (!isFound || supervisor.PID <= 0) {
		err = rpc.Errorf(rpc.CodeInvalid, "no local cluster in %s; create one with lagproof dev up", directory)
	}
	return supervisor, err
}

func isRunning(directory string) bool {
	lockFile, err := lockDirectory(directory, 0)
	_ = lockFile.Close()
	return errors.Is(err, syscall.EWOULDBLOCK)
}

// lockDirectory fails with syscall.EWOULDBLOCK while a supervisor runs in directory.
func lockDirectory(directory string, openFlags int) (*os.File, error) {
	lockFile, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDONLY|openFlags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, lockFile.Close())
	}
	return lockFile, nil
}
