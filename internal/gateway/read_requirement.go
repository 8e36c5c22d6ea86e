package gateway

import (
	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

const (
	isolationSetting = "transaction_isolation"
	// defineRequirementSQL makes SHOW accept the settings of a readRequirement, and keeps the values of the login.
	defineRequirementSQL = "BEGIN; RESET " + minPositionSetting + "; RESET " + maxStalenessSetting + "; ROLLBACK"
)

// requirementFlags maps each setting of a readRequirement to the flag of its assignment.
var requirementFlags = map[string]sqlscan.Flags{
	minPositionSetting: sqlscan.AssignsMinPosition, maxStalenessSetting: sqlscan.AssignsMaxStaleness,
}

var (
	errReadInAssignment = protocol.NewStatementError(pgerrcode.ActiveSQLTransaction,
		"%s must be set by a query string of its own", minPositionSetting)
	errSnapshotPrecedesPosition = protocol.NewStatementError(pgerrcode.ActiveSQLTransaction,
		"above READ COMMITTED, %s must be set with SET before the transaction's first query", minPositionSetting)
)

// requirementWatch follows the assignments of a readRequirement within one admission. session.settings has them only
// after its end.
type requirementWatch struct {
	// assignedFlags has the requirementFlags of the statements so far.
	assignedFlags sqlscan.Flags
	// hasComputedAssignment is set if a query may have assigned any setting.
	hasComputedAssignment bool
	// mayHaveChanged is set by an assignment, and by a statement that may undo one, until values is read again.
	mayHaveChanged bool
	// values overrides session.settings.
	values map[string]string
	// hasSnapshot is set from a transaction's first query, which was checked against snapshotRequirement.
	hasSnapshot         bool
	snapshotRequirement readRequirement
}

// addSummary records a statement that is about to be executed.
func (w *requirementWatch) addSummary(summary *sqlscan.Summary) {
	const assignments = sqlscan.AssignsMinPosition | sqlscan.AssignsMaxStaleness
	w.assignedFlags |= summary.Flags & assignments
	w.hasComputedAssignment = w.hasComputedAssignment ||
		summary.Has(sqlscan.AssignsSetting|sqlscan.AssignsParameterName) && !summary.Has(sqlscan.OnlyControlsSession)
	w.mayHaveChanged = w.mayHaveChanged ||
		summary.Has(assignments|sqlscan.AssignsSetting|sqlscan.AssignsParameterName|sqlscan.EndsTransaction) ||
		summary.Has(sqlscan.OnlyControlsSession|sqlscan.OnlyControlsSavepoint)
}

// listQueries returns the query for each setting that must be read again. SHOW takes no snapshot.
func (w *requirementWatch) listQueries() map[string]string {
	if !w.mayHaveChanged {
		return nil
	}
	queries := map[string]string{}
	for name, flag := range requirementFlags {
		if w.hasSnapshot && (w.hasComputedAssignment || w.assignedFlags != 0) {
			queries[name] = "SELECT pg_catalog.current_setting('" + name + "', true)"
			queries[isolationSetting] = "SHOW " + isolationSetting
		} else if w.hasComputedAssignment || w.assignedFlags&flag != 0 {
			queries[name] = "SHOW " + name
		}
	}
	return queries
}

// refreshRequirementLocked precedes a Query, Parse or Bind message that reads rows. It asks the server for the settings
// that the admission may have assigned. err ends the session.
func (s *session) refreshRequirementLocked(messageType byte, summary *sqlscan.Summary) (refusal *protocol.Error, err error) {
	watch := &s.reads.requirement
	queries := watch.listQueries()
	if len(queries) == 0 || s.machine.Requests.IsCopying {
		return nil, nil
	}
	previous, err := s.getReadRequirementLocked()
	if err != nil {
		return nil, err
	}
	values := map[string]string{}
	for name, sql := range queries {
		s.machine.InjectQuery(messageType, sql, &protocol.Reply{HandleRow: func(row []string) { values[name] = row[0] }})
	}
	s.machine.InjectFlush()
	// A failed transaction returns no value.
	if err := s.waitUntilLocked(s.machine.Requests.IsWaitingForClient); err != nil || len(values) == 0 {
		return nil, err
	}
	watch.values, watch.mayHaveChanged = values, false
	current, err := s.getReadRequirementLocked()
	if err != nil {
		return nil, err
	}
	s.reads.needsCheck = s.reads.needsCheck || current != previous
	keepsSnapshot := values[isolationSetting] == "repeatable read" || values[isolationSetting] == "serializable"
	if keepsSnapshot && current.minPosition > watch.snapshotRequirement.minPosition && !summary.Has(sqlscan.ContinuesAfterTransaction) {
		return errSnapshotPrecedesPosition, nil
	}
	return nil, nil
}

func (s *session) getRequirementSettingLocked(name string) string {
	if value, isAssigned := s.reads.requirement.values[name]; isAssigned && s.permit != nil {
		return value
	}
	return s.settings.values[name]
}
