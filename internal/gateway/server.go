package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
	"lagproof.dev/lagproof/internal/pg/dialect"
)

// errStaleServer reports a connection that was unusable. The next attempt needs no delay.
var errStaleServer = errors.New("the server connection was lost")

// server is a server connection.
type server struct {
	*upstream.Connection
	route   *route
	profile profileKey
	// closed is closed after the handler has ended.
	closed   chan struct{}
	isClosed atomic.Bool
	// owner receives the responses, unless collector does. Changes of owner hold notificationMutex and the owner's
	// mutex.
	owner     atomic.Pointer[session]
	collector atomic.Pointer[collector]
	// lastOwner ran the latest transaction of a pooled connection.
	lastOwner atomic.Pointer[session]
	// poolKey holds the session.poolKey of lastOwner, or profile.
	poolKey atomic.Value
	// fingerprint is the first result of fingerprintSQL, or nil if the connection must not serve a second client.
	fingerprint []byte
	// declaredTypes is the endpoint's value at the first transaction of a pooled connection.
	declaredTypes upstream.DeclaredTypes
	// resetCommandCount is the number of statements of appendResetLocked that have not succeeded.
	resetCommandCount atomic.Int32
	// clientOutput is the write buffer of the handler. Between its calls it holds the responses that wait for a proof.
	clientOutput []byte

	// loginProcessID is the process ID that the client of a successor knows, and otherwise 0.
	loginProcessID atomic.Uint32

	notificationMutex sync.Mutex
	// notifications arrived before the connection had its owner.
	notifications []byte

	// The owner's mutex guards the remaining fields and Connection.Parameters.

	// report caches getParameterReport. It is the zero value after Parameters changed.
	report unique.Handle[string]
	// isShared is set once a second client has used the connection.
	isShared bool
	// libraryVersion is the upstream.CatalogLease.LibraryVersion from before the latest check of the fingerprint, or 0.
	libraryVersion uint64
	// hasNoTemporarySchema is set if a check has shown that since the latest batch.
	hasNoTemporarySchema bool
	// isReused is set if a transaction preceded the latest reset.
	isReused bool
	// outputSinceReset is what was sent during that reset. It starts with the resetSize bytes of appendResetLocked.
	outputSinceReset []byte
	resetSize        int
	// mustClose is set if the connection may have responses or a signal outstanding.
	mustClose bool
}

// collector receives the responses to the gateway's own batches.
type collector struct {
	// replies[index] is incomplete, and row holds the frames of its incomplete DataRow.
	replies []protocol.Reply
	index   int
	row     []byte
	done    chan struct{}
}

// Close closes the socket without blocking.
func (s *server) Close() {
	s.isClosed.Store(true)
	s.Connection.Close()
}

// relayResponses handles input until the connection fails.
func (s *server) relayResponses() {
	err := s.Serve(s.handleInput)
	s.Close()
	close(s.closed)
	if owner := s.owner.Load(); owner != nil {
		owner.handleServerLoss(s, err)
	}
}

func (s *server) handleInput() error {
	if err := s.consumeResetResponses(); err != nil || s.isResetting() {
		return err
	}
	for frame := (wire.Frame{}); ; {
		owner, receiver := s.owner.Load(), s.collector.Load()
		if receiver == nil && owner != nil && owner.handleServerInput(s) {
			return nil
		}
		if ok, err := s.Reader.Next(&frame); !ok {
			return err
		}
		switch {
		case frame.Type == wire.NotificationResponse:
			s.deliverNotification(frame.Bytes)
		case receiver == nil && frame.Type == wire.ErrorResponse:
			// This is the reason why the server closes an idle connection.
			return errStaleServer
		case receiver == nil:
		case frame.Type == wire.ParameterStatus:
			s.recordParameter(frame.Body())
		case receiver.handleFrame(&frame):
			s.collector.Store(nil)
			close(receiver.done)
		}
	}
}

func (s *server) deliverNotification(message []byte) {
	if s.route.service.isPooled() {
		return
	}
	s.translateSender(message[wire.HeaderSize:])
	s.notificationMutex.Lock()
	owner := s.owner.Load()
	if owner == nil {
		s.notifications = append(s.notifications, message...)
	}
	s.notificationMutex.Unlock()
	if owner != nil {
		owner.runLocked(func() { owner.writeToClientLocked(message) })
	}
}

