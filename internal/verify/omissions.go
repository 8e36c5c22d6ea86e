package verify

import (
	"context"
	"slices"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/control"
	"lagproof.dev/lagproof/internal/schema/observable"
	"lagproof.dev/lagproof/internal/topology"
	"lagproof.dev/lagproof/internal/verify/scrub"
)

// omissionsEndpoint returns the data that no verdict covers now: a copy's own and, on the primary's agent, that of every copy.
const omissionsEndpoint rpc.Endpoint[rpc.Empty, []observable.Omission] = "/verify/omissions"

const omissionsTimeout = 5 * time.Second

func (s *Service) listOmissions(ctx context.Context, _ rpc.Empty) ([]observable.Omission, error) {
	unproven, err := control.ListUnprovenTables(ctx, s.markerPool)
	var omissions []observable.Omission
	if state, _ := s.env.Topology.Get(); err == nil && state.PrimarySite == s.env.Node.Site {
		omissions, err = observable.ListOmissions(ctx, s.markerPool, s.env.Config.Schema.Exclude)
	}
	for _, table := range unproven {
		omissions = append(omissions, observable.Omission{
			Kind: observable.OmissionUnprovenRows, Site: s.env.Node.Site, Name: table.Name.String(),
		})
	}
	return omissions, err
}

// FetchOmissions returns what the verdicts of shards do not cover now. It also works after ctx has ended.
func FetchOmissions(
	ctx context.Context, configuration *config.Config, client *rpc.Client, state topology.State, shards []config.Shard,
) []observable.Omission {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), omissionsTimeout)
	defer cancel()
	agents := slices.DeleteFunc(configuration.SelectNodes(config.RoleAgent, "", ""), func(agent config.Node) bool {
		return !slices.Contains(state.Sites, agent.Site) ||
			!slices.ContainsFunc(shards, func(shard config.Shard) bool { return shard.Name == agent.Shard })
	})
	omissions := []observable.Omission{}
	addUnknown := func(agent config.Node) {
		unknown := observable.Omission{Kind: observable.OmissionUnknown, Shard: agent.Shard, Site: agent.Site}
		if !slices.Contains(omissions, unknown) {
			omissions = append(omissions, unknown)
		}
	}
	indexResults := make(chan []rpc.Result[[]scrub.IndexFinding], 1)
	go func() { indexResults <- scrub.UncheckedIndexesEndpoint.CallAll(ctx, client, agents, struct{}{}) }()
	for _, result := range omissionsEndpoint.CallAll(ctx, client, agents, rpc.Empty{}) {
		if result.Err != nil {
			addUnknown(result.Node)
		}
		for _, omission := range result.Response {
			omission.Shard = result.Node.Shard
			omissions = append(omissions, omission)
		}
	}
	for _, result := range <-indexResults {
		if result.Err != nil {
			addUnknown(result.Node)
		}
		for _, index := range result.Response {
			omissions = append(omissions, observable.Omission{
				Kind: observable.OmissionUncheckedIndex, Shard: result.Node.Shard, Site: result.Node.Site, Name: index.Name,
			})
		}
	}
	return omissions
}
