package schema

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// affectsWritesPattern matches an object and its properties if the object can refuse or change a write.
var affectsWritesPattern = regexp.MustCompile(
	`^(constraint|trigger|event trigger|policy|rule|column|index .* unique=t) `,
)

// usableObjectPattern matches the name of an object that changes no write, but whose existence the application can
// observe.
var usableObjectPattern = regexp.MustCompile(`^(relation|function|type|default privileges) `)

// optionalPropertyPattern matches a property that one copy lacks only if it lacks the object. The comparison of the
// objects reports that where it matters.
var optionalPropertyPattern = regexp.MustCompile(`^(extension|column order of|details of) `)

// comparison is the latest comparison of this copy's schema objects with the primary's.
type comparison struct {
	primary, local inventory
	// unfencedTables lack their trigger on the primary, which reports that itself.
	unfencedTables []string
	// isCurrent is true if blockers and conditions were derived from the two inventories.
	isCurrent  bool
	blockers   []string
	conditions []readiness.Condition
	// comparedAt is when the versions of the two catalogs were last read.
	comparedAt time.Time
}

// Reading a catalog's version takes time in proportion to its size, so equal schemas are compared at an interval that
// grows with their objects.
const (
	comparisonIntervalPerObject = time.Millisecond
	maxComparisonInterval       = time.Minute
)

func (c *comparison) isRecentMatch() bool {
	interval := min(time.Duration(len(c.primary.Objects))*comparisonIntervalPerObject, maxComparisonInterval)
	return c.isCurrent && len(c.blockers)+len(c.conditions) == 0 && time.Since(c.comparedAt) < interval
}

// compareWithPrimaryLocked reads and compares the objects if a catalog has changed since the last call, or if
// isForCutover.
func (s *Service) compareWithPrimaryLocked(
	ctx context.Context, connection *pgx.Conn, isForCutover bool,
) ([]string, error) {
	last := &s.comparison
	if !isForCutover && last.isRecentMatch() {
		return nil, nil
	}
	var primaryRequest, localRequest inventoryRequest
	if lockTimeout := s.environment.Config.Schema.LockTimeout; !isForCutover {
		primaryRequest = inventoryRequest{KnownVersion: last.primary.Version, LockTimeout: lockTimeout}
		localRequest = inventoryRequest{KnownVersion: last.local.Version, LockTimeout: lockTimeout}
	}
	primary, err := callPrimary(ctx, s.environment, inventoryEndpoint, primaryRequest)
	if err != nil {
		return nil, err
	} else if primary.Version != primaryRequest.KnownVersion {
		last.primary, last.isCurrent = primary, false
	}
	local, err := loadInventory(ctx, connection, localRequest)
	if err != nil {
		return nil, err
	} else if local.Version != localRequest.KnownVersion {
		last.local, last.isCurrent = local, false
	}
	state, _ := s.environment.Topology.Get()
	if tables := state.GetUnfencedTables(state.PrimarySite, s.environment.Node.Shard); !slices.Equal(tables, last.unfencedTables) {
		last.unfencedTables, last.isCurrent = tables, false
	}
	if !last.isCurrent {
		err = last.compareInventories(ctx, connection, s.equalDefinitions)
		last.isCurrent = err == nil
	}
	last.comparedAt = time.Now()
	return last.blockers, err
}

// compareInventories sets blockers and conditions.
func (c *comparison) compareInventories(ctx context.Context, connection *pgx.Conn, cache definitionCache) error {
	differences, err := cache.listDifferences(ctx, connection, c.local.Objects, c.primary.Objects)
	if err != nil {
		return err
	}
	var pendingNames, leftoverNames []string
	if err := connection.QueryRow(ctx, pendingIndexNamesSQL).Scan(&pendingNames, &leftoverNames); err != nil {
		return fmt.Errorf("read lagproof.pending_index: %w", err)
	}
	differences = slices.DeleteFunc(differences, func(difference objectDifference) bool {
		return slices.ContainsFunc(c.unfencedTables, func(table string) bool {
			return difference.name == "trigger "+fence.TriggerName+" on "+strings.ReplaceAll(table, `"`, "")
		})
	})
	differenceCount := len(differences)
	differences = slices.DeleteFunc(differences, func(difference objectDifference) bool {
		return slices.Contains(pendingNames, difference.name)
	})
	if c.blockers = formatBlockers(differences); len(differences) < differenceCount {
		c.blockers = append(c.blockers, "this copy lacks an index of the primary until its build has ended; wait")
	}
	c.conditions = slices.DeleteFunc(append(compareProperties(c.local, c.primary), listAdditionalObjects(c.local, c.primary)...),
		func(condition readiness.Condition) bool {
			return slices.ContainsFunc(leftoverNames, func(name string) bool { return condition.Name == newObjectCondition(name, "").Name })
		})
	return nil
}

