package gateway

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	// reportsWritesSetting makes the fence call lagproof.report_write.
	reportsWritesSetting = "lagproof.reports_writes"
	// proofNamePrefix begins the names of the prepared statements of proofs.
	proofNamePrefix = internalName + "_"
	// barrierSQL makes its transaction wait for the standby, and warn if that wait is cancelled. PostgreSQL waits only if
	// the transaction has written WAL, which a transaction ID does not imply, so it writes a message. It assigns the settings
	// even if they have these values, because the server can reload its configuration before the commit.
	barrierSQL = `/* lagproof gateway: wait for the standby */ SELECT pg_catalog.set_config('synchronous_commit', ` +
		`CASE WHEN pg_catalog.current_setting('synchronous_commit') OPERATOR(pg_catalog.=) 'remote_apply' THEN 'remote_apply' ` +
		`ELSE 'on' END, true), pg_catalog.set_config('client_min_messages', 'warning', true), ` +
		`pg_catalog.pg_logical_emit_message(true, 'lagproof.gateway', '')`
	guardSQL = barrierSQL + " WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
)

// proofStatement holds the encoded messages of a protocol.Proof.
type proofStatement struct {
	// preparation is Close and Parse. execution is Bind, Execute and the Close of the portal.
	preparation, execution []byte
}

func newProofStatement(name, sql string) proofStatement {
	name = proofNamePrefix + name
	return proofStatement{
		preparation: wire.AppendMessages(nil, newClose(name), &pgproto3.Parse{Name: name, Query: sql}),
		execution: wire.AppendMessages(nil, &pgproto3.Bind{DestinationPortal: name, PreparedStatement: name},
			&pgproto3.Execute{Portal: name}, &pgproto3.Close{ObjectType: wire.TargetPortal, Name: name}),
	}
}

var proofStatements = [...]proofStatement{
	protocol.Guard: newProofStatement("guard", guardSQL), protocol.Barrier: newProofStatement("barrier", barrierSQL),
}

// preparedProofs is the set of proofStatements that a server connection has.
type preparedProofs struct {
	isPrepared [len(proofStatements)]bool
	// generation counts the requests that may have deallocated them.
	generation uint64
}

func (p *preparedProofs) invalidate() { *p = preparedProofs{generation: p.generation + 1} }

// proofState is a session's use of proofs.
type proofState struct {
	planner protocol.CommitPlanner
	// hasOnlyRead is request.hasOnlyRead for the client's next message.
	hasOnlyRead bool
	// guardError is the error of a Guard that preceded COMMIT. That COMMIT rolls back, and reports it.
	guardError clientError
	// heldSince is when the responses in server.clientOutput began to wait for a proof, or zero.
	heldSince time.Time
}

// findProofOptionsLocked reports whether the session's commits need proofs and can have them, and whether a Guard is one.
func (s *session) findProofOptionsLocked() (canProve, canGuard bool) {
	leases := s.server.GetLeases()
	canProve = leases.HasStandbyLease && !leases.HasNoStandby && leases.Catalog != nil && leases.Catalog.AllowsGuard
	return canProve, canProve && !leases.Catalog.HasDeferredTriggers
}

// planProofLocked precedes each request that the gateway forwards. It reports whether the request is expected to leave
// the server idle, and whether a Barrier must follow it.
func (s *session) planProofLocked(messageType byte, summary *sqlscan.Summary, beginsBatch bool) (endsTransaction, needsBarrier bool) {
	if s.endpoint.kind != primaryEndpoint {
		return false, false
	}
	planner := &s.proofs.planner
	if beginsBatch && s.requests.isEmpty() {
		if planner.Synchronize(s.requests.isInTransaction); summary.Effects.IsOnlyCommit {
			s.guardCommitLocked(messageType)
		}
	}
	if messageType == wire.Query || messageType == wire.Bind || messageType == wire.FunctionCall {
		planner.AddStatement(summary.Effects)
		if class := summary.Effects.Class; summary.Has(sqlscan.Deallocates) || class == sqlscan.ClassUnknown ||
			class == sqlscan.ClassUtility || s.endpoint.functionEffects.Load().Deallocates {
			s.server.proofs.invalidate()
		}
	}
	if s.proofs.hasOnlyRead = planner.HasOnlyRead(); !endsWithReady(messageType) {
		return false, false
	}
	// A Query in an open batch is skipped after an error, and the Sync of a Barrier would end the skipping too early.
	endsTransaction = planner.EndsTransaction() && (messageType == wire.Sync || beginsBatch) &&
		!s.requests.isCopying && !s.requests.isSkipping
	var canProve, canGuard bool
	if endsTransaction && !s.proofs.hasOnlyRead {
		canProve, canGuard = s.findProofOptionsLocked()
	}
	proof := planner.EndBatch(canGuard && messageType == wire.Sync, s.commits.ExpectsCallToWrite())
	if proof == protocol.Guard {
		// The client sees an error of the guard as one of the commit.
		s.injectProofLocked(protocol.Guard, nil)
	}
	return endsTransaction, canProve && proof == protocol.Barrier
}

