// Package history defines the record of one chaos run, and reads the databases' part of it. It decodes each
// copy's WAL with PostgreSQL's test_decoding plugin and rebuilds the rows in memory, so it shares no code with
// lagproof's capture, apply or hashing.
package history

import (
	"time"

	"lagproof.dev/lagproof/internal/dev/workload"
	"lagproof.dev/lagproof/test/harness"
)

// Values of PositionRow.State.
const (
	StatePrimary        = "primary"
	StateCopying        = "copying"
	StateStreaming      = "streaming"
	StateResyncRequired = "resync_required"
)

// Values of Verdict.Verdict.
const (
	VerdictMatch    = "match"
	VerdictMismatch = "mismatch"
)

// ArchiveTable is a table that no client writes, and that Digest omits.
const ArchiveTable = "public.archive"

// History is everything observed in one run. All times come from one machine's clock.
type History struct {
	Writes     []Write
	Reads      []Read
	Verdicts   []Verdict
	Mismatches []harness.Mismatch
	Cutovers   []Cutover
	Faults     []Fault
	Alarms     []Alarm
	// FenceTimes has, by shard, when table scan_event was first seen with its fence after `start`, which can leave it pending.
	FenceTimes map[string]time.Time
	// UnprovenAcceptances has the times at which a cutover needed the acceptance of unproven rows.
	UnprovenAcceptances []time.Time
	// Disks holds the WAL of every copy. A copy whose disk was replaced has several entries, oldest first.
	Disks []Disk
	// ReplacedDisks holds the WAL of each server that its standby replaced. Disks continues from a prefix of it.
	ReplacedDisks []Disk
	// HasConverged is true if the run ended with a match after its last write.
	HasConverged bool
}

// NoEpoch is the Write.Epoch of a direct client that sets no epoch.
const NoEpoch = -1

// Write is one client transaction.
type Write struct {
	workload.Record
	// Route is the node to which the client connected.
	Route string
	// ScanCount is the number of scan_event rows that the transaction inserts.
	ScanCount int
	// Epoch is the client's own stamp, zero if it left stamping to the gateway, or NoEpoch.
	Epoch int64 `json:",omitempty"`
	// IsPrepared is true if PREPARE TRANSACTION succeeded. The outcome is then the client's decision.
	IsPrepared bool `json:",omitempty"`
	// Style describes the statements and the protocol of a client that provokes errors on purpose.
	Style string `json:",omitempty"`
}

// Digest summarizes the rows of the application's tables.
type Digest struct {
	All uint64
	// Intact leaves out the rows that a run may corrupt on purpose.
	Intact uint64
}

// PositionRow is the content of lagproof.position. State is empty before the table is filled.
type PositionRow struct {
	State string
	// IsReported is false while the public column "position" is NULL, unless HasDeviated.
	IsReported bool
	// HasDeviated marks the commit of a streaming copy that withholds its position. It is checked like any other.
	HasDeviated  bool
	Position     int64
	Generation   int64
	IsCheckpoint bool
}

// Read is what one snapshot of a copy showed a client.
type Read struct {
	Shard, Site      string
	IsThroughGateway bool
	At               time.Time
	Row              PositionRow
	Digest           Digest
}

// Verdict is a statement of lagproof about one position.
type Verdict struct {
	Shard    string
	Position int64
	Verdict  string
	// Origin is the command or node log that made the statement.
	Origin string
	// RequestedAt is set for `verify`, which must use a checkpoint newer than its invocation.
	RequestedAt time.Time `json:",omitzero"`
	At          time.Time
}

// Alarm is a node's log entry that only the loss of state can justify, such as the deletion of a digest index.
type Alarm struct {
	Shard, Node, Message string
	At                   time.Time
	// Cause is the error after which Node deleted its digest index.
	Cause string `json:",omitempty"`
}

// Cutover is one invocation of `cutover`.
type Cutover struct {
	TargetSite            string
	ExitStatus            int
	StartedAt, FinishedAt time.Time
}

// Fault is one injected fault, or a schema change.
type Fault struct {
	Description string
	// Shard is set for a fault of a node that serves one shard.
	Shard string
	// LosesState is true if the fault destroys a disk's content, a replication slot or a table's digests.
	LosesState bool
	// KeepsDigests is true if the only state that is lost is a slot.
	KeepsDigests bool `json:",omitempty"`
	// DamagesStorage is true if the fault changes pages of ArchiveTable without WAL, until it is recovered.
	DamagesStorage bool `json:",omitempty"`
	// DamagedFile is the name, without directory and extension, of the file that the fault damaged on DamagedNode.
	DamagedNode, DamagedFile string `json:",omitempty"`
	// CanFailWrites is true if the fault hits a gateway, a link or a database on which clients depend. It can then
	// fail only the writes of Shard and of Gateway, where those are set.
	CanFailWrites           bool
	Gateway                 string `json:",omitempty"`
	InjectedAt, RecoveredAt time.Time
}

// Disk is the sequence of transactions that a copy committed, from its creation.
type Disk struct {
	Shard, Site string
	Commits     []Commit
}

// Commit is one transaction of a copy, with the copy's state after it.
type Commit struct {
	At time.Time
	// ChangeCount is the number of application rows changed and markers inserted.
	ChangeCount int64
	// MarkerKind is the kind of the transaction's last marker.
	MarkerKind string `json:",omitempty"`
	// RequestIDs has an element for each row inserted into scan_event.
	RequestIDs []int64 `json:",omitempty"`
	// IsFromClient is true if a client ran the transaction on this copy; ClientEpoch is then its stamp, or zero.
	IsFromClient bool  `json:",omitempty"`
	ClientEpoch  int64 `json:",omitempty"`
	IsCorruption bool  `json:",omitempty"`
	// UnstampedBeginTime is the start of the transaction, if a direct client deliberately ran it without an epoch.
	UnstampedBeginTime time.Time `json:",omitzero"`
	Row                PositionRow
	Digest             Digest
}
