package preflight

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/control"
)

//go:embed sql/adoption.sql
var adoptionSQL string

// IsError reports whether the finding prevents the migration.
func (f Finding) IsError() bool { return f.Severity == SeverityError }

// HasError reports whether one of findings prevents the migration.
func HasError(findings []Finding) bool { return slices.ContainsFunc(findings, Finding.IsError) }

// DescribeOtherCopy returns the finding for an error that is postgres.ErrOtherCopy.
func DescribeOtherCopy(err error) Finding {
	return newError(
		"the connection",
		fmt.Sprintf("is refused: %v", err),
		"Correct the connection string. If this database was restored from a backup of the same shard "+
			"of this migration, use --adopt. If the other migration was abandoned, remove it from this database "+
			"with the script of lagproof uninstall --sql.",
	)
}

// DescribeSharedDatabase returns the finding for a connection string that reaches the database of shard at site.
func DescribeSharedDatabase(site, shard string) Finding {
	return newError("the connection", fmt.Sprintf("reaches the same database as shard %s at site %s", shard, site),
		"Correct the connection string. Each copy needs a database of its own.")
}

// FindSharedDatabase returns the index of another of copies that has the database of the target copies[targetIndex], or
// -1.
// It prefers a primary.
func FindSharedDatabase(copies []Copy, targetIndex int) int {
	target, foundIndex := copies[targetIndex], -1
	for index, other := range copies {
		isShared := index != targetIndex && other.Facts.Instance == target.Facts.Instance && other.Facts.Instance != ""
		if isShared && !target.IsPrimary && (foundIndex < 0 || other.IsPrimary) {
			foundIndex = index
		}
	}
	return foundIndex
}

// checkAdoption finds what a database has inherited, or been given by the tool that filled it, that would write to it
// or stop it.
func checkAdoption(ctx context.Context, querier postgres.Querier, _ Options, facts Facts) ([]Finding, error) {
	if facts.IsInstalled {
		return nil, nil
	}
	findings, err := queryFindings(ctx, querier, nil, adoptionSQL)
	if err != nil || facts.IsStandby {
		return findings, err
	}
	standbys, err := control.ReadStandbys(ctx, querier)
	if standbys.GetRequiredCount() > 0 && !standbys.HasPhysical {
		findings = append(findings, newError("synchronous_standby_names",
			fmt.Sprintf("is %q, but no such standby is connected, so no commit would return", standbys.Names),
			"Start the standby, or reset the setting if this server has inherited it from the source."))
	}
	return findings, err
}