// guardCommitLocked precedes the first message of a batch, if that refers to COMMIT and the server is idle.
func (s *session) guardCommitLocked(messageType byte) {
	planner, rest := &s.proofs.planner, s.reader.Buffered()
	if !s.requests.isInTransaction || s.requests.isInFailedTransaction || !s.commits.MayHaveWritten() || !planner.CanGuardCommit() {
		return
	}
	// After an error of the guard, the server would not skip further statements of the batch.
	if messageType != wire.Query && (!wire.IsEndOfBatch(rest, wire.Bind, wire.Describe, wire.Execute) ||
		messageType == wire.Parse && rest[0] != wire.Bind) {
		return
	}
	if _, canGuard := s.findProofOptionsLocked(); canGuard {
		s.injectProofLocked(protocol.Guard, &s.proofs.guardError)
		s.requests.isBatchOpen = true
		planner.RecordGuard()
	}
}

// injectProofLocked adds proof to the open batch. If receivedError is not nil, it is a batch of its own instead.
func (s *session) injectProofLocked(proof protocol.Proof, receivedError *clientError) {
	addRequest := func(messageType byte, finish func(outcome)) {
		s.requests.addRequest(request{
			messageType: messageType, isInjected: true, proof: proof, isTrailer: proof == protocol.Barrier,
			receivedError: receivedError, finish: finish,
		})
	}
	if prepared := &s.server.proofs; !prepared.isPrepared[proof] {
		generation := prepared.generation
		addRequest(wire.Close, nil)
		addRequest(wire.Parse, func(result outcome) {
			// resendBatchLocked may have replaced the connection.
			prepared.isPrepared[proof] = result == outcomeSucceeded && prepared.generation == generation
		})
		s.serverOutput = append(s.serverOutput, proofStatements[proof].preparation...)
	}
	addRequest(wire.Bind, nil)
	addRequest(wire.Execute, nil)
	addRequest(wire.Close, nil)
	s.serverOutput = append(s.serverOutput, proofStatements[proof].execution...)
	if receivedError != nil {
		addRequest(wire.Sync, nil)
		s.serverOutput = wire.AppendHeader(s.serverOutput, wire.Sync, 0)
	}
}

// trackCommitLocked handles a response to oldest other than a row. It may replace frame.Bytes.
func (s *session) trackCommitLocked(frame *wire.Frame, oldest *request) {
	switch guardError := &s.proofs.guardError; {
	case oldest.proof != protocol.NoProof:
		if s.commits.TrackProof(oldest.proof, frame.Type, frame.Body()); frame.Type == wire.ErrorResponse {
			s.server.proofs.invalidate()
		}
	case oldest.isInjected:
	default:
		s.commits.TrackResponse(frame.Type, frame.Body(), oldest.hasOnlyRead)
		if frame.Type == wire.CommandComplete && guardError.code != "" {
			frame.Bytes, *guardError = wire.AppendMessages(nil, guardError.buildResponse("ERROR")), clientError{}
		}
	}
}

// terminateIfUnproven ends a session whose responses have waited too long for a Barrier.
func (s *session) terminateIfUnproven() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if heldSince := s.proofs.heldSince; !heldSince.IsZero() && time.Since(heldSince) >= s.service.getStandbyTimeout() {
		s.terminateLocked(errCommitUnconfirmed)
	}
}
