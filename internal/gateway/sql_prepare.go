package gateway

import (
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// A statement of SQL PREPARE cannot be parsed at its next use, because EXECUTE may share a string with the assignments
// that make it valid. The gateway instead reads the settings before each PREPARE, and a move repeats it under those.

var (
	preparationSettingNames = slices.Concat(literalSettingNames[:], []string{"search_path", roleSetting})
	preparationSettingsSQL  = fmt.Sprintf(`SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting(name),
		pg_catalog.getdatabaseencoding()), 'hex'), %s FROM pg_catalog.unnest(ARRAY[%s]) AS name`,
		temporaryObjectsSQL, formatTextList(preparationSettingNames))
	// temporaryWordPattern finds a temporary table that the query string of a PREPARE statement may have created.
	temporaryWordPattern = regexp.MustCompile(`(?i)\b(?:pg_temp|temp|temporary)\b`)
)

// preparationBatch describes the PREPARE statements of one Query or Bind message.
type preparationBatch struct {
	// pending holds those that the server has not completed.
	pending []sqlscan.Preparation
	// settings receives the rows of preparationSettingsSQL.
	settings reply
}

// readPreparationSettingsLocked precedes a Query or Bind message with PREPARE statements.
func (s *session) readPreparationSettingsLocked(messageType byte, summary *sqlscan.Summary, beginsBatch bool) {
	batch := &preparationBatch{pending: summary.Preparations}
	s.statements.preparations = batch
	// A Query would commit the open batch, and SET TRANSACTION must precede every query.
	if messageType == wire.Bind || beginsBatch && !summary.Has(sqlscan.SetsTransactionMode) {
		s.injectQueryLocked(messageType, preparationSettingsSQL, &batch.settings)
	}
}

// completePreparation records the setup of the next statement of batch.
func (t *statementTable) completePreparation(batch *preparationBatch) {
	if batch == nil || len(batch.pending) == 0 {
		return
	}
	completed := batch.pending[0]
	batch.pending = batch.pending[1:]
	delete(t.setups, completed.Name)
	t.hadTemporaryObjects[completed.Name] = len(batch.settings.rows) > 0 && batch.settings.rows[0][1] == "t"
	var values []string
	for _, row := range batch.settings.rows {
		value, _ := hex.DecodeString(row[0])
		values = append(values, string(value))
	}
	if len(values) != len(preparationSettingNames) {
		return
	}
	if completed.HasUnknownSetup {
		// The server has read the whole string under the first setting.
		t.setups[completed.Name] = []string{formatLocalAssignments(preparationSettingNames[:1], values)}
	} else {
		t.setups[completed.Name] = append([]string{formatLocalAssignments(preparationSettingNames, values)}, completed.Setup...)
	}
}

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
		hadTemporaryObjects = maps.Clone(s.statements.hadTemporaryObjects)
	})
	for _, name := range selectNames(rows, "PREPARE") {
		prepared := statements[name]
		if !hadTemporaryObjects[name] && !temporaryWordPattern.MatchString(prepared.sql) {
			continue
		}
		// Describe would not analyze a statement without a result.
		messages := []pgproto3.Message{newClose(internalName), &pgproto3.Parse{
			Name: internalName, Query: sqlscan.GetPreparedQuery(sqlscan.FindPrepare([]byte(prepared.sql), name)), ParameterOIDs: prepared.typeIDs,
		}, newClose(internalName)}
		replies, err := attached.exchange(s.ctx, append(formatWithSetup(prepared.setup, messages...), formatBatch(messages...))...)
		if err != nil {
			return nil, err
		}
		if failure := replies[0].err; failure != nil && failure.code == pgerrcode.UndefinedTable && replies[2].err != nil {
			return []string{"a statement of SQL PREPARE on a temporary table"}, nil
		}
	}
	return nil, nil
}

// addExecutedAssignmentsLocked adds to summary the assignments of the prepared statements that sql executes.
func (s *session) addExecutedAssignmentsLocked(summary *sqlscan.Summary, sql []byte) {
	known, hasBackslashEscapes := s.statements.summaries, s.observations.hasBackslashEscapes
	for _, prepared := range summary.Preparations {
		if !summary.Has(sqlscan.AssignsSetting) || s.isPooled || s.statements.confirmed[prepared.Name] != nil {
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
