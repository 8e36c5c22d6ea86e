package throttle

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// Reads of the statements are statementCostFactor times their duration apart, which grows with the number of
	// connections, but each pause has one.
	statementCostFactor  = 30
	maxStatementInterval = (pauseDuration - drainDuration) / 2
)

const nextXIDSQL = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint, clock_timestamp()"

// statementsSQL returns the number of the application's open transactions, the sum of the logarithms of the ages of
// their last statements, and its own duration. It leaves out ages above a second, which say nothing about the current
// load. Only the application name tells lagproof's sessions from others of its role, and that is expensive to read, so
// it takes a random sample of those.
const statementsSQL = `
	WITH copied AS MATERIALIZED (SELECT clock_timestamp() AS copy_time FROM ` + postgres.Backends + ` LIMIT 1),
	statement AS (
		SELECT * FROM (
			SELECT pg_stat_get_backend_pid(backend_id) AS backend_pid, pg_stat_get_backend_userid(backend_id) AS role_oid,
				date_part('epoch', (SELECT copy_time FROM copied) - pg_stat_get_backend_activity_start(backend_id)) AS age
			FROM ` + postgres.Backends + `
			WHERE (SELECT true FROM copied) AND pg_stat_get_backend_xact_start(backend_id) IS NOT NULL OFFSET 0) AS open
		WHERE age > 0 AND age < 1 AND role_oid <> 0 AND backend_pid <> pg_backend_pid()),
	own AS (SELECT role_oid FROM to_regrole(quote_ident(session_user)) AS role_oid)
	SELECT count(*), coalesce(sum(ln(age)), 0), clock_timestamp() - statement_timestamp() FROM (
		SELECT age FROM statement WHERE role_oid <> (TABLE own)
		UNION ALL
		SELECT age FROM (SELECT * FROM statement WHERE role_oid = (TABLE own) ORDER BY random() LIMIT 24) AS sampled,
			pg_stat_get_activity(backend_pid)
		WHERE NOT starts_with(application_name, '` + postgres.ApplicationNamePrefix + `')) AS application`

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
	if err := s.conn.QueryRow(ctx, statementsSQL).Scan(&sample.statementCount, &sample.logAgeSum, &s.statementCost); err != nil {
		return sample, fmt.Errorf("sample the running statements: %w", err)
	}
	// The lower of two costs ignores a read during which the backend was preempted.
	s.statementTime = now.Add(min(statementCostFactor*min(previousCost, s.statementCost), maxStatementInterval))
	sample.sampleCount = 1
	return sample, nil
}
