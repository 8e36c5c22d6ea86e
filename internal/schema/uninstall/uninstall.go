// Package uninstall removes lagproof from a database, unless that would drop data or unfence the wrong copy.
package uninstall

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/tablelock"
)

// Endpoint removes lagproof's objects once the migration is in topology.PhaseStopped.
const Endpoint rpc.Endpoint[Request, Response] = "/schema/uninstall"

// stopTimeout bounds the wait for this node to learn that the migration has stopped, and for its slots to be released.
const stopTimeout = 15 * time.Second

// DropSlotsSQL drops lagproof's replication slots in the current database, and ends their readers.
const DropSlotsSQL = "SELECT pg_terminate_backend(active_pid, 5000), pg_drop_replication_slot(slot_name)\n" +
	"FROM pg_replication_slots WHERE database = current_database() AND NOT temporary AND starts_with(slot_name, '" +
	control.SlotPrefix + "');\n"

// restorableIdentitiesSQL omits a table whose updates or deletes another publication publishes, because they would fail
// without the identity.
const restorableIdentitiesSQL = `
    SELECT table_oid, original_clause FROM lagproof.replica_identity JOIN pg_class ON oid = table_oid
    WHERE relkind = 'r' AND relreplident = installed_identity AND NOT ARRAY(SELECT oid UNION SELECT pg_partition_ancestors(oid)) && ARRAY(
        SELECT published.oid FROM pg_publication_tables JOIN pg_publication USING (pubname)
        JOIN pg_namespace ON nspname = schemaname JOIN pg_class AS published ON relname = tablename AND relnamespace = pg_namespace.oid
        WHERE pubupdate OR pubdelete)`

// Request is the request of Endpoint.
type Request struct {
	// KeepsFence leaves the triggers and schema lagproof, so that the database still refuses writes.
	KeepsFence bool `json:"keeps_fence"`
	// AllowsIncompleteCopy lets a replica lose its fence before its initial copy or resync has finished.
	AllowsIncompleteCopy bool `json:"allows_incomplete_copy,omitempty"`
	// PrimarySequences are the values for a replica that loses its fence. Without them, each of its sequences
	// is advanced past the rows that the replica holds.
	PrimarySequences []catalog.Sequence `json:"primary_sequences,omitempty"`
}

// Response is the response of Endpoint.
type Response struct {
	// Sequences is set by the primary.
	Sequences []catalog.Sequence `json:"sequences,omitempty"`
	// Warnings name the standbys that can still have a slot.
	Warnings []string `json:"warnings,omitempty"`
	// LacksFence is true if the request has KeepsFence, and the database has no fence to keep.
	LacksFence bool `json:"lacks_fence,omitempty"`
}

// lacksFenceSQL also detects an emergency SQL that dropped the triggers named $1 and left schema lagproof.
var lacksFenceSQL = catalog.ExpandSQL(`
	SELECT to_regclass('lagproof.fence') IS NULL OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgname = $1) AND EXISTS (
		SELECT FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		WHERE {{user_schema}} AND relkind = 'r' AND relpersistence = 'p'
			AND (pg_class.tableoid, pg_class.oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'))`)

type service struct {
	environment  *host.Environment
	installMutex *sync.Mutex
}

// Register serves the endpoints. installMutex serializes installation and removal.
func Register(environment *host.Environment, installMutex *sync.Mutex) {
	s := &service{environment: environment, installMutex: installMutex}
	agent.Handle(environment, RemovalFactsEndpoint, readRemovalFacts)
	Endpoint.Handle(environment.Server, s.uninstall)
}

func (s *service) uninstall(ctx context.Context, request Request) (response Response, err error) {
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	err = agent.WithConnection(ctx, s.environment, func(connection *pgx.Conn) error {
		err := s.removeObjects(ctx, connection, request)
		if err == nil && agent.IsPrimary(s.environment) {
			response.Sequences, err = catalog.LoadSequences(ctx, connection)
		}
		if err == nil && request.KeepsFence {
			err = connection.QueryRow(ctx, lacksFenceSQL, fence.TriggerName).Scan(&response.LacksFence)
		}
		return err
	})
	if err == nil {
		response.Warnings, err = dropStandbySlots(ctx, s.environment.GetDatabase())
	}
	return response, err
}

