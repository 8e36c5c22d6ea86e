package faultproxy

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	readBufferBytes = 128 << 10
	// maxTransitBytes bounds the delayed data of one direction of one connection, like a TCP window.
	maxTransitBytes = 64 << 20
	// maxStalledBytes is the same bound on a stalled link, like a socket's send buffer.
	maxStalledBytes = 1 << 20
	// recheckInterval is how soon held data follows a change of the link's conditions.
	recheckInterval = 20 * time.Millisecond
)

// Proxy relays connections to one address.
type Proxy struct {
	TargetAddress string
	// SelectLinks returns the links that carry what a client sends and what it receives.
	SelectLinks func(client net.Addr) (forward, backward *Link)
}

// Serve relays the connections of listener until ctx ends, then closes it and them.
func (p Proxy) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		client, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { p.relayConnection(ctx, client) })
		case errors.Is(err, net.ErrClosed):
			return
		default:
			logDescriptorLimit(err)
			time.Sleep(recheckInterval)
		}
	}
}

var descriptorLimitReport sync.Once

// logDescriptorLimit explains, once for each process, why connections through its proxies fail.
func logDescriptorLimit(err error) {
	if errors.Is(err, syscall.EMFILE) {
		descriptorLimitReport.Do(func() {
			slog.Error("the proxy needs two file descriptors for each connection between sites; raise ulimit -n", "error", err)
		})
	}
}

func (p Proxy) relayConnection(ctx context.Context, client net.Conn) {
	defer func() { _ = client.Close() }()
	forward, backward := p.SelectLinks(client.RemoteAddr())
	if forward.GetConditions().IsCut || backward.GetConditions().IsCut {
		return
	}
	var dialer net.Dialer
	target, err := dialer.DialContext(ctx, "tcp", p.TargetAddress)
	if err != nil {
		logDescriptorLimit(err)
		return
	}
	defer func() { _ = target.Close() }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, direction := range []*relay{
		{link: forward, source: client, destination: target},
		{link: backward, source: target, destination: client},
	} {
		go func() {
			defer cancel()
			direction.run(ctx)
		}()
	}
	forward.waitForCut(ctx, backward)
}

// segment is data in transit. A segment without data is the end of the stream.
type segment struct {
	data   []byte
	readAt time.Time
}

// relay copies one direction of one connection.
type relay struct {
	link                *Link
	source, destination net.Conn
	transit             []segment
	transitBytes        int
	hasSourceEnded      bool
}

// run returns when the end of the source's stream has crossed the link, or ctx ends.
func (r *relay) run(ctx context.Context) {
	buffer := make([]byte, readBufferBytes)
	for ctx.Err() == nil {
		var deadline time.Time
		conditions := r.link.GetConditions()
		if len(r.transit) > 0 {
			remaining := time.Until(r.transit[0].readAt.Add(conditions.Delay))
			if conditions.IsStalled {
				remaining = recheckInterval
			}
			if remaining <= 0 {
				if !r.deliverOldest(ctx) {
					return
				}
				continue
			}
			deadline = time.Now().Add(min(remaining, recheckInterval))
		}
		if r.hasSourceEnded || r.transitBytes >= maxTransitBytes ||
			(conditions.IsStalled && r.transitBytes >= maxStalledBytes) {
			time.Sleep(time.Until(deadline))
			continue
		}
		r.readSource(ctx, buffer, deadline)
	}
}

func (r *relay) readSource(ctx context.Context, buffer []byte, deadline time.Time) {
	_ = r.source.SetReadDeadline(deadline)
	count, err := r.source.Read(buffer)
	conditions := r.link.GetConditions()
	switch {
	case count == 0:
	case len(r.transit) == 0 && !conditions.IsStalled && conditions.Delay == 0:
		r.writeDestination(ctx, buffer[:count])
	default:
		r.transit = append(r.transit, segment{data: bytes.Clone(buffer[:count]), readAt: time.Now()})
		r.transitBytes += count
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		r.transit = append(r.transit, segment{readAt: time.Now()})
		r.hasSourceEnded = true
	}
}

// deliverOldest writes the oldest segment, and returns false at the end of the stream.
func (r *relay) deliverOldest(ctx context.Context) bool {
	data := r.transit[0].data
	r.transit[0] = segment{}
	r.transit = r.transit[1:]
	r.transitBytes -= len(data)
	r.writeDestination(ctx, data)
	return data != nil
}

// writeDestination discards data that cannot be written: the opposite relay reads the same failure, and ends the
// connection after it has delivered what the destination sent before.
func (r *relay) writeDestination(ctx context.Context, data []byte) {
	if r.link.limiter.WaitN(ctx, len(data)) != nil || r.link.GetConditions().IsCut {
		return
	}
	count, _ := r.destination.Write(data)
	r.link.byteCount.Add(int64(count))
}
