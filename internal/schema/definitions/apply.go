// Package definitions gives the replicas what a primary without event triggers has created. The replicas get the definitions
// directly, because an applier that waits for a column would never reach them in the log. The rows go through the log.
package definitions

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/postdata"
	"lagproof.dev/lagproof/internal/schema/tablelock"
)

// Endpoints of every agent.
const (
	// UnpublishedTablesEndpoint returns the primary's tables whose changes the log lacks.
	UnpublishedTablesEndpoint rpc.Endpoint[rpc.Empty, []change.TableName] = "/schema/unpublished-tables"
	// ApplyEndpoint creates on a replica what it lacks. It fails unless the replica then has the given tables.
	ApplyEndpoint rpc.Endpoint[[]change.TableName, Applied] = "/schema/apply-definitions"
	// PublishTablesEndpoint fences and publishes tables of the primary, and sends their rows.
	PublishTablesEndpoint rpc.Endpoint[[]change.TableName, rpc.Empty] = "/schema/publish-tables"

	missingDefinitionsEndpoint rpc.Endpoint[[][]byte, missingDefinitions] = "/schema/missing-definitions"

	stalledApplierTimeout = 2 * time.Minute
	applierPollInterval   = 100 * time.Millisecond
)

type service struct {
	environment   *host.Environment
	installMutex  *sync.Mutex
	refreshStatus func(context.Context, *pgx.Conn) error
}

// Register serves the endpoints. installMutex serializes installation and removal, and refreshStatus must synchronize the roles.
func Register(environment *host.Environment, installMutex *sync.Mutex, refreshStatus func(context.Context, *pgx.Conn) error) {
	s := &service{environment: environment, installMutex: installMutex, refreshStatus: refreshStatus}
	agent.Handle(environment, UnpublishedTablesEndpoint, s.listUnpublishedTables)
	agent.HandleRequest(environment, missingDefinitionsEndpoint, s.listMissingDefinitions)
	agent.HandleRequest(environment, ApplyEndpoint, s.applyDefinitions)
	agent.HandleRequest(environment, PublishTablesEndpoint, s.publishTables)
}

// Applied is the response of ApplyEndpoint.
type Applied struct {
	Created []string `json:"created"`
	// Failures has a description and an error for each definition that is still missing.
	Failures []string `json:"failures"`
}

type missingDefinitions struct {
	Definitions []definition `json:"definitions"`
	// ReadTime is the primary's time after it listed them.
	ReadTime time.Time `json:"read_time"`
}

// publishTableBlock sends a table's rows as the capture of a CREATE TABLE AS does. A replica publishes the table that
// the marker's statement locks. The block takes the name as a literal.
const publishTableBlock = `
DECLARE
    relation regclass := %s;
    token uuid := gen_random_uuid();
    payload jsonb := jsonb_build_object('version', 2, 'token', token, 'tag', 'ALTER TABLE',
        'statement', format('LOCK TABLE ONLY %%s', relation), 'role', (SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = relation),
        'settings', '{"standard_conforming_strings": "on"}'::jsonb, 'objects', ARRAY[relation::text], 'resent_tables', ARRAY[relation::text]);
BEGIN
    -- A gateway's lease holds the publication for up to half a second.
    SET LOCAL lock_timeout = '3s';
    IF lagproof.reconcile_table(relation) THEN
        INSERT INTO lagproof.ddl_history (token, payload) VALUES (token, payload);
        PERFORM lagproof.emit_marker(token::text, 'ddl', payload::text);
        PERFORM lagproof.emit_rows(relation);
    END IF;
END`

// requireUncapturedPrimary refuses a primary whose DDL is in the log, where a replica would meet it a second time.
func (s *service) requireUncapturedPrimary(ctx context.Context, connection *pgx.Conn) error {
	var isCaptured bool
	if position, err := control.ReadPosition(ctx, connection); err != nil {
		return err
	} else if position.State != control.StatePrimary {
		return rpc.Errorf(rpc.CodeRefused, "the database at site %s is not the primary copy", s.environment.Node.Site)
	}
	if err := connection.QueryRow(ctx, "SELECT "+install.IsDDLCapturedSQL).Scan(&isCaptured); err != nil || !isCaptured {
		return err
	}
	return rpc.Errorf(rpc.CodeRefused, "the primary has lagproof's event triggers, so its DDL reaches the replicas through the log")
}

