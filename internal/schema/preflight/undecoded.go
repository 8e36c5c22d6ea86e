package preflight

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/pg/walscan"
)

// The costs of a full scan of cached data; see journal/decisions/undecoded-data.md.
const (
	scanTimePerObject = 9 * time.Microsecond
	scanTimePerMiB    = 2 * time.Millisecond
	scanTimePerRow    = 370 * time.Nanosecond
	// notablePause is the scan time of an unlogged table from which check names it.
	notablePause = 250 * time.Millisecond
)

// LargeObjectFacts describes the large objects of a database that does not exclude them.
type LargeObjectFacts struct {
	Count     int64 `json:"count"`
	SizeBytes int64 `json:"size_bytes"`
	// WALError says why the physical WAL cannot be read.
	WALError string `json:"wal_error,omitempty"`
}

func (f LargeObjectFacts) describeFullScan() string {
	duration := time.Duration(f.Count)*scanTimePerObject + time.Duration(f.SizeBytes>>20)*scanTimePerMiB
	return fmt.Sprintf("the pause of a cutover includes a full scan of %d large objects, which takes about %s if they are cached",
		f.Count, max(duration.Round(10*time.Millisecond), 10*time.Millisecond))
}

// inspectLargeObjects completes report, whose database has a supported version.
func inspectLargeObjects(ctx context.Context, database postgres.Database, connection *pgx.Conn, options Options, report *Report) error {
	if catalog.IsExcluded(options.Schema.Exclude, catalog.LargeObjectTable) {
		return nil
	}
	facts := &report.Facts.LargeObjects
	var foreignOwners []string
	var canReadPages bool
	if err := connection.QueryRow(ctx, `
		SELECT coalesce(sum(object_count), 0)::int8, pg_relation_size('pg_largeobject'), has_table_privilege('pg_largeobject', 'SELECT'),
			array_agg(lomowner::regrole::text) FILTER (WHERE NOT pg_has_role(lomowner, 'USAGE'))
		FROM (SELECT lomowner, count(*) AS object_count FROM pg_largeobject_metadata GROUP BY 1) AS owner`,
	).Scan(&facts.Count, &facts.SizeBytes, &canReadPages, &foreignOwners); err != nil {
		return fmt.Errorf("count the large objects: %w", err)
	}
	if options.IsPrimary && facts.Count == 0 {
		return nil
	}
	if follower, err := walscan.Follow(ctx, database, nil, nil); err != nil {
		facts.WALError = err.Error()
	} else {
		follower.Close()
	}
	if !options.IsPrimary {
		return nil
	}
	report.Facts.Volume.TableBytes += facts.SizeBytes
	object := catalog.LargeObjectTable.String()
	for _, owner := range foreignOwners {
		report.Findings = append(report.Findings, newError(object,
			fmt.Sprintf("holds large objects of %s, whose privileges lagproof's role lacks", owner),
			fmt.Sprintf("Grant %s to lagproof's role, or list %s in schema.exclude to migrate without large objects.", owner, object)))
	}
	const limit = " A scan that needs more than half of cutover.max_pause blocks the cutover."
	if facts.WALError != "" {
		report.Findings = append(report.Findings, newWarning(object,
			fmt.Sprintf("cannot be followed in the physical WAL (%s), so %s", facts.WALError, facts.describeFullScan()),
			"Allow physical replication for lagproof's role."+limit))
	} else if !canReadPages {
		report.Findings = append(report.Findings, newWarning(object,
			"cannot be read by lagproof's role, so while large objects are written, "+facts.describeFullScan(),
			"As a superuser, run GRANT SELECT ON pg_catalog.pg_largeobject to lagproof's role."+limit))
	}
	return nil
}

func compareLargeObjects(source, target Facts) []Finding {
	if source.LargeObjects.Count == 0 || target.LargeObjects.WALError == "" {
		return nil
	}
	return []Finding{newWarning(catalog.LargeObjectTable.String(),
		fmt.Sprintf("cannot be followed in this server's physical WAL (%s), so %s", target.LargeObjects.WALError, source.LargeObjects.describeFullScan()),
		"If that is more than half of cutover.max_pause, raise it, or accept large_object:unscanned_target before the cutover.")}
}

// unloggedTablesSQL estimates the rows of a table without statistics from its size.
const unloggedTablesSQL = `
	SELECT nspname, relname, pg_relation_size(pg_class.oid), pg_table_size(pg_class.oid),
		(pg_relation_size(pg_class.oid) / 8192 * CASE WHEN relpages > 0 AND reltuples >= 0 THEN reltuples / relpages ELSE 100 END)::int8,
		(SELECT format('trigger %I', tgname) FROM pg_trigger WHERE tgrelid = pg_class.oid AND tgenabled IN ('A', 'R') AND tgname <> 'lagproof_fence'
			UNION ALL SELECT format('rule %I', rulename) FROM pg_rewrite WHERE ev_class = pg_class.oid AND ev_enabled IN ('A', 'R') LIMIT 1)
	FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
	WHERE relkind = 'r' AND relpersistence = 'u' AND ` + catalog.UserSchemaCondition + ` ORDER BY 1, 2`

func checkUnloggedTables(ctx context.Context, querier postgres.Querier, options Options, _ Facts) (findings []Finding, _ error) {
	var name change.TableName
	var heapBytes, tableBytes, rowCount int64
	var replicaAction *string
	rows, _ := querier.Query(ctx, unloggedTablesSQL)
	_, err := pgx.ForEachRow(rows, []any{&name.Schema, &name.Table, &heapBytes, &tableBytes, &rowCount, &replicaAction}, func() error {
		remedy := fmt.Sprintf("ALTER TABLE %s SET LOGGED, or accept unlogged_table:%[1]s before the cutover to leave it empty.", name)
		// The source and the target scan it one after the other.
		switch pause := 2 * time.Duration(rowCount) * scanTimePerRow; {
		case catalog.IsExcluded(options.Schema.Exclude, name):
		case replicaAction != nil:
			findings = append(findings, newError(name.String(), fmt.Sprintf("has %s, which would fire again on every replica", *replicaAction),
				"Use ALTER TABLE ... ENABLE without ALWAYS or REPLICA."))
		case heapBytes > catalog.MaxUnloggedHeapBytes || tableBytes > catalog.MaxUnloggedTableBytes:
			findings = append(findings, newWarning(name.String(),
				fmt.Sprintf("is unlogged and too large to be made equal in the pause of a cutover (%d MiB)", tableBytes>>20), "Run "+remedy))
		case pause >= notablePause:
			findings = append(findings, newWarning(name.String(),
				fmt.Sprintf("is unlogged, and adds about %s to the pause of a cutover", pause.Round(10*time.Millisecond)),
				"If that is more than half of cutover.max_pause, raise it, run "+remedy))
		}
		return nil
	})
	return findings, err
}
