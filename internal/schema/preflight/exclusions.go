package preflight

import (
	"context"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// checkExclusions refuses a misspelled entry, and warns if the selection differs from the installed one.
func checkExclusions(ctx context.Context, querier postgres.Querier, options Options, facts Facts) (findings []Finding, _ error) {
	exclusions, unmatched, err := options.selection.Resolve(ctx, querier)
	if err != nil {
		return nil, err
	} else if facts.IsInstalled {
		if !slices.Equal(exclusions, options.Schema.Exclude) {
			findings = append(findings, Finding{
				Severity: SeverityWarning, Object: "schema.exclude", Problem: "and schema.include select other tables than the migration covers",
				Remedy: "Run lagproof selection.",
			})
		}
		return findings, nil
	}
	for _, entry := range unmatched {
		key := "schema.include"
		if slices.Contains(options.selection.Exclude, entry) {
			key = "schema.exclude"
		}
		findings = append(findings, newError(key, fmt.Sprintf("lists %s, which is not a table that stores rows", entry),
			"Write SCHEMA.TABLE as check prints it, SCHEMA.* or extension:NAME."))
	}
	return findings, nil
}
