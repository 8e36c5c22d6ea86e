package readiness

import (
	"fmt"
	"slices"
	"strings"
)

// maxListedShards is the number of shards that a line names before it only counts them.
const maxListedShards = 3

// FormatLines returns one line for each condition, except that the shards of a site share the line of the same text.
func FormatLines(conditions []Condition) []string {
	type lineKey struct{ site, text string }
	var keys []lineKey
	shardsByKey := map[lineKey][]string{}
	for _, condition := range conditions {
		key := lineKey{condition.Site, condition.Describe()}
		if shardsByKey[key] == nil {
			keys = append(keys, key)
		}
		if !slices.Contains(shardsByKey[key], condition.Shard) {
			shardsByKey[key] = append(shardsByKey[key], condition.Shard)
		}
	}
	lines := []string{}
	for _, key := range keys {
		switch shards := shardsByKey[key]; {
		case shards[0] == "":
			lines = append(lines, key.text)
		case len(shards) > maxListedShards:
			lines = append(lines, fmt.Sprintf("%s and %d more shards at %s: %s",
				shards[0], len(shards)-1, key.site, key.text))
		default:
			lines = append(lines, fmt.Sprintf("%s at %s: %s", strings.Join(shards, ", "), key.site, key.text))
		}
	}
	return lines
}

// SelectForTarget returns the conditions that concern a cutover to targetSite.
func SelectForTarget(conditions []Condition, targetSite string) []Condition {
	return slices.DeleteFunc(slices.Clone(conditions), func(condition Condition) bool {
		return !condition.AppliesTo(targetSite)
	})
}
