package uninstall

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/tablesql"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/schema/postdata"
	"lagproof.dev/lagproof/internal/topology"
)

// RemovalFactsEndpoint reads the RemovalFacts of the agent's database.
const RemovalFactsEndpoint rpc.Endpoint[rpc.Empty, RemovalFacts] = "/schema/removal-facts"

// RemovalFacts is what a database itself says about whether lagproof may be removed from it.
type RemovalFacts struct {
	// Fence is nil if lagproof is not installed.
	Fence               *fence.State `json:"fence,omitempty"`
	QuarantinedRowCount int64        `json:"quarantined_row_count"`
	LostChangeCount     int64        `json:"lost_change_count,omitempty"`
	// ReplacedObjectCount is the number of objects in lagproof.replaced_large_object.
	ReplacedObjectCount int64 `json:"replaced_object_count,omitempty"`
	// LostEpochs are the epochs of those changes, in order.
	LostEpochs []uint64 `json:"lost_epochs,omitempty"`
	// IsIncomplete is true until the initial copy, its index builds and any resync have finished.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
	// LacksFence is true if schema lagproof exists without the triggers that enforce Fence.
	LacksFence bool `json:"lacks_fence,omitempty"`
	// LacksPublication is true if schema lagproof exists without the publication that capture needs.
	LacksPublication bool `json:"lacks_publication,omitempty"`
	// ApplicationObjects describes the application's objects that would be dropped with schema lagproof.
	ApplicationObjects []string `json:"application_objects,omitempty"`
}

func readRemovalFacts(ctx context.Context, connection *pgx.Conn) (facts RemovalFacts, err error) {
	state, err := fence.Read(ctx, connection)
	if errors.Is(err, fence.ErrNotInstalled) {
		return facts, nil
	} else if err != nil {
		return facts, err
	}
	facts.Fence = &state
	err = connection.QueryRow(ctx,
		`SELECT (SELECT count(*) FROM lagproof.quarantine), (SELECT count(*) FROM lagproof.replaced_large_object WHERE byte_offset = 0),
			count(*), array_agg(DISTINCT epoch) FROM lagproof.lost_change`,
	).Scan(&facts.QuarantinedRowCount, &facts.ReplacedObjectCount, &facts.LostChangeCount, &facts.LostEpochs)
	if err != nil {
		return facts, fmt.Errorf("count the rows of lagproof.quarantine and lagproof.lost_change: %w", err)
	}
	err = connection.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM pg_publication WHERE pubname = $1)",
		control.PublicationName).Scan(&facts.LacksPublication)
	if err != nil {
		return facts, fmt.Errorf("look for publication %s: %w", control.PublicationName, err)
	}
	if err := connection.QueryRow(ctx, lacksFenceSQL, fence.TriggerName).Scan(&facts.LacksFence); err != nil {
		return facts, fmt.Errorf("look for trigger %s: %w", fence.TriggerName, err)
	}
	if facts.ApplicationObjects, err = listApplicationObjects(ctx, connection); err != nil {
		return facts, err
	}
	position, err := control.ReadPosition(ctx, connection)
	if err != nil {
		return facts, err
	}
	isFinished, err := postdata.IsFinished(ctx, connection)
	facts.IsIncomplete = !isFinished || position.State == control.StateCopying ||
		position.State == control.StateResyncRequired
	return facts, err
}

// CheckQuarantine refuses to give up the database at site if it has quarantined rows or lost changes, which may
// exist nowhere else.
func (f RemovalFacts) CheckQuarantine(site string) error {
	if f.LostChangeCount > 0 {
		commands := tablesql.Join(f.LostEpochs, " and ", func(_ int, epoch uint64) string {
			if epoch == 0 {
				return "lagproof lost-changes --abandoned"
			}
			return fmt.Sprint("lagproof lost-changes --epoch ", epoch)
		})
		return rpc.Errorf(rpc.CodeRefused, "it holds %d changes that a promotion or a restore left out; save them with "+
			"%s, and run DELETE FROM lagproof.lost_change in that database", f.LostChangeCount, commands)
	}
	if f.ReplacedObjectCount > 0 {
		return rpc.Errorf(rpc.CodeRefused, "it holds %d large objects that may exist nowhere else; save them, and run "+
			"DELETE FROM lagproof.replaced_large_object in that database", f.ReplacedObjectCount)
	}
	if f.QuarantinedRowCount == 0 {
		return nil
	}
	return rpc.Errorf(rpc.CodeRefused, "the quarantine holds %d rows that may exist nowhere else; save them with "+
		"lagproof quarantine export --site %s, and run DELETE FROM lagproof.quarantine in that database",
		f.QuarantinedRowCount, site)
}

// CheckUninstall refuses request for the copy at site if it would drop quarantined rows or an object of the
// application, or if the copy's fence does not have the role that known gives it.
func (f RemovalFacts) CheckUninstall(request Request, known topology.State, site string) error {
	if f.Fence == nil {
		return nil
	}
	expectedMode := fence.ModeReplica
	if site == known.PrimarySite {
		expectedMode = fence.ModeOpen
	}
	if resolved, _ := f.Fence.Resolve(known, site); resolved.Mode != expectedMode || resolved.Epoch > known.Epoch {
		return rpc.Errorf(rpc.CodeRefused, "the fence (%s) contradicts the coordinator, which has site %s as the primary "+
			"of epoch %d; resolve what lagproof status names, or use the script of uninstall --sql in the database that "+
			"has every write", f.Fence, known.PrimarySite, known.Epoch)
	}
	if request.KeepsFence {
		return nil
	}
	if f.IsIncomplete && site != known.PrimarySite && known.Phase != topology.PhaseIdle && !request.AllowsIncompleteCopy {
		return rpc.Errorf(rpc.CodeRefused, "its initial copy or resync has not finished, so it can lack rows and "+
			"constraints; pass --allow-unverified to remove its fence anyway")
	}
	return cmp.Or(f.CheckQuarantine(site), refuseApplicationObjects(f.ApplicationObjects))
}

// prepareUninstall tests request against the database, and fences a former primary that has yet to learn of its
// replacement. No other service does that once the migration has stopped.
func (s *service) prepareUninstall(ctx context.Context, connection *pgx.Conn, request Request) error {
	known, err := s.waitUntilStopped(ctx)
	if err != nil {
		return err
	}
	facts, err := readRemovalFacts(ctx, connection)
	if err != nil {
		return err
	}
	site := s.environment.Node.Site
	err = facts.CheckUninstall(request, known, site)
	if err != nil || !request.KeepsFence || facts.Fence == nil || facts.Fence.Mode == fence.ModeReplica {
		return err
	}
	_, err = fence.Apply(ctx, connection, fence.Transition{
		GetNext:     func(state fence.State) (fence.State, bool) { return state.Resolve(known, site) },
		LockTimeout: stopTimeout,
	})
	return err
}

func (s *service) waitUntilStopped(ctx context.Context) (topology.State, error) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	state, err := topology.WaitUntil(ctx, s.environment.Topology, func(state topology.State) bool {
		return !state.IsRunningAt(s.environment.Node.Site)
	})
	if err != nil {
		return state, rpc.Errorf(rpc.CodeRefused, "node %s has not learned within %s that the migration has stopped",
			s.environment.Node.Name, stopTimeout)
	}
	return state, nil
}
