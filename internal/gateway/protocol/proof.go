package protocol

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	// proofNamePrefix begins the names of the prepared statements of proofs.
	proofNamePrefix = InternalName + "_"
	// barrierSQL makes its transaction wait for the standby, and warn if that wait is cancelled. PostgreSQL waits only if
	// the transaction has written WAL, which a transaction ID does not imply, so it writes a message. It assigns the settings
	// even if they have these values, because the server can reload its configuration before the commit.
	barrierSQL = `/* lagproof gateway: wait for the standby */ SELECT pg_catalog.set_config('synchronous_commit', ` +
		`CASE WHEN pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) 'remote_apply' THEN 'remote_apply' ` +
		`ELSE 'on' END, true), pg_catalog.set_config('client_min_messages', 'warning', true), ` +
		`pg_catalog.pg_logical_emit_message(true, 'lagproof.gateway', '')`
	// queryGuardSQL proves nothing if it returns no row. The query of a holdable cursor, which any function can declare, runs
	// inside the commit and could undo those settings.
	queryGuardSQL = barrierSQL + " WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE is_holdable)"
	// guardSQL does not turn a transaction that has only read into a write.
	guardSQL = queryGuardSQL + " AND pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
)

// proofStatement holds the encoded messages of a Proof.
type proofStatement struct {
	proof Proof
	// preparation is Close and Parse. execution is Bind, Execute and the Close of the portal.
	preparation, execution []byte
}

func newProofStatement(proof Proof, name, sql string) proofStatement {
	name = proofNamePrefix + name
	return proofStatement{
		proof:       proof,
		preparation: wire.AppendMessages(nil, NewClose(name), &pgproto3.Parse{Name: name, Query: sql}),
		execution: wire.AppendMessages(nil, &pgproto3.Bind{DestinationPortal: name, PreparedStatement: name},
			&pgproto3.Execute{Portal: name}, &pgproto3.Close{ObjectType: wire.TargetPortal, Name: name}),
	}
}

// The indexes of proofStatements.
const (
	guardStatement = iota
	queryGuardStatement
	barrierStatement
)

var proofStatements = [...]proofStatement{
	guardStatement:      newProofStatement(Guard, "guard", guardSQL),
	queryGuardStatement: newProofStatement(Guard, "query_guard", queryGuardSQL),
	barrierStatement:    newProofStatement(Barrier, "barrier", barrierSQL),
}

// preparedProofs is the set of proofStatements that a server connection has.
type preparedProofs struct {
	isPrepared [len(proofStatements)]bool
	// generation counts the requests that may have deallocated them.
	generation uint64
}

// InvalidateProofs follows a change of the server connection, or a request that may deallocate its statements.
func (m *Machine) InvalidateProofs() {
	m.preparedProofs = preparedProofs{generation: m.preparedProofs.generation + 1}
}

// ProofSource tells a machine what the leases on its server allow.
type ProofSource interface {
	// FindProofOptions reports whether commits need proofs and can have them, and whether a Guard is one.
	FindProofOptions() (canProve, canGuard bool)
	// MayDeallocate reports whether a function of the database may deallocate prepared statements.
	MayDeallocate() bool
}

