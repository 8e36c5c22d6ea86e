package socket

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 128
	readEvents    = unix.EPOLLIN | endEvents
	endEvents     = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// Bits of Conn.state.
const (
	// statePending is set if the handler must start once more.
	statePending = 1 << 30
	// stateScheduled is set while the connection is in the queue of a loop or its handler runs.
	stateScheduled = 1 << 31
)

// loop is an epoll set with a queue of ready connections, whose handlers one worker goroutine runs.
type loop struct {
	descriptor int
	// wakeDescriptor is an eventfd in the epoll set.
	wakeDescriptor int
	// connectionCounts is indexed by Role.
	connectionCounts [roleCount]atomic.Int32

	mutex sync.Mutex
	// connections is keyed by file descriptor. A stale event for a reused descriptor costs one read.
	connections map[int32]*Conn
	// ready[readyHead:] is the queue of connections with events. resumed has priority over it.
	ready, resumed []*Conn
	readyHead      int
	// isSleeping is set if the worker may block in epoll_wait before it checks the queues again.
	isSleeping bool
}

func newLoop() (*loop, error) {
	descriptor, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, eventErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(os.NewSyscallError("epoll_create1", epollErr), os.NewSyscallError("eventfd", eventErr))
	if err != nil {
		return nil, err
	}
	// Each write causes an edge, so the counter is never read.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(wakeDescriptor)}
	if err := unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, wakeDescriptor, &event); err != nil {
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	created := &loop{descriptor: descriptor, wakeDescriptor: wakeDescriptor, connections: map[int32]*Conn{}}
	go created.runWorker()
	return created, nil
}

func (l *loop) addConn(c *Conn) error {
	l.mutex.Lock()
	l.connections[int32(c.descriptor)] = c
	l.mutex.Unlock()
	return l.register(unix.EPOLL_CTL_ADD, c)
}

func (l *loop) register(operation int, c *Conn) error {
	return unix.EpollCtl(l.descriptor, operation, c.descriptor, &unix.EpollEvent{
		Events: readEvents | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(c.descriptor),
	})
}

func (l *loop) removeConn(c *Conn) {
	l.connectionCounts[c.role].Add(-1)
	_ = l.register(unix.EPOLL_CTL_DEL, c)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, int32(c.descriptor))
}

// markPending ensures that the handler of c starts after this call, and never runs concurrently with itself.
// If it returns true, the caller must enqueue c.
func (c *Conn) markPending(events uint32) (mustEnqueue bool) {
	return c.state.Or(events|statePending|stateScheduled)&stateScheduled == 0
}

// enqueue appends c to queue, which is l.ready or l.resumed.
func (l *loop) enqueue(c *Conn, queue *[]*Conn) {
	l.mutex.Lock()
	*queue = append(*queue, c)
	mustWake := l.isSleeping
	l.isSleeping = false
	l.mutex.Unlock()
	if mustWake {
		// The write fails only when the 64-bit counter overflows.
		_, _ = unix.Write(l.wakeDescriptor, binary.NativeEndian.AppendUint64(nil, 1))
	}
}

// runWorker returns when Conn.Detach has replaced it.
func (l *loop) runWorker() {
	var events [maxEventCount]unix.EpollEvent
	for {
		if next := l.takeReady(); next == nil {
			l.scheduleEvents(l.waitForEvents(&events))
		} else if isDetached := l.runHandler(next); isDetached {
			return
		}
	}
}

// takeReady sets isSleeping if it returns nil.
func (l *loop) takeReady() (next *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.resumed) - 1; last >= 0 {
		next, l.resumed[last], l.resumed = l.resumed[last], nil, l.resumed[:last]
	} else if l.readyHead < len(l.ready) {
		next, l.ready[l.readyHead] = l.ready[l.readyHead], nil
		l.readyHead++
		if l.readyHead == len(l.ready) {
			l.ready, l.readyHead = l.ready[:0], 0
		}
	}
	l.isSleeping = next == nil
	return next
}

func (l *loop) runHandler(c *Conn) (isDetached bool) {
	if handler := c.recordEvents(c.state.Swap(stateScheduled) & readEvents); handler == nil {
		notify(c.readable)
	} else {
		c.occupiedLoop.Store(l)
		err := handler.HandleInput()
		for err == nil {
			err = handler.HandleInput()
		}
		isDetached = c.occupiedLoop.Swap(nil) == nil
		c.finishHandler(err)
	}
	if !c.state.CompareAndSwap(stateScheduled, 0) {
		// If l is another loop, continuous input for c would keep it from polling its own connections.
		c.loop.enqueue(c, &c.loop.ready)
	}
	return isDetached
}

func (l *loop) waitForEvents(buffer *[maxEventCount]unix.EpollEvent) []unix.EpollEvent {
	// A raw system call keeps the scheduler from moving this worker's processor to another thread.
	result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(buffer)),
		maxEventCount, 0, 0, 0)
	if errno == 0 && result > 0 {
		return buffer[:result]
	}
	eventCount, err := unix.EpollWait(l.descriptor, buffer[:], -1)
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Errorf("epoll_wait: %w", err))
	}
	return buffer[:max(eventCount, 0)]
}

func (l *loop) scheduleEvents(events []unix.EpollEvent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSleeping = false
	for _, event := range events {
		c := l.connections[event.Fd]
		if c == nil {
			continue
		}
		// The handler of c may be waiting for a peer that waits for this backlog.
		if c.hasBacklog.Load() {
			notify(c.writable)
		}
		if input := event.Events & readEvents; input != 0 && c.markPending(input) {
			l.ready = append(l.ready, c)
		}
	}
}

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