// pendingIndexNamesSQL returns the inventory's names of the indexes that are invalid until a build of this copy has ended,
// and of the unique ones that those builds use meanwhile.
const pendingIndexNamesSQL = `
	SELECT ARRAY(
		SELECT replace('index ' || name, '"', '') FROM lagproof.list_unbuilt_indexes(),
			unnest(index_oid::regclass || ARRAY(SELECT pg_partition_ancestors(index_oid))) AS name
	), ARRAY(
		SELECT replace('invalid unique index ' || leftover, '"', '') FROM lagproof.list_unbuilt_indexes(),
			lagproof.list_leftover_indexes(index_oid) AS leftover)`

const onlyLocalProblem = "exists only on this copy"

// objectDifference says how the object with a name of inventory.Objects differs from the primary's.
type objectDifference struct{ name, problem string }

// definitionCache holds the pairs of texts that are known to be equivalent.
type definitionCache map[[2]string]bool

func formatBlockers(differences []objectDifference) (blockers []string) {
	for _, difference := range differences {
		blockers = append(blockers,
			difference.name+" "+difference.problem+"; if it is not lagging, "+
				"correct this copy under SET lagproof.bypass_fence = on")
	}
	return truncateBlockers(blockers)
}

// listDifferences returns each of the primary's objects that is missing or differs here, and each additional
// object that affects writes.
func (c definitionCache) listDifferences(
	ctx context.Context, connection *pgx.Conn, local, primary map[string]objectDescription,
) (differences []objectDifference, err error) {
	for _, name := range slices.Sorted(maps.Keys(primary)) {
		problem := "is missing on this copy"
		if own, isFound := local[name]; isFound {
			problem, err = c.describeDifference(ctx, connection, own, primary[name])
		} else if strings.HasPrefix(name, "column ") {
			problem = "lacks the primary's default, NOT NULL, collation and grants on this copy"
		}
		if err != nil {
			return nil, fmt.Errorf("compare %s: %w", name, err)
		} else if problem != "" {
			differences = append(differences, objectDifference{name, problem})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(local)) {
		_, isFound := primary[name]
		if isFound || !affectsWritesPattern.MatchString(name+" "+string(local[name].Properties)) {
			continue
		}
		if strings.HasPrefix(name, "column ") {
			differences = append(differences,
				objectDifference{name, "has a default, NOT NULL, collation or grant only on this copy"})
		} else {
			differences = append(differences, objectDifference{name, onlyLocalProblem})
		}
	}
	return differences, nil
}

// compareProperties returns a condition for each difference of inventory.Properties.
func compareProperties(local, primary inventory) (conditions []readiness.Condition) {
	names := slices.Concat(slices.Collect(maps.Keys(primary.Properties)), slices.Collect(maps.Keys(local.Properties)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		own, expected := local.Properties[name], primary.Properties[name]
		isEqual := bytes.Equal(own, expected) && string(own) != propertiesUnreadable
		if isEqual || optionalPropertyPattern.MatchString(name) && (own == nil || expected == nil) {
			continue
		}
		conditions = append(conditions, newObjectCondition(name,
			fmt.Sprintf("%s: %s on this copy and %s on the primary",
				name, formatProperties(own), formatProperties(expected))).WithValues(string(expected), string(own)))
	}
	return conditions
}

// listAdditionalNames returns each object that only this copy has and that a statement can use, as after a DROP that
// was not captured.
func listAdditionalNames(local, primary inventory) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(local.Objects)), func(name string) bool {
		_, isFound := primary.Objects[name]
		return isFound || !usableObjectPattern.MatchString(name)
	})
}

func listAdditionalObjects(local, primary inventory) (conditions []readiness.Condition) {
	for _, name := range listAdditionalNames(local, primary) {
		conditions = append(conditions, newObjectCondition(name, name+" "+onlyLocalProblem))
	}
	return conditions
}

func newObjectCondition(object, message string) readiness.Condition {
	return readiness.Condition{
		Kind: readiness.KindSchema,
		Name: readiness.FormatName(readiness.KindSchema, strings.ReplaceAll(object, " ", "_")), IsTargetOnly: true,
		Message: message, Remedy: "if this copy is not lagging, correct it under SET lagproof.bypass_fence = on",
	}
}

func formatProperties(properties []byte) string {
	if properties == nil {
		return "absent"
	}
	return "[" + strings.ToValidUTF8(string(properties), "?") + "]"
}

// describeDifference returns "" if there is none.
func (c definitionCache) describeDifference(
	ctx context.Context, connection *pgx.Conn, own, primary objectDescription,
) (string, error) {
	if !bytes.Equal(own.Properties, primary.Properties) {
		return fmt.Sprintf("has [%s] on this copy and [%s] on the primary", own.Properties, primary.Properties), nil
	}
	pair := [2]string{string(own.Definition), string(primary.Definition)}
	if c[pair] || pair[0] == pair[1] {
		return "", nil
	}
	var isSame bool
	err := connection.QueryRow(ctx, "SELECT lagproof.is_same_definition($1, $2)", pair[0], pair[1]).Scan(&isSame)
	if err != nil || !isSame {
		return "has another expression or definition on this copy than on the primary", err
	}
	c[pair] = true
	return "", nil
}
