package schema

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/singleflight"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

const (
	// TrialRestoreEndpoint restores the primary's schema on an empty target, in a transaction that it rolls back.
	TrialRestoreEndpoint rpc.Endpoint[rpc.Empty, []preflight.Finding] = "/schema/trial-restore"
	trialDumpEndpoint    rpc.Endpoint[rpc.Empty, trialDump]           = "/schema/trial-dump"

	trialTimeout = 2 * time.Minute
)

// extensionTablesQuery lists the tables of extensions that store rows, with the columns that the copy and the verdicts need.
var extensionTablesQuery = `
	SELECT extname, nspname, relname, ARRAY(
		SELECT concat_ws(' ', attname, format_type(atttypid, atttypmod), CASE WHEN attgenerated <> '' THEN 'generated' END) FROM pg_attribute
		WHERE attrelid = pg_class.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) || ARRAY(
		SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = pg_class.oid AND contype = 'p')
	FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid JOIN pg_class ON pg_class.oid = objid
	JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE deptype = 'e' AND classid = 'pg_class'::regclass AND relkind = 'r' AND relpersistence = 'p' AND ` + catalog.UserSchemaCondition

type extensionTable struct {
	Extension string           `json:"extension"`
	Name      change.TableName `json:"name"`
	Parts     []string         `json:"parts"`
}

type trialDump struct {
	Dump            dump             `json:"dump"`
	ExtensionTables []extensionTable `json:"extension_tables"`
}

// trialRestorer serves both endpoints.
type trialRestorer struct {
	*Service
	// dumps lets the targets of one check share a dump.
	dumps singleflight.Group
}

func (r *trialRestorer) createDump(ctx context.Context, connection *pgx.Conn) (trialDump, error) {
	result, err, _ := r.dumps.Do("", func() (any, error) {
		var result trialDump
		err := runAndRollBack(ctx, connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", func(transaction pgx.Tx) error {
			// The dump needs lagproof's functions. Their creation locks none of the application's tables.
			_, err := control.ReadPosition(ctx, transaction)
			if errors.Is(err, control.ErrNotInstalled) {
				var script string
				if script, err = buildPrimarySQL(ctx, r.environment, connection, 1); err == nil {
					_, err = transaction.Exec(ctx, script)
				}
			}
			if err != nil {
				return fmt.Errorf("create schema lagproof: %w", err)
			}
			if result.ExtensionTables, err = r.listExtensionTables(ctx, transaction); err != nil {
				return err
			}
			result.Dump, err = r.dumpCurrentSnapshot(ctx, connection, func() error { return nil })
			return err
		})
		return result, err
	})
	return result.(trialDump), err
}

func (r *trialRestorer) restoreAndCompare(ctx context.Context, connection *pgx.Conn) (findings []preflight.Finding, err error) {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	source, err := callPrimary(ctx, r.environment, trialDumpEndpoint, rpc.Empty{})
	if err != nil {
		return nil, err
	}
	err = runAndRollBack(ctx, connection, "BEGIN", func(transaction pgx.Tx) error {
		if err := restoreDump(ctx, r.environment, transaction, source.Dump); err != nil {
			return err
		}
		tables, err := r.listExtensionTables(ctx, transaction)
		findings = compareExtensionTables(source.ExtensionTables, tables)
		return err
	})
	// Another shard's trial on the same server can cause a deadlock or a duplicate role.
	if failure, isFound := errors.AsType[*pgconn.PgError](err); isFound && !pgerrcode.IsTransactionRollback(failure.Code) &&
		!pgerrcode.IsOperatorIntervention(failure.Code) && failure.Code != pgerrcode.UniqueViolation {
		return []preflight.Finding{{
			Severity: preflight.SeverityError, Object: "the schema",
			Problem: fmt.Sprintf("cannot be restored here: %v%s", err, strings.TrimRight(" "+failure.Detail, " .")),
			Remedy:  strings.TrimSpace(failure.Hint + " Give this server what the statement needs, or change the object on the source."),
		}}, nil
	}
	return findings, err
}

func runAndRollBack(ctx context.Context, connection *pgx.Conn, beginSQL string, run func(pgx.Tx) error) error {
	transaction, err := connection.BeginTx(ctx, pgx.TxOptions{BeginQuery: beginSQL})
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback(ctx) }()
	return run(transaction)
}

func (r *trialRestorer) listExtensionTables(ctx context.Context, querier postgres.Querier) ([]extensionTable, error) {
	rows, _ := querier.Query(ctx, extensionTablesQuery)
	tables, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (table extensionTable, err error) {
		return table, row.Scan(&table.Extension, &table.Name.Schema, &table.Name.Table, &table.Parts)
	})
	if err != nil {
		return nil, fmt.Errorf("list the tables of extensions: %w", err)
	}
	// A target can have tables that the primary's version of the extension lacks.
	exclusions, _, err := getSelection(r.environment.Config.Schema).Resolve(ctx, querier)
	return slices.DeleteFunc(tables, func(table extensionTable) bool { return catalog.IsExcluded(exclusions, table.Name) }), err
}

// compareExtensionTables returns an error for each extension with a table that could not be copied or would never match.
func compareExtensionTables(source, target []extensionTable) (findings []preflight.Finding) {
	problemsByExtension := map[string][]string{}
	addProblem := func(table extensionTable, problem string) {
		problemsByExtension[table.Extension] = append(problemsByExtension[table.Extension], table.Name.String()+" "+problem)
	}
	findTable := func(tables []extensionTable, name change.TableName) int {
		return slices.IndexFunc(tables, func(table extensionTable) bool { return table.Name == name })
	}
	for _, expected := range source {
		index := findTable(target, expected.Name)
		if index < 0 {
			addProblem(expected, "exists only on the source")
		} else if missing, added := subtractParts(expected.Parts, target[index].Parts),
			subtractParts(target[index].Parts, expected.Parts); missing+added != "" {
			addProblem(expected, fmt.Sprintf("has [%s] here and [%s] on the source", added, missing))
		}
	}
	for _, actual := range target {
		if findTable(source, actual.Name) < 0 {
			addProblem(actual, "exists only here")
		}
	}
	for _, extension := range slices.Sorted(maps.Keys(problemsByExtension)) {
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityError, Object: "extension " + extension,
			Problem: "has other tables here than on the source: " + strings.Join(slices.Sorted(slices.Values(problemsByExtension[extension])), "; "),
			Remedy: "Use one version on both servers, or list extension:" + extension + " in schema.exclude, " +
				"and configure the extension on the target as docs/extensions.md describes.",
		})
	}
	return findings
}

func subtractParts(parts, removed []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(parts), func(part string) bool { return slices.Contains(removed, part) }), ", ")
}
