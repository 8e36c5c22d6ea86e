package adoption

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/inventory"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

// referenceEndpoint returns the primary's schema for a database that is about to be adopted. It works before start too.
const referenceEndpoint rpc.Endpoint[rpc.Empty, reference] = "/schema/reference"

const (
	maxReferenceAttempts = 5
	differenceRemedy     = "Make the definition equal to the primary's, or restore a newer backup."
)

// definitionDetailsPattern matches the properties that a seed must share with the primary, as it must the rest of those
// objects' definitions.
var definitionDetailsPattern = regexp.MustCompile(`^details of (function|sequence|domain|foreign server) `)

// reference is the primary's schema after exactly the statements of History.
type reference struct {
	Inventory  inventory.Inventory                  `json:"inventory"`
	Tables     map[change.TableName]tableDefinition `json:"tables"`
	History    [][]byte                             `json:"history"`
	Access     access.State                         `json:"access"`
	Exclusions []string                             `json:"exclusions,omitempty"`
	// UndoScript records the replica identities and search paths that lagproof has set, so that it can restore them.
	UndoScript []byte `json:"undo_script"`
}

// tableDefinition holds what an inventory omits of a table that stores rows.
type tableDefinition struct {
	// Digest is catalog.Fingerprint.SchemaDigest. It is empty while the table lacks its replica identity.
	Digest string `json:"digest"`
	// ColumnOrder is empty for a partition or an inheritance child, whose order pg_dump can change.
	ColumnOrder []byte `json:"column_order"`
	// Description is used only in messages.
	Description []byte `json:"description"`
}

const undoScriptQuery = `
	SELECT concat((
		SELECT string_agg(format('INSERT INTO lagproof.replica_identity SELECT oid, %L, %L '
			'FROM pg_class WHERE oid = to_regclass(%L) ON CONFLICT DO NOTHING;',
			original_clause, installed_identity, oid::regclass), '')
		FROM lagproof.replica_identity JOIN pg_class ON oid = table_oid
	), (
		SELECT string_agg(format('SELECT lagproof.record_pin(to_regprocedure(%L));', function_oid::regprocedure), '')
		FROM lagproof.list_pinnable_functions() WHERE is_pinned))`

// Register serves the primary's schema to Adopt.
func Register(environment *host.Environment) {
	agent.Handle(environment, referenceEndpoint, func(ctx context.Context, connection *pgx.Conn) (reference, error) {
		return loadReference(ctx, environment, connection)
	})
}

func loadReference(ctx context.Context, environment *host.Environment, connection *pgx.Conn) (result reference, err error) {
	// Before start, the functions that describe a schema exist only in this transaction, which is rolled back.
	transaction, err := connection.Begin(ctx)
	if err != nil {
		return result, err
	}
	defer func() { _ = transaction.Rollback(ctx) }()
	var exclusions []string
	if _, err = control.ReadPosition(ctx, transaction); errors.Is(err, control.ErrNotInstalled) {
		exclusions, _, err = install.GetSelection(environment.Config.Schema).Resolve(ctx, transaction)
		if err != nil {
			return result, err
		}
		_, err = transaction.Exec(ctx, install.BuildDefinitionsSQL(control.StatePrimary, 1)+install.FormatExclusionsSQL(exclusions))
	}
	if err == nil {
		result.History, err = ddl.LoadHistory(ctx, transaction)
	}
	for attempt := 0; err == nil && attempt < maxReferenceAttempts; attempt++ {
		previousCount := len(result.History)
		if result, err = readReference(ctx, transaction); len(result.History) == previousCount {
			return result, err
		}
	}
	if err == nil {
		err = rpc.Errorf(
			rpc.CodeUnavailable,
			"the schema changed during each of %d attempts to read it",
			maxReferenceAttempts,
		)
	}
	return result, err
}

// readReference reads the history last, so that it has grown if a statement committed meanwhile.
func readReference(ctx context.Context, transaction pgx.Tx) (result reference, err error) {
	if result.Exclusions, err = catalog.LoadExclusions(ctx, transaction, nil); err != nil {
		return result, err
	}
	if result.Inventory, result.Tables, err = describeSchema(ctx, transaction, result.Exclusions); err != nil {
		return result, err
	}
	if result.Access, err = access.Load(ctx, transaction); err != nil {
		return result, err
	}
	var undoScript string
	if err := transaction.QueryRow(ctx, undoScriptQuery).Scan(&undoScript); err != nil {
		return result, fmt.Errorf("read lagproof's changes to tables and functions: %w", err)
	}
	result.UndoScript = []byte(undoScript)
	result.History, err = ddl.LoadHistory(ctx, transaction)
	return result, err
}

// describeSchema omits the fence's triggers, which the primary lacks before start.
func describeSchema(
	ctx context.Context,
	transaction pgx.Tx,
	exclusions []string,
) (inventory.Inventory, map[change.TableName]tableDefinition, error) {
	var objects inventory.Inventory
	if err := objects.ReadObjects(ctx, transaction); err != nil {
		return objects, nil, err
	}
	maps.DeleteFunc(objects.Objects, func(name string, _ inventory.ObjectDescription) bool {
		return strings.HasPrefix(name, "trigger "+fence.TriggerName+" on ")
	})
	tables, err := loadTableDefinitions(ctx, transaction, exclusions)
	return objects, tables, err
}

