// Package preflight finds, without changing anything, what lagproof cannot move or prove.
package preflight

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os/exec"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/observable"
)

// Severity says whether a Finding prevents the migration.
type Severity string

// Severities.
const (
	SeverityError   Severity = "error"
	SeverityWarning Severity = "warning"
)

// Finding is one problem of one database.
type Finding struct {
	Severity Severity `json:"severity"`
	// Object is the name of a table, setting or other object.
	Object  string `json:"object"`
	Problem string `json:"problem"`
	Remedy  string `json:"remedy"`
}

func (f Finding) String() string {
	return fmt.Sprintf("%s %s. %s", f.Object, f.Problem, f.Remedy)
}

// Report is the result of inspecting one database. Facts is zero if no connection was possible.
type Report struct {
	Facts    Facts     `json:"facts"`
	Findings []Finding `json:"findings"`
	// Profile is nil if the database could not be inspected.
	Profile *observable.Profile `json:"profile,omitempty"`
}

// Options describe the part that a database has in the migration.
type Options struct {
	IsPrimary bool
	// ShouldAdopt accepts a target that has contents or the identity of another copy, or is a standby.
	ShouldAdopt bool
	Durability  config.Durability
	Schema      config.Schema
	// AppliesHBARules is true unless gateway.allowed_networks is set.
	AppliesHBARules bool
	// isInherited is true if schema lagproof belongs to another copy.
	isInherited bool
	// canKeepSlots is the result of canStandbyKeepSlots.
	canKeepSlots bool
	// selection is the configured one. Inspect replaces Schema.Exclude by the names of the excluded tables.
	selection catalog.Selection
}

// Each query returns rows of severity, schema (empty unless the object is a relation), name, problem and remedy.
var (
	//go:embed sql/server.sql
	serverSQL string
	//go:embed sql/source.sql
	sourceSQL string
)

// Inspect examines one database in a read-only transaction. Compare adds the findings that involve two.
func Inspect(ctx context.Context, database postgres.Database, options Options) (report Report, err error) {
	connection, err := postgres.Connect(ctx, database, "check")
	if options.ShouldAdopt && errors.Is(err, postgres.ErrOtherCopy) {
		database, options.isInherited = postgres.Database{DSN: database.DSN}, true
		connection, err = postgres.Connect(ctx, database, "check")
	}
	if options.ShouldAdopt && err != nil {
		if standby, standbyErr := postgres.ConnectToFirstStandby(ctx, postgres.Database{DSN: database.DSN}, "check"); standbyErr == nil {
			connection, err, options.isInherited = standby, nil, true
		}
	}
	if err != nil {
		return Report{Findings: []Finding{describeConnectionError(err)}}, nil
	}
	defer postgres.Close(connection)

	options.selection = catalog.Selection{Exclude: options.Schema.Exclude, Include: options.Schema.Include}
	if options.Schema.Exclude, err = options.selection.LoadExclusions(ctx, connection); err != nil {
		return Report{}, err
	}
	options.canKeepSlots = canStandbyKeepSlots(ctx, database, options.Schema.AllowUnlimitedSlotSize)
	checks := []func(context.Context, postgres.Querier, Options, Facts) ([]Finding, error){checkServer, checkTarget}
	if options.IsPrimary {
		checks = append(checks[:1], checkSource, checkTables, checkEncoding, checkRowSizes,
			checkUnloggedTables, checkExclusions, checkPgDump)
	} else if options.ShouldAdopt {
		checks = append(checks[:1], checkAdoption)
	}
	err = pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(transaction pgx.Tx) error {
		if report.Facts, err = loadFacts(ctx, transaction, options); err != nil {
			return err
		}
		if majorVersion := report.Facts.MajorVersion; majorVersion < minMajorVersion || majorVersion > maxMajorVersion {
			report.Findings = []Finding{newError("server_version", fmt.Sprintf("is %d", majorVersion),
				fmt.Sprintf("Use PostgreSQL %d to %d.", minMajorVersion, maxMajorVersion))}
			return nil
		}
		for _, check := range checks {
			findings, err := check(ctx, transaction, options, report.Facts)
			if err != nil {
				return err
			}
			report.Findings = append(report.Findings, findings...)
		}
		return nil
	})
	if majorVersion := report.Facts.MajorVersion; err == nil && majorVersion >= minMajorVersion && !report.Facts.IsStandby {
		report.Profile, err = readProfile(ctx, database, connection, options)
	}
	if err == nil && report.Profile != nil {
		err = inspectLargeObjects(ctx, database, connection, options, &report)
	}
	losesSlots := slices.ContainsFunc(report.Findings, func(finding Finding) bool {
		return finding.Object == failoverObject
	})
	if err == nil && losesSlots {
		report.Facts.WALKeepBytes, err = readWALKeepSize(ctx, database, connection)
	}
	if err != nil {
		return report, fmt.Errorf("inspect the database: %w", err)
	}
	return report, nil
}

