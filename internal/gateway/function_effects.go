package gateway

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
)

// refreshFunctionEffects updates e.functionEffects unless they were read within maxAge.
func (e *endpoint) refreshFunctionEffects(ctx context.Context, maxAge time.Duration) {
	effects, err := e.route.Load().copy.ReadFunctionEffects(context.WithoutCancel(ctx), time.Now().Add(-maxAge))
	if effects != nil {
		e.functionEffects.Store(effects)
	}
	if err != nil {
		e.shard.service.env.Logger.Warn("cannot read the database's functions", "shard", e.shard.name, "error", err)
	}
}

// addFunctionFlags adds to summary what the functions that sql calls can do unseen, if that concerns this session.
func (s *session) addFunctionFlags(summary *sqlscan.Summary, sql []byte, hasBackslashEscapes bool) {
	effects, mask := s.endpoint.functionEffects.Load(), sqlscan.CreatesHiddenState|sqlscan.ComputesSettingName
	if s.endpoint.kind == readEndpoint {
		mask = sqlscan.DisablesReadOnly
	} else if s.isPooled {
		return
	}
	if len(effects.Flags) == 0 {
		return
	}
	for name := range sqlscan.ListCalls(sql, hasBackslashEscapes) {
		flags := effects.Flags[name] & mask
		if summary.Flags |= flags; flags&sqlscan.CreatesHiddenState != 0 {
			summary.Feature = "function " + name
		}
	}
}
