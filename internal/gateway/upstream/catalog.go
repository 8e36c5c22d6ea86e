package upstream

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

const (
	// catalogTimeout bounds one read of every definition.
	catalogTimeout        = 20 * time.Second
	sharedFailureDuration = 100 * time.Millisecond
)

const settingNamesSQL = `
	SELECT DISTINCT lower(replace(match[1], '"', '')) FROM (
		SELECT concat(prosrc, ' ', pg_get_function_sqlbody(oid)) FROM pg_proc WHERE oid >= 16384
			AND pronamespace IS DISTINCT FROM to_regnamespace('lagproof')
		UNION ALL SELECT concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
		UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adbin::text ~ $2
		UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ $2
	) AS object (definition), regexp_matches(definition, $1, 'g') AS match ORDER BY 1`

// settingCallPattern matches a stored expression that calls current_setting or set_config. Decompiling any other
// would lock its table for nothing.
const settingCallPattern = `:funcid (2077|2078|3294) `

// sharedRead lets concurrent callers share one query.
type sharedRead[T any] struct {
	mutex sync.Mutex
	// latest holds the last successful result, and the start of the last attempt, which ended with err.
	latest observed[T]
	err    error
	// retryAt is when a failed attempt may be repeated. Its waiters share the failure instead of timing out in turn.
	retryAt time.Time
}

// getSince returns the result of a query that started after notBefore. With an error it returns the last good value.
func (r *sharedRead[T]) getSince(notBefore time.Time, read func(previous T) (T, error)) (T, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil && !r.latest.startedAt.After(notBefore) || r.err != nil && time.Now().After(r.retryAt) {
		var value T
		r.latest.startedAt = time.Now()
		value, r.err = read(r.latest.value)
		if r.err == nil {
			r.latest.value = value
		}
		r.retryAt = time.Now().Add(sharedFailureDuration)
	}
	return r.latest.value, r.err
}

// runOnNewConnection logs in to the monitored server with the current password, and calls run.
func (c *Copy) runOnNewConnection(ctx context.Context, run func(context.Context, *pgx.Conn) error) error {
	if err := c.Check(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), catalogTimeout)
	defer cancel()
	connection, err := pgx.ConnectConfig(ctx, c.monitoredRun.Load().host.config)
	if err != nil {
		return err
	}
	defer postgres.Close(connection)
	return run(ctx, connection)
}

// CheckLogin fails unless lagproof's role can log in now. The monitor connection may predate a new password.
func (c *Copy) CheckLogin(ctx context.Context) error {
	return c.runOnNewConnection(ctx, func(context.Context, *pgx.Conn) error { return nil })
}

// ReadSettingNames returns the custom settings that functions, policies, defaults and views name.
func (c *Copy) ReadSettingNames(ctx context.Context, notBefore time.Time) ([]string, error) {
	return c.settingNames.getSince(notBefore, func([]string) (names []string, err error) {
		err = c.runOnNewConnection(ctx, func(ctx context.Context, connection *pgx.Conn) error {
			rows, _ := connection.Query(ctx, settingNamesSQL, dialect.Adapter, sqlscan.SettingNamePattern, settingCallPattern)
			names, err = pgx.CollectRows(rows, pgx.RowTo[string])
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("read the names of custom settings: %w", err)
		}
		return names, nil
	})
}

// ListAdvisoryLockHolders returns the sorted IDs of the processes that hold an advisory lock. One read serves every
// session, because pg_locks visits each backend.
func (c *Copy) ListAdvisoryLockHolders(ctx context.Context, notBefore time.Time) ([]uint32, error) {
	return c.lockHolders.getSince(notBefore, func([]uint32) (processIDs []uint32, err error) {
		err = c.RunQueries(context.WithoutCancel(ctx), func(ctx context.Context, connection *pgx.Conn) error {
			return connection.QueryRow(ctx,
				"SELECT ARRAY(SELECT DISTINCT pid FROM pg_locks WHERE locktype = 'advisory' AND pid > 0 ORDER BY 1)").Scan(&processIDs)
		})
		return processIDs, err
	})
}
