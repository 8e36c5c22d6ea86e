package gateway

import (
	"context"
	"strconv"
	"time"

	"lagproof.dev/lagproof/internal/gateway/protocol"
)

// A successor is idle while its client is active, and so is the connection of a client whose transaction waits for a
// cutover. A Sync message restarts their idle_session_timeout, and changes no state.

const (
	idleTimeoutSQL = `SELECT pg_catalog.date_part('epoch', pg_catalog.current_setting('idle_session_timeout', true)::pg_catalog.interval)`
	// keepalivesPerTimeout leaves time for the round trip.
	keepalivesPerTimeout = 3
)

// readIdleTimeout sends laterBatches in the same round trip, and ignores their results.
func (n *successor) readIdleTimeout(ctx context.Context, laterBatches ...[]byte) {
	replies, err := n.server.exchange(ctx, append([][]byte{protocol.FormatQuery(idleTimeoutSQL)}, laterBatches...)...)
	if err == nil && len(replies[0].Rows) > 0 {
		seconds, _ := strconv.ParseFloat(replies[0].Rows[0][0], 64)
		n.idleTimeout = time.Duration(seconds * float64(time.Second))
	}
}

// startKeepalives repeats sendKeepalives for as long as next is the session's successor. The caller holds moveMutex.
func (s *session) startKeepalives(next *successor) {
	if next.idleTimeout == 0 {
		return
	}
	time.AfterFunc(next.idleTimeout/keepalivesPerTimeout, func() {
		s.moveMutex.Lock()
		defer s.moveMutex.Unlock()
		if s.successor == next && s.sendKeepalives(next) == nil {
			s.startKeepalives(next)
		}
	})
}

func (s *session) sendKeepalives(next *successor) error {
	sendSync := func(connection *server) error {
		_, err := connection.exchange(s.ctx, formatBatch())
		return err
	}
	var isWaiting bool
	s.runLocked(func() { isWaiting = s.isAcquiring })
	if isWaiting {
		// A session that has begun its transaction meanwhile needs none.
		withoutWait, cancel := context.WithCancel(s.ctx)
		cancel()
		_ = s.claimServer(withoutWait, sendSync)
	}
	return sendSync(next.server)
}
