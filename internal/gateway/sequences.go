package gateway

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	// readsSequences covers SQL that contains a call of currval or lastval.
	readsSequences = sqlscan.ReadsSequenceState | sqlscan.MayReadSequenceState
	// mayReadSequences adds unknown code. That rarely makes such a call, so it affects only its own transaction.
	mayReadSequences = readsSequences | sqlscan.RunsUnknownCode
)

var sequenceReadPattern = regexp.MustCompile(`(?i)currval|lastval`)

// discardForeignSequencesSQL discards the sequence state, once per transaction, unless the transaction has used
// a sequence and each one in the argument, a list of names. A function may resolve a name with another
// search_path, so the sequences of that name in every schema count.
const discardForeignSequencesSQL = `DO $$ DECLARE is_own boolean; BEGIN
	IF pg_catalog.current_setting('lagproof.sequences_discarded', true) = 'on' THEN RETURN; END IF;
	BEGIN
		WITH used AS (
			SELECT oid FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class ON oid = relation
			WHERE pid = pg_catalog.pg_backend_pid() AND mode = 'RowExclusiveLock' AND relkind = 'S'
				AND relnamespace::pg_catalog.regnamespace::pg_catalog.text <> 'lagproof')
		SELECT EXISTS (TABLE used) AND NOT EXISTS (
			SELECT FROM pg_catalog.unnest(ARRAY[%s]::pg_catalog.text[]) AS name
			LEFT JOIN pg_catalog.pg_class resolved ON resolved.oid = name::pg_catalog.regclass
			LEFT JOIN pg_catalog.pg_class candidate ON candidate.relname = resolved.relname AND candidate.relkind = 'S'
			WHERE candidate.oid IS NULL OR candidate.oid NOT IN (TABLE used)) INTO is_own;
	EXCEPTION WHEN OTHERS THEN
		is_own := false;
	END;
	IF NOT is_own THEN
		DISCARD SEQUENCES;
		PERFORM pg_catalog.set_config('lagproof.sequences_discarded', 'on', true);
	END IF;
END $$`

// mustDiscardSequencesLocked reports whether the attached connection must lose its sequence state before a
// transaction. That also drops the values that a sequence has cached, so it waits until a client needs it.
func (s *session) mustDiscardSequencesLocked() bool {
	return s.server.hasForeignSequenceState &&
		(s.endpoint.usesSequenceState.Load() || s.startsWithUnknownCode || s.pin != pinNone || s.settings.prefersServer())
}

// guardSequenceReadLocked keeps another client's values from the message in frame, which may call currval
// or lastval. Only a transaction that began before the endpoint's first such call can reach those values.
func (s *session) guardSequenceReadLocked(frame *wire.Frame, effects *sqlscan.Effects) error {
	isUnguardable := effects.Has(sqlscan.EndsFailure) && s.requests.isFailed
	if effects.Has(readsSequences) || isUnguardable {
		s.endpoint.usesSequenceState.Store(true)
	}
	if !s.server.hasForeignSequenceState {
		return nil
	}
	if isUnguardable {
		// The server would refuse the injected statement, but not the client's.
		return newFatalError(pgerrcode.ObjectNotInPrerequisiteState,
			"the lagproof gateway cannot check currval, lastval or dynamic SQL in the query that ends a failed transaction; send ROLLBACK by itself")
	}
	if effects.Has(sqlscan.PrecedesSnapshot) && !effects.Has(readsSequences) && !sequenceReadPattern.Match(frame.Bytes) {
		// The injected statement would take the transaction's snapshot too early. Later transactions need no guard.
		s.endpoint.usesSequenceState.Store(true)
		return nil
	}
	var names []string
	for _, name := range effects.SequenceNames {
		if number, err := strconv.Atoi(strings.TrimPrefix(name, "$")); err == nil {
			if name = formatText(findBindParameter(frame, number)); strings.Contains(name, "$") {
				name = sqlscan.ComputedSequenceName
			}
		}
		names = append(names, name)
	}
	if s.effects.Has(sqlscan.LocksUnusedSequence | sqlscan.ChangesOtherState) {
		// Locks no longer show which sequences the transaction has used, or unknown code may read any sequence.
		names = append(names, sqlscan.ComputedSequenceName)
	}
	s.injectStatementLocked(frame.Type, fmt.Sprintf(discardForeignSequencesSQL, strings.Join(names, ",")))
	return nil
}

// handleSequenceErrorLocked switches on the discard before each transaction if the ErrorResponse with body shows
// that guardSequenceReadLocked does not suffice.
func (s *session) handleSequenceErrorLocked(body []byte) {
	var response pgproto3.ErrorResponse
	switch {
	case response.Decode(body) != nil:
	case response.Code == pgerrcode.ObjectNotInPrerequisiteState && response.File == "sequence.c":
		// currval or lastval came before the session's first nextval.
		s.settings.readsSequenceState = true
		s.endpoint.usesSequenceState.Store(true)
	case response.Code == pgerrcode.InsufficientPrivilege && s.requests.getOldest().isInjected:
		// The role lacks USAGE on plpgsql, which discardForeignSequencesSQL needs.
		s.endpoint.usesSequenceState.Store(true)
	}
}
