package protocol

import (
	"encoding/hex"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// A statement of SQL PREPARE cannot be parsed at its next use, because EXECUTE may share a string with the assignments
// that make it valid. The gateway instead reads the settings before each PREPARE, and a move repeats it under those.

// TemporaryObjectsSQL is true if the session has a temporary object.
const TemporaryObjectsSQL = `EXISTS (SELECT FROM pg_catalog.pg_depend
		WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema())`

var (
	preparationSettingNames = slices.Concat(LiteralSettingNames[:], []string{"search_path", "role"})
	preparationSettingsSQL  = fmt.Sprintf(`SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting(name),
		pg_catalog.getdatabaseencoding()), 'hex'), %s FROM pg_catalog.unnest(ARRAY[%s]) AS name`,
		TemporaryObjectsSQL, FormatTextList(preparationSettingNames))
)

// preparationBatch describes the PREPARE statements of one Query or Bind message.
type preparationBatch struct {
	// pending holds those that the server has not completed.
	pending []sqlscan.Preparation
	// Settings receives the rows of preparationSettingsSQL.
	settings Reply
}

// ReadPreparationSettings precedes a Query or Bind message with PREPARE statements.
func (m *Machine) ReadPreparationSettings(messageType byte, summary *sqlscan.Summary, beginsBatch bool) {
	batch := &preparationBatch{pending: summary.Preparations}
	m.Statements.preparations = batch
	// A Query would commit the open batch, and SET TRANSACTION must precede every query.
	if messageType == wire.Bind || beginsBatch && !summary.Has(sqlscan.SetsTransactionMode) {
		m.InjectQuery(messageType, preparationSettingsSQL, &batch.settings)
	}
}

// completePreparation records the setup of the next statement of batch.
func (t *StatementTable) completePreparation(batch *preparationBatch) {
	if batch == nil || len(batch.pending) == 0 {
		return
	}
	completed := batch.pending[0]
	batch.pending = batch.pending[1:]
	delete(t.Setups, completed.Name)
	t.HadTemporaryObjects[completed.Name] = len(batch.settings.Rows) > 0 && batch.settings.Rows[0][1] == "t"
	var values []string
	for _, row := range batch.settings.Rows {
		value, _ := hex.DecodeString(row[0])
		values = append(values, string(value))
	}
	if len(values) != len(preparationSettingNames) {
		return
	}
	if completed.HasUnknownSetup {
		// The server has read the whole string under the first setting.
		t.Setups[completed.Name] = []string{FormatLocalAssignments(preparationSettingNames[:1], values)}
	} else {
		t.Setups[completed.Name] = append([]string{FormatLocalAssignments(preparationSettingNames, values)}, completed.Setup...)
	}
}
