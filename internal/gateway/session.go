package gateway

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/pool"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	clientBufferSize = 4 << 10
	// maxAuthenticationSize is PostgreSQL's PG_MAX_AUTH_TOKEN_LENGTH.
	maxAuthenticationSize = 64 << 10
	// maxQuerySize bounds a Query or Parse message, whose text the gateway must scan as a whole.
	maxQuerySize = 256 << 20
	// closeTimeout bounds the last write to a client.
	closeTimeout = time.Second
)

var clientLimits = wire.Limits{
	BufferSize:      clientBufferSize,
	StreamedTypes:   string([]byte{wire.Bind, wire.CopyData, wire.FunctionCall}),
	MaxBufferedSize: maxQuerySize,
}

// session is one client connection. It is in one of three states:
//
//	detached:        server == nil
//	in transaction:  server != nil, permit != nil
//	pinned and idle: server != nil, permit == nil
type session struct {
	service *Service
	// ctx ends with the session. Its cause is the error to report.
	ctx       context.Context
	terminate context.CancelCauseFunc
	// socket is unopened if the session only prepares a server connection.
	socket socket.Conn
	// client is socket, or the TLS connection on top of it.
	client   net.Conn
	key      pgproto3.BackendKeyData
	endpoint *endpoint
	profile  profileKey

	// Only the client's goroutine uses the next fields.

	reader       wire.Reader
	serverOutput []byte
	poolRequest  pool.Request[*server]
	// queued describes poolRequest from Enqueue until its Grant is received.
	queued queuedRequest
	// isRejectingBatch is set from an error of the gateway until the client's next Sync.
	isRejectingBatch bool

	// hasLargeMessage is set while the client's goroutine may hold mutex for a long time.
	hasLargeMessage atomic.Bool

	mutex sync.Mutex
	// changed signals the end of settling, writing, cancelling, a batch or the session.
	changed sync.Cond
	server  *server
	// permit is the pool whose permit the open transaction holds.
	permit   *serverPool
	purpose  purpose
	pin      pinKind
	requests requestQueue
	// frame is the client's current message, or zero. It is handled again after a suspension, during which isAcquiring is set.
	frame wire.Frame
	// interrupt ends the current wait for a server connection. It is nil outside such a wait.
	interrupt func(error)
	// isAcquiring is set while the client's goroutine obtains a connection, and isCanceled by a cancel request for frame.
	isAcquiring, isCanceled bool
	// startsWithUnknownCode is set if the first message of the latest transaction has sqlscan.RunsUnknownCode.
	startsWithUnknownCode bool
	// isTerminated is set soon after ctx ends. Reading ctx costs a cache miss in each transaction.
	isTerminated bool
	// isSettling is set from the end of a transaction until its permit is released.
	isSettling bool
	// isWriting is set during a write to server, and isForwardingMessage between the frames of one message.
	isWriting, isForwardingMessage bool
	// isRelaying is set during a write to the client, and isResponseIncomplete between the frames of one response.
	isRelaying, isResponseIncomplete     bool
	cancels                              cancelState
	commits                              commitWatch
	transactionCount                     uint64
	transactionStartTime, batchStartTime time.Time
	// batchCount is the number of batches since the permit was taken.
	batchCount int
	// query is the running query of the gateway, or nil. Its response follows those of requests.
	query *internalQuery
	// functionCheck is set once the transaction's check has been sent. The client's next batch waits for it.
	functionCheck *functionCheck

	// statements is keyed by the client's statement name, which is empty for the unnamed statement. It may be nil.
	statements map[string]*statementSlot
	// effects accumulates the possible effects of the open transaction.
	effects sqlscan.Effects
	// guessedNames are words of the transaction that may be the custom settings that its unknown code assigned.
	guessedNames map[string]bool
	types        typeView
	settings     sessionSettings
	state        sessionState
	// parameterReport is the server.getParameterReport value that the client knows.
	parameterReport unique.Handle[string]
	// pendingReport is a newer report, which the next response carries.
	pendingReport string

	// inputBuffer belongs to reader. Everything that a transaction touches is in one allocation, because
	// a queued session has left the processor's caches when its turn comes.
	inputBuffer [clientBufferSize]byte
}

