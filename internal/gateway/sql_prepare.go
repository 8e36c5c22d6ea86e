package gateway

import (
	"maps"
	"regexp"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// temporaryWordPattern finds a temporary table that the query string of a PREPARE statement may have created.
var temporaryWordPattern = regexp.MustCompile(`(?i)\b(?:pg_temp|temp|temporary)\b`)

// findTemporaryPreparation returns a move blocker if a statement of SQL PREPARE lacks its table, and was prepared while the
// session had temporary ones. A later transaction may create the table again, but the target cannot prepare the statement now.
func (s *session) findTemporaryPreparation(attached *server) (moveBlockers []string, err error) {
	rows, err := attached.queryRows(s.ctx, statementsSQL)
	if err != nil {
		return nil, err
	}
	statements := parseStatements(rows)
	var hadTemporaryObjects map[string]bool
	s.runLocked(func() {
		s.addSetupsLocked(statements)
		hadTemporaryObjects = maps.Clone(s.machine.Statements.HadTemporaryObjects)
	})
	for _, name := range selectNames(rows, "PREPARE") {
		prepared := statements[name]
		if !hadTemporaryObjects[name] && !temporaryWordPattern.MatchString(prepared.sql) {
			continue
		}
		// Describe would not analyze a statement without a result.
		messages := []pgproto3.Message{protocol.NewClose(protocol.InternalName), &pgproto3.Parse{
			Name: protocol.InternalName, Query: sqlscan.GetPreparedQuery(sqlscan.FindPrepare([]byte(prepared.sql), name)),
			ParameterOIDs: prepared.typeIDs,
		}, protocol.NewClose(protocol.InternalName)}
		replies, err := attached.exchange(s.ctx, append(formatWithSetup(prepared.setup, messages...), formatBatch(messages...))...)
		if err != nil {
			return nil, err
		}
		if failure := replies[0].Err; failure != nil && failure.Code == pgerrcode.UndefinedTable && replies[2].Err != nil {
			return []string{"a statement of SQL PREPARE on a temporary table"}, nil
		}
	}
	return nil, nil
}

// addExecutedAssignmentsLocked adds to summary the assignments of the prepared statements that sql executes.
func (s *session) addExecutedAssignmentsLocked(summary *sqlscan.Summary, sql []byte) {
	known, hasBackslashEscapes := s.machine.Statements.Summaries, s.observations.hasBackslashEscapes
	for _, prepared := range summary.Preparations {
		if !summary.Has(sqlscan.AssignsSetting) || s.isPooled || s.machine.Statements.Confirmed[prepared.Name] != nil {
			continue
		}
		scanned := sqlscan.Scan([]byte(prepared.SQL), hasBackslashEscapes)
		s.addFunctionFlags(&scanned, []byte(prepared.SQL), hasBackslashEscapes)
		if scanned.Has(sqlscan.AssignsSetting) {
			known[prepared.Name] = &sqlscan.Summary{}
			known[prepared.Name].AddAssignments(scanned)
		}
	}
	forwardings := map[string][]sqlscan.Forwarding{}
	for _, name := range summary.ExecutedNames {
		executed := known[name]
		if _, isHandled := forwardings[name]; isHandled || executed == nil {
			continue
		}
		summary.AddAssignments(sqlscan.Summary{Flags: executed.Flags, SettingNames: executed.SettingNames})
		if forwardings[name] = nil; len(executed.LocalParameters) > 0 {
			summary.Flags |= sqlscan.ComputesSettingName
		}
		for _, number := range executed.NameParameters {
			forwardings[name] = append(forwardings[name], sqlscan.Forwarding{NameNumber: number})
		}
	}
	if len(forwardings) > 0 {
		summary.AddAssignments(sqlscan.ScanForwardedCalls(sql, hasBackslashEscapes,
			func(name string) []sqlscan.Forwarding { return forwardings[name] }))
	}
}
