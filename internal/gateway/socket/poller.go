package socket

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lagproof.dev/lagproof/internal/gateway/spinlock"
)

const (
	// saturationTime is how long the workers must have found work at every poll before another one starts.
	saturationTime = 500 * time.Microsecond
	maxEventCount  = 128
	readEvents     = unix.EPOLLIN | endEvents
	endEvents      = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// poller runs the handlers of ready connections on as few worker goroutines as keep up with them.
type poller struct {
	descriptor int

	mutex spinlock.Mutex
	// connections is indexed by file descriptor. A stale event for a reused descriptor costs one read.
	connections []*Conn
	// ready[readyHead:] is the queue of connections with events. resumed has priority over it.
	ready, resumed []*Conn
	readyHead      int
	// activeCount counts the workers other than the one that blocks in epoll_wait while hasWaiter is set.
	activeCount int
	hasWaiter   bool
	// saturatedSince is the time of the last empty poll or start of a worker.
	saturatedSince time.Time
	isSingleCore   bool
}

// getPoller returns the poller of the process.
var getPoller = sync.OnceValues(func() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	created := &poller{descriptor: descriptor, isSingleCore: runtime.GOMAXPROCS(0) == 1}
	created.mutex.Lock()
	defer created.mutex.Unlock()
	created.startWorkerLocked()
	return created, nil
})

func (p *poller) addConn(c *Conn) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = append(p.connections, make([]*Conn, max(0, c.descriptor+1-len(p.connections)))...)
	p.connections[c.descriptor] = c
	return p.register(unix.EPOLL_CTL_ADD, c)
}

func (p *poller) register(operation int, c *Conn) error {
	return unix.EpollCtl(p.descriptor, operation, c.descriptor, &unix.EpollEvent{Events: readEvents | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(c.descriptor)})
}

func (p *poller) removeConn(c *Conn) {
	_ = p.register(unix.EPOLL_CTL_DEL, c)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[c.descriptor] = nil
}

func (p *poller) resumeConn(c *Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduleLocked(c, 0, &p.resumed)
	if p.activeCount == 0 {
		p.startWorkerLocked()
	}
}

// scheduleLocked ensures that the handler of c starts after this call, and never runs concurrently with itself.
func (p *poller) scheduleLocked(c *Conn, events uint32, queue *[]*Conn) {
	c.pendingEvents, c.isPending = c.pendingEvents|events, true
	if !c.isScheduled {
		c.isScheduled = true
		*queue = append(*queue, c)
	}
}

func (p *poller) startWorkerLocked() {
	p.activeCount++
	p.saturatedSince = time.Now()
	go p.runWorker()
}

// runWorker returns when there is no work and another worker remains, or when Conn.Detach has replaced it.
func (p *poller) runWorker() {
	var events [maxEventCount]unix.EpollEvent
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		if next := p.takeReadyLocked(); next != nil {
			if isDetached := p.runHandlerLocked(next); isDetached {
				return
			}
		} else if !p.pollLocked(&events) {
			return
		}
	}
}

func (p *poller) takeReadyLocked() (next *Conn) {
	if last := len(p.resumed) - 1; last >= 0 {
		next, p.resumed[last], p.resumed = p.resumed[last], nil, p.resumed[:last]
	} else if p.readyHead < len(p.ready) {
		next, p.ready[p.readyHead] = p.ready[p.readyHead], nil
		if p.readyHead++; p.readyHead == len(p.ready) {
			p.ready, p.readyHead = p.ready[:0], 0
		}
	}
	return next
}

func (p *poller) runHandlerLocked(c *Conn) (isDetached bool) {
	events := c.pendingEvents
	c.pendingEvents, c.isPending = 0, false
	p.mutex.Unlock()
	if handler := c.recordEvents(events); handler == nil {
		notify(c.readable)
	} else {
		c.isOnWorker.Store(true)
		err := handler.HandleInput()
		for err == nil {
			err = handler.HandleInput()
		}
		isDetached = !c.isOnWorker.Swap(false)
		c.finishHandler(err)
	}
	p.mutex.Lock()
	if c.isScheduled = false; c.isPending {
		p.scheduleLocked(c, 0, &p.ready)
		if p.activeCount == 0 {
			p.startWorkerLocked()
		}
	}
	return isDetached
}

// pollLocked schedules the connections that have events. It returns false if the worker must end.
func (p *poller) pollLocked(buffer *[maxEventCount]unix.EpollEvent) bool {
	p.mutex.Unlock()
	// A raw system call keeps the scheduler from moving this worker's processor to another thread.
	result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(buffer)), maxEventCount, 0, 0, 0)
	p.mutex.Lock()
	if errno == 0 && result > 0 {
		p.scheduleEventsLocked(buffer[:result])
		if result > 1 && time.Since(p.saturatedSince) > saturationTime {
			if p.saturatedSince = time.Now(); p.activeCount < runtime.GOMAXPROCS(0) {
				p.startWorkerLocked()
			}
		}
		return true
	}
	if len(p.ready)+len(p.resumed) > 0 {
		return true
	}
	p.saturatedSince = time.Now()
	if p.activeCount--; p.activeCount > 0 || p.hasWaiter {
		return false
	}
	p.hasWaiter = true
	p.mutex.Unlock()
	if p.isSingleCore {
		runtime.Gosched()
	}
	eventCount, err := unix.EpollWait(p.descriptor, buffer[:], -1)
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Errorf("epoll_wait: %w", err))
	}
	p.mutex.Lock()
	p.hasWaiter, p.saturatedSince = false, time.Now()
	p.activeCount++
	p.scheduleEventsLocked(buffer[:max(eventCount, 0)])
	return true
}

func (p *poller) scheduleEventsLocked(events []unix.EpollEvent) {
	for _, event := range events {
		c := p.connections[event.Fd]
		if c == nil {
			continue
		}
		// The handler of c may be waiting for a peer that waits for this backlog.
		if c.hasBacklog.Load() {
			notify(c.writable)
		}
		if event.Events&readEvents != 0 {
			p.scheduleLocked(c, event.Events, &p.ready)
		}
	}
}

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
