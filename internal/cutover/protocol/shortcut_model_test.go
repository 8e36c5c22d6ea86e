package protocol

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model of the cutover takes the close of a fence for one step. This one divides it as fence/shortcut.sql does,
// beside two clients and an agent that may replace the trigger function at any time. Snapshots play no part, because
// a backend reads a function's definition through its catalog cache. A procedure's COMMIT is a commit and a begin.

// definition is a version of the trigger function.
type definition uint8

const (
	definitionDefault definition = iota
	definitionShortcut
	// definitionOtherRun is a shortcut for an earlier run of the server.
	definitionOtherRun
)

type clientPhase uint8

const (
	clientIdle clientPhase = iota
	clientInTransaction
	// clientGranted has just got its table lock, and has yet to process its invalidation messages.
	clientGranted
	clientHoldingTable
	clientPrepared
)

type clientState struct {
	phase            clientPhase
	cached           definition
	hasInvalidation  bool
	hasSequenceLock  bool
	hasWritten       bool
	isAwaitedByDrain bool
}

type closePhase uint8

const (
	closeIdle closePhase = iota
	closeHoldingRow
	// closeScanning is followed by one phase for each further client, because pg_locks is no atomic snapshot.
	closeScanning
	closeDraining        = closeScanning + clientCount
	closeHoldingSequence = closeDraining + 1
)

const clientCount = 2

type shortcutWorld struct {
	clients   [clientCount]clientState
	committed definition
	// isInvalidationUnsent is true from the commit of a replacement until its messages are sent and its locks released.
	isInvalidationUnsent bool
	// hasAgentSeenOpen is true between the agent's read of the fence and its installation of the shortcut.
	hasAgentSeenOpen bool
	closePhase       closePhase
	isClosed         bool
	isUnconfirmed    bool
	violation        string
}

// shortcutFaults are deliberate departures from the real order.
type shortcutFaults struct {
	skipsDrain, skipsInvalidationWait, skipsPrepared, skipsLockWithoutWrite bool
	replacesInClosingTransaction, enablesWithoutRowLock, ignoresRun         bool
}

type shortcutVisitor func(step string, change func(next *shortcutWorld))

func (f shortcutFaults) visitSuccessors(current shortcutWorld, visit func(string, shortcutWorld)) {
	visitChange := func(step string, change func(*shortcutWorld)) {
		next := current
		change(&next)
		visit(step, next)
	}
	for index := range current.clients {
		f.visitClientSteps(current, index, visitChange)
	}
	f.visitAgentSteps(current, visitChange)
	f.visitCloseSteps(current, visitChange)
	visitChange("a backend crashes, which keeps the run", (*shortcutWorld).crash)
	for _, isReplacementLost := range []bool{false, true} {
		visitChange("the server restarts or fails over", func(next *shortcutWorld) {
			if next.committed == definitionShortcut || isReplacementLost {
				next.committed = definitionOtherRun
			}
			next.isUnconfirmed = true
			next.crash()
		})
	}
	visitChange("a log store confirms the run", func(next *shortcutWorld) { next.isUnconfirmed = false })
}

// crash keeps what has committed, and the prepared transactions with their locks.
func (w *shortcutWorld) crash() {
	w.isInvalidationUnsent, w.hasAgentSeenOpen = false, false
	w.endClose()
	for index := range w.clients {
		client := &w.clients[index]
		if client.cached = w.committed; client.phase != clientPrepared {
			client.endTransaction()
		}
	}
}

func (w *shortcutWorld) endClose() {
	w.closePhase = closeIdle
	for index := range w.clients {
		w.clients[index].isAwaitedByDrain = false
	}
}

func (c *clientState) endTransaction() {
	*c = clientState{cached: c.cached, hasInvalidation: c.hasInvalidation}
}

func (f shortcutFaults) visitClientSteps(current shortcutWorld, index int, visit shortcutVisitor) {
	visitClient := func(step string, change func(*shortcutWorld, *clientState)) {
		visit(fmt.Sprint("client ", index, " ", step), func(next *shortcutWorld) { change(next, &next.clients[index]) })
	}
	processInvalidations := func(phase clientPhase) func(*shortcutWorld, *clientState) {
		return func(next *shortcutWorld, client *clientState) {
			if client.phase = phase; client.hasInvalidation {
				client.cached, client.hasInvalidation = next.committed, false
			}
		}
	}
	visitClient("reloads its cache", func(next *shortcutWorld, client *clientState) { client.cached = next.committed })
	visitClient("rolls back", func(_ *shortcutWorld, client *clientState) { client.endTransaction() })
	visitClient("commits", func(next *shortcutWorld, client *clientState) {
		if client.hasWritten && next.isClosed {
			next.violation = "a write committed after the final marker"
		}
		client.endTransaction()
	})
	switch current.clients[index].phase {
	case clientIdle:
		visitClient("begins", processInvalidations(clientInTransaction))
	case clientInTransaction:
		visitClient("locks the table", func(_ *shortcutWorld, client *clientState) { client.phase = clientGranted })
	case clientGranted:
		visitClient("processes invalidations", processInvalidations(clientHoldingTable))
	case clientHoldingTable:
		// A statement of a transaction that already holds the table's lock processes no invalidation.
		visitClient("runs the trigger", f.runTrigger)
		visitClient("prepares", func(_ *shortcutWorld, client *clientState) { client.phase = clientPrepared })
		// The lock of a sequence belongs to the top-level transaction.
		visitClient("rolls back to a savepoint before its first write", func(_ *shortcutWorld, client *clientState) {
			client.phase, client.hasWritten = clientInTransaction, false
		})
	case clientPrepared:
	}
}

