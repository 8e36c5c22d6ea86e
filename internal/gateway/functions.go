package gateway

import (
	"fmt"
	"strconv"
	"strings"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// functionVersionsSQL returns the terms of sqlscan.Function.Version for the listed names.
const functionVersionsSQL = "SELECT xmin FROM pg_catalog.pg_proc WHERE proname = ANY (ARRAY[%s]::pg_catalog.name[]) AND oid >= 16384"

// functionCheck is a query that follows a transaction, and shows whether the functions that it called had the
// definitions in the gateway's catalog. Another session may have created or replaced them since.
type functionCheck struct {
	internalQuery
	expectedVersion int64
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
	for index, name := range names {
		names[index] = formatText(name)
	}
	s.functionCheck = &functionCheck{expectedVersion: version}
	return s.appendQueryLocked(output, fmt.Sprintf(functionVersionsSQL, strings.Join(names, ",")), &s.functionCheck.internalQuery)
}

// hasCalledChangedFunctionLocked completes the check of the finished transaction. A failed check counts as a change.
func (s *session) hasCalledChangedFunctionLocked() bool {
	if s.functionCheck == nil {
		// The server's goroutine reports a failed connection.
		_, _ = s.server.Write(s.appendFunctionCheckLocked(nil))
	}
	difference := s.functionCheck.expectedVersion
	rows, err := s.waitForQueryLocked()
	s.functionCheck = nil
	for _, row := range rows {
		version, _ := strconv.ParseInt(row[0], 10, 64)
		difference -= version
	}
	return err != nil || difference != 0
}

// refreshCatalogLocked follows a transaction that defined or called functions. If it called a changed one, its
// effects are computed again.
func (s *session) refreshCatalogLocked() {
	isChanged := s.effects.Has(sqlscan.CallsFunction) && s.hasCalledChangedFunctionLocked()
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
