package catalog

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
)

// Each run allocates a hash table for the estimated rows of a recursive union, and the scrub of a standby reads each table's
// definition separately.
func TestQueryOfOneTableHasNoEstimateThatGrowsWithTheTypes(t *testing.T) {
	t.Parallel()
	dsn := pgtest.Start(t).DSN()
	estimateCastTargets := func() int {
		pgtest.Exec(t, dsn, "ANALYZE pg_type")
		rows, _ := pgtest.Connect(t, dsn).Query(t.Context(), "EXPLAIN "+tableQuery, "public", "item")
		lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(t, err)
		match := regexp.MustCompile(`CTE text_cast_target\s+->  Recursive Union .*? rows=(\d+)`).FindStringSubmatch(strings.Join(lines, "\n"))
		rowCount, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		return rowCount
	}
	initialCount := estimateCastTargets()
	pgtest.Exec(t, dsn, `DO $$ BEGIN FOR n IN 1..1000 LOOP EXECUTE format('CREATE TYPE kind%s AS ENUM ()', n); END LOOP; END $$`)
	require.Equal(t, initialCount, estimateCastTargets())
}
