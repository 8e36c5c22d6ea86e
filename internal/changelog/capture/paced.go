package capture

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/time/rate"
)

// The measurements behind these values are in journal/measurements/slot-reading.md.
const (
	readBufferSize = 512 << 10
	// A read of fewer bytes than largeReadSize has drained the sender, and counts against the rate limit.
	largeReadSize = 8 << 10
	// smallReadBurst reads are never delayed, so an occasional transaction gains no latency.
	smallReadBurst = 16
	// readPacer chooses the interval between small reads from this range.
	minReadInterval = time.Millisecond
	maxReadInterval = 50 * time.Millisecond
	// busyReadInterval closes the TCP window for most messages of a busy server that the walsender keeps up with.
	busyReadInterval = 20 * time.Millisecond
	// minBufferTime is the output that the smallest socket buffers hold.
	minBufferTime = 4 * time.Millisecond
	// socketBufferSize closes the TCP window early in each interval. It would limit the throughput
	// from a server that is further away than maxNearbyRoundTrip.
	socketBufferSize   = 128 << 10
	maxNearbyRoundTrip = 2 * time.Millisecond
)

// silenceTimeout is several times statusInterval, at which keepalives are requested.
const silenceTimeout = 5 * time.Second

// pacedConnection buffers reads and limits the rate of small ones. A walsender sends each message
// separately. While the TCP window is open, each becomes a packet, which costs more than decoding it;
// while the window is closed, the kernel only appends it to a buffer.
type pacedConnection struct {
	net.Conn
	limiter      *rate.Limiter
	buffer       []byte
	unread       []byte
	lastReadSize int
	// onSilence is called after each silenceTimeout without data, and its error ends the read. It is nil
	// while pgx manages the deadline.
	onSilence func() error
}

func newPacedDialer(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		startTime := time.Now()
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if socket, isTCP := connection.(*net.TCPConn); isTCP && time.Since(startTime) < maxNearbyRoundTrip {
			_ = socket.SetReadBuffer(socketBufferSize) // The default size is only slower.
		}
		return &pacedConnection{
			Conn: connection, limiter: rate.NewLimiter(rate.Every(minReadInterval), smallReadBurst),
			buffer: make([]byte, readBufferSize),
		}, nil
	}
}

func findPacedConnection(connection net.Conn) *pacedConnection {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return connection.(*pacedConnection)
}

func (c *pacedConnection) Read(destination []byte) (int, error) {
	for len(c.unread) == 0 {
		if err := c.fillBuffer(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(destination, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

func (c *pacedConnection) fillBuffer() (err error) {
	if c.lastReadSize < largeReadSize {
		time.Sleep(c.limiter.Reserve().Delay())
	}
	if c.onSilence != nil {
		_ = c.SetReadDeadline(time.Now().Add(silenceTimeout)) // It fails only if the read will.
	}
	c.lastReadSize, err = c.Conn.Read(c.buffer)
	c.unread = c.buffer[:c.lastReadSize]
	if c.onSilence != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		return c.onSilence()
	}
	return err
}

// readPacer chooses the read interval from the server's timestamps. It trades latency for throughput in
// proportion to the walsender's own lag, but never waits so long that the walsender blocks.
type readPacer struct {
	maxInterval time.Duration
	sendTime    time.Time // of the last message
	// bufferTime estimates how long the walsender can work before its socket buffer is full.
	bufferTime time.Duration
}

func (p *readPacer) recordMessage(sendTime time.Time) {
	gap := min(sendTime.Sub(p.sendTime), maxReadInterval)
	if wasBlocked := gap > max(minBufferTime, p.bufferTime/4); wasBlocked {
		p.bufferTime -= gap
	} else {
		p.bufferTime += gap / 4
	}
	p.sendTime, p.bufferTime = sendTime, min(max(p.bufferTime, minBufferTime), maxReadInterval)
}

// chooseInterval takes the commit time of the last message, or zero if its transaction has not committed.
func (p *readPacer) chooseInterval(commitTime time.Time, mayDelay bool) time.Duration {
	interval := max(p.sendTime.Sub(commitTime)/2, minReadInterval)
	if mayDelay {
		interval = max(interval, busyReadInterval)
	}
	return min(interval, p.bufferTime, p.maxInterval)
}