// dropStandbySlots drops the slots that a former primary has kept, which would retain WAL and dead catalog rows. The
// server drops a synchronized slot by itself.
func dropStandbySlots(ctx context.Context, database postgres.Database) (warnings []string, err error) {
	addresses, err := postgres.ListAddresses(database)
	if len(addresses) < 2 {
		return nil, err
	}
	for _, address := range addresses {
		connection, err := postgres.ConnectToStandby(ctx, database, address, "schema")
		if err == nil {
			_, err = connection.Exec(ctx, strings.TrimSuffix(DropSlotsSQL, ";\n")+
				` AND NOT to_jsonb(pg_replication_slots) @> '{"synced": true}'`, dialect.Adapter)
			postgres.Close(connection)
		}
		if err != nil && !errors.Is(err, postgres.ErrNotStandby) {
			warnings = append(warnings,
				fmt.Sprintf("server %s can still have a slot of lagproof; run uninstall again: %v", address, err))
		}
	}
	return warnings, nil
}

func (s *service) removeObjects(ctx context.Context, connection *pgx.Conn, request Request) error {
	if err := s.prepareUninstall(ctx, connection, request); err != nil {
		return err
	}
	if err := s.dropSlots(ctx); err != nil {
		return err
	}
	if _, err := control.ReadPosition(ctx, connection); errors.Is(err, control.ErrNotInstalled) {
		return nil
	}
	// A published table must keep its replica identity, so the publications go first.
	// Without them, fence.StopReplicaSequences also leaves the released sequences running.
	if _, err := connection.Exec(ctx, install.DropPublicationsSQL+install.RelinkIdentitiesSQL); err != nil {
		return fmt.Errorf("drop the publications: %w", err)
	}
	if !request.KeepsFence {
		if err := fence.ReleaseSequences(ctx, connection, request.PrimarySequences); err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, "SELECT lagproof.set_read_only(false), lagproof.resume_publications()"); err != nil {
			return fmt.Errorf("undo the settings of a replica: %w", err)
		}
		if _, err := connection.Exec(ctx, "SELECT FROM lagproof.fence FOR UPDATE; SELECT lagproof.release_large_objects()"); err != nil {
			return fmt.Errorf("restore the grants of the large object functions: %w", err)
		}
		if _, err := connection.Exec(ctx, ddl.DropTriggersSQL); err != nil {
			return fmt.Errorf("drop the event triggers: %w", err)
		}
	}
	if err := s.uninstallTables(ctx, connection, request); err != nil || request.KeepsFence {
		return err
	}
	// The application can have created an object since prepareUninstall.
	objects, err := listApplicationObjects(ctx, connection)
	if err := cmp.Or(err, refuseApplicationObjects(objects)); err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, install.DropSchemaSQL); err != nil {
		return fmt.Errorf("drop schema lagproof: %w", err)
	}
	// A node that learned of the stop late can have created its slot again.
	return s.dropSlots(ctx)
}

// dropSlots connects for each attempt. A session holds a slot while it drops it, so a node that is dropping the same
// slot can terminate that session as the slot's reader.
func (s *service) dropSlots(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	for {
		err := agent.WithConnection(ctx, s.environment, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, DropSlotsSQL, dialect.Adapter)
			return err
		})
		switch postgres.GetSQLState(err) {
		case pgerrcode.ObjectInUse, pgerrcode.UndefinedObject, pgerrcode.AdminShutdown:
			if host.Sleep(ctx, 50*time.Millisecond) == nil {
				continue
			}
		}
		if err != nil {
			return fmt.Errorf("drop replication slots: %w", err)
		}
		return nil
	}
}

// uninstallTables restores replica identities and drops fence triggers, one table at a time.
func (s *service) uninstallTables(ctx context.Context, connection *pgx.Conn, request Request) error {
	rows, _ := connection.Query(ctx, `
		SELECT nspname, relname, statements
		FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
		LEFT JOIN (`+restorableIdentitiesSQL+`) AS restorable ON table_oid = pg_class.oid, concat(
			(SELECT format('ALTER TABLE ONLY %s REPLICA IDENTITY %s; DELETE FROM lagproof.replica_identity WHERE table_oid = %s;',
				table_oid::regclass, original_clause, table_oid) WHERE table_oid IS NOT NULL),
			(SELECT string_agg(format('DROP TRIGGER %I ON %s;', tgname, tgrelid::regclass), '') FROM pg_trigger
			 WHERE tgrelid = pg_class.oid AND tgname = ANY ($1) AND NOT $2)
		) AS statements
		WHERE statements <> ''`, []string{fence.TriggerName, fence.EncodingTriggerName}, request.KeepsFence)
	steps, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (tablelock.Step, error) {
		var table change.TableName
		var statements string
		err := row.Scan(&table.Schema, &table.Table, &statements)
		return tablelock.NewStep(table, tablelock.AccessExclusive, statements, s.environment.Config.Schema), err
	})
	if err != nil {
		return fmt.Errorf("list the installed tables: %w", err)
	}
	return tablelock.RunSteps(ctx, connection, steps, s.environment.Config.Schema)
}
