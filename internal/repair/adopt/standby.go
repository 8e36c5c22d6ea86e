package adopt

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/changelog/recovery"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/preflight"
)

// StandbyEndpoint reports whether the server of a target's agent is a standby of the primary that can be promoted, and
// promotes it on request.
//
// A standby can be promoted once it has replayed an anchor whose position the log holds. The first anchor follows the
// installation, so the standby then has the primary's fence. That admits no write in another run of a server until a log
// store confirms it, which none does for a database with another copy's identity. The clone is therefore fenced from
// its first instant, and until its adoption it stays a prefix of the log. No step leaves any other state.
const StandbyEndpoint rpc.Endpoint[StandbyRequest, StandbyResponse] = "/adopt/standby"

const promotionPollInterval = 50 * time.Millisecond

// StandbyRequest is the request of StandbyEndpoint.
type StandbyRequest struct {
	// ShouldPromote has no effect unless the response has IsCovered.
	ShouldPromote bool `json:"should_promote"`
}

// StandbyResponse describes the server before any promotion. It is zero if that is no standby.
type StandbyResponse struct {
	IsStandby bool                `json:"is_standby"`
	Findings  []preflight.Finding `json:"findings"`
	// IsCovered is true if no finding is an error, and the log has every transaction that the standby lacks.
	IsCovered bool `json:"is_covered"`
	// LagBytes is the primary's WAL that the standby has not replayed.
	LagBytes int64 `json:"lag_bytes"`
}

// standbyFacts are the settings that matter for a promotion. A role may be unable to read those that are not booleans.
type standbyFacts struct {
	// Name is the application_name with which the standby connects to its upstream server.
	Name            string   `json:"name"`
	ReplayedBytes   int64    `json:"replayed_bytes"`
	CanPromote      bool     `json:"can_promote"`
	CanReadSettings bool     `json:"can_read_settings"`
	StandbyNames    string   `json:"standby_names"`
	DownstreamNames []string `json:"downstream_names"`
}

const standbyFactsQuery = `
	SELECT json_build_object(
		'name', coalesce(
			(SELECT (regexp_match(setting, 'application_name\s*=\s*(?:''([^'']*)''|([^\s&]+))'))[n]
				FROM pg_settings, generate_series(1, 2) AS n WHERE name = 'primary_conninfo' ORDER BY 1 LIMIT 1),
			nullif(current_setting('cluster_name'), ''), 'walreceiver'),
		'replayed_bytes', pg_last_wal_replay_lsn() - '0/0',
		'can_promote', has_function_privilege('pg_promote(boolean, integer)', 'EXECUTE'),
		'can_read_settings', pg_has_role('pg_read_all_settings', 'USAGE'),
		'standby_names', current_setting('synchronous_standby_names'),
		'downstream_names', ARRAY(SELECT application_name FROM pg_stat_replication))`

// standbyNamePattern matches each name in synchronous_standby_names, and also its keywords and its count.
var standbyNamePattern = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()"]+`)

// listsStandby reports whether setting, a value of synchronous_standby_names, has name.
func listsStandby(setting, name string) bool {
	return slices.ContainsFunc(standbyNamePattern.FindAllString(setting, -1), func(listed string) bool {
		return strings.EqualFold(strings.ReplaceAll(strings.Trim(listed, `"`), `""`, `"`), name)
	})
}

func (a *adopter) handleStandby(ctx context.Context, request StandbyRequest) (response StandbyResponse, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	conn, err := a.connectToSeedStandby(ctx)
	if conn == nil {
		return response, err
	}
	defer postgres.Close(conn)
	response.IsStandby = true
	if response.Findings, response.LagBytes, err = a.inspectStandby(ctx, conn); err != nil || preflight.HasError(response.Findings) {
		return response, err
	}
	if response.IsCovered, err = a.isCovered(ctx, conn); err != nil || !response.IsCovered || !request.ShouldPromote {
		return response, err
	}
	a.env.Logger.Info("promoting the standby for its adoption", "lag_bytes", response.LagBytes)
	return response, promoteServer(ctx, conn)
}

