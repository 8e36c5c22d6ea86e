package gateway

import (
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

const (
	functionVersionsName = "lagproof_function_versions"
	// functionVersionsSQL returns the terms of sqlscan.Function.Version for the names in $1. That is UTF-8 under every
	// client_encoding, and the subquery hides it from the planner, which would otherwise plan each execution.
	functionVersionsSQL = `SELECT xmin FROM pg_catalog.pg_proc WHERE oid::pg_catalog.int8 >= 16384 AND proname = ANY (
		(SELECT pg_catalog.string_to_array(pg_catalog.convert_from($1, 'UTF8'), pg_catalog.chr(1)))::pg_catalog.name[])`
	functionNameSeparator = "\x01"
)

// functionCheck is a query that follows a transaction, and shows whether the functions that it called had the
// definitions in the gateway's catalog. Another session may have created or replaced them since.
type functionCheck struct {
	internalQuery
	expectedVersion int64
}

func (c *functionCheck) isPassed() bool {
	difference := c.expectedVersion
	for _, row := range c.rows {
		version, _ := strconv.ParseInt(row[0], 10, 64)
		difference -= version
	}
	return c.isDone && c.err == nil && difference == 0
}

// pipelineFunctionCheckLocked saves the check's round trip if the batch that ends with frame is a whole transaction.
func (s *session) pipelineFunctionCheckLocked(frame *wire.Frame, isFirstMessage bool) {
	// After an error, the server skips a Query that follows extended-protocol messages.
	endsBatch := frame.Type == wire.Sync || frame.Type == wire.Query && isFirstMessage
	if endsBatch && s.batchCount == 0 && !s.effects.Has(sqlscan.AwaitsClient) && len(s.reader.Buffered()) == 0 {
		s.serverOutput = s.appendFunctionCheckLocked(s.serverOutput)
	}
}

func (s *session) appendFunctionCheckLocked(output []byte) []byte {
	names, version := s.effects.Calls.ListFunctions()
	s.functionCheck = &functionCheck{expectedVersion: version}
	s.query = &s.functionCheck.internalQuery
	entry := s.server.statements[functionVersionsName]
	if entry == nil || entry.sequence == 0 {
		entry = &serverStatement{sequence: 1}
		s.server.statements[functionVersionsName] = entry
		output = wire.AppendMessages(wire.AppendStatementMessage(output, wire.Close, functionVersionsName),
			&pgproto3.Parse{Name: functionVersionsName, Query: functionVersionsSQL})
	}
	entry.lastUse = s.server.useCount
	return wire.AppendMessages(output, &pgproto3.Bind{
		PreparedStatement: functionVersionsName, ParameterFormatCodes: []int16{pgproto3.BinaryFormat},
		Parameters: [][]byte{[]byte(strings.Join(names, functionNameSeparator))},
	}, &pgproto3.Execute{}, &pgproto3.Sync{})
}

// hasCalledChangedFunctionLocked completes the check of the finished transaction. A failed check counts as a change.
func (s *session) hasCalledChangedFunctionLocked() bool {
	if s.functionCheck == nil {
		// The server's goroutine reports a failed connection.
		_, _ = s.server.Write(s.appendFunctionCheckLocked(nil))
	}
	if _, err := s.waitForQueryLocked(); err != nil {
		s.server.statements[functionVersionsName] = &serverStatement{}
	}
	return !s.functionCheck.isPassed()
}

// needsFunctionCheckLocked reports whether the finished transaction may have called a changed function.
func (s *session) needsFunctionCheckLocked() bool {
	return s.effects.Has(sqlscan.CallsFunction) && (s.functionCheck == nil || !s.functionCheck.isPassed())
}

// refreshCatalogLocked follows a transaction that defined or called functions. If it called a changed one, its
// effects are computed again.
func (s *session) refreshCatalogLocked() {
	isChanged := s.needsFunctionCheckLocked() && s.hasCalledChangedFunctionLocked()
	if !isChanged && !s.effects.Has(sqlscan.DefinesCode) {
		return
	}
	// After an error, the periodic check refreshes the catalog.
	changedCopy := s.server.route.copy
	err := s.runUnlocked(func() error { return changedCopy.Check(s.ctx) })
	if isChanged {
		s.server.mustClose = s.server.mustClose || err != nil
		changedCopy.GetCatalog().AddCallEffects(&s.effects)
		s.guessSettingNamesLocked(nil)
	}
}
