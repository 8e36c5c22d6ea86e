package gateway

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Any function or trigger can create a temporary table, take a session advisory lock or assign a setting. In transaction
// mode that state would vanish unseen; the table's name could then mean a permanent table, and another client could take
// the lock. So the gateway asks the backend after each transaction, before it releases the connection. It asks for locks
// and settings only if a function of the database names them.

const (
	// myTemporarySchemaID is the object ID of pg_my_temp_schema.
	myTemporarySchemaID = 2854
	temporaryStateSQL   = "SELECT CASE WHEN " + protocol.TemporaryObjectsSQL + " THEN 'temporary' ELSE 'schema' END, '', '' " +
		"WHERE pg_catalog.pg_my_temp_schema() <> 0"
	sessionLocksSQL = ` UNION ALL SELECT 'lock', '', '' FROM pg_catalog.pg_lock_status()
		WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()`
	// definedSettingsSQL returns the defined ones among a list of custom settings. Names and values are hexadecimal.
	definedSettingsSQL = ` UNION ALL SELECT 'custom',
			pg_catalog.encode(pg_catalog.convert_to(name, pg_catalog.getdatabaseencoding()), 'hex'),
			pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting(name), pg_catalog.getdatabaseencoding()), 'hex')
		FROM pg_catalog.unnest(ARRAY[%s]) AS name WHERE 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name))`
)

// temporarySchemaCall needs no plan, and keeps the unnamed statement.
var temporarySchemaCall = wire.AppendMessages(nil, &pgproto3.FunctionCall{Function: myTemporarySchemaID})

var (
	errTemporaryObjects = protocol.NewFatalError(pgerrcode.FeatureNotSupported,
		"terminating connection because its last transaction has left a temporary object, which the lagproof gateway "+
			"cannot keep; use ON COMMIT DROP or gateway.pool_mode: session")
	// errSessionLock replaces the last responses, so its SQLSTATE must not suggest a rollback.
	errSessionLock = protocol.NewFatalError(pgerrcode.TransactionResolutionUnknown,
		"terminating connection because a function took a session advisory lock, which requires gateway.pool_mode: "+
			"session; the transaction may have committed")
)

// requireStateCheckLocked precedes each batch of a pooled session.
func (s *session) requireStateCheckLocked() {
	s.server.hasNoTemporarySchema = false
	s.needsStateCheck = s.purpose == purposeTransaction &&
		(s.endpoint.kind == primaryEndpoint || needsStateQuery(s.endpoint.functionEffects.Load()))
}

// pipelineStateCheckLocked follows a batch that is expected to end its transaction. If the backend then has no temporary
// schema, that spares the round trip of startStateCheckLocked.
func (s *session) pipelineStateCheckLocked() {
	if s.needsStateCheck && len(s.reader.Buffered()) == 0 && !needsStateQuery(s.endpoint.functionEffects.Load()) {
		s.stateCheckBatchCount = s.batchCount
		s.machine.InjectTrailerCall(temporarySchemaCall)
	}
}

// trackStateCheckLocked handles the FunctionCallResponse of pipelineStateCheckLocked.
func (s *session) trackStateCheckLocked(result binaryValue) {
	// Only the ReadyForQuery of this call may be outstanding.
	if string(result.takeValue()) == "0" && s.stateCheckBatchCount == s.batchCount && s.machine.Requests.HasSingleRequest() &&
		!s.machine.Requests.IsInTransaction {
		s.needsStateCheck, s.server.hasNoTemporarySchema = false, true
	}
}

// startStateCheckLocked claims the server of a transaction that could end. lastResponses follow the check, so that
// a session is idle once its client has them.
func (s *session) startStateCheckLocked(lastResponses []byte) {
	s.needsStateCheck, s.isClaimed = false, true
	// The caller may be the handler that must read the response.
	go s.checkSessionState(s.server, slices.Clone(lastResponses))
}

func (s *session) checkSessionState(attached *server, lastResponses []byte) {
	rows, err := attached.readPersistentState(s.ctx, s.endpoint.functionEffects.Load())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(selectNames(rows, "lock")) > 0 {
		s.terminateLocked(errSessionLock)
	}
	s.writeToClientLocked(lastResponses)
	if failure := protocol.FindError(err); failure != nil {
		s.terminateLocked(protocol.NewFatalError(failure.Code, "cannot read this session's state: %s", failure.Message))
	} else if err != nil {
		s.terminateLocked(errServerLost)
	} else if len(selectNames(rows, "temporary")) > 0 {
		s.terminateLocked(errTemporaryObjects)
	}
	attached.hasNoTemporarySchema = err == nil && len(selectNames(rows, "schema")) == 0
	for _, row := range rows {
		if row[0] == "custom" {
			name, _ := hex.DecodeString(row[1])
			if value, isKnown := s.settings.values[string(name)]; !isKnown || hex.EncodeToString([]byte(value)) != row[2] {
				s.observations.settingNames[string(name)], s.observations.hasChangedSettings = true, true
			}
		}
	}
	s.isClaimed = false
	s.finishIfIdleLocked()
	s.changed.Broadcast()
}

func (s *server) readPersistentState(ctx context.Context, effects *upstream.FunctionEffects) ([][]string, error) {
	sql := temporaryStateSQL
	if effects.TakesSessionLocks {
		sql += sessionLocksSQL
	}
	if len(effects.SettingNames) > 0 {
		sql += fmt.Sprintf(definedSettingsSQL, protocol.FormatTextList(effects.SettingNames))
	}
	if !needsStateQuery(effects) {
		replies, err := s.exchange(ctx, temporarySchemaCall)
		if err != nil || replies[0].Err == nil && replies[0].FunctionResult == "0" {
			return nil, err
		}
	}
	return s.queryRows(ctx, sql)
}

func needsStateQuery(effects *upstream.FunctionEffects) bool {
	return effects.TakesSessionLocks || len(effects.SettingNames) > 0
}
