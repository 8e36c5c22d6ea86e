package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"runtime/debug"
	"sync"
	"time"
	"unique"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/pool"
	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	clientBufferSize = 4 << 10
	// maxAuthenticationSize is PostgreSQL's PG_MAX_AUTH_TOKEN_LENGTH.
	maxAuthenticationSize = 64 << 10
	// closeTimeout bounds the last write to a client.
	closeTimeout = time.Second
)

var clientLimits = wire.Limits{
	BufferSize:      clientBufferSize,
	StreamedTypes:   string([]byte{wire.Bind, wire.CopyData, wire.FunctionCall}),
	MaxBufferedSize: wire.MaxMessageSize,
}

// session is one client connection.
type session struct {
	service *Service
	// ctx ends with the session. Its cause is the error to report.
	ctx       context.Context
	terminate context.CancelCauseFunc
	clientConnection
	// isPooled selects transaction mode.
	isPooled bool
	// key, endpoint, profile and origin are constant once the session is in endpoint.sessions.
	key             pgproto3.BackendKeyData
	endpoint        *endpoint
	profile         profileKey
	origin          upstream.Origin
	applicationName string

	// Only the client's handler uses the next fields.

	// frame is the current message. It is handled again after a suspension.
	frame wire.Frame
	// permitRequest is in queuedPool of queuedRoute, or was answered by it, unless queuedPool is nil.
	permitRequest pool.Request[*server]
	queuedRoute   *route
	queuedPool    *serverPool

	// moveMutex guards successor, and is locked before mutex.
	moveMutex sync.Mutex
	successor *successor

	mutex sync.Mutex
	// changed signals the progress of responses, cancel requests and claims, and the end of the session.
	changed sync.Cond
	// server is nil between the transactions of a pooled session.
	server *server
	// permit is the pool that admitted the open transaction, or nil.
	permit  *serverPool
	purpose purpose
	machine protocol.Machine
	// isTerminated is set soon after ctx ends.
	isTerminated bool
	// isWaiting is set during waitUntilLocked, when nothing reads the client's socket.
	isWaiting bool
	// pendingCause ends the session after its transaction, or is nil.
	pendingCause error
	// isAcquiring is set while the client's handler waits to begin a transaction, and isCanceled by a cancel request
	// meanwhile.
	isAcquiring, isCanceled bool
	// interrupt ends the current wait for a permit. It is nil outside such a wait.
	interrupt func(error)
	// claimCount is the number of tasks that use server for the gateway's own queries, or wait to. No transaction
	// begins meanwhile.
	claimCount int
	isClaimed  bool
	// isConfirming is set while collected responses wait for confirmResponsesLocked.
	isConfirming bool
	// admittedResyncCount is upstream.Progress.ResyncCount at the admission of a read endpoint's open transaction.
	admittedResyncCount int64
	// isResponseIncomplete is set between the frames of one response.
	isResponseIncomplete bool
	// isHandlingRequest keeps the transaction from ending while the client's handler has released the mutex.
	isHandlingRequest bool
	reads             readWatch
	cancels           cancelState
	// barrierWaitStart is when the responses in server.clientOutput began to wait for a Barrier, or zero.
	barrierWaitStart time.Time
	transactionCount uint64
	// fenceLockNumber is the transactionCount at the latest success of lockFenceLocked.
	fenceLockNumber uint64
	// batchCount is the number of batches of the open transaction or pipeline.
	batchCount                                               int
	transactionStartTime, batchStartTime, transactionEndTime time.Time
	// history covers the transactions of purposeTransaction. blockedHoldTime is when one last made a hold fail.
	history         transactionHistory
	blockedHoldTime time.Time
	// stallEndTime is when a failed hold or drain last found the transaction waiting for its client.
	stallEndTime time.Time
	// opening and opensWithSchemaChange describe the latest transaction. hasMixedOpenings is set once the opening has
	// differed from firstOpening, which is nil while the endpoint records none.
	opening                                 opening
	firstOpening                            *opening
	opensWithSchemaChange, hasMixedOpenings bool
	// hasCreatedTemporary keeps the session's DDL from counting. schemaChangeNumber is the transactionCount at the latest that did.
	hasCreatedTemporary bool
	schemaChangeNumber  uint64
	// isWaitingForDrain is set during waitForDrainEnd.
	isWaitingForDrain bool
	// report is the server.getParameterReport value that the client knows. It is checked again if hasNewServer.
	report       unique.Handle[string]
	hasNewServer bool

	observations observations
	// settings is the result of the last read. Only pooled sessions keep it up to date, and read endpoints their requirement.
	settings settings
	types    typeView
	tables   tableIDs
	// identity is that of the latest connection of a pooled session.
	identity upstream.Identity
	// needsStateCheck is set from the start of a pooled transaction until a check of its state.
	needsStateCheck bool
	// stateCheckBatchCount is the batchCount at the latest pipelineStateCheckLocked.
	stateCheckBatchCount int
	// hasWritePosition is set from an assignment of lagproof.write_position until resetWritePosition.
	hasWritePosition bool
	// lastServer ran the latest transaction of a pooled session.
	lastServer *server
	// poolKey is profile with the session's customSettingNames. It changes only while the session has a permit.
	poolKey profileKey
	// isReplacingServer is set during resendBatchLocked.
	isReplacingServer bool
}

