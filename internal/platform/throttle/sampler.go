package throttle

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// Reads of the statements are statementCostFactor times their duration apart, which grows with the number of
	// connections, but each pause has one.
	statementCostFactor  = 12
	maxStatementInterval = (pauseDuration - drainDuration) / 2
)

const nextXIDSQL = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint, clock_timestamp()"

// statementsSQL returns the two ageSums and the sessionCount of activity, and its own duration. An age is the time since the
// start of a session's last statement. It leaves out ages that say nothing about the current load. Only the application name tells
// lagproof's sessions from others of its role, and that is expensive to read, so it weights a random sample of those.
// Half a millisecond is added to the ages of open transactions, because the ratios of shorter times are mostly noise.
const statementsSQL = `
	WITH copied AS MATERIALIZED (SELECT clock_timestamp() AS copy_time FROM ` + postgres.Backends + ` LIMIT 1),
	recent AS (
		SELECT * FROM (
			SELECT pg_stat_get_backend_pid(backend_id) AS backend_pid, pg_stat_get_backend_xact_start(backend_id) IS NOT NULL AS is_open,
				pg_stat_get_backend_userid(backend_id) = (SELECT to_regrole(quote_ident(session_user))) AS has_own_role,
				date_part('epoch', (TABLE copied) - pg_stat_get_backend_activity_start(backend_id)) AS age
			FROM ` + postgres.Backends + `
			WHERE pg_stat_get_backend_activity_start(backend_id) > (SELECT copy_time - interval '1 s' FROM copied)
				AND pg_stat_get_backend_userid(backend_id) <> 0 OFFSET 0) AS session
		WHERE age > 0 AND backend_pid <> pg_backend_pid()),
	application AS (
		SELECT is_open, age, 1::float8 AS weight FROM recent WHERE NOT has_own_role
		UNION ALL
		SELECT is_open, age, weight FROM (
			SELECT * FROM (
				SELECT *, greatest(count(*) OVER stratum / 16::float8, 1) AS weight, row_number() OVER (stratum ORDER BY random())
				FROM recent WHERE has_own_role WINDOW stratum AS (PARTITION BY is_open, is_open OR age < $1)) AS numbered
			WHERE row_number <= 16 OFFSET 0) AS sampled, pg_stat_get_activity(backend_pid)
		WHERE NOT starts_with(application_name, '` + postgres.ApplicationNamePrefix + `'))
	SELECT coalesce(sum(weight) FILTER (WHERE is_open), 0), coalesce(sum(weight * ln(age + 0.0005)) FILTER (WHERE is_open), 0),
		coalesce(sum(weight) FILTER (WHERE age < $1), 0), coalesce(sum(weight * ln(age)) FILTER (WHERE age < $1), 0),
		coalesce(sum(weight), 0), clock_timestamp() - statement_timestamp()
	FROM application`

// sampler observes the application of one server. The cost of its queries is at most linear in the number of
// connections.
type sampler struct {
	conn *pgx.Conn
	// nextXID and serverTime are those of the last sample.
	nextXID    int64
	serverTime time.Time
	// statementTime is when the statements are read next, and statementCost is the duration of their last read.
	statementTime time.Time
	statementCost time.Duration
}

// readSample returns the write transactions since its last call and, if they are due, the running statements.
func (s *sampler) readSample(ctx context.Context) (sample activity, err error) {
	previousXID, previousTime := s.nextXID, s.serverTime
	if err := s.conn.QueryRow(ctx, nextXIDSQL).Scan(&s.nextXID, &s.serverTime); err != nil {
		return sample, fmt.Errorf("read the next transaction ID: %w", err)
	}
	if !previousTime.IsZero() {
		sample.transactionCount, sample.duration = s.nextXID-previousXID, max(s.serverTime.Sub(previousTime), 0)
	}
	now := time.Now()
	if now.Before(s.statementTime) {
		return sample, nil
	}
	previousCost := s.statementCost
	err = s.conn.QueryRow(ctx, statementsSQL, drainDuration.Seconds()).Scan(
		&sample.statements.count, &sample.statements.logSum, &sample.sessions.count, &sample.sessions.logSum,
		&sample.sessionCount, &s.statementCost)
	if err != nil {
		return sample, fmt.Errorf("sample the running statements: %w", err)
	}
	// The lower of two costs ignores a read during which the backend was preempted.
	interval := min(statementCostFactor*min(previousCost, s.statementCost), maxStatementInterval)
	// The jitter keeps the samples from following a period of the application.
	s.statementTime = now.Add(time.Duration((0.5 + rand.Float64()) * float64(interval)))
	sample.sampleCount = 1
	return sample, nil
}
