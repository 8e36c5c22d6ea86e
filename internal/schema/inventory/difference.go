package inventory

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/readiness"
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

// OnlyLocalProblem is the Problem of an object that the primary lacks.
const OnlyLocalProblem = "exists only on this copy"

// Difference says how the object with a name of Inventory.Objects differs from the primary's.
type Difference struct{ Name, Problem string }

// DefinitionCache holds the pairs of texts that are known to be equivalent.
type DefinitionCache map[[2]string]bool

// ListDifferences returns each of the primary's objects that is missing or differs here, and each additional
// object that affects writes.
func (c DefinitionCache) ListDifferences(
	ctx context.Context, connection *pgx.Conn, local, primary map[string]ObjectDescription,
) (differences []Difference, err error) {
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
			differences = append(differences, Difference{name, problem})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(local)) {
		_, isFound := primary[name]
		if isFound || !affectsWritesPattern.MatchString(name+" "+string(local[name].Properties)) {
			continue
		}
		if strings.HasPrefix(name, "column ") {
			differences = append(differences,
				Difference{name, "has a default, NOT NULL, collation or grant only on this copy"})
		} else {
			differences = append(differences, Difference{name, OnlyLocalProblem})
		}
	}
	return differences, nil
}

// CompareProperties returns a condition for each difference of Inventory.Properties.
func CompareProperties(local, primary Inventory) (conditions []readiness.Condition) {
	names := slices.Concat(slices.Collect(maps.Keys(primary.Properties)), slices.Collect(maps.Keys(local.Properties)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		own, expected := local.Properties[name], primary.Properties[name]
		isEqual := bytes.Equal(own, expected) && string(own) != propertiesUnreadable
		if isEqual || optionalPropertyPattern.MatchString(name) && (own == nil || expected == nil) {
			continue
		}
		conditions = append(conditions, NewObjectCondition(name,
			fmt.Sprintf("%s: %s on this copy and %s on the primary",
				name, formatProperties(own), formatProperties(expected))).WithValues(string(expected), string(own)))
	}
	return conditions
}

// ListAdditionalNames returns each object that only this copy has and that a statement can use, as after a DROP that
// was not captured.
func ListAdditionalNames(local, primary Inventory) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(local.Objects)), func(name string) bool {
		_, isFound := primary.Objects[name]
		return isFound || !usableObjectPattern.MatchString(name)
	})
}

// ListAdditionalObjects returns a condition for each name of ListAdditionalNames.
func ListAdditionalObjects(local, primary Inventory) (conditions []readiness.Condition) {
	for _, name := range ListAdditionalNames(local, primary) {
		conditions = append(conditions, NewObjectCondition(name, name+" "+OnlyLocalProblem))
	}
	return conditions
}

// NewObjectCondition returns the condition for a difference of object.
func NewObjectCondition(object, message string) readiness.Condition {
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
func (c DefinitionCache) describeDifference(
	ctx context.Context, connection *pgx.Conn, own, primary ObjectDescription,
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
