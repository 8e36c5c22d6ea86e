package gateway

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// refreshFunctionEffects updates e.functionEffects unless they were read within maxAge.
func (e *endpoint) refreshFunctionEffects(ctx context.Context, maxAge time.Duration) {
	effects, err := e.route.Load().copy.ReadFunctionEffects(context.WithoutCancel(ctx), time.Now().Add(-maxAge), e.shard.service.isPooled())
	if effects != nil {
		e.functionEffects.Store(effects)
	}
	if err != nil {
		e.shard.service.env.Logger.Warn("cannot read the database's functions", "shard", e.shard.name, "error", err)
	}
}

// addFunctionFlags adds to summary what the functions that sql runs can do unseen, if that concerns this session.
func (s *session) addFunctionFlags(summary *sqlscan.Summary, sql []byte, hasBackslashEscapes bool) {
	effects, mask := s.endpoint.functionEffects.Load(), sqlscan.CreatesHiddenState|sqlscan.ComputesSettingName|sqlscan.AssignsEpoch
	if s.endpoint.kind == readEndpoint {
		mask = sqlscan.DisablesReadOnly | sqlscan.WritesLargeObject | sqlscan.AssignsSetting | sqlscan.AssignsParameterName
	} else if s.isPooled {
		mask = sqlscan.AssignsEpoch
	}
	if s.isPooled {
		mask |= sqlscan.RunsAssignment
	}
	if len(effects.Forwardings) > 0 {
		calls := sqlscan.ScanForwardedCalls(sql, hasBackslashEscapes, effects.FindForwardings)
		if s.isPooled {
			// Transaction mode refuses no statement for what its functions do.
			calls.Flags, calls.LocalParameters = calls.Flags&^sqlscan.ComputesSettingName, nil
		}
		if summary.AddAssignments(calls); calls.Flags&mask&sqlscan.CreatesHiddenState != 0 {
			summary.Feature, summary.Flags = calls.Feature, summary.Flags|sqlscan.CreatesHiddenState
		}
	}
	if len(effects.Flags) == 0 {
		return
	}
	for reference := range sqlscan.ListReferences(sql, hasBackslashEscapes) {
		flags := effects.Flags[reference] & mask
		if summary.Flags |= flags; flags&sqlscan.AssignsEpoch != 0 {
			summary.AddAssignments(sqlscan.Summary{Flags: sqlscan.AssignsEpoch | sqlscan.AssignsSetting})
		}
		if flags&sqlscan.CreatesHiddenState != 0 && reference.Kind == sqlscan.Call {
			summary.Feature = "function " + reference.Name
		} else if flags&sqlscan.CreatesHiddenState != 0 {
			summary.Feature = "a function of relation " + reference.Name
		}
	}
}

// hasValidFunctionTypesLocked reports whether the types that PL/pgSQL has resolved on connection suit this session.
func (s *session) hasValidFunctionTypesLocked(connection *server) bool {
	current := s.endpoint.functionEffects.Load().DeclaredTypes
	if connection.lastOwner.Load() == nil {
		return true
	}
	if connection.declaredTypes != current {
		return false
	}
	if current.IsKnown && current.AmbiguousFunction == "" || !connection.hasServedOtherClient(s) {
		return true
	}
	if current.IsKnown && !connection.route.hasLoggedUnshared.Swap(true) {
		s.service.env.Logger.Warn("gateway opens a new server connection at each change of client; qualify the function's "+
			"declared types, or give it a search_path", "site", connection.route.site, "function", current.AmbiguousFunction)
	}
	return false
}
