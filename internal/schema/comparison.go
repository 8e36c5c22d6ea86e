package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/inventory"
)

// comparison is the latest comparison of this copy's schema objects with the primary's.
type comparison struct {
	primary, local inventory.Inventory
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
	var primaryRequest, localRequest inventory.Request
	if lockTimeout := s.environment.Config.Schema.LockTimeout; !isForCutover {
		primaryRequest = inventory.Request{KnownVersion: last.primary.Version, LockTimeout: lockTimeout}
		localRequest = inventory.Request{KnownVersion: last.local.Version, LockTimeout: lockTimeout}
	}
	primary, err := agent.CallPrimary(ctx, s.environment, inventory.Endpoint, primaryRequest)
	if err != nil {
		return nil, err
	} else if primary.Version != primaryRequest.KnownVersion {
		last.primary, last.isCurrent = primary, false
	}
	local, err := inventory.Load(ctx, connection, localRequest)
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
func (c *comparison) compareInventories(ctx context.Context, connection *pgx.Conn, cache inventory.DefinitionCache) error {
	differences, err := cache.ListDifferences(ctx, connection, c.local.Objects, c.primary.Objects)
	if err != nil {
		return err
	}
	var pendingNames, leftoverNames []string
	if err := connection.QueryRow(ctx, pendingIndexNamesSQL).Scan(&pendingNames, &leftoverNames); err != nil {
		return fmt.Errorf("read lagproof.pending_index: %w", err)
	}
	differences = slices.DeleteFunc(differences, func(difference inventory.Difference) bool {
		return slices.ContainsFunc(c.unfencedTables, func(table string) bool {
			return difference.Name == "trigger "+fence.TriggerName+" on "+strings.ReplaceAll(table, `"`, "")
		})
	})
	differenceCount := len(differences)
	differences = slices.DeleteFunc(differences, func(difference inventory.Difference) bool {
		return slices.Contains(pendingNames, difference.Name)
	})
	if c.blockers = formatBlockers(differences); len(differences) < differenceCount {
		c.blockers = append(c.blockers, "this copy lacks an index of the primary until its build has ended; wait")
	}
	c.conditions = slices.DeleteFunc(append(inventory.CompareProperties(c.local, c.primary), inventory.ListAdditionalObjects(c.local, c.primary)...),
		func(condition readiness.Condition) bool {
			return slices.ContainsFunc(leftoverNames, func(name string) bool { return condition.Name == inventory.NewObjectCondition(name, "").Name })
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

func formatBlockers(differences []inventory.Difference) (blockers []string) {
	for _, difference := range differences {
		blockers = append(blockers,
			difference.Name+" "+difference.Problem+"; if it is not lagging, "+
				"correct this copy under SET lagproof.bypass_fence = on")
	}
	return truncateBlockers(blockers)
}