// runTrigger lets a refused client continue, as it can after a savepoint.
func (f shortcutFaults) runTrigger(next *shortcutWorld, client *clientState) {
	if client.cached != definitionShortcut && (client.cached != definitionOtherRun || !f.ignoresRun) {
		if next.closePhase == closeHoldingSequence {
			return
		}
		if client.hasSequenceLock = true; next.isClosed || next.isUnconfirmed {
			return
		}
	}
	if client.hasWritten = true; next.isUnconfirmed {
		next.violation = "an unconfirmed primary admitted a write"
	}
}

func (f shortcutFaults) visitAgentSteps(current shortcutWorld, visit shortcutVisitor) {
	if current.isInvalidationUnsent {
		visit("the agent sends its invalidations", (*shortcutWorld).sendInvalidations)
		return
	}
	replace := func(version definition) func(*shortcutWorld) {
		return func(next *shortcutWorld) {
			next.committed, next.isInvalidationUnsent, next.hasAgentSeenOpen = version, true, false
		}
	}
	if current.closePhase == closeIdle || f.enablesWithoutRowLock {
		visit("the agent reads the fence", func(next *shortcutWorld) {
			next.hasAgentSeenOpen = !next.isClosed && !next.isUnconfirmed
		})
	}
	if current.hasAgentSeenOpen {
		visit("the agent commits the shortcut", replace(definitionShortcut))
	}
	if current.closePhase == closeIdle {
		visit("the agent commits the default definition", replace(definitionDefault))
	}
}

func (w *shortcutWorld) sendInvalidations() {
	w.isInvalidationUnsent = false
	for index := range w.clients {
		w.clients[index].hasInvalidation = true
	}
}

// isShortcutWriter is the condition of lagproof.list_shortcut_writers.
func (f shortcutFaults) isShortcutWriter(client clientState) bool {
	return client.phase >= clientGranted && !client.hasSequenceLock &&
		(client.phase != clientPrepared || !f.skipsPrepared) && (client.hasWritten || !f.skipsLockWithoutWrite)
}

func (f shortcutFaults) visitCloseSteps(current shortcutWorld, visit shortcutVisitor) {
	visitIf := func(isEnabled bool, step string, change func(*shortcutWorld)) {
		if isEnabled {
			visit("the close "+step, func(next *shortcutWorld) { next.closePhase++; change(next) })
		}
	}
	doNothing := func(*shortcutWorld) {}
	visit("the close times out", (*shortcutWorld).endClose)
	switch phase := current.closePhase; {
	case current.isClosed:
		visit("the fence reopens", func(next *shortcutWorld) { next.isClosed = false })
	case phase == closeIdle:
		visitIf(!current.hasAgentSeenOpen || f.enablesWithoutRowLock, "locks the row", doNothing)
	case phase == closeHoldingRow:
		visitIf((current.committed == definitionDefault || f.replacesInClosingTransaction) &&
			(!current.isInvalidationUnsent || f.skipsInvalidationWait), "finds no shortcut", doNothing)
	case phase < closeDraining:
		visitIf(true, "reads one backend's locks", func(next *shortcutWorld) {
			client := &next.clients[phase-closeScanning]
			client.isAwaitedByDrain = f.isShortcutWriter(*client) && !f.skipsDrain
		})
	case phase == closeDraining:
		isBlocked := false
		for index, client := range current.clients {
			visit("the close reads the locks again", func(next *shortcutWorld) {
				next.clients[index].isAwaitedByDrain = client.isAwaitedByDrain && f.isShortcutWriter(client)
			})
			isBlocked = isBlocked || client.isAwaitedByDrain || client.hasSequenceLock
		}
		visitIf(!isBlocked, "locks the sequence", doNothing)
	default:
		visit("the close commits", func(next *shortcutWorld) {
			next.isClosed, next.closePhase = true, closeIdle
			if f.replacesInClosingTransaction {
				next.committed = definitionDefault
				next.sendInvalidations()
			}
		})
	}
}

func exploreShortcut(faults shortcutFaults) (stateCount int, hasClosed bool, err error) {
	initial := shortcutWorld{committed: definitionShortcut}
	initial.crash()
	stateCount, err = searchStates(initial, faults.visitSuccessors, func(current shortcutWorld) error {
		if hasClosed = hasClosed || current.isClosed; current.violation != "" {
			return errors.New(current.violation)
		}
		return nil
	})
	return stateCount, hasClosed, err
}

func TestNoInterleavingOfTheShortcutCommitsAfterAClose(t *testing.T) {
	t.Parallel()
	stateCount, hasClosed, err := exploreShortcut(shortcutFaults{})
	require.NoError(t, err)
	require.True(t, hasClosed)
	t.Logf("%d states", stateCount)
}

func TestEachStepOfTheShortcutsOrderIsNecessary(t *testing.T) {
	t.Parallel()
	const lateCommit = "after the final marker"
	for faults, expected := range map[shortcutFaults]string{
		{skipsDrain: true}: lateCommit, {skipsInvalidationWait: true}: lateCommit, {skipsPrepared: true}: lateCommit,
		{skipsLockWithoutWrite: true}: lateCommit, {replacesInClosingTransaction: true}: lateCommit,
		{enablesWithoutRowLock: true}: lateCommit, {ignoresRun: true}: "unconfirmed primary",
	} {
		_, _, err := exploreShortcut(faults)
		require.ErrorContains(t, err, expected, "%+v", faults)
	}
}
