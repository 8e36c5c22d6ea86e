// Package socket serves many connections from one event loop per core, with handlers that are written as blocking code.
//
// A handler runs on the worker goroutine of a loop. Before it blocks it calls Detach, which starts a
// new worker and leaves the calling goroutine to that one handler. A small message therefore costs one
// system call to read, one to write and no goroutine switch. See journal/measurements/gateway-throughput.md.
package socket

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrSuspended is the result of a handler that cannot continue before Resume is called. It may be called earlier.
var ErrSuspended = errors.New("the connection's handler is suspended")

// Handler consumes the input of a Conn.
type Handler interface{ HandleInput() error }

// HandlerFunc is a Handler.
type HandlerFunc func() error

// HandleInput calls f.
func (f HandlerFunc) HandleInput() error { return f() }

// Conn is a net.Conn whose Write never blocks. It has Interrupt instead of deadlines. Its zero value is
// unopened, and must be closed even if Open fails.
type Conn struct {
	// loop receives the events of descriptor.
	loop       *loop
	descriptor int
	role       Role

	// state has statePending, stateScheduled and the readEvents that the handler has not seen.
	state      atomic.Uint32
	hasBacklog atomic.Bool
	// occupiedLoop is the loop whose worker runs the handler, or nil.
	occupiedLoop atomic.Pointer[loop]

	// mutex is held during each system call, so that descriptor stays open. It is never held while waiting.
	mutex sync.Mutex
	// handler is nil outside Serve.
	handler Handler
	// isReadable is set unless an event will announce the next input. mayRead permits one read in each run of
	// the handler. hasEnded is set if a short read proves nothing, because the end of the stream follows it.
	isReadable, mayRead, hasEnded bool
	// isHandlingInput is set from a successful read until the end of the handler's run.
	isHandlingInput   bool
	isOpen            bool
	readErr, writeErr error
	// backlog is the output that the socket has not accepted. flushed is closed when it becomes empty.
	backlog []byte
	flushed chan struct{}

	readable, writable          chan struct{}
	result                      chan error
	localAddress, remoteAddress net.Addr
}

// Open takes over a TCP or Unix-domain connection. It always closes connection, whose descriptor the
// runtime would otherwise poll as well.
func (c *Conn) Open(connection net.Conn, role Role) error { return c.OpenBeside(connection, role, nil) }

// OpenBeside is Open on the loop of peer, unless that is nil, so that one thread relays both directions.
func (c *Conn) OpenBeside(connection net.Conn, role Role, peer *Conn) error {
	defer func() { _ = connection.Close() }()
	source, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return fmt.Errorf("a connection of type %T has no file descriptor", connection)
	}
	raw, rawErr := source.SyscallConn()
	group, err := getLoopGroup()
	if err := errors.Join(rawErr, err); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	controlErr := raw.Control(func(descriptor uintptr) {
		c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return fmt.Errorf("duplicate the socket's descriptor: %w", err)
	}
	if err := checkReserve(c.descriptor); err != nil {
		return errors.Join(err, unix.Close(c.descriptor))
	}
	c.loop, c.role, c.isOpen = group.assignLoop(role, peer), role, true
	c.readable, c.writable, c.result = make(chan struct{}, 1), make(chan struct{}, 1), make(chan error, 1)
	c.localAddress, c.remoteAddress = connection.LocalAddr(), connection.RemoteAddr()
	return os.NewSyscallError("epoll_ctl", c.loop.addConn(c))
}

// checkReserve keeps the last sixteenth of the process's descriptors free. A gateway that could not accept the call of
// a cutover's driver would be skipped like a stopped one. The kernel assigns the lowest free descriptor.
func checkReserve(descriptor int) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	if uint64(descriptor) >= limit.Cur-limit.Cur/16 {
		return fmt.Errorf("%w: the gateway's limit (ulimit -n) is %d", unix.EMFILE, limit.Cur)
	}
	return nil
}

// Serve calls handler again and again until it fails. Meanwhile Read returns EAGAIN instead of blocking;
// when handler returns that error, Serve waits for input. crypto/tls resumes correctly after it.
func (c *Conn) Serve(handler Handler) error {
	c.mutex.Lock()
	c.handler = handler
	c.mutex.Unlock()
	c.Resume()
	return <-c.result
}

// Resume causes a call of the handler. It does not block.
func (c *Conn) Resume() { c.ResumeWith(c) }

// ResumeWith is Resume on the loop of peer, to which the handler is about to write.
func (c *Conn) ResumeWith(peer *Conn) {
	if c.markPending(0) {
		peer.loop.enqueue(c, &peer.loop.resumed)
	}
}

// Detach must precede every wait in a handler. A call from any other goroutine is harmless.
func (c *Conn) Detach() {
	if occupied := c.occupiedLoop.Swap(nil); occupied != nil {
		go occupied.runWorker()
	}
}

// IsOnWorker reports whether the handler is running and has not called Detach.
func (c *Conn) IsOnWorker() bool { return c.occupiedLoop.Load() != nil }

