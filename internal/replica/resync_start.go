package replica

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/apply"
	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/postdata"
)

// ResyncStartEndpoint returns where the resync of a replica began, or the zero value if it never was consistent.
const ResyncStartEndpoint rpc.Endpoint[rpc.Empty, ResyncStart] = "/replica/resync-start"

const resyncStartSQL = `
	SELECT position, coalesce(commit_time, 'epoch'), last_quarantine_id IS NULL, (
		SELECT jsonb_agg(jsonb_build_object('schema', nspname, 'table', relname))
		FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = ANY (reloaded_oids))
	FROM lagproof.resync_start`

// ResyncStart is the last transaction before the changes that a replica missed.
type ResyncStart struct {
	Position   change.Position `json:"position"`
	CommitTime time.Time       `json:"commit_time"`
	// IsSuperseded marks a former primary that may hold transactions which the log does not. It has no such start.
	IsSuperseded bool `json:"is_superseded,omitempty"`
	// IsFirst is true if the replica has never been consistent, so that its rows are evidence of nothing.
	IsFirst bool `json:"is_first,omitempty"`
	// IsOfEarlierRelease is true if a release that also made mismatches of unproven differences has begun the resync.
	IsOfEarlierRelease bool `json:"is_of_earlier_release,omitempty"`
	// ReloadedTables have lost their rows to a statement since, so they say nothing about the rows at Position.
	ReloadedTables []change.TableName `json:"reloaded_tables,omitempty"`
}

// beginResync moves a streaming copy to control.StateResyncRequired.
func beginResync(ctx context.Context, conn *pgx.Conn) error {
	return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
		if err := apply.ChangeState(ctx, transaction, control.StateStreaming, control.StateResyncRequired); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, `
			DELETE FROM lagproof.resync_start;
			INSERT INTO lagproof.resync_start (position, commit_time, last_quarantine_id)
			SELECT applied_position, commit_time, (SELECT coalesce(max(id), 0) FROM lagproof.quarantine) FROM lagproof.position;
			SELECT lagproof.invalidate_reads()`)
		return err
	})
}

// waitForGateways returns once no gateway trusts an observation from before the copy left the log at start.
func waitForGateways(ctx context.Context, conn *pgx.Conn, start control.PositionRow) error {
	state, err := fence.Read(ctx, conn)
	if err != nil {
		return err
	}
	delay := control.WithdrawalDelay
	if state.Phase == fence.PhaseSuperseded && start.Generation == 0 {
		// fence.RevokeEpoch may not have been permitted to terminate every session.
		delay += fence.LeaseDuration
	}
	return host.Sleep(ctx, delay)
}

// endResync moves a copy in currentState to control.StateStreaming.
func (s *Service) endResync(ctx context.Context, conn *pgx.Conn, currentState control.State) error {
	// An index expression can fail on a row that the resync has since replaced.
	_, err := conn.Exec(ctx, `SELECT lagproof.retry_failed_ddl()
		WHERE (SELECT bool_and(payload ->> 'tag' = 'CREATE INDEX') FROM lagproof.ddl_failure)`)
	if err != nil {
		return err
	}
	if err := s.recordUnprovenRows(ctx, conn); err != nil {
		return err
	}
	if err := s.copier.EnterStreaming(ctx, conn, currentState); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "DELETE FROM lagproof.resync_start")
	return err
}

func (s *Service) readResyncStart(ctx context.Context, _ rpc.Empty) (start ResyncStart, err error) {
	conn, err := postgres.Connect(ctx, s.env.GetDatabase(), "replica")
	if err != nil {
		return start, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(conn)
	err = conn.QueryRow(ctx, resyncStartSQL).Scan(
		&start.Position, &start.CommitTime, &start.IsOfEarlierRelease, &start.ReloadedTables)
	if errors.Is(err, pgx.ErrNoRows) {
		state, err := fence.Read(ctx, conn)
		if err != nil {
			return start, err
		}
		isFinished, err := postdata.IsFinished(ctx, conn)
		return ResyncStart{IsSuperseded: state.Phase == fence.PhaseSuperseded, IsFirst: !isFinished}, err
	}
	return start, err
}
