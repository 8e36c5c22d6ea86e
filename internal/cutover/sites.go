package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/coordinator"
	"lagproof.dev/lagproof/internal/coordinator/audit"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/schema/uninstall"
	"lagproof.dev/lagproof/internal/topology"
)

// Membership lists the sites and coordinator members after a change. The methods that return it
// are idempotent and wait until their context ends.
type Membership struct {
	PrimarySite        string   `json:"primary_site"`
	Sites              []string `json:"sites"`
	CoordinatorMembers []string `json:"coordinator_members"`
}

// AddSite makes a configured site a replica. An empty database is copied, and one that was removed
// earlier resumes or resynchronizes.
func (o *Operator) AddSite(ctx context.Context, site string) (Membership, error) {
	return o.changeSites(ctx, audit.Entry{Action: "region_add", Site: site},
		func(state *topology.State) error {
			state.AddSite(site)
			return nil
		},
		func(ctx context.Context, state topology.State) error {
			return o.checkSiteIsConfigured(ctx, state, site)
		})
}

// RemoveSite takes a replica site, reachable or not, out of verdicts, log retention and the coordinator.
func (o *Operator) RemoveSite(ctx context.Context, site string) (Membership, error) {
	return o.changeSites(ctx, audit.Entry{Action: "region_remove", Site: site},
		func(state *topology.State) error {
			if slices.Contains(state.Sites, site) || slices.Contains(state.LostSites, site) {
				state.RemovedSites = append(state.RemovedSites, site)
			}
			return o.deleteSite(state, site)
		},
		func(context.Context, topology.State) error { return nil })
}

// ForceRemoveSite is RemoveSite for a permanently lost site without whose coordinator members the others
// do not restore their quorum. It trusts their disks.
func (o *Operator) ForceRemoveSite(ctx context.Context, site string) (Membership, error) {
	if err := o.checkSiteName(site); err != nil {
		return Membership{}, err
	}
	members := slices.DeleteFunc(o.Config.SelectNodes(config.RoleCoordinator, "", ""), func(node config.Node) bool {
		return node.Site == site
	})
	if len(members) == 0 {
		// The members of site can outlive its database, which they wait for.
		members = o.Config.SelectNodes(config.RoleCoordinator, "", site)
	}
	err := retryUntilDone(ctx, func(ctx context.Context) error {
		callContext, cancel := context.WithTimeout(ctx, optionalStepTimeout)
		defer cancel()
		coordinator.AssumeSiteLostEndpoint.CallAll(callContext, o.Client, members, site)
		return audit.Append(ctx, o.Topology, audit.Entry{Action: "force_quorum", Site: site})
	})
	if err != nil {
		return Membership{}, err
	}
	if state, err := o.Topology.Read(ctx); err == nil && state.PrimarySite == site {
		return Membership{}, rpc.Errorf(rpc.CodeRefused,
			"the quorum is restored, but site %s stays the primary until you run lagproof promote --to SITE", site)
	}
	return o.RemoveSite(ctx, site)
}

// RetireSite is RemoveSite for a former primary, once it is fenced and every copy matches in the new epoch.
func (o *Operator) RetireSite(ctx context.Context, site string) (Membership, error) {
	return o.changeSites(ctx, audit.Entry{Action: "finish", Site: site},
		func(state *topology.State) error { return o.deleteSite(state, site) },
		func(ctx context.Context, state topology.State) error {
			if err := waitUntilSiteResolved(ctx, o.Config, o.Client, newOutcome(state), site); err != nil {
				return fmt.Errorf("%w; if site %s is permanently lost, run lagproof region remove %s", err, site, site)
			}
			if err := verifyShards(ctx, o.Config, o.Client, state.PrimarySite); err != nil {
				return err
			}
			if err := o.checkQuarantines(ctx, site); err != nil {
				return err
			}
			return o.checkUnfencedChanges(ctx, site)
		})
}

func (o *Operator) checkQuarantines(ctx context.Context, site string) error {
	agents := o.Config.SelectNodes(config.RoleAgent, "", site)
	for _, result := range uninstall.RemovalFactsEndpoint.CallAll(ctx, o.Client, agents, rpc.Empty{}) {
		if err := cmp.Or(result.Err, result.Response.CheckQuarantine(site)); err != nil {
			return fmt.Errorf("%s/%s: %w", site, result.Node.Shard, err)
		}
	}
	return nil
}

// checkUnfencedChanges looks for what was changed at site although it is fenced. It refuses large objects, which would
// be lost, and reports each role that differs from the primary's.
func (o *Operator) checkUnfencedChanges(ctx context.Context, site string) error {
	// ListConditions cannot prove an absence: it omits the large objects of a copy that lags or does not answer.
	agents := o.Config.SelectNodes(config.RoleAgent, "", site)
	statuses, blocking := refreshStatuses(ctx, o.Client, agents)
	state, _ := o.Topology.Get()
	for index, status := range statuses {
		for _, condition := range status.Conditions {
			if isUnknownCondition(condition) ||
				condition.Kind == readiness.KindLargeObject && !state.IsAccepted(condition.Name) {
				condition.Shard, condition.Site = agents[index].Shard, site
				blocking = append(blocking, condition)
			}
		}
	}
	if len(blocking) > 0 {
		return fmt.Errorf("site %s may hold data that no other site has:%s",
			site, formatBlockers(readiness.FormatLines(blocking)))
	}
	if differences := selectConditions(o.ListConditions(ctx), site, readiness.KindRole); len(differences) > 0 {
		o.ReportProgress(fmt.Sprintf("warning: roles at site %s differ from the primary's, "+
			"and a change that was made there has not moved:%s",
			site, formatBlockers(readiness.FormatLines(differences))))
	}
	return nil
}