func (s *service) listUnpublishedTables(ctx context.Context, connection *pgx.Conn) (names []change.TableName, err error) {
	if err := s.requireUncapturedPrimary(ctx, connection); err != nil {
		return nil, err
	}
	states, err := ddl.LoadTableStates(ctx, connection, s.environment.Config.Schema.Exclude)
	for _, state := range states {
		if state.NeedsPublication {
			names = append(names, state.Name)
		}
	}
	return names, err
}

func (s *service) listMissingDefinitions(ctx context.Context, connection *pgx.Conn, knownKeys [][]byte) (missing missingDefinitions, err error) {
	if err := s.requireUncapturedPrimary(ctx, connection); err != nil {
		return missing, err
	}
	err = s.withDefinitions(ctx, connection, func(list *definitionList) (err error) {
		missing.Definitions, err = list.listMissing(ctx, knownKeys)
		return err
	})
	if err != nil {
		return missing, err
	}
	return missing, connection.QueryRow(ctx, "SELECT clock_timestamp()").Scan(&missing.ReadTime)
}

func (s *service) publishTables(ctx context.Context, connection *pgx.Conn, names []change.TableName) (rpc.Empty, error) {
	if err := s.requireUncapturedPrimary(ctx, connection); err != nil {
		return rpc.Empty{}, err
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	var steps []tablelock.Step
	for _, name := range names {
		block := fmt.Sprintf(publishTableBlock, postgres.QuoteLiteral(name.SQL()))
		steps = append(steps, tablelock.NewStep(name, tablelock.AccessExclusive, "DO "+postgres.QuoteLiteral(block)+";\n", s.environment.Config.Schema))
	}
	if err := tablelock.RunSteps(ctx, connection, steps, s.environment.Config.Schema); err != nil {
		return rpc.Empty{}, err
	}
	// A partitioned table needs only the fence.
	_, err := connection.Exec(ctx, "SELECT lagproof.reconcile_table(table_oid) FROM lagproof.list_table_states() WHERE NOT is_fenced AND NOT needs_publication")
	return rpc.Empty{}, err
}

func (s *service) applyDefinitions(
	ctx context.Context, connection *pgx.Conn, requiredTables []change.TableName,
) (applied Applied, err error) {
	if isFinished, err := postdata.IsFinished(ctx, connection); err != nil || !isFinished || agent.IsPrimary(s.environment) {
		return applied, cmp.Or(err, rpc.Errorf(rpc.CodeRefused, "the copy is no replica, or %s", postdata.UnfinishedCopyBlocker))
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	var knownKeys [][]byte
	if err := s.withDefinitions(ctx, connection, func(list *definitionList) error {
		for _, own := range list.definitions {
			knownKeys = append(knownKeys, own.Key)
		}
		return nil
	}); err != nil {
		return applied, err
	}
	missing, err := agent.CallPrimary(ctx, s.environment, missingDefinitionsEndpoint, knownKeys)
	if err != nil {
		return applied, err
	}
	if len(missing.Definitions) > 0 {
		// This synchronizes the roles, because the new objects can have a new owner.
		if err := s.refreshStatus(ctx, connection); err != nil {
			return applied, err
		}
		creator := &definitionCreator{connection: connection, pending: missing.Definitions}
		if err := s.advanceApplier(ctx, creator, missing.ReadTime); err != nil {
			return applied, err
		}
		creator.createSelected(ctx, func(definition) bool { return true })
		applied = creator.Applied
	}
	if err := fenceNewTables(ctx, connection); err != nil {
		return applied, err
	}
	for _, name := range requiredTables {
		if _, err := connection.Exec(ctx, "SELECT $1::text::regclass", name.SQL()); err != nil {
			return applied, fmt.Errorf("create table %s: %s: %w", name, strings.Join(applied.Failures, "; "), err)
		}
	}
	return applied, nil
}

// earlyDefinitionPattern matches the keys of the definitions that a logged row can need, and that no earlier row conflicts with.
var earlyDefinitionPattern = regexp.MustCompile(`^(SCHEMA|EXTENSION|COLLATION|TYPE|DOMAIN|FUNCTION|SEQUENCE|label) `)

// advanceApplier returns once the replica has applied a transaction that committed after primaryTime. An earlier row could
// violate a new constraint, and lacks a new column, so a column is added only when the applier has stopped for it.
func (s *service) advanceApplier(ctx context.Context, creator *definitionCreator, primaryTime time.Time) error {
	creator.createSelected(ctx, func(next definition) bool { return earlyDefinitionPattern.Match(next.Key) })
	var lastPosition change.Position
	for lastProgress := time.Now(); time.Since(lastProgress) < stalledApplierTimeout; {
		position, err := control.ReadPosition(ctx, creator.connection)
		if err != nil || position.CommitTime.After(primaryTime) {
			return err
		}
		if position.AppliedPosition != lastPosition {
			lastPosition, lastProgress = position.AppliedPosition, time.Now()
		}
		if missing := s.environment.MissingColumn.Swap(nil); missing != nil {
			var keys []string
			if err := creator.connection.QueryRow(ctx, inheritedColumnKeysSQL, missing.Table.SQL(), missing.Column).Scan(&keys); err != nil {
				return err
			}
			creator.createSelected(ctx, func(next definition) bool { return slices.Contains(keys, string(next.Key)) })
		}
		if err := host.Sleep(ctx, applierPollInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("the applier has stayed at position %d for %s; see lagproof status. %s",
		lastPosition, stalledApplierTimeout, strings.Join(creator.Failures, "; "))
}

// inheritedColumnKeysSQL returns the keys that definition_parts.sql would give column $2 in table $1 and in its ancestors.
const inheritedColumnKeysSQL = `
	WITH RECURSIVE ancestor (oid) AS (SELECT $1::text::regclass::oid UNION SELECT inhparent FROM pg_inherits JOIN ancestor ON inhrelid = oid)
	SELECT array_agg(format('column "%s"."%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""'), replace($2, '"', '""')))
	FROM ancestor JOIN pg_class USING (oid) JOIN pg_namespace ON pg_namespace.oid = relnamespace`

type definitionCreator struct {
	Applied
	connection *pgx.Conn
	pending    []definition
}

// createSelected runs each selected script in its own transaction, and repeats those that fail for as long as another
// succeeds, because one can depend on a later one.
func (c *definitionCreator) createSelected(ctx context.Context, isSelected func(definition) bool) {
	for previousCount := -1; len(c.pending) != previousCount; {
		previousCount, c.Failures = len(c.pending), nil
		c.pending = slices.DeleteFunc(c.pending, func(next definition) bool {
			if !isSelected(next) {
				return false
			}
			description := strings.ToValidUTF8(string(next.Key), "?")
			if err := c.runScript(ctx, string(next.Script)); err == nil {
				c.Created = append(c.Created, description)
			} else if !isDuplicateError(err) {
				c.Failures = append(c.Failures, fmt.Sprintf("%s: %v", description, postgres.RedactError(err)))
				return false
			}
			return true
		})
	}
}

// runScript undoes the settings that a script of pg_restore makes.
func (c *definitionCreator) runScript(ctx context.Context, script string) error {
	return pgx.BeginFunc(ctx, c.connection, func(transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, script+"\n;RESET ALL"); err != nil {
			return err
		}
		return postgres.PrepareSession(ctx, c.connection.PgConn())
	})
}

// fenceNewTables leaves their publication to the log, so that every replica has a verdict for them from the same position.
// It also shows the copy's hasher where in its WAL the schema changed.
func fenceNewTables(ctx context.Context, connection *pgx.Conn) error {
	_, err := connection.Exec(ctx, `
		SELECT count(lagproof.fence_table(table_oid))
		FROM unnest(ARRAY(SELECT table_oid FROM lagproof.list_table_states() WHERE NOT is_fenced)) AS table_oid;
		SELECT lagproof.reconcile_pins(pins_all => false), lagproof.stop_sequences(narrows_all => false),
			lagproof.emit_marker(gen_random_uuid()::text, 'ddl', '')`)
	return err
}

// isDuplicateError reports an object that exists with another owner, or that an earlier script has created for a partition.
func isDuplicateError(err error) bool {
	return slices.Contains([]string{
		pgerrcode.DuplicateTable, pgerrcode.DuplicateObject, pgerrcode.DuplicateFunction, pgerrcode.DuplicateSchema, pgerrcode.DuplicateColumn,
	}, postgres.GetSQLState(err))
}
