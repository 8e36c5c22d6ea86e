// Package dump dumps the primary's schema as of one snapshot, and restores it on an empty target.
package dump

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
)

const dumpEndpoint rpc.Endpoint[rpc.Empty, dump] = "/schema/dump"

// dump is the primary's schema as of one snapshot.
type dump struct {
	// Script and History are in the client_encoding of the primary's session.
	Script []byte `json:"Script"`
	// Snapshot is the text of pg_current_snapshot().
	Snapshot string `json:"Snapshot"`
	// History holds the captured statements whose effect Script includes.
	History         [][]byte           `json:"History"`
	PopulatedViews  []change.TableName `json:"PopulatedViews"`
	Access          access.State       `json:"Access"`
	ExtensionTables []extensionTable   `json:"ExtensionTables"`
	Exclusions      []string           `json:"exclusions,omitempty"`
}

var errSchemaChanged = rpc.Errorf(rpc.CodeUnavailable, "the schema changed while pg_dump ran")

// Register serves the endpoints.
func Register(environment *host.Environment, installer *install.Installer) {
	agent.Handle(environment, dumpEndpoint, (&dumper{environment: environment, installer: installer}).createDump)
	trial := &trialRestorer{environment: environment}
	agent.Handle(environment, trialDumpEndpoint, trial.createDump)
	agent.Handle(environment, TrialRestoreEndpoint, trial.restoreAndCompare)
}

// dumper serves dumpEndpoint.
type dumper struct {
	environment *host.Environment
	installer   *install.Installer
	// gateMutex serializes the dumps for which DDL waits.
	gateMutex sync.Mutex
	// discardedCount is the number of dumps that DDL has invalidated since the last usable one.
	discardedCount atomic.Int64
}

func (d *dumper) createDump(ctx context.Context, connection *pgx.Conn) (result dump, err error) {
	// A transaction that was open during the installation can have created a table since.
	if err := d.installer.InstallRemainingTables(ctx, connection); err != nil {
		return result, err
	}
	attemptDump := func(lockSQL string) error {
		transaction, err := connection.BeginTx(ctx, pgx.TxOptions{
			BeginQuery: "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; " + lockSQL,
		})
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback(ctx) }()
		result, err = dumpCurrentSnapshot(ctx, d.environment, connection, func() error { return endDumpSnapshot(ctx, transaction) })
		return err
	}
	if d.discardedCount.Load() < maxUngatedDumpCount {
		err = attemptDump("")
	} else {
		d.gateMutex.Lock()
		defer d.gateMutex.Unlock()
		err = runBehindDumpGate(ctx, connection, attemptDump)
	}
	if errors.Is(err, errSchemaChanged) {
		d.discardedCount.Add(1)
	} else {
		d.discardedCount.Store(0)
	}
	return result, err
}

// endDumpSnapshot commits transaction, and returns an error if a definition of its snapshot has changed.
func endDumpSnapshot(ctx context.Context, transaction pgx.Tx) error {
	var alterationCount int
	var touchedRows []string
	if err := transaction.QueryRow(ctx, dumpVersionQuery, true).Scan(&alterationCount, &touchedRows); err != nil {
		return err
	}
	if err := transaction.Commit(ctx); err != nil {
		return err
	}
	var isChanged bool
	err := transaction.Conn().QueryRow(ctx, `
		SELECT alteration_count <> $2 AND EXISTS (SELECT unnest($3::text[]) EXCEPT SELECT unnest(row_versions))
		FROM (`+dumpVersionQuery+`) AS latest (alteration_count, row_versions)`,
		false, alterationCount, touchedRows).Scan(&isChanged)
	if err == nil && isChanged {
		err = errSchemaChanged
	}
	return err
}

// dumpVersionQuery tells whether a dump is usable. pg_dump lists objects as of its snapshot, but the server prints
// their definitions from the latest catalog.
//
//go:embed dump_version.sql
var dumpVersionQuery string

// dumpCurrentSnapshot calls endSnapshot once every definition has been read.
func dumpCurrentSnapshot(
	ctx context.Context, environment *host.Environment, connection *pgx.Conn, endSnapshot func() error,
) (result dump, err error) {
	var snapshotName string
	if err := connection.QueryRow(ctx, "SELECT pg_export_snapshot(), pg_current_snapshot()::text").Scan(
		&snapshotName, &result.Snapshot,
	); err != nil {
		return result, fmt.Errorf("export a snapshot: %w", err)
	}
	if result.History, err = ddl.LoadHistory(ctx, connection); err != nil {
		return result, err
	}
	if result.Exclusions, err = catalog.LoadExclusions(ctx, connection, nil); err != nil {
		return result, err
	}
	if result.PopulatedViews, err = catalog.LoadPopulatedMaterializedViews(ctx, connection); err != nil {
		return result, err
	}
	if result.ExtensionTables, err = listExtensionTables(ctx, connection); err != nil {
		return result, err
	}
	if result.Access, err = access.Load(ctx, connection); err != nil {
		return result, err
	}
	var identitiesScript, nullableColumnsScript string
	if err := connection.QueryRow(ctx, identitiesScriptQuery).Scan(&identitiesScript); err != nil {
		return result, fmt.Errorf("read lagproof.replica_identity: %w", err)
	}
	if err := connection.QueryRow(ctx, nullableColumnsScriptQuery).Scan(&nullableColumnsScript); err != nil {
		return result, fmt.Errorf("list the inherited columns without NOT NULL: %w", err)
	}
	var publicSchemaScript string
	if err := connection.QueryRow(ctx, publicSchemaScriptQuery).Scan(&publicSchemaScript); err != nil {
		return result, fmt.Errorf("read the owner and the privileges of schema public: %w", err)
	}
	setSearchPaths, err := loadSearchPathEditor(ctx, connection)
	if err != nil {
		return result, err
	}
	script, err := runPgDump(ctx, environment.Config.Schema.PgDump, connection, snapshotName, endSnapshot)
	if err != nil {
		return result, err
	}
	result.Script = setSearchPaths(script + publicSchemaScript + nullableColumnsScript + identitiesScript)
	return result, nil
}