// connectToSeedStandby returns nil if the node's connection string reaches a primary.
func (a *adopter) connectToSeedStandby(ctx context.Context) (*pgx.Conn, error) {
	conn, err := postgres.Connect(ctx, a.getDatabase(), component)
	if err == nil {
		postgres.Close(conn)
		return nil, nil
	}
	conn, standbyErr := postgres.ConnectToFirstStandby(ctx, a.getDatabase(), component)
	if errors.Is(standbyErr, postgres.ErrNotStandby) {
		return nil, nil // Its promotion has just ended.
	} else if standbyErr != nil {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	return conn, nil
}

// inspectStandby returns what forbids the promotion of the server of conn, or would stop its adoption afterwards.
func (a *adopter) inspectStandby(ctx context.Context, conn *pgx.Conn) (findings []preflight.Finding, lagBytes int64, err error) {
	identity, err := postgres.ReadIdentity(ctx, conn.PgConn())
	if err != nil {
		return nil, 0, err
	}
	primary, findings, err := a.probeOtherCopies(ctx, conn, identity)
	if err != nil || len(findings) > 0 {
		return findings, 0, err
	}
	own, err := readServer(ctx, conn)
	if err != nil {
		return nil, 0, err
	}
	var facts standbyFacts
	if err := conn.QueryRow(ctx, standbyFactsQuery).Scan(&facts); err != nil {
		return nil, 0, fmt.Errorf("read the settings of the standby: %w", err)
	}
	addError := func(applies bool, object, problem, remedy string) {
		if applies {
			findings = append(findings,
				preflight.Finding{Severity: preflight.SeverityError, Object: object, Problem: problem, Remedy: remedy})
		}
	}
	if own.Origin != primary.Origin || identity != "" && identity != a.getPrimaryIdentity() {
		addError(true, "the connection", "reaches a standby that is no copy of the primary's server",
			"Start the primary server of this site, or correct the connection string.")
		return findings, 0, nil
	}
	addError(listsStandby(primary.StandbyNames, facts.Name), "the standby",
		fmt.Sprintf("connects as %q, which the primary's synchronous_standby_names lists, so its promotion could stop commits there", facts.Name),
		"Correct the connection string, or give this standby another application_name in primary_conninfo.")
	addError(!facts.CanPromote || !facts.CanReadSettings, "lagproof's role", "cannot promote the standby or read its settings",
		"On the primary, grant it EXECUTE on function pg_promote, and role pg_read_all_settings.")
	downstreamNames := slices.DeleteFunc(facts.DownstreamNames, func(name string) bool { return !listsStandby(facts.StandbyNames, name) })
	addError(len(downstreamNames) < control.Standbys{Names: facts.StandbyNames}.GetRequiredCount(), "synchronous_standby_names",
		fmt.Sprintf("is %q, but too few such standbys follow this one, so no commit would return after its promotion", facts.StandbyNames),
		"Start this site's own standby, or run ALTER SYSTEM SET synchronous_standby_names = '' and SELECT pg_reload_conf() here.")
	addError(own.Archive != "" && own.Archive == primary.Archive, "the WAL archive",
		"has the primary's archive_command or archive_library, so a restore of the primary could follow this server's new timeline",
		"Give this server an archive of its own, or set archive_mode = off.")
	if len(a.env.Config.Schema.Exclude)+len(a.env.Config.Schema.Include) > 0 {
		findings = append(findings, preflight.Finding{
			Severity: preflight.SeverityWarning, Object: "schema.exclude",
			Problem: "names tables that this standby has too, and their rows would be stale after a cutover",
			Remedy:  "If start names such a table after the promotion, empty it on this copy and repeat the command.",
		})
	}
	return findings, max(primary.WALBytes-facts.ReplayedBytes, 0), nil
}

func (a *adopter) getPrimaryIdentity() postgres.Identity {
	state, _ := a.env.Topology.Get()
	return a.env.GetCopyIdentity(a.env.Node.Shard, state.PrimarySite)
}

// isCovered reports whether the log holds the position of the anchor that the standby has replayed.
func (a *adopter) isCovered(ctx context.Context, conn *pgx.Conn) (bool, error) {
	state, _ := a.env.Topology.Get()
	if !state.IsRunningAt(a.env.Node.Site) {
		return false, nil
	}
	anchor, err := readAnchor(ctx, conn)
	if err != nil || anchor.Epoch != state.Epoch {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, forkSearchTimeout)
	defer cancel()
	head, err := a.logClient.GetHead(ctx)
	if err != nil || !isInLog(head, anchor.Generation, anchor.Position) {
		return false, err
	} else if anchor.Position == head.Position {
		return true, nil
	}
	err = a.logClient.Follow(ctx, anchor.Position, anchor.Generation, func([]*change.Transaction) error { return errForkFound })
	if _, isGap := errors.AsType[*changelog.ResyncError](err); isGap || errors.Is(err, errForkFound) {
		return !isGap, nil
	}
	return false, fmt.Errorf("read the log after position %d: %w", anchor.Position, err)
}

// readAnchor returns the zero value if the database has none.
func readAnchor(ctx context.Context, conn *pgx.Conn) (anchor recovery.Anchor, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce((SELECT anchor FROM lagproof.log_anchor), '{}')").Scan(&anchor)
	if postgres.GetSQLState(err) == pgerrcode.UndefinedTable {
		return anchor, nil
	}
	return anchor, err
}

// promoteServer returns once the server of conn has left recovery. The agent of another shard may promote it too.
func promoteServer(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pg_promote(wait => false)")
	if postgres.GetSQLState(err) == pgerrcode.ObjectNotInPrerequisiteState {
		err = nil
	}
	for isInRecovery := true; err == nil && isInRecovery; {
		if err = host.Sleep(ctx, promotionPollInterval); err == nil {
			err = conn.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&isInRecovery)
		}
	}
	if err != nil {
		return fmt.Errorf("promote the standby: %w", err)
	}
	return nil
}