func (s *Service) serveClient(ctx context.Context, accepted net.Conn, kind endpointKind) {
	client := &session{service: s, isPooled: s.isPooled()}
	client.stream, client.changed.L, client.permitRequest.Owner = &client.socket, &client.mutex, client
	client.ctx, client.terminate = context.WithCancelCause(ctx)
	context.AfterFunc(client.ctx, client.interruptWaits)
	err := client.socket.Open(accepted, socket.Client)
	if err != nil {
		s.env.Logger.Warn("cannot serve gateway client", "error", err)
	} else if err = client.runRecovering(func() error { return client.logIn(kind) }); err == nil {
		client.reader.Limits = clientLimits
		err = client.socket.Serve(client)
	}
	client.close(err)
}

// runRecovering calls action. A panic ends this session instead of the process, so action must release its locks
// with defer.
func (s *session) runRecovering(action func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.service.env.Logger.Error("gateway session panicked", "panic", cause, "stack", string(debug.Stack()))
			err = errInternal
			s.runLocked(func() { s.terminateLocked(err) })
		}
	}()
	return action()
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
		s.server.Close()
	}
	s.changed.Broadcast()
}

// close ends the session. PostgreSQL rolls back the transaction of a closed connection, and ends its statement
// within client_connection_check_interval. Unlike a cancel request, that never interrupts a commit's wait for the standby.
func (s *session) close(cause error) {
	s.mutex.Lock()
	s.terminateLocked(cause)
	if s.server != nil {
		s.server.Close()
	}
	s.releasePermitLocked()
	s.closeLastServerLocked()
	if reported := protocol.FindError(context.Cause(s.ctx)); reported != nil && !s.isResponseIncomplete {
		s.service.metrics.errors.WithLabelValues(reported.Code).Inc()
		_, _ = s.stream.Write(wire.AppendMessages(nil, reported.BuildResponse("FATAL")))
	}
	s.mutex.Unlock()

	s.withdrawPermitRequest()
	s.service.removeSession(s)
	s.discardSuccessor()
	_ = s.socket.WaitUntilFlushed(&s.socket)
	_ = s.stream.Close()
}

func (s *session) terminateLocked(cause error) {
	s.isTerminated = true
	s.terminate(cause)
}

// waitUntilLocked makes the client's handler wait for condition or for the end of the session.
func (s *session) waitUntilLocked(condition func() bool) error {
	for !s.isTerminated && !condition() {
		s.flushToServerLocked()
		s.socket.Detach()
		s.isWaiting = true
		s.changed.Wait()
		s.isWaiting = false
	}
	return s.getCauseLocked()
}

// getCauseLocked returns nil until the session has ended.
func (s *session) getCauseLocked() error {
	if s.isTerminated {
		return context.Cause(s.ctx)
	}
	return nil
}

// runUnlocked releases the mutex for the duration of action.
func (s *session) runUnlocked(action func() error) error {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	return action()
}

// runLocked holds the mutex for the duration of action.
func (s *session) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func (s *session) hasTransactionOlderThan(age time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasTransactionOlderThanLocked(age)
}

func (s *session) hasTransactionOlderThanLocked(age time.Duration) bool {
	return s.permit != nil && !s.isAcquiring && time.Since(s.transactionStartTime) >= age
}

func (s *session) terminateIfIdle(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.permit == nil && !s.isAcquiring {
		s.terminateLocked(cause)
	}
}

// terminateIfAbandoned ends a session whose client has left while its handler waits.
func (s *session) terminateIfAbandoned() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isWaiting && s.socket.HasHungUp() {
		s.terminateLocked(io.EOF)
	}
}

// terminateAfterTransaction ends the session once it is idle.
func (s *session) terminateAfterTransaction(cause error) {
	s.runLocked(func() { s.pendingCause = cause })
	s.terminateIfIdle(cause)
}

// handleServerLoss is called by the goroutine of a server connection that failed while attached.
func (s *session) handleServerLoss(lost *server, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.server != lost {
		return
	}
	if !s.barrierWaitStart.IsZero() {
		s.terminateLocked(errCommitUnconfirmed)
	} else if !lost.isReused || !errors.Is(cause, errResetFailed) {
		s.terminateLocked(errServerLost)
	} else if err := s.resendBatchLocked(); err != nil {
		s.terminateLocked(err)
	}
}
