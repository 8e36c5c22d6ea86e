package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/access"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/ddl"
	"lagproof.dev/lagproof/internal/schema/install"
	"lagproof.dev/lagproof/internal/schema/internal/agent"
	"lagproof.dev/lagproof/internal/schema/postdata"
	"lagproof.dev/lagproof/internal/schema/reconcile"
	"lagproof.dev/lagproof/internal/schema/siteencoding"
)

// refreshStatus synchronizes the roles of a replica, compares its schema with the primary's, and stores the status.
// With isForCutover it relies on no earlier result, and waits for locked tables.
func (s *Service) refreshStatus(
	ctx context.Context, connection *pgx.Conn, isForCutover bool,
) (status Status, err error) {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	position, err := control.ReadPosition(ctx, connection)
	if errors.Is(err, control.ErrNotInstalled) {
		status.TargetBlockers = []string{postdata.UnfinishedCopyBlocker}
		return status, nil
	} else if err != nil {
		return status, err
	}
	if _, err := connection.Exec(ctx, install.BuildOptionsSQL(s.environment.Config.Schema)); err != nil {
		return status, fmt.Errorf("write lagproof.enabled_option: %w", err)
	}
	if _, err := connection.Exec(ctx, install.RelinkIdentitiesSQL); err != nil {
		return status, fmt.Errorf("write lagproof.replica_identity: %w", err)
	}
	// pg_upgrade to version 18 fires no event trigger.
	if _, err := connection.Exec(ctx, "SELECT lagproof.publish_generated_columns()"); err != nil {
		return status, fmt.Errorf("publish generated columns: %w", err)
	}
	if position.State == control.StatePrimary {
		if err := s.installer.ReplaceEmptyPublications(ctx, connection); err != nil {
			s.environment.Logger.Warn("cannot replace a dropped publication", "error", err)
		}
	}
	if err := reconcile.RetryUnlistedDrop(ctx, s.environment, connection); err != nil {
		s.environment.Logger.Warn("cannot replay DROP OWNED of an older release", "error", err)
	}
	if status.Blockers, err = s.findBlockers(ctx, connection); err != nil {
		return status, err
	}
	if status.UnfencedTables, err = install.ListUnfencedTables(ctx, connection); err != nil {
		return status, err
	}
	if err := connection.QueryRow(
		ctx, "SELECT count(*) FROM lagproof.deferred_statement",
	).Scan(&status.PendingStatementCount); err != nil {
		return status, err
	}
	isReplica := position.State != control.StatePrimary && !agent.IsPrimary(s.environment)
	if isReplica {
		if err = s.roles.Synchronize(ctx, connection, isForCutover); err == nil {
			status.TargetBlockers = s.findTargetBlockersLocked(ctx, connection, isForCutover)
			roleConditions, roleWarnings := s.roles.GetDifferences()
			status.Conditions, status.Warnings = slices.Concat(roleConditions, s.comparison.conditions), roleWarnings
			if position.HasDeviated {
				status.Warnings = slices.Concat(status.Warnings, describeDeviations(ctx, connection))
			}
			if !isForCutover {
				err = siteencoding.Synchronize(ctx, s.environment, connection)
			}
		} else {
			status.TargetBlockers = []string{fmt.Sprintf("the roles could not be synchronized: %v", err)}
		}
		if errors.Is(err, access.ErrPrimaryFenced) || errors.Is(err, access.ErrCopyPromoted) {
			// Both are ordinary during a cutover.
			err = nil
		}
	}
	if isReplica {
		status.Conditions = slices.Concat(status.Conditions, s.findUnprovenRows(ctx, connection))
	}
	// A caller's timeout says nothing about this copy.
	if ctx.Err() == nil {
		s.status.Update(func(stored *storedStatus) { *stored = storedStatus{status, isReplica} })
	}
	return status, err
}

// describeDeviations returns a warning for each row of lagproof.deviation, or one for the failure to read them.
func describeDeviations(ctx context.Context, connection *pgx.Conn) (warnings []string) {
	deviations, err := control.LoadDeviations(ctx, connection)
	if err != nil {
		return []string{err.Error()}
	}
	for _, deviation := range deviations {
		warnings = append(warnings, fmt.Sprintf("table %s has deviated from the log by a skipped, rejected or evicted row, "+
			"so this copy serves no reads until it matches again; see lagproof repair", deviation.Table))
	}
	return truncateBlockers(warnings)
}

