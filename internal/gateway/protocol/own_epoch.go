package protocol

import (
	"cmp"
	"slices"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// A cutover replaces the gateway's stamp, but must keep an equal lagproof.epoch that the client assigned. PostgreSQL does
// not show the source of a custom setting, so the gateway follows the client's assignments and their transactions. In
// doubt the value is the client's, because the fence then refuses its writes.

// ComputedEpoch stands for any value.
const ComputedEpoch = "computed"

// epochChange is what one Query or Execute message does to lagproof.epoch.
type epochChange struct {
	// assigned is empty, a constant or ComputedEpoch. A reset follows it if IsReset.
	assigned string
	isReset  bool
	// mayCommit is set if the statement can commit without a COMMIT tag.
	mayCommit bool
	isStarted bool
}

// OwnEpoch is the lagproof.epoch that the client has assigned.
type OwnEpoch struct {
	// Value is empty, a constant or ComputedEpoch. It is current only between transactions.
	Value string
	// next belongs to the next message that executes SQL, or is nil.
	next *epochChange
	// open holds the changes of the open transaction, or is nil.
	open *epochChange
	// hasRollback is set by an error or a rollback since then, and endsWithRollback until the next command.
	hasRollback, endsWithRollback bool
}

// AddSummary precedes a Query or Bind message.
func (e *OwnEpoch) AddSummary(summary *sqlscan.Summary) {
	switch {
	case summary.Has(sqlscan.AssignsEpoch):
		e.next = &epochChange{assigned: cmp.Or(summary.Epoch, ComputedEpoch), mayCommit: !summary.Has(sqlscan.OnlyControlsSession)}
	case summary.Has(sqlscan.ResetsEpoch):
		e.next = &epochChange{isReset: true}
		if summary.Has(sqlscan.EndsTransaction) && slices.Contains(summary.SettingNames, sqlscan.EpochSetting) {
			// An assignment may commit before the reset.
			e.next.assigned = ComputedEpoch
		}
	}
}

// trackResponse handles a response to a request of the client, whose change may be nil.
func (e *OwnEpoch) trackResponse(messageType byte, body []byte, change *epochChange) {
	if change != nil && !change.isStarted {
		if change.isStarted = true; e.open == nil {
			e.open, e.hasRollback = &epochChange{}, false
		}
		if change.assigned != "" && (e.Value != "" || e.open.assigned != "") {
			// Either value may remain.
			change.assigned = ComputedEpoch
		}
		e.open.assigned, e.open.isReset = cmp.Or(change.assigned, e.open.assigned), change.isReset
		e.open.mayCommit = e.open.mayCommit || change.mayCommit && change.assigned == ComputedEpoch
	}
	if e.open == nil {
		return
	}
	switch tag := string(body); {
	case messageType == wire.ErrorResponse, messageType == wire.CommandComplete && tag == "ROLLBACK\x00":
		e.hasRollback, e.endsWithRollback = true, true
	case messageType == wire.CommandComplete:
		e.endsWithRollback = false
		e.open.mayCommit = e.open.mayCommit || tag == "COMMIT\x00" || tag == "PREPARE TRANSACTION\x00"
	case messageType == wire.ReadyForQuery && tag == string(wire.StatusIdle):
		if e.open.isReset && !e.hasRollback {
			e.Value = ""
		} else if e.open.mayCommit || !e.endsWithRollback {
			e.Value = cmp.Or(e.open.assigned, e.Value)
		}
		e.open = nil
	}
}