func describeConnectionError(err error) Finding {
	if errors.Is(err, postgres.ErrOtherCopy) {
		return DescribeOtherCopy(err)
	}
	remedy := "Make sure that the server is running, is not a standby, and is reachable from the agent at this address. " +
		"A target that is a standby of the primary needs --adopt."
	switch postgres.GetSQLState(err) {
	case pgerrcode.InvalidCatalogName:
		remedy = "Create the database with CREATE DATABASE, or correct its name in the configuration."
	case pgerrcode.InvalidPassword:
		remedy = "Correct the role or the password in the configuration, and restart the node."
	case pgerrcode.InvalidAuthorizationSpecification:
		remedy = "Create the role with LOGIN, and allow it from the agent's host in pg_hba.conf."
	case pgerrcode.InsufficientPrivilege:
		remedy = "Grant the role CONNECT on the database."
	}
	return newError("the connection", fmt.Sprintf("is not possible: %v", err), remedy)
}

func newError(object, problem, remedy string) Finding {
	return Finding{Severity: SeverityError, Object: object, Problem: problem, Remedy: remedy}
}

func newWarning(object, problem, remedy string) Finding {
	return Finding{Severity: SeverityWarning, Object: object, Problem: problem, Remedy: remedy}
}

func queryFindings(
	ctx context.Context, querier postgres.Querier, exclusions []string, query string, arguments ...any,
) ([]Finding, error) {
	rows, _ := querier.Query(ctx, catalog.ExpandSQL(query), arguments...)
	var findings []Finding
	var finding Finding
	var name change.TableName
	_, err := pgx.ForEachRow(rows, []any{
		&finding.Severity, &name.Schema, &name.Table, &finding.Problem, &finding.Remedy,
	}, func() error {
		finding.Object = name.Table
		if name.Schema != "" {
			finding.Object = name.String()
		}
		if !catalog.IsExcluded(exclusions, name) {
			findings = append(findings, finding)
		}
		return nil
	})
	return findings, err
}

func checkServer(ctx context.Context, querier postgres.Querier, options Options, facts Facts) ([]Finding, error) {
	return queryFindings(ctx, querier, nil, serverSQL, options.IsPrimary, facts.IsInstalled, string(options.Durability),
		options.Schema.AllowUnlimitedSlotSize, options.ShouldAdopt, options.canKeepSlots)
}

func checkTarget(ctx context.Context, querier postgres.Querier, _ Options, facts Facts) ([]Finding, error) {
	if facts.IsInstalled {
		return nil, nil
	}
	return findApplicationData(ctx, querier)
}

func checkSource(ctx context.Context, querier postgres.Querier, options Options, facts Facts) ([]Finding, error) {
	return queryFindings(ctx, querier, options.Schema.Exclude, sourceSQL,
		facts.IsInstalled || options.Schema.AllowAllTablesPublications, options.Schema.AllowPrivilegedFunctions)
}

func checkTables(ctx context.Context, querier postgres.Querier, options Options, _ Facts) ([]Finding, error) {
	states, err := ddl.LoadTableStates(ctx, querier, options.Schema.Exclude)
	var findings []Finding
	for _, state := range states {
		if state.Problem != nil {
			findings = append(findings, newError(state.Name.String(), state.Problem[0], state.Problem[1]))
		} else if state.RequiredIdentityClause == "FULL" {
			findings = append(findings, newWarning(state.Name.String(),
				"has no usable key, so it is copied and scrubbed in one snapshot, "+
					"and start sets REPLICA IDENTITY FULL, which logs the whole old row of each UPDATE and DELETE",
				"If the table is large, add a primary key that is not deferrable."))
		}
	}
	return findings, err
}

func checkPgDump(ctx context.Context, _ postgres.Querier, options Options, facts Facts) ([]Finding, error) {
	remedy := fmt.Sprintf(
		"Install the PostgreSQL %d client programs on this site's agent, "+
			"and set schema.pg_dump to the path of pg_dump.",
		facts.MajorVersion,
	)
	output, err := exec.CommandContext(ctx, options.Schema.PgDump, "--version").Output()
	var majorVersion int
	if err == nil {
		_, err = fmt.Sscanf(string(output), "pg_dump (PostgreSQL) %d", &majorVersion)
	}
	if err != nil {
		return []Finding{newError(options.Schema.PgDump, fmt.Sprintf("cannot be run: %v", err), remedy)}, nil
	}
	if majorVersion < facts.MajorVersion {
		return []Finding{
			newError(options.Schema.PgDump, fmt.Sprintf("has version %d, older than the server", majorVersion), remedy),
		}, nil
	}
	return nil, nil
}