func selectConditions(conditions []readiness.Condition, site string, kind readiness.Kind) []readiness.Condition {
	return slices.DeleteFunc(slices.Clone(conditions), func(condition readiness.Condition) bool {
		return condition.Site != site || condition.Kind != kind
	})
}

// changeSites applies modify once checkPrecondition passes. It writes entry first, so that no change is unaudited.
func (o *Operator) changeSites(
	ctx context.Context, entry audit.Entry, modify func(*topology.State) error,
	checkPrecondition func(context.Context, topology.State) error,
) (Membership, error) {
	if err := o.checkSiteName(entry.Site); err != nil {
		return Membership{}, err
	}
	modifyIfAllowed := func(state *topology.State) error {
		if state.IsPreparing(state.Cutover.Attempt) {
			return rpc.Errorf(rpc.CodeRefused, "%v", state.CheckChangeAllowed())
		}
		if err := state.CheckConfiguration(o.Config); err != nil {
			return rpc.Errorf(rpc.CodeRefused, "%v", err)
		}
		return modify(state)
	}
	state, err := o.Topology.Read(ctx)
	if err != nil {
		return Membership{}, err
	}
	preview := state.Clone()
	if err := modifyIfAllowed(&preview); err != nil {
		return Membership{}, err
	}
	if len(preview.Sites) != len(state.Sites) || len(preview.LostSites) != len(state.LostSites) {
		if err := retryUntilDone(ctx, func(ctx context.Context) error {
			return checkPrecondition(ctx, state)
		}); err != nil {
			return Membership{}, rpc.Errorf(rpc.CodeRefused, "nothing was changed: %v", err)
		}
		if err := audit.Append(ctx, o.Topology, entry); err != nil {
			return Membership{}, err
		}
		if state, err = o.Topology.Update(ctx, modifyIfAllowed); err != nil {
			return Membership{}, err
		}
	}
	return o.waitForCoordinatorMembers(ctx, state)
}

func (o *Operator) deleteSite(state *topology.State, site string) error {
	if site == state.PrimarySite {
		return rpc.Errorf(rpc.CodeRefused,
			"site %s is the primary; cut over to another site first or, if it is lost, run lagproof promote --to SITE",
			site)
	}
	hadMember := slices.ContainsFunc(coordinator.SelectStateMembers(o.Config, *state), func(node config.Node) bool {
		return node.Site == site
	})
	state.RemoveSite(site)
	// A lost site's nodes may never return, so the coordinator must not move there.
	if hadMember && len(coordinator.SelectMembers(o.Config, state.Sites)) == 0 {
		return rpc.Errorf(rpc.CodeRefused,
			"site %s has the only coordinator nodes that take part; "+
				"give role coordinator to a node of another site first", site)
	}
	return nil
}

// checkSiteIsConfigured requires that the new site's nodes run, and that every node that may serve
// it has loaded a configuration that lists it.
func (o *Operator) checkSiteIsConfigured(ctx context.Context, state topology.State, site string) error {
	nodes := slices.DeleteFunc(slices.Clone(o.Config.Nodes), func(node config.Node) bool {
		return (node.Site != site && !slices.Contains(state.Sites, node.Site)) ||
			slices.Equal(node.Roles, []config.Role{config.RoleGateway})
	})
	var failures []error
	for _, result := range coordinator.ConfiguredSitesEndpoint.CallAll(ctx, o.Client, nodes, rpc.Empty{}) {
		if result.Err == nil && !slices.Contains(result.Response, site) {
			result.Err = fmt.Errorf("node %s runs with a configuration that lacks site %s; restart it",
				result.Node.Name, site)
		}
		failures = append(failures, result.Err)
	}
	return errors.Join(failures...)
}

// waitForCoordinatorMembers returns once etcd's voters are the members that state selects.
func (o *Operator) waitForCoordinatorMembers(ctx context.Context, state topology.State) (Membership, error) {
	membership := Membership{PrimarySite: state.PrimarySite, Sites: state.Sites}
	members := coordinator.SelectStateMembers(o.Config, state)
	for _, member := range members {
		membership.CoordinatorMembers = append(membership.CoordinatorMembers, member.Name)
	}
	slices.Sort(membership.CoordinatorMembers)
	return membership, retryUntilDone(ctx, func(ctx context.Context) error {
		for _, result := range coordinator.StatusEndpoint.CallAll(ctx, o.Client, members, rpc.Empty{}) {
			if result.Response.IsLeader && slices.Equal(result.Response.Voters, membership.CoordinatorMembers) {
				return nil
			}
		}
		return fmt.Errorf("the sites are now %v, but the coordinator's voters are not yet %v; start those nodes",
			state.Sites, membership.CoordinatorMembers)
	})
}