// PlanProof precedes each request to a primary, after which the client has sent rest. It reports whether the request
// is expected to leave the server idle. remainingProof is Barrier if InjectBarrier must follow the request, and Guard if
// ForwardGuardedQuery must forward it.
func (m *Machine) PlanProof(
	frame *wire.Frame, summary *sqlscan.Summary, beginsBatch bool, rest []byte, source ProofSource,
) (endsTransaction bool, remainingProof Proof) {
	planner, messageType := &m.planner, frame.Type
	if beginsBatch && m.Requests.IsEmpty() {
		if planner.Synchronize(m.Requests.IsInTransaction); summary.Effects.IsOnlyCommit {
			m.guardCommit(messageType, rest, source)
		}
	}
	if messageType == wire.Query || messageType == wire.Bind || messageType == wire.FunctionCall {
		planner.AddStatement(summary.Effects)
		if class := summary.Effects.Class; summary.Has(sqlscan.Deallocates) || class == sqlscan.ClassUnknown ||
			class == sqlscan.ClassUtility || source.MayDeallocate() {
			m.InvalidateProofs()
		}
	}
	if m.hasOnlyRead = planner.HasOnlyRead(); !EndsWithReady(messageType) {
		return false, NoProof
	}
	// A Query in an open batch is skipped after an error, and the Sync of a Barrier would end the skipping too early.
	endsTransaction = planner.EndsTransaction() && (messageType == wire.Sync || beginsBatch) &&
		!m.Requests.IsCopying && !m.Requests.IsSkipping
	var canProve, canGuard bool
	if endsTransaction && !m.hasOnlyRead {
		canProve, canGuard = source.FindProofOptions()
	}
	canGuard = canGuard && (messageType == wire.Sync || m.hasSentLoneWrite && canGuardQuery(frame, summary))
	m.hasSentLoneWrite = m.hasSentLoneWrite || summary.Effects.IsOnlyWrite
	proof := planner.EndBatch(canGuard, m.Commits.ExpectsCallToWrite())
	if proof == Guard && messageType == wire.Sync {
		// The client sees an error of the guard as one of the commit.
		m.injectProof(guardStatement, nil)
	} else if canProve {
		remainingProof = proof
	}
	return endsTransaction, remainingProof
}

// guardCommit precedes the first message of a batch, if that refers to COMMIT and the server is idle.
func (m *Machine) guardCommit(messageType byte, rest []byte, source ProofSource) {
	planner := &m.planner
	if !m.Requests.IsInTransaction || m.Requests.isInFailedTransaction || !m.Commits.MayHaveWritten() || !planner.CanGuardCommit() {
		return
	}
	// After an error of the guard, the server would not skip further statements of the batch.
	if messageType != wire.Query && (!wire.IsEndOfBatch(rest, wire.Bind, wire.Describe, wire.Execute) ||
		messageType == wire.Parse && rest[0] != wire.Bind) {
		return
	}
	if _, canGuard := source.FindProofOptions(); canGuard {
		m.injectProof(guardStatement, &m.guardError)
		m.Requests.IsBatchOpen = true
		planner.RecordGuard()
	}
}

// InjectBarrier follows a request for which PlanProof has asked for it.
func (m *Machine) InjectBarrier() { m.injectProof(barrierStatement, &m.trailerError) }

// injectProof adds one of proofStatements to the open batch. If receivedError is not nil, it is a batch of its own instead.
func (m *Machine) injectProof(index int, receivedError *Error) {
	statement := &proofStatements[index]
	addRequest := func(messageType byte, finish func(Outcome)) {
		m.Requests.AddRequest(Request{
			MessageType: messageType, IsInjected: true, Proof: statement.proof, IsTrailer: statement.proof == Barrier,
			ReceivedError: receivedError, Finish: finish,
		})
	}
	if prepared := &m.preparedProofs; !prepared.isPrepared[index] {
		generation := prepared.generation
		addRequest(wire.Close, nil)
		addRequest(wire.Parse, func(result Outcome) {
			prepared.isPrepared[index] = result == OutcomeSucceeded && prepared.generation == generation
		})
		m.Output = append(m.Output, statement.preparation...)
	}
	addRequest(wire.Bind, nil)
	addRequest(wire.Execute, nil)
	addRequest(wire.Close, nil)
	m.Output = append(m.Output, statement.execution...)
	if receivedError != nil {
		addRequest(wire.Sync, nil)
		m.Output = wire.AppendHeader(m.Output, wire.Sync, 0)
	}
}

// trackCommit handles a response to oldest other than a row. It may replace frame.Bytes.
func (m *Machine) trackCommit(frame *wire.Frame, oldest *Request) {
	switch guardError := &m.guardError; {
	case oldest.Proof != NoProof:
		if m.Commits.TrackProof(oldest.Proof, frame.Type, frame.Body()); frame.Type == wire.ErrorResponse {
			m.InvalidateProofs()
		}
	case oldest.IsInjected:
	default:
		m.Commits.TrackResponse(frame.Type, frame.Body(), oldest.hasOnlyRead)
		if frame.Type == wire.CommandComplete && guardError.Code != "" {
			frame.Bytes, *guardError = wire.AppendMessages(nil, guardError.BuildResponse("ERROR")), Error{}
		}
	}
}