func (s *Service) findBlockers(ctx context.Context, connection *pgx.Conn) ([]string, error) {
	failures, err := ddl.LoadFailures(ctx, connection)
	if err != nil {
		return nil, err
	}
	exclusions, err := catalog.LoadExclusions(ctx, connection, nil)
	if err != nil {
		return nil, err
	}
	blockers, err := s.describeUncapturedTables(ctx, connection, exclusions)
	if err != nil {
		return nil, err
	}
	misplaced, err := describeMisplacedTables(ctx, connection)
	if err != nil {
		return nil, err
	}
	blockers = append(blockers, misplaced...)
	for _, failure := range failures {
		blockers = append(blockers, fmt.Sprintf("%s %s failed on this copy: %s; remove the cause and run SELECT "+
			"lagproof.retry_failed_ddl() there, "+
			"or delete row %d of lagproof.ddl_failure", failure.Tag, strings.Join(failure.Objects, ", "), failure.Error,
			failure.ID))
	}
	return truncateBlockers(blockers), nil
}

// uncapturedTablesSQL lists the tables that have no fence and no publication, and should have. $1 is true on the primary.
const uncapturedTablesSQL = `
	SELECT nspname, relname, ` + install.IsDDLCapturedSQL + ` FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE relkind = 'r' AND relpersistence = 'p' AND ` + catalog.UserSchemaCondition + `
		AND (` + install.IsDDLCapturedSQL + ` OR $1 AND EXISTS (SELECT FROM lagproof.log_anchor))
		AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = pg_class.oid AND tgname = 'lagproof_fence')
		AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = pg_class.oid)
	ORDER BY 1, 2`

func (s *Service) describeUncapturedTables(ctx context.Context, connection *pgx.Conn, exclusions []string) (blockers []string, err error) {
	remedy := "drop it there under SET lagproof.bypass_fence = on"
	if agent.IsPrimary(s.environment) {
		remedy = "copy it with CREATE TABLE AS if you need its rows, and remove it with DROP TABLE IF EXISTS"
	}
	rows, _ := connection.Query(ctx, uncapturedTablesSQL, agent.IsPrimary(s.environment))
	var name change.TableName
	var isCaptured bool
	_, err = pgx.ForEachRow(rows, []any{&name.Schema, &name.Table, &isCaptured}, func() error {
		switch {
		case catalog.IsExcluded(exclusions, name):
		case !isCaptured:
			blockers = append(blockers, fmt.Sprintf(
				"table %s is not replicated, because this copy has no event triggers; run lagproof apply-definitions", name))
		default:
			blockers = append(
				blockers,
				fmt.Sprintf(
					"table %s is not replicated, because its creation fired no event trigger, "+
						"as under EXPLAIN ANALYZE; %s",
					name, remedy,
				),
			)
		}
		return nil
	})
	return blockers, err
}

// findTargetBlockersLocked returns why this replica cannot become the primary. A failure to find out is such a reason.
func (s *Service) findTargetBlockersLocked(ctx context.Context, connection *pgx.Conn, isForCutover bool) []string {
	var differences, staleViews []string
	isFinished, err := postdata.IsFinished(ctx, connection)
	if err == nil && !isFinished {
		return []string{postdata.UnfinishedCopyBlocker}
	}
	if err == nil {
		err = s.reconciler.SynchronizeClustering(ctx, connection)
	}
	if err == nil {
		err = s.reconciler.SynchronizePendingDetaches(ctx, connection)
	}
	if err == nil {
		differences, err = s.compareWithPrimaryLocked(ctx, connection, isForCutover)
	}
	if err == nil {
		staleViews, err = postdata.ListStaleViews(ctx, connection)
	}
	if err != nil {
		return []string{fmt.Sprintf("the schema could not be compared with the primary's: %v", err)}
	}
	blockers := slices.Clone(differences)
	for _, name := range staleViews {
		blockers = append(blockers, "materialized view "+name+
			" has not been refreshed on this copy since its rows were copied or repaired; "+
			"if that fails repeatedly, refresh it WITH NO DATA on the primary")
	}
	return blockers
}

const maxBlockerCount = 20

func truncateBlockers(blockers []string) []string {
	if len(blockers) <= maxBlockerCount {
		return blockers
	}
	return append(blockers[:maxBlockerCount], fmt.Sprintf("%d more schema problems", len(blockers)-maxBlockerCount))
}

func describeMisplacedTables(ctx context.Context, connection *pgx.Conn) (blockers []string, err error) {
	names, err := install.ListMisplacedTables(ctx, connection)
	for _, name := range names {
		blockers = append(blockers, "table "+name+" is not replicated, because it is in schema lagproof; "+
			"copy it to another schema on the primary if you need its rows, and drop it")
	}
	return blockers, err
}
