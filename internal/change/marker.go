package change

// MarkerKind says how consumers interpret a Marker.
type MarkerKind string

// Marker kinds. Unless it is part of a schema change or starts its transaction, a marker is the last change of that.
const (
	// MarkerCheckpoint is a consistent cut at which every copy seals its hash trees.
	MarkerCheckpoint MarkerKind = "checkpoint"
	// MarkerBarrier identifies a point in the stream. Its payload is empty, or a snapshot that precedes that point.
	MarkerBarrier MarkerKind = "barrier"
	// MarkerDDL carries a schema change, inside the transaction that made it.
	MarkerDDL MarkerKind = "ddl"
	// MarkerRows follows a MarkerDDL, with rows of a table that replaying the statement leaves empty. See
	// ParseResentRows.
	MarkerRows MarkerKind = "rows"
	// MarkerScriptStart and MarkerScriptEnd enclose the row changes of an extension's script, which appliers skip.
	MarkerScriptStart MarkerKind = "script_start"
	MarkerScriptEnd   MarkerKind = "script_end"
	// MarkerPrimaryRepair starts a transaction that gives the primary rows which the replicas already have. Appliers
	// skip it.
	MarkerPrimaryRepair MarkerKind = "primary_repair"
	// MarkerGapFill starts the first transaction of a generation if that has the net effect of every transaction since a
	// point of the previous generation. Its payload is that segment.Point.
	MarkerGapFill MarkerKind = "gap_fill"
	// MarkerPreserve names rows of which the primary has a wrong version. Replicas copy theirs to the quarantine.
	MarkerPreserve MarkerKind = "preserve"
	// MarkerFinal is the checkpoint that a cutover attempt emits behind the closed fence.
	MarkerFinal MarkerKind = "final"
	// MarkerAbort reopens the source of an aborted attempt; the log then releases what follows MarkerFinal.
	MarkerAbort MarkerKind = "abort"
	// MarkerEpochStart is the first change of a new primary; the log continues there.
	MarkerEpochStart MarkerKind = "epoch_start"
)

// IsCheckpoint reports whether copies seal their hash trees at a marker of this kind.
func (k MarkerKind) IsCheckpoint() bool {
	return k == MarkerCheckpoint || k == MarkerFinal
}

// IsSchemaChange reports whether a marker of this kind is emitted by a DDL statement.
func (k MarkerKind) IsSchemaChange() bool {
	return k == MarkerDDL || k == MarkerRows || k == MarkerScriptStart || k == MarkerScriptEnd
}

// Marker is an insert into lagproof.marker. Appliers interpret it instead of copying the row.
type Marker struct {
	Kind MarkerKind
	// Token is unique, so that the emitter can find its marker in a stream.
	Token string
	// Payload is JSON that depends on Kind, or empty.
	Payload []byte
}

// PreservePayload is the payload of MarkerPreserve.
type PreservePayload struct {
	Table TableName `json:"table"`
	Keys  []Tuple   `json:"keys"`
}

// EpochStartPayload is the payload of MarkerEpochStart, whose position is FinalPosition+1.
type EpochStartPayload struct {
	Attempt       uint64   `json:"attempt"`
	Epoch         uint64   `json:"epoch"`
	Generation    uint64   `json:"generation"`
	FinalPosition Position `json:"final_position"`
}