func (s *Service) newSession(ctx context.Context, connection net.Conn) *session {
	created := &session{service: s, client: connection}
	created.changed.L = &created.mutex
	created.ctx, created.terminate = context.WithCancelCause(ctx)
	context.AfterFunc(created.ctx, created.interruptWaits)
	return created
}

func (s *Service) serveClient(ctx context.Context, accepted net.Conn, kind endpointKind) {
	client := s.newSession(ctx, nil)
	client.client, client.poolRequest.Owner = &client.socket, client
	err := client.socket.Open(accepted, socket.Client)
	if err != nil {
		s.env.Logger.Warn("cannot serve gateway client", "error", err)
	} else if err = client.logIn(kind); err == nil {
		client.reader.Limits = clientLimits
		err = client.socket.Serve(client)
	}
	client.close(err)
}

// interruptWaits unblocks the goroutines that work for the session, once its context has ended.
func (s *session) interruptWaits() {
	s.socket.Interrupt(closeTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isTerminated = true
	if s.interrupt != nil {
		s.interrupt(context.Cause(s.ctx))
	}
	if s.server != nil {
		s.server.mustClose = true
		s.server.Close()
	}
	s.changed.Broadcast()
}

// close ends the session. Closing the server connection of an open transaction makes PostgreSQL roll it back.
func (s *session) close(cause error) {
	s.mutex.Lock()
	_ = s.waitUntilLocked(func() bool { return !s.isSettling && (s.functionCheck == nil || !s.requests.isEmpty()) })
	s.terminateLocked(cause)
	for s.isSettling || s.isRelaying {
		s.changed.Wait()
	}
	canReport := !s.isResponseIncomplete
	if s.server != nil {
		s.dropServerLocked()
	}
	s.mutex.Unlock()

	s.service.removeSession(s)
	if reported := findClientError(context.Cause(s.ctx)); reported != nil && canReport {
		s.service.metrics.errors.WithLabelValues(reported.code).Inc()
		_ = s.sendMessages(reported.buildResponse("FATAL"))
	}
	_ = s.client.Close()
}

func (s *session) terminateLocked(cause error) {
	s.isTerminated = true
	s.terminate(cause)
}

// waitUntilLocked waits for condition or for the end of the session.
func (s *session) waitUntilLocked(condition func() bool) error {
	for !condition() {
		if s.ctx.Err() != nil {
			return context.Cause(s.ctx)
		}
		s.detachHandlersLocked()
		s.changed.Wait()
	}
	return nil
}

func (s *session) detachHandlersLocked() {
	if s.socket.Detach(); s.server != nil {
		s.server.Socket.Detach()
	}
}

func (s *session) sendMessages(messages ...pgproto3.Message) error {
	return s.writeToClient(wire.AppendMessages(nil, messages...), &s.socket)
}

// writeToClient blocks while the client does not read. caller is the socket whose handler may be running it.
func (s *session) writeToClient(data []byte, caller *socket.Conn) error {
	if _, err := s.client.Write(data); err != nil {
		return err
	}
	return s.socket.WaitUntilFlushed(caller)
}

// runUnlocked releases the mutex for the duration of action.
func (s *session) runUnlocked(action func() error) error {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	return action()
}

func (s *session) hasTransactionOlderThan(age time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.permit != nil && !s.isAcquiring && time.Since(s.transactionStartTime) >= age
}

func (s *session) terminateIfIdle(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.permit == nil && !s.isAcquiring {
		s.terminateLocked(cause)
	}
}

// handleServerLoss is called by the goroutine of a server connection that failed while attached.
func (s *session) handleServerLoss(lost *server) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.server != lost:
	case s.permit == nil:
		s.abandonServerLocked(errServerLost)
	case s.isAcquiring:
		// Nothing of the client's has been sent, so acquireServerLocked can try another connection.
		lost.isLost = true
		s.changed.Broadcast()
	default:
		s.terminate(errServerLost)
	}
}

func (s *session) handleRouteClosure(attached *server) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.server == attached && s.permit == nil {
		s.abandonServerLocked(errStateLost)
	}
}
