package estimate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

const (
	measurementTimeout = time.Minute
	component          = "check"
	timeoutsSQL        = "SET lock_timeout = '500ms'; SET statement_timeout = '5s'"
)

type sampler struct{ env *host.Environment }

// RegisterEndpoints lets an agent take part in Measure.
func RegisterEndpoints(env *host.Environment) {
	readEndpoint.Handle(env.Server, sampler{env}.measureReads)
	changesEndpoint.Handle(env.Server, sampler{env}.measureChanges)
	writesEndpoint.Handle(env.Server, sampler{env}.measureWrites)
	linkEndpoint.Handle(env.Server, sampler{env}.measureLink)
	randomBytesEndpoint.Handle(env.Server, sendRandomBytes)
}

// openConnections returns connections with short timeouts. closeAll is needed after an error too.
func (s sampler) openConnections(ctx context.Context, count int) (conns []*pgx.Conn, closeAll func(), err error) {
	closeAll = func() {
		for _, conn := range conns {
			postgres.Close(conn)
		}
	}
	for err == nil && len(conns) < count {
		var conn *pgx.Conn
		if conn, err = postgres.Connect(ctx, s.env.GetDatabase(), component); err == nil {
			conns = append(conns, conn)
			_, err = conn.Exec(ctx, timeoutsSQL)
		}
	}
	return conns, closeAll, err
}

// Measurements lacks the entry of each measurement that failed.
type Measurements struct {
	// Reads and Changes are keyed by shard, and Writes by shard and site.
	Reads   map[string]ReadSample
	Changes map[string]ChangeSample
	Writes  map[string]map[string]WriteSample
	// LinkRates has the bytes per second from the primary site to each other one.
	LinkRates map[string]int64
	Failures  []string
}

// GetSlowestLinkRate returns 0 if no link was measured.
func (m Measurements) GetSlowestLinkRate() (rate int64) {
	for _, linkRate := range m.LinkRates {
		rate = selectLowerRate(rate, linkRate)
	}
	return rate
}

// Measure samples the primaries and the links. With mayWriteTargets, it also samples the targets of each shard that
// the application writes.
func Measure(
	ctx context.Context, client *rpc.Client, configuration *config.Config, state topology.State, mayWriteTargets bool,
) Measurements {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	result := Measurements{
		Reads: map[string]ReadSample{}, Changes: map[string]ChangeSample{}, Writes: map[string]map[string]WriteSample{},
		LinkRates: map[string]int64{},
	}
	var mutex sync.Mutex
	record := func(subject string, node config.Node, err error, store func()) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			result.Failures = append(result.Failures, fmt.Sprintf("%s at node %s: %v", subject, node.Name, err))
		} else {
			store()
		}
	}
	primaryAgents := configuration.SelectNodes(config.RoleAgent, "", state.PrimarySite)
	targetSites := slices.DeleteFunc(slices.Clone(state.Sites), func(site string) bool { return site == state.PrimarySite })
	// No other measurement may slow down the application while its writes are sampled.
	for _, response := range changesEndpoint.CallAll(ctx, client, primaryAgents, rpc.Empty{}) {
		record("the application's writes", response.Node, response.Err, func() {
			result.Changes[response.Node.Shard], result.Writes[response.Node.Shard] = response.Response, map[string]WriteSample{}
		})
		if failure := response.Response.Failure; failure != "" {
			record("the application's writes", response.Node, errors.New(failure), nil)
		}
	}
	for _, response := range readEndpoint.CallAll(ctx, client, primaryAgents, rpc.Empty{}) {
		record("reads", response.Node, response.Err, func() { result.Reads[response.Node.Shard] = response.Response })
	}
	for _, site := range targetSites {
		agent, _ := configuration.FindAgent(configuration.Shards[0].Name, site)
		rate, err := linkEndpoint.Call(ctx, client, agent, state.PrimarySite)
		record("the link", agent, err, func() { result.LinkRates[site] = rate })
	}
	// Shards that share a server or a disk will compete for it, so all are measured at once.
	var probes sync.WaitGroup
	for _, agent := range configuration.SelectNodes(config.RoleAgent, "", "") {
		if source := result.Changes[agent.Shard]; mayWriteTargets && source.ChangesPerSecond > 0 &&
			slices.Contains(targetSites, agent.Site) {
			probes.Go(func() {
				sample, err := writesEndpoint.Call(ctx, client, agent, source)
				record("writes", agent, err, func() { result.Writes[agent.Shard][agent.Site] = sample })
			})
		}
	}
	probes.Wait()
	return result
}
