package socket

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
)

// Role is the kind of a connection's peer. The few server connections carry half of the messages, so the
// connections of each role are balanced separately.
type Role uint8

// The roles.
const (
	Client Role = iota
	Server
	roleCount
)

// loopGroup holds one loop for each core.
type loopGroup struct {
	// mutex serializes assignLoop.
	mutex sync.Mutex
	loops []*loop
}

// getLoopGroup returns the loops of the process. The first call raises GOMAXPROCS by one: a worker keeps its
// processor while it blocks in epoll_wait, so other goroutines could otherwise wait 20 ms for one.
var getLoopGroup = sync.OnceValues(func() (_ *loopGroup, err error) {
	loops := make([]*loop, runtime.GOMAXPROCS(0))
	runtime.GOMAXPROCS(len(loops) + 1)
	for index := range loops {
		if loops[index], err = newLoop(); err != nil {
			return nil, err
		}
	}
	return &loopGroup{loops: loops}, nil
})

// assignLoop returns the loop of peer, or else the one with the fewest connections of role, and increments that count.
func (g *loopGroup) assignLoop(role Role, peer *Conn) *loop {
	if peer != nil {
		peer.loop.connectionCounts[role].Add(1)
		return peer.loop
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	assigned := slices.MinFunc(g.loops, func(a, b *loop) int {
		return cmp.Compare(a.connectionCounts[role].Load(), b.connectionCounts[role].Load())
	})
	assigned.connectionCounts[role].Add(1)
	return assigned
}
