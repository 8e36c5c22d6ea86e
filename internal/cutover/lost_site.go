package cutover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/changelog/lostchange"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/fence"
	"lagproof.dev/lagproof/internal/topology"
)

// LostChangesEndpoint streams the JSON of each lostchange.Change of an epoch, in order. It ends with an error if
// they have not been saved, or not all of them.
const LostChangesEndpoint rpc.StreamEndpoint[uint64] = "/cutover/lost-changes"

const lostSitePollInterval = time.Second

var errSiteIsNotLost = errors.New("the site has already rejoined or been removed")

// readmitLostSites makes each former primary that a promotion removed a replica again, once none of its databases is
// open.
func (d *Driver) readmitLostSites(ctx context.Context) error {
	environment := d.environment
	state, err := topology.WaitUntil(ctx, environment.Topology, func(state topology.State) bool {
		return len(state.LostSites) > 0 && d.isServing(state) && state.CheckChangeAllowed() == nil
	})
	if err != nil {
		return err
	}
	for _, site := range state.LostSites {
		fences := fenceEndpoint.CallAll(ctx, environment.Client,
			environment.Config.SelectNodes(config.RoleAgent, "", site), rpc.Empty{})
		if slices.ContainsFunc(fences, func(result rpc.Result[fence.State]) bool {
			return result.Err != nil || result.Response.Mode != fence.ModeReplica && result.Response.Mode != ""
		}) {
			continue
		}
		if err := d.readmitSite(ctx, site); err != nil && !errors.Is(err, errSiteIsNotLost) {
			return fmt.Errorf("readmit site %s: %w", site, err)
		}
	}
	return host.Sleep(ctx, lostSitePollInterval)
}

func (d *Driver) readmitSite(ctx context.Context, site string) error {
	_, err := d.environment.Topology.Update(ctx, func(state *topology.State) error {
		if !slices.Contains(state.LostSites, site) {
			return errSiteIsNotLost
		}
		state.AddSite(site)
		return state.CheckChangeAllowed()
	})
	if err != nil {
		return err
	}
	return audit.Append(ctx, d.environment.Topology, audit.Entry{
		Action: "region_rejoin", Actor: d.environment.Node.Name, Site: site,
	})
}

func (p *Participant) sendLostChanges(ctx context.Context, epoch uint64, send func([]byte) error) error {
	// The read can be long, so it does not occupy the pool, which a cutover needs.
	connection, err := postgres.Connect(ctx, p.environment.GetDatabase(), "lost changes")
	if err != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(connection)
	var incompleteReason string
	err = connection.QueryRow(
		ctx, "SELECT incomplete_reason FROM lagproof.lost_epoch WHERE epoch = $1", epoch,
	).Scan(&incompleteReason)
	if isAbsent := errors.Is(err, pgx.ErrNoRows); isAbsent && epoch != lostchange.AbandonedEpoch {
		return rpc.Errorf(rpc.CodeUnavailable,
			"the changes of epoch %d have not been saved yet; start the site's log stores, and see lagproof status",
			epoch)
	} else if err != nil && !isAbsent {
		return err
	}
	rows, _ := connection.Query(
		ctx, "SELECT content FROM lagproof.lost_change WHERE epoch = $1 ORDER BY position < 0, abs(position)", epoch,
	)
	var content []byte
	if _, err := pgx.ForEachRow(rows, []any{&content}, func() error { return send(content) }); err != nil ||
		incompleteReason == "" {
		return err
	}
	return fmt.Errorf("the saved changes are incomplete: %s; see lagproof quarantine export for the rows that differed",
		incompleteReason)
}
