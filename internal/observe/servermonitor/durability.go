package servermonitor

import (
	"context"
	"fmt"
	"strings"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// Durability lists the settings under which a server acknowledges a commit that its synchronous standby lacks.
type Durability struct {
	// AsynchronousCommits names each default of synchronous_commit that skips the disk or a configured standby.
	AsynchronousCommits []string `json:"asynchronous_commits,omitempty"`
	// HasStandbyWildcard is true if synchronous_standby_names contains *.
	HasStandbyWildcard bool `json:"has_standby_wildcard,omitempty"`
}

// durabilitySQL takes the server's default from the session, unless a row of pg_db_role_setting hides it there.
// Such a row for every role overrides the server's default for all of them.
const durabilitySQL = `
	WITH this_database AS (SELECT oid FROM pg_database WHERE datname = current_database()),
	role_default AS (
		SELECT DISTINCT ON (setrole) setrole, lower(option_value) AS value
		FROM pg_db_role_setting, pg_options_to_table(setconfig)
		WHERE option_name = 'synchronous_commit' AND setdatabase IN (0, (TABLE this_database))
			AND (setrole = 0 OR (SELECT rolcanlogin FROM pg_roles WHERE oid = setrole))
		ORDER BY setrole, setdatabase DESC
	), configured (scope, value) AS (
		SELECT CASE setrole WHEN 0 THEN 'the database' ELSE 'role ' || setrole::regrole::text END, value FROM role_default
		UNION ALL
		SELECT 'the server', current_setting('synchronous_commit')
		WHERE NOT EXISTS (SELECT FROM role_default WHERE setrole IN (0, quote_ident(session_user)::regrole))
	)
	SELECT strpos(standby_names, '*') > 0, ARRAY(
		SELECT format('%s has synchronous_commit = %s', scope, value) FROM configured
		WHERE value IN ('off', 'false', 'no', '0') OR (value = 'local' AND standby_names <> '') ORDER BY 1)
	FROM current_setting('synchronous_standby_names') AS standby_names`

func readDurability(ctx context.Context, querier postgres.Querier) (durability Durability, err error) {
	if err := querier.QueryRow(ctx, durabilitySQL).Scan(
		&durability.HasStandbyWildcard, &durability.AsynchronousCommits,
	); err != nil {
		return Durability{}, fmt.Errorf("read the defaults of synchronous_commit: %w", err)
	}
	return durability, nil
}

// IsWeakened reports whether a crash or failover can lose acknowledged commits whatever the standbys and the storage.
func (d Durability) IsWeakened() bool {
	return d.HasStandbyWildcard || len(d.AsynchronousCommits) > 0
}

func (d Durability) listWarnings() []string {
	if len(d.AsynchronousCommits) == 0 {
		return nil
	}
	return []string{
		strings.Join(d.AsynchronousCommits, ", ") +
			", so a crash or failover can lose those acknowledged commits; set it to on",
	}
}
