// Package cutover switches the primary site of every shard atomically.
//
// The Operator, in the command line, waits for the preconditions and asks a Driver, on a coordinator
// node, for one attempt at a time. The Driver executes the commands of protocol.Machine against the
// gateways and the Participant of each copy, and records the decision in the coordinator. No message
// carries the decision: each Participant reads it from the topology and applies it to its fence.
//
// A promotion is an attempt without the source: the Operator plans where the surviving log ends, and the
// survivors are proved equal there.
//
// The shards need not meet the preconditions at the same instant. A dry run delays no client, so it installs no pending
// fence. An attempt aborts if a gateway needs more than 30 s to connect to the target, and the gateways keep those
// connections for the next one. An unreachable gateway only delays the start of the pause, because the fence refuses
// its clients' writes.
//
// Before the pause, the gateways hold each session or role of whose ended transactions at least a quarter took a second
// or more, or ran DDL. If another long transaction begins just before the pause, the attempt aborts after 0.4 s. See
// journal/decisions/staged-hold.md.
//
// When the old primary learns of a promotion, its node terminates the client sessions, disables the subscriptions and
// rolls back the prepared transactions. The site rejoins only after each transaction that lagproof's role may not end
// has ended.
package cutover

import (
	"time"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/replica/undecoded"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// Endpoints of a Participant. Each is idempotent and has no effect once a later step is recorded.
const (
	checkEndpoint   rpc.Endpoint[rpc.Empty, Status]             = "/cutover/check"
	prepareEndpoint rpc.Endpoint[attemptRequest, rpc.Empty]     = "/cutover/prepare"
	closeEndpoint   rpc.Endpoint[attemptRequest, closeResponse] = "/cutover/close"
	readyEndpoint   rpc.Endpoint[readyRequest, readyResponse]   = "/cutover/ready"
	voteEndpoint    rpc.Endpoint[voteRequest, rpc.Empty]        = "/cutover/vote"
	// announceEndpoint calls fence.AnnounceAttempt on a source.
	announceEndpoint rpc.Endpoint[uint64, rpc.Empty] = "/cutover/announce"
	// waitResolvedEndpoint takes an attempt and returns once the fence reflects its decision.
	waitResolvedEndpoint rpc.Endpoint[uint64, resolution] = "/cutover/wait-resolved"
)

// Endpoints of a Driver.
const (
	runAttemptEndpoint rpc.Endpoint[attemptRequest, Outcome] = "/cutover/run-attempt"
	// waitIdleEndpoint returns once the driver runs no attempt.
	waitIdleEndpoint rpc.Endpoint[rpc.Empty, rpc.Empty] = "/cutover/wait-idle"
)

const (
	// prepareTimeout bounds the creation of slots, which waits for every open write transaction.
	prepareTimeout = 30 * time.Second
	// operationTimeout bounds a database or coordinator operation outside the pause.
	operationTimeout = 10 * time.Second
)

// attemptRequest identifies an attempt, which begins in Epoch.
type attemptRequest struct {
	topology.Cutover
	Epoch uint64 `json:"Epoch"`
	// TargetDurability is declared in the command's configuration, which may be newer than the driver's.
	TargetDurability config.Durability `json:"target_durability,omitempty"`
	// StartTimeout, unless it is 0, bounds the time until the pause begins.
	StartTimeout time.Duration `json:"start_timeout_ns,omitempty"`
	// RunsHooks is true if the command's configuration has hooks.
	RunsHooks bool `json:"runs_hooks,omitempty"`
	// ChecksInHold repeats the check of each shard that has changed, between the hold and the close.
	ChecksInHold bool `json:"checks_in_hold,omitempty"`
	// IsRehearsal replaces the commit by an abort.
	IsRehearsal bool `json:"is_rehearsal,omitempty"`
	// SkippedSites becomes topology.State.SkippedSites.
	SkippedSites []string `json:"skipped_sites,omitempty"`
	// Promotion is set if the attempt IsPromotion.
	Promotion *topology.Promotion `json:"promotion,omitempty"`
}

// closeResponse is the state of a closed source.
type closeResponse struct {
	FinalPosition change.Position `json:"FinalPosition"`
	// Sequences is a compressed []catalog.Sequence, so that a thousand fit into TCP's initial window.
	Sequences []byte `json:"Sequences"`
	// UndecodedSums covers the large objects and the unlogged tables.
	UndecodedSums undecoded.Sums `json:"UndecodedSums,omitempty"`
	// LogDuration, SequencesDuration and UndecodedDuration are concurrent, and follow FenceDuration.
	FenceDuration     time.Duration `json:"FenceDuration"`
	LogDuration       time.Duration `json:"LogDuration"`
	SequencesDuration time.Duration `json:"SequencesDuration"`
	UndecodedDuration time.Duration `json:"UndecodedDuration"`
}

type readyRequest struct {
	attemptRequest
	Source closeResponse `json:"Source"`
}

type readyResponse struct {
	LogEnd fence.LogEnd `json:"LogEnd"`
	// ApplyDuration is the wait for the final position, which the others follow.
	ApplyDuration     time.Duration `json:"ApplyDuration"`
	UndecodedDuration time.Duration `json:"UndecodedDuration"`
	FenceDuration     time.Duration `json:"FenceDuration"`
}

// resolution is a state of the fence to which the topology at Revision has been applied.
type resolution struct {
	Fence    fence.State `json:"Fence"`
	Revision int64       `json:"Revision"`
	// FenceDuration is that of the latest change of the fence, including its synchronous commit.
	FenceDuration time.Duration `json:"FenceDuration"`
}

type voteRequest struct {
	attemptRequest
	LogEnd fence.LogEnd `json:"LogEnd"`
}