// recordEvents returns the handler that must consume the input, or nil outside Serve.
func (c *Conn) recordEvents(events uint32) Handler {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReadable, c.hasEnded, c.mayRead = c.isReadable || events != 0, c.hasEnded || events&endEvents != 0, true
	return c.handler
}

// finishHandler follows each run of the handler, which ended with err.
func (c *Conn) finishHandler(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isHandlingInput = false
	switch {
	case errors.Is(err, unix.EAGAIN):
		if c.isReadable && c.isOpen {
			// The new edge puts a bulk transfer behind the connections that the kernel has not yet reported.
			_ = c.loop.register(unix.EPOLL_CTL_MOD, c)
		}
	case errors.Is(err, ErrSuspended):
	default:
		c.handler = nil
		c.result <- err
	}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		byteCount, err := c.receiveLocked(buffer)
		if c.handler != nil || !errors.Is(err, unix.EAGAIN) {
			return byteCount, err
		}
		c.mutex.Unlock()
		<-c.readable
		c.mutex.Lock()
	}
}

func (c *Conn) receiveLocked(buffer []byte) (int, error) {
	if c.readErr != nil {
		return 0, c.readErr
	}
	if c.handler != nil && (!c.mayRead || !c.isReadable) {
		return 0, unix.EAGAIN
	}
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(c.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	c.mayRead, c.isReadable = false, errno == 0 && (int(byteCount) == len(buffer) || c.hasEnded)
	switch {
	case errno != 0:
		return 0, errno
	case byteCount == 0:
		return 0, io.EOF
	default:
		c.isHandlingInput = true
		return int(byteCount), nil
	}
}

// HasUnhandledInput reports whether input has arrived that the handler has not read, or is still working on.
func (c *Conn) HasUnhandledInput() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isOpen {
		return false
	}
	unreadSize, _ := unix.IoctlGetInt(c.descriptor, unix.SIOCINQ)
	return unreadSize > 0 || c.isHandlingInput
}

// Write implements net.Conn. It copies what the socket does not accept; WaitUntilFlushed bounds that memory.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isOpen {
		return 0, net.ErrClosed
	} else if c.flushed != nil {
		c.backlog = append(c.backlog, data...)
	} else if unsent := c.sendLocked(data); len(unsent) > 0 {
		c.backlog, c.flushed = append(c.backlog, unsent...), make(chan struct{})
		c.hasBacklog.Store(true)
		go c.sendBacklog()
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	return len(data), nil
}

// sendLocked returns the data that remains to be sent, which is none after an error.
func (c *Conn) sendLocked(data []byte) []byte {
	for len(data) > 0 && c.writeErr == nil {
		byteCount, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.descriptor),
			uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
		switch errno {
		case 0:
			data = data[byteCount:]
		case unix.EAGAIN:
			return data
		default:
			c.writeErr = errno
		}
	}
	return nil
}

func (c *Conn) sendBacklog() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.backlog = c.sendLocked(c.backlog); c.backlog != nil; c.backlog = c.sendLocked(c.backlog) {
		c.mutex.Unlock()
		<-c.writable
		c.mutex.Lock()
	}
	c.hasBacklog.Store(false)
	close(c.flushed)
	c.flushed = nil
}

// HasBacklog reports whether the peer has yet to accept some output.
func (c *Conn) HasBacklog() bool { return c.hasBacklog.Load() }

// WaitUntilFlushed blocks until the socket has accepted all output. If it must wait, it detaches caller.
func (c *Conn) WaitUntilFlushed(caller *Conn) error {
	if !c.hasBacklog.Load() {
		return nil
	}
	caller.Detach()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if flushed := c.flushed; flushed != nil {
		c.mutex.Unlock()
		<-flushed
		c.mutex.Lock()
	}
	return c.writeErr
}

// Interrupt makes every read fail with os.ErrDeadlineExceeded. After writeTimeout, so does a write that waits.
func (c *Conn) Interrupt(writeTimeout time.Duration) {
	c.failReads(os.ErrDeadlineExceeded)
	var failBlockedWrite func()
	failBlockedWrite = func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.flushed != nil {
			c.writeErr = os.ErrDeadlineExceeded
			notify(c.writable)
		} else if c.isOpen {
			time.AfterFunc(writeTimeout, failBlockedWrite)
		}
	}
	time.AfterFunc(writeTimeout, failBlockedWrite)
}

func (c *Conn) failReads(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readErr = cause
	if c.isOpen {
		c.Resume()
	}
}

// Close implements net.Conn. It discards the backlog and does not wait for the handler, which may call it.
func (c *Conn) Close() error {
	c.failReads(net.ErrClosed)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isOpen {
		return nil
	}
	c.isOpen, c.writeErr = false, net.ErrClosed
	notify(c.writable)
	c.loop.removeConn(c)
	return unix.Close(c.descriptor)
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline returns os.ErrNoDeadline.
func (*Conn) SetDeadline(time.Time) error { return os.ErrNoDeadline }

// SetReadDeadline returns os.ErrNoDeadline.
func (*Conn) SetReadDeadline(time.Time) error { return os.ErrNoDeadline }

// SetWriteDeadline returns os.ErrNoDeadline.
func (*Conn) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }
