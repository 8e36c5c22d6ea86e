package maintenance

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
)

const kindFreeze readiness.Kind = "freeze"

const (
	// autovacuumBytesPerSecond is the rate at which autovacuum rewrites pages under its default cost limit.
	autovacuumBytesPerSecond = 40_000_000
	// availableXIDCount is half of the transaction IDs after which a server with an unfrozen row refuses writes.
	availableXIDCount = 1 << 30
	// assumedXIDsPerSecond holds until the primary's rate has been measured for minRateDuration.
	assumedXIDsPerSecond = 1_000_000
	minRateDuration      = 10 * time.Second
	// minBudgetBytes can be frozen in time at that rate.
	minBudgetBytes = availableXIDCount / assumedXIDsPerSecond * autovacuumBytesPerSecond

	measureInterval = 10 * time.Second
	// minUnfrozenBytes is the size below which a table is left to autovacuum.
	minUnfrozenBytes = 64 << 20
)

// unfrozenTablesQuery returns an unfrozenTable for each table that has at least $1 such bytes, largest first. Only
// PostgreSQL 18 counts frozen pages. On earlier versions the all-visible pages count as frozen once a session has
// vacuumed the table, as lagproof does with FREEZE, and always on the original source, which had no initial copy.
const unfrozenTablesQuery = `
	SELECT * FROM (
		SELECT main.oid, was_vacuumed, sum(greatest(pg_relation_size(part.oid)
			- current_setting('block_size')::bigint * coalesce((to_jsonb(part) ->> 'relallfrozen')::bigint,
				CASE WHEN was_vacuumed THEN part.relallvisible ELSE 0 END), 0))::bigint AS byte_count
		FROM pg_class AS main JOIN pg_namespace ON pg_namespace.oid = main.relnamespace,
			LATERAL (SELECT pg_stat_get_last_vacuum_time(main.oid) IS NOT NULL OR NOT EXISTS (TABLE lagproof.schema_restore))
				AS history (was_vacuumed),
			unnest(ARRAY[main.oid, main.reltoastrelid]) AS part_oid JOIN pg_class AS part ON part.oid = part_oid
		WHERE main.relkind IN ('r', 'm') AND main.relpersistence = 'p' AND ` + catalog.UserSchemaCondition + `
		GROUP BY main.oid, was_vacuumed) AS measured
	WHERE byte_count >= $1 ORDER BY byte_count DESC`

type unfrozenTable struct {
	OID         uint32
	WasVacuumed bool
	ByteCount   int64
}

func listUnfrozenTables(ctx context.Context, querier postgres.Querier) (tables []unfrozenTable, totalBytes int64, err error) {
	rows, _ := querier.Query(ctx, unfrozenTablesQuery, minUnfrozenBytes)
	if tables, err = pgx.CollectRows(rows, pgx.RowToStructByPos[unfrozenTable]); err != nil {
		return nil, 0, fmt.Errorf("measure the unfrozen pages: %w", err)
	}
	for _, table := range tables {
		totalBytes += table.ByteCount
	}
	return tables, totalBytes, nil
}

// freezeState decides whether a replica could freeze its pages before it ran out of transaction IDs as the primary.
type freezeState struct {
	measureTime time.Time
	// tables is emptied by takeTablesToFreeze.
	tables                 []unfrozenTable
	ownBytes, primaryBytes int64
	// first and last are samples of the primary, without Runs.
	first, last activity
}

func (s *freezeState) measureTables(ctx context.Context, querier postgres.Querier) (err error) {
	if time.Since(s.measureTime) > measureInterval {
		s.tables, s.ownBytes, err = listUnfrozenTables(ctx, querier)
		s.measureTime = time.Now()
	}
	return err
}

func (s *freezeState) needsPrimarySize() bool {
	return len(s.tables) > 0 && s.ownBytes > minBudgetBytes/2
}

func (s *freezeState) recordPrimary(primary activity, hasSize bool) {
	primary.Runs = nil
	if s.last = primary; s.first.Time.IsZero() || primary.NextXID < s.first.NextXID {
		s.first = primary
	}
	if hasSize {
		s.primaryBytes = primary.UnfrozenBytes
	}
}

func (s *freezeState) getXIDsPerSecond() float64 {
	duration := s.last.Time.Sub(s.first.Time)
	if duration < minRateDuration {
		return assumedXIDsPerSecond
	}
	return min(max(float64(s.last.NextXID-s.first.NextXID)/duration.Seconds(), 1), assumedXIDsPerSecond)
}

// getBudgetShare returns the unfrozen bytes beyond the primary's own, as a share of what autovacuum can freeze in time.
func (s *freezeState) getBudgetShare() float64 {
	return float64(s.ownBytes-s.primaryBytes) / (availableXIDCount / s.getXIDsPerSecond() * autovacuumBytesPerSecond)
}

// takeTablesToFreeze returns, once for each measurement, the tables that were never frozen, or all from half the budget.
func (s *freezeState) takeTablesToFreeze() (oids []uint32) {
	for _, table := range s.tables {
		if !table.WasVacuumed || s.getBudgetShare() > 0.5 {
			oids = append(oids, table.OID)
		}
	}
	s.tables = nil
	return oids
}

func (s *freezeState) listConditions() []readiness.Condition {
	if s.getBudgetShare() <= 1 {
		return nil
	}
	return []readiness.Condition{{
		Kind: kindFreeze, IsTargetOnly: true, Name: readiness.FormatName(kindFreeze, "pages"),
		Message: fmt.Sprintf("%d GB more than on the primary are not frozen, which autovacuum could not freeze "+
			"before %.0f transactions a second use up the transaction IDs", (s.ownBytes-s.primaryBytes)/1e9, s.getXIDsPerSecond()),
		Remedy: "wait for lagproof's VACUUM, and end any old snapshot on this copy",
	}}
}
