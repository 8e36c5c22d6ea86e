package protocol

import "lagproof.dev/lagproof/internal/gateway/sqlscan"

// Proof is a statement of the gateway that makes a commit wait for the synchronous standby, and exposes the warning
// of a cancelled wait.
type Proof uint8

// The proofs.
const (
	NoProof Proof = iota
	// Guard precedes the commit in the client's transaction. It proves nothing if that has no transaction ID.
	Guard
	// Barrier is a transaction of its own after the client's batch.
	Barrier
)

// commitPlanner follows the client's requests, and predicts which Proof their commit needs. A wrong prediction costs only
// time, because CommitTracker accepts no commit without a proof. Its zero value describes an idle session.
type commitPlanner struct {
	isInBlock bool
	// class is the highest of the open transaction, and committedClass that of the transactions that the open batch has
	// committed.
	class, committedClass sqlscan.Class
	// hasUnknownStatement lasts until the end of the batch.
	hasUnknownStatement bool
}

// Synchronize replaces the prediction with the server's status, once the server has answered every request.
func (p *commitPlanner) Synchronize(isInBlock bool) {
	if p.isInBlock = isInBlock; !isInBlock {
		*p = commitPlanner{}
	}
}

// AddStatement handles a Query, Bind or FunctionCall message.
func (p *commitPlanner) AddStatement(effects sqlscan.Effects) {
	if effects.Class == sqlscan.ClassUnknown {
		p.hasUnknownStatement, effects.Class = true, sqlscan.ClassUtility
	}
	if p.class = max(p.class, effects.Class); effects.HasCommit {
		p.committedClass = max(p.committedClass, p.class)
	}
	if effects.BlockChange != sqlscan.KeepsBlock {
		p.isInBlock = effects.BlockChange == sqlscan.OpensBlock
	}
	if effects.BlockChange == sqlscan.ClosesBlock && effects.Class == sqlscan.ClassControl {
		p.class = sqlscan.ClassControl
	}
}

// HasOnlyRead reports whether the words of the open transaction, and of those that the open batch has committed, can write
// nothing.
func (p *commitPlanner) HasOnlyRead() bool {
	return max(p.class, p.committedClass) <= sqlscan.ClassRead
}

// EndsTransaction reports whether the open batch has a statement, and is expected to leave the server idle.
func (p *commitPlanner) EndsTransaction() bool {
	return !p.isInBlock && p.class != sqlscan.ClassUnknown && !p.hasUnknownStatement
}

// CanGuardCommit reports whether no statement of the open block can run code during its COMMIT.
func (p *commitPlanner) CanGuardCommit() bool { return p.class < sqlscan.ClassUtility }

// RecordGuard follows a Guard that was sent ahead of COMMIT.
func (p *commitPlanner) RecordGuard() { p.class = sqlscan.ClassControl }

// EndBatch returns the proof for the batch that ends. canGuard is set if a Guard can still precede its commit. Unless
// expectsCallToWrite, a function call gets no Barrier, which would turn a read into a write.
func (p *commitPlanner) EndBatch(canGuard, expectsCallToWrite bool) Proof {
	ended := *p
	p.committedClass, p.hasUnknownStatement = sqlscan.ClassUnknown, false
	if p.isInBlock {
		return NoProof
	}
	p.class = sqlscan.ClassUnknown
	switch class := max(ended.class, ended.committedClass); {
	case ended.hasUnknownStatement || class <= sqlscan.ClassRead:
		return NoProof
	case canGuard && class < sqlscan.ClassUtility && ended.committedClass <= sqlscan.ClassRead:
		return Guard
	case class == sqlscan.ClassCall && !expectsCallToWrite:
		return NoProof
	default:
		return Barrier
	}
}
