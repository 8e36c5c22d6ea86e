package preflight

import (
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
)

// CheckLibraries returns a warning for each library that keeps transaction mode from sharing server connections.
func CheckLibraries(facts Facts, gateway config.Gateway) (findings []Finding) {
	for _, name := range facts.Libraries {
		if gateway.PoolMode == config.PoolModeTransaction &&
			!catalog.IsStatelessLibrary(name, gateway.StatelessLibraries) {
			findings = append(findings, newWarning("library "+name,
				"may keep a client's data in its memory, so gateway.pool_mode: transaction opens a new server "+
					"connection at each change of client",
				"Add it to gateway.stateless_libraries if it keeps none, or set gateway.pool_mode: session."))
		}
	}
	return findings
}
