// Package process runs child processes that end with their parent, and signals them together with their own
// children. It requires Linux.
package process

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Process is a started child process.
type Process struct {
	command *exec.Cmd
	done    chan struct{}
}

// Start starts command with its output appended to logPath. The child receives parentDeathSignal if this
// process ends first.
func Start(command *exec.Cmd, logPath string, parentDeathSignal syscall.Signal) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }()
	command.Stdout, command.Stderr = logFile, logFile
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = parentDeathSignal
	// With kernel.sched_autogroup_enabled, the processes of one session share the processor weight of a single PostgreSQL backend.
	command.SysProcAttr.Setsid = true

	child := &Process{command: command, done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel sends the parent-death signal when the forking thread ends, so the thread is kept.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(child.done)
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // GetExitState reports the result.
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	return child, nil
}

// PID returns the process identifier.
func (p *Process) PID() int { return p.command.Process.Pid }

// Done returns a channel that is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// GetExitState waits for the process to end and returns its state.
func (p *Process) GetExitState() *os.ProcessState {
	<-p.done
	return p.command.ProcessState
}

// IsRunning reports whether the process exists, paused or not. A nil Process is not running.
func (p *Process) IsRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Stop sends signal to the process and waits for it to end. It kills the process when ctx ends first.
func (p *Process) Stop(ctx context.Context, signal syscall.Signal) {
	if !p.IsRunning() {
		return
	}
	_ = p.command.Process.Signal(signal)
	p.Resume()
	select {
	case <-p.done:
	case <-ctx.Done():
		p.Kill()
	}
}

// Kill sends SIGKILL to the process and its children, and waits for all of them to end.
func (p *Process) Kill() {
	if !p.IsRunning() {
		return
	}
	p.Pause()
	for _, pid := range p.signalChildren(syscall.SIGKILL) {
		waitForState(pid, "ZX")
	}
	_ = p.command.Process.Kill()
	<-p.done
}

// Pause sends SIGSTOP to the process and its children.
func (p *Process) Pause() {
	if !p.IsRunning() {
		return
	}
	// A stopped parent neither forks nor reaps, so its list of children is complete and no identifier is reused.
	_ = p.command.Process.Signal(syscall.SIGSTOP)
	waitForState(p.PID(), "TtZX")
	p.signalChildren(syscall.SIGSTOP)
}

// Resume sends SIGCONT to the process and its children.
func (p *Process) Resume() {
	if !p.IsRunning() {
		return
	}
	p.signalChildren(syscall.SIGCONT)
	_ = p.command.Process.Signal(syscall.SIGCONT)
}

// signalChildren signals each child by its identifier, because PostgreSQL's backends leave their parent's
// process group. It returns the identifiers.
func (p *Process) signalChildren(signal syscall.Signal) []int {
	var pids []int
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", p.PID()))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread that has ended has no children.
		for _, field := range strings.Fields(string(content)) {
			if pid, err := strconv.Atoi(field); err == nil && syscall.Kill(pid, signal) == nil {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// waitForState waits until the process is gone or its state letter in /proc is one of states.
func waitForState(pid int, states string) {
	for {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		index := bytes.LastIndexByte(stat, ')') + 2
		if err != nil || index >= len(stat) || strings.IndexByte(states, stat[index]) >= 0 {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// ReadLogTail returns up to the last byteCount bytes of the file at logPath, for an error message.
func ReadLogTail(logPath string, byteCount int64) string {
	file, err := os.Open(logPath)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(byteCount, info.Size()))
	readCount, _ := file.ReadAt(tail, info.Size()-int64(len(tail)))
	return strings.TrimSpace(string(tail[:readCount]))
}
