package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

func TestIgnoredCopyMessagesTakeNoMemory(t *testing.T) {
	var queue RequestQueue
	queue.AddRequest(Request{MessageType: wire.Parse})
	for range 100 {
		queue.AddRequest(Request{MessageType: wire.CopyDone})
	}
	require.Len(t, queue.entries, 1)
}

func TestSummariesFollowTheServersStatements(t *testing.T) {
	table := StatementTable{Confirmed: map[string]*Statement{}, Summaries: map[string]*sqlscan.Summary{}}
	parse := func(name string, result Outcome) *sqlscan.Summary {
		created := &Statement{Summary: &sqlscan.Summary{Flags: sqlscan.AssignsSetting}}
		table.setSummary(name, created.Summary)
		table.finishParse(name, created, result)
		return created.Summary
	}
	first := parse("first", OutcomeSucceeded)
	parse("first", OutcomeFailed)
	require.Same(t, first, table.Summaries["first"])
	parse("second", OutcomeSucceeded)
	parse("third", OutcomeSkipped)
	table.trackCommand([]byte("DEALLOCATE\x00"), &Request{deallocatedNames: &[]string{"second"}})
	require.Len(t, table.Summaries, 1)
	table.trackCommand([]byte("DISCARD ALL\x00"), &Request{})
	require.Empty(t, table.Summaries)
}

// fixedProofSource allows every proof.
type fixedProofSource struct{}

func (fixedProofSource) FindProofOptions() (canProve, canGuard bool) { return true, true }
func (fixedProofSource) MayDeallocate() bool                         { return false }

// sendStatement passes sql to machine as a Query, or as Bind, Execute and Sync.
func sendStatement(machine *Machine, isSimple bool, sql string) {
	messageTypes := []byte{wire.Bind, wire.Execute, wire.Sync}
	if isSimple {
		messageTypes = []byte{wire.Query}
	}
	for index, messageType := range messageTypes {
		var message ClientMessage
		if index == 0 {
			message.Summary.Effects = sqlscan.FindEffects([]byte(sql), false, nil)
		}
		frame := &wire.Frame{Type: messageType, Bytes: wire.AppendHeader(nil, messageType, 0)}
		_, proof := machine.PlanProof(frame, &message.Summary, index == 0, nil, fixedProofSource{})
		machine.ForwardRequest(frame, &message, Request{})
		if proof == Barrier {
			machine.InjectBarrier()
		}
	}
}

func TestOnlyASuccessfulProofLowersTheRequirementOfAWrite(t *testing.T) {
	// Each response is its type and its body. A proof is first closed and parsed.
	const proofStart, proofEnd = "3|1|2|", "|3|ZI"
	for _, test := range []struct {
		isSimple               bool
		sql, responses, client string
		expected               Requirement
	}{
		{true, "SELECT 1", "CSELECT 1\x00|ZI", "CZ", NeedsCommitLease},
		{true, "TABLE writer", "NSINFO\x00CLP001\x00|CSELECT 1\x00|ZI", "CZ", NeedsConfirmation},
		{true, "DELETE", "CDELETE 1\x00|ZI|" + proofStart + "CSELECT 1\x00" + proofEnd, "CZ", NeedsCommitLease},
		{true, "DELETE", "CDELETE 1\x00|ZI|" + proofStart + "ESERROR\x00C57014\x00\x00|ZI", "CZ", NeedsConfirmation},
		{false, "DELETE", "2|CDELETE 1\x00|" + proofStart + "CSELECT 1\x00" + proofEnd, "2CZ", NeedsGuardLease},
		{false, "DELETE", "2|CDELETE 0\x00|" + proofStart + "CSELECT 0\x00" + proofEnd, "2CZ", NeedsConfirmation},
		{false, "INSERT", "2|ESERROR\x00C23505\x00\x00|ZI", "2EZ", NeedsConfirmation},
	} {
		machine := NewMachine()
		sendStatement(&machine, test.isSimple, test.sql)
		var forwardedTypes []byte
		for response := range strings.SplitSeq(test.responses, "|") {
			frame := wire.Frame{Type: response[0], Bytes: append(wire.AppendHeader(nil, response[0], len(response)-1), response[1:]...)}
			if machine.HandleResponse(&frame, frame.Body()) {
				forwardedTypes = append(forwardedTypes, frame.Type)
			}
		}
		require.Equal(t, test.client, string(forwardedTypes), test.responses)
		require.Equal(t, test.expected, machine.Commits.TakeRequirement(), test.responses)
		require.True(t, machine.Requests.IsIdle(), test.responses)
	}
}
