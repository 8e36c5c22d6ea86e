package estimate

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const measurementTimeout = 30 * time.Second

type sampler struct{ env *host.Environment }

// RegisterEndpoints lets an agent take part in MeasureSpeeds.
func RegisterEndpoints(env *host.Environment) {
	readEndpoint.Handle(env.Server, sampler{env}.measureReads)
	linkEndpoint.Handle(env.Server, sampler{env}.measureLink)
	randomBytesEndpoint.Handle(env.Server, sendRandomBytes)
}

// MeasureSpeeds returns the sample of each shard's primary, and the rate of the slowest link from the primary site.
// A measurement that fails is left out.
func MeasureSpeeds(
	ctx context.Context, client *rpc.Client, configuration *config.Config, state topology.State,
) (samplesByShard map[string]ReadSample, linkRate int64) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	samplesByShard = map[string]ReadSample{}
	primaryAgents := configuration.SelectNodes(config.RoleAgent, "", state.PrimarySite)
	for _, result := range readEndpoint.CallAll(ctx, client, primaryAgents, rpc.Empty{}) {
		samplesByShard[result.Node.Shard] = result.Response
	}
	for _, site := range state.Sites {
		if agent, _ := configuration.FindAgent(configuration.Shards[0].Name, site); site != state.PrimarySite {
			rate, _ := linkEndpoint.Call(ctx, client, agent, state.PrimarySite)
			linkRate = selectLowerRate(linkRate, rate)
		}
	}
	return samplesByShard, linkRate
}