// translateSender gives a session's own notification the process ID of its login, and no other notification that ID.
func (s *server) translateSender(body []byte) {
	const processIDSize = 4
	loginID := s.loginProcessID.Load()
	if loginID == 0 || len(body) < processIDSize {
		return
	}
	switch binary.BigEndian.Uint32(body) {
	case s.Key.ProcessID:
		binary.BigEndian.PutUint32(body, loginID)
	case loginID:
		binary.BigEndian.PutUint32(body, s.Key.ProcessID)
	}
}

// setOwner returns the notifications that the new owner must send first.
func (s *server) setOwner(owner *session) (notifications []byte) {
	s.notificationMutex.Lock()
	defer s.notificationMutex.Unlock()
	s.owner.Store(owner)
	notifications, s.notifications = s.notifications, nil
	return notifications
}

// exchange sends batches to an idle server and returns a reply for each. After an error the connection is closed.
func (s *server) exchange(ctx context.Context, batches ...[]byte) ([]protocol.Reply, error) {
	if len(batches) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.route.service.settings.QueueTimeout)
	defer cancel()
	receiver := &collector{replies: make([]protocol.Reply, len(batches)), done: make(chan struct{})}
	s.collector.Store(receiver)
	if _, err := s.Write(slices.Concat(batches...)); err == nil {
		select {
		case <-receiver.done:
			return receiver.replies, nil
		case <-s.closed:
		case <-ctx.Done():
		}
	}
	s.Close()
	return nil, errStaleServer
}

// queryRows runs sql without changing the unnamed statement. The row of suspendTimeoutSQL precedes its rows.
// An error of the server is a *clientError.
func (s *server) queryRows(ctx context.Context, sql string) ([][]string, error) {
	var messages []pgproto3.Message
	for _, text := range []string{suspendTimeoutSQL, s.getVersion().Adapt(sql)} {
		messages = append(messages, protocol.NewClose(protocol.InternalName),
			&pgproto3.Parse{Name: protocol.InternalName, Query: text}, &pgproto3.Bind{PreparedStatement: protocol.InternalName},
			&pgproto3.Execute{})
	}
	replies, err := s.exchange(ctx, formatBatch(messages...), formatBatch(protocol.NewClose(protocol.InternalName)))
	if err != nil {
		return nil, err
	}
	return replies[0].Rows, findFailure(replies)
}

func (s *server) getVersion() dialect.Version {
	return dialect.ParseVersion(s.Parameters["server_version"])
}

func findFailure(replies []protocol.Reply) error {
	for _, received := range replies {
		if received.Err != nil {
			return received.Err
		}
	}
	return nil
}

func formatBatch(messages ...pgproto3.Message) []byte {
	return wire.AppendHeader(wire.AppendMessages(nil, messages...), wire.Sync, 0)
}

func (c *collector) handleFrame(frame *wire.Frame) (isDone bool) {
	switch current := &c.replies[c.index]; frame.Type {
	case wire.DataRow:
		c.row = append(c.row, frame.Bytes...)
		if frame.RemainingSize == 0 {
			current.AddRow(c.row[wire.HeaderSize:])
			c.row = nil
		}
	case wire.RowDescription:
		current.Columns = decodeResultColumns(frame.Body())
	case wire.FunctionCallResponse:
		result := binaryValue(frame.Body())
		current.FunctionResult = string(result.takeValue())
	case wire.ErrorResponse:
		current.Err = protocol.DecodeError(frame.Body())
	case wire.ReadyForQuery:
		c.index++
	}
	return c.index == len(c.replies)
}

// getParameterReport returns a ParameterStatus message for each reported setting.
func (s *server) getParameterReport() unique.Handle[string] {
	if s.report == (unique.Handle[string]{}) {
		var report []byte
		for _, name := range slices.Sorted(maps.Keys(s.Parameters)) {
			report = wire.AppendMessages(report, &pgproto3.ParameterStatus{Name: name, Value: s.Parameters[name]})
		}
		s.report = unique.Make(string(report))
	}
	return s.report
}

func (s *server) recordParameter(body []byte) {
	name, rest, _ := wire.CutString(body)
	value, _, _ := wire.CutString(rest)
	s.Parameters[string(name)] = string(value)
	s.report = unique.Handle[string]{}
}
