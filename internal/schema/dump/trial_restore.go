package dump

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/singleflight"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

const (
	// TrialRestoreEndpoint restores the primary's schema on an empty target, in a transaction that it rolls back.
	TrialRestoreEndpoint rpc.Endpoint[rpc.Empty, []preflight.Finding] = "/schema/trial-restore"
	trialDumpEndpoint    rpc.Endpoint[rpc.Empty, dump]                = "/schema/trial-dump"

	trialTimeout = 2 * time.Minute
)

// trialRestorer serves both endpoints.
type trialRestorer struct {
	environment *host.Environment
	// dumps lets the targets of one check share a dump.
	dumps singleflight.Group
}

func (r *trialRestorer) createDump(ctx context.Context, connection *pgx.Conn) (dump, error) {
	result, err, _ := r.dumps.Do("", func() (any, error) {
		var result dump
		err := runAndRollBack(ctx, connection, "BEGIN ISOLATION LEVEL REPEATABLE READ", func(transaction pgx.Tx) error {
			// The dump needs lagproof's functions. Their creation locks none of the application's tables.
			_, err := control.ReadPosition(ctx, transaction)
			if errors.Is(err, control.ErrNotInstalled) {
				var script string
				if script, err = install.BuildPrimarySQL(ctx, r.environment, connection, 1); err == nil {
					_, err = transaction.Exec(ctx, script)
				}
			}
			if err != nil {
				return fmt.Errorf("create schema lagproof: %w", err)
			}
			result, err = dumpCurrentSnapshot(ctx, r.environment, connection, func() error { return nil })
			return err
		})
		return result, err
	})
	return result.(dump), err
}

func (r *trialRestorer) restoreAndCompare(ctx context.Context, connection *pgx.Conn) (findings []preflight.Finding, err error) {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	source, err := agent.CallPrimary(ctx, r.environment, trialDumpEndpoint, rpc.Empty{})
	if err != nil {
		return nil, err
	}
	err = runAndRollBack(ctx, connection, "BEGIN", func(transaction pgx.Tx) error {
		if err := restoreDump(ctx, r.environment, transaction, source); err != nil {
			return err
		}
		tables, err := listExtensionTables(ctx, transaction)
		if err != nil {
			return err
		}
		exclusions, err := catalog.LoadExclusions(ctx, transaction, nil)
		isExcluded := func(table extensionTable) bool { return catalog.IsExcluded(exclusions, table.Name) }
		findings = compareExtensionTables(slices.DeleteFunc(source.ExtensionTables, isExcluded), slices.DeleteFunc(tables, isExcluded))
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