const tableDefinitionsQuery = `
	SELECT table_oid, coalesce(required_identity_clause IS NOT NULL, false) AS lacks_identity,
		CASE WHEN parents IS NULL THEN column_order ELSE '' END,
		concat_ws(' ', '(' || column_types || ')',
			'REPLICA IDENTITY ' || coalesce(required_identity_clause, identity_clause),
			'INHERITS (' || parents || ')', (SELECT pg_get_expr(relpartbound, 0) FROM pg_class WHERE oid = table_oid))
	FROM lagproof.list_table_states(), LATERAL (
		SELECT coalesce(array_agg(attname ORDER BY attnum), '{}')::text AS column_order,
			string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum) AS column_types
		FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped
	) AS columns, LATERAL (
		SELECT string_agg(inhparent::regclass::text, ', ' ORDER BY inhseqno) AS parents
		FROM pg_inherits WHERE inhrelid = table_oid
	) AS inheritance`

func loadTableDefinitions(
	ctx context.Context,
	querier postgres.Querier,
	exclusions []string,
) (map[change.TableName]tableDefinition, error) {
	fingerprints, err := catalog.LoadFingerprints(ctx, querier, exclusions)
	if err != nil {
		return nil, err
	}
	fingerprintsByOID := map[uint32]catalog.Fingerprint{}
	for _, fingerprint := range fingerprints {
		fingerprintsByOID[fingerprint.OID] = fingerprint
	}
	definitions := map[change.TableName]tableDefinition{}
	var tableOID uint32
	var lacksIdentity bool
	var columnOrder, description string
	rows, _ := querier.Query(ctx, tableDefinitionsQuery)
	_, err = pgx.ForEachRow(rows, []any{&tableOID, &lacksIdentity, &columnOrder, &description}, func() error {
		fingerprint, isFound := fingerprintsByOID[tableOID]
		if lacksIdentity {
			fingerprint.SchemaDigest = ""
		}
		if isFound {
			definitions[fingerprint.Name] = tableDefinition{
				fingerprint.SchemaDigest,
				[]byte(columnOrder),
				[]byte(description),
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the table definitions: %w", err)
	}
	return definitions, nil
}

// compareWithReference returns an error finding for each object that differs from primary, and a warning for
// each difference that an operator can accept before a cutover.
func compareWithReference(
	ctx context.Context,
	transaction pgx.Tx,
	primary reference,
	exclusions []string,
) ([]preflight.Finding, error) {
	local, tables, err := describeSchema(ctx, transaction, exclusions)
	if err != nil {
		return nil, err
	}
	differences, err := inventory.DefinitionCache{}.ListDifferences(
		ctx,
		transaction.Conn(),
		local.Objects,
		primary.Inventory.Objects,
	)
	if err != nil {
		return nil, err
	}
	for _, name := range inventory.ListAdditionalNames(local, primary.Inventory) {
		differences = append(differences, inventory.Difference{Name: name, Problem: inventory.OnlyLocalProblem})
	}
	conditions := slices.DeleteFunc(inventory.CompareProperties(local, primary.Inventory), func(condition readiness.Condition) bool {
		name, problem, _ := strings.Cut(condition.Message, ": ")
		isDefinition := definitionDetailsPattern.MatchString(name)
		if isDefinition {
			differences = append(differences, inventory.Difference{Name: strings.TrimPrefix(name, "details of "), Problem: "has " + problem})
		}
		return isDefinition
	})
	var findings []preflight.Finding
	for _, difference := range append(compareTables(tables, primary.Tables), differences...) {
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityError,
			Object:   difference.Name,
			Problem:  strings.ToValidUTF8(difference.Problem, "?"),
			Remedy:   differenceRemedy,
		})
	}
	for _, condition := range conditions {
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityWarning,
			Object:   condition.Name,
			Problem:  "can block a cutover: " + condition.Message,
			Remedy:   "Correct it on this copy, or accept it before the cutover.",
		})
	}
	return findings, nil
}

// compareTables omits a table that only one copy has, which the comparison of the objects reports.
func compareTables(local, primary map[change.TableName]tableDefinition) (differences []inventory.Difference) {
	for _, name := range slices.SortedFunc(maps.Keys(local), change.TableName.Compare) {
		own := local[name]
		expected, isFound := primary[name]
		if !isFound ||
			slices.Equal(own.ColumnOrder, expected.ColumnOrder) &&
				(expected.Digest == "" || own.Digest == expected.Digest) {
			continue
		}
		problem := fmt.Sprintf("has [%s] on this copy and [%s] on the primary", own.Description, expected.Description)
		if slices.Equal(own.Description, expected.Description) {
			problem = "has another key, or a column whose type or generation function is defined differently, " +
				"on this copy than on the primary"
		}
		differences = append(differences, inventory.Difference{Name: "table " + name.String(), Problem: problem})
	}
	return differences
}
